#include "simfs/survey/diff.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "model/layout_text.h"
#include "simfs/survey/crew.h"
#include "simfs/survey/observe.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kPageEntries = 256;
constexpr size_t kEntriesInFlight = 16;
// Copies through other filesystems round holes to their blocks.
constexpr uint64_t kHoleSlackBytes = kMiB;

// The same path in the two trees.
struct Pair {
  Bytes path;
  std::array<Id, 2> ids{};
};

class Diff {
 public:
  Diff(const DiffOptions& options, Findings& findings)
      : options_(options), findings_(findings), crew_({options.first.address, options.second.address}) {}

  uint64_t run() {
    const Pair roots{".", {resolveDirectory(options_.first), resolveDirectory(options_.second)}};
    crew_.add([this, roots](Crew::Clients& clients) { compare(clients, roots); });
    crew_.run(options_.threads);
    return compared_;
  }

 private:
  bool readable(Errno error, const Pair& pair) {
    if (error != 0) findings_.add("unreadable", pair.path, std::strerror(error));
    return error == 0;
  }

  void compare(Crew::Clients& clients, const Pair& pair) {
    std::array<Observation, 2> seen;
    for (const size_t side : {0, 1}) {
      if (!readable(observe(*clients[side], pair.ids[side], seen[side]), pair)) return;
    }
    compared_.fetch_add(1, std::memory_order_relaxed);
    const Attributes& a = seen[0].attributes;
    const Attributes& b = seen[1].attributes;
    for (const Field field : kFields) {
      if (!sameField(field, a, b)) findings_.add("attributes", pair.path, nameOf(field));
    }
    if (!sameLayout(a.layout, b.layout, options_.any_servers)) {
      findings_.add("layout", pair.path, fmt::format("'{}' and '{}'", formatLayout(a.layout), formatLayout(b.layout)));
    }
    const auto [least, most] = std::minmax(seen[0].digest.data_bytes, seen[1].digest.data_bytes);
    if (a.size != b.size || seen[0].digest.hash != seen[1].digest.hash) {
      findings_.add("contents", pair.path, fmt::format("{} and {} bytes", a.size, b.size));
    } else if (most - least > kHoleSlackBytes) {
      findings_.add("holes", pair.path, fmt::format("one has {} more bytes in holes", most - least));
    }
    if (a.links > 1 || b.links > 1) compareLinks(pair);
    if (a.type == FileType::kDirectory && b.type == FileType::kDirectory) {
      crew_.add([this, pair](Crew::Clients& others) { compareEntries(others, pair); });
    }
  }

  // Link counts may differ, since names can lie outside the trees. Which names share a file may not.
  void compareLinks(const Pair& pair) {
    const std::scoped_lock lock(links_mutex_);
    for (const size_t side : {0, 1}) {
      if (partners_[side].try_emplace(pair.ids[side], pair.ids[1 - side]).first->second != pair.ids[1 - side]) {
        findings_.add("links", pair.path, "linked to another name in only one tree");
      }
    }
  }

  void compareEntries(Crew::Clients& clients, const Pair& directory) {
    std::array<Page, 2> pages;
    for (const size_t side : {0, 1}) {
      if (!readable(clients[side]->list(directory.ids[side], 0, kPageEntries, pages[side]), directory)) return;
    }
    if (pages[0].resume != kEndCookie || pages[1].resume != kEndCookie) {
      for (const size_t side : {0, 1}) addPage(directory, side, 0);
      return;
    }
    std::map<ByteView, std::array<Id, 2>> by_name;
    for (const size_t side : {0, 1}) {
      for (const ListedEntry& listed : pages[side].entries) by_name[listed.name][side] = listed.entry.id;
    }
    std::vector<Pair> pairs;
    pairs.reserve(by_name.size());
    for (const auto& [name, ids] : by_name) pairs.push_back({fmt::format("{}/{}", directory.path, name), ids});
    parallelFor(pairs.size(), kEntriesInFlight, [&](size_t index) {
      if (inBoth(pairs[index])) compare(clients, pairs[index]);
    });
  }

  // The two trees list a big directory in different orders, so each name is looked up in the other.
  void addPage(const Pair& directory, size_t side, uint64_t cookie) {
    crew_.add([=, this](Crew::Clients& clients) {
      Page page;
      if (!readable(clients[side]->list(directory.ids[side], cookie, kPageEntries, page), directory)) return;
      if (page.resume != kEndCookie) addPage(directory, side, page.resume);
      parallelFor(page.entries.size(), kEntriesInFlight, [&](size_t index) {
        const ListedEntry& listed = page.entries[index];
        Pair pair{fmt::format("{}/{}", directory.path, listed.name)};
        Entry other;
        const Errno error = clients[1 - side]->lookUp(directory.ids[1 - side], listed.name, other);
        pair.ids[side] = listed.entry.id;
        pair.ids[1 - side] = error == 0 ? other.id : 0;
        if (readable(error == ENOENT ? 0 : error, pair) && inBoth(pair) && side == 0) compare(clients, pair);
      });
    });
  }

  bool inBoth(const Pair& pair) {
    if (pair.ids[1] == 0) findings_.add("missing", pair.path, "only in the first tree");
    if (pair.ids[0] == 0) findings_.add("extra", pair.path, "only in the second tree");
    return pair.ids[0] != 0 && pair.ids[1] != 0;
  }

  const DiffOptions& options_;
  Findings& findings_;
  Crew crew_;
  std::atomic<uint64_t> compared_ = 0;
  std::mutex links_mutex_;
  std::array<absl::flat_hash_map<Id, Id>, 2> partners_;
};

}  // namespace

uint64_t diffTrees(const DiffOptions& options, Findings& findings) { return Diff(options, findings).run(); }

}  // namespace sheaf::simfs
