#include <algorithm>
#include <mutex>

#include "browse/parallel_scan.h"
#include "cli/browsing.h"
#include "cli/criteria.h"

namespace sheaf {
namespace {

constexpr size_t kMostLines = 2'000'000;
constexpr size_t kLinesPerThread = 50'000;

struct DuOptions {
  SnapshotChoice snapshot;
  std::string path;
  std::optional<uint32_t> depth;
  std::string by = "directory";
  bool exact = false;
};

struct Usage {
  uint64_t bytes = 0;
  uint64_t files = 0;
  uint64_t directories = 0;

  void add(const Usage& more) {
    bytes += more.bytes;
    files += more.files;
    directories += more.directories;
  }
};

// By directory and owner; the owner is 0 unless it was asked for.
using Totals = std::map<std::pair<Bytes, uint32_t>, Usage>;

struct SharedTotals {
  std::mutex mutex;
  Totals totals;
};

ByteView parentOf(ByteView path) { return path.substr(0, path.rfind('/') == ByteView::npos ? 0 : path.rfind('/')); }

class Adder final : public EntryVisitor {
 public:
  Adder(const DuOptions& options, SharedTotals& shared)
      : top_(options.path),
        names_(splitPath(top_).size() + *options.depth),
        owner_(options.by == "owner" ? &Attributes::uid : (options.by == "group" ? &Attributes::gid : nullptr)),
        shared_(shared) {}

  void visit(SnapshotReader& snapshot, ByteView directory, const SnapshotEntry& entry) override {
    const Attributes& attributes = entry.record.attributes;
    const uint32_t owner = owner_ != nullptr ? attributes.*owner_ : 0;
    const ByteView line = pathWithin(directory, top_) ? cut(directory) : ByteView(top_);
    if (last_ == totals_.end() || last_->first.first != line || last_->first.second != owner) {
      if (totals_.size() >= kLinesPerThread) finish();
      last_ = totals_.try_emplace({Bytes(line), owner}).first;
    }
    if (!entry.isDirectory()) return last_->second.add({counts(snapshot, entry) ? attributes.size : 0, 1, 0});
    ++last_->second.directories;
    const Bytes own = joinPath(directory, entry.place.name);
    if (owner_ == nullptr && cut(own) == own) totals_.try_emplace({own, 0});
  }

  void finish() override {
    const std::scoped_lock lock(shared_.mutex);
    for (const auto& [key, usage] : totals_) {
      for (ByteView path = key.first;; path = parentOf(path)) {
        shared_.totals[{Bytes(path), key.second}].add(usage);
        if (path == top_) break;
      }
    }
    totals_.clear();
    last_ = totals_.end();
    if (shared_.totals.size() > kMostLines) {
      fail(Fault::kUsage, "that would be over {} lines: lower --depth, or give a PATH", kMostLines);
    }
  }

 private:
  // The ancestor that has a line.
  ByteView cut(ByteView path) const {
    if (names_ == 0) return {};
    size_t end = 0;
    for (size_t i = 0; i < names_ && end != ByteView::npos; ++i) end = path.find('/', end + 1);
    return path.substr(0, end);
  }

  // The bytes of a file with several names count once, at the first of them below the top.
  bool counts(SnapshotReader& snapshot, const SnapshotEntry& entry) const {
    bool first = true;
    if (entry.record.attributes.links <= 1) return first;
    snapshot.forEachPlace(entry.id, [&](const Place& place) {
      if (!pathWithin(snapshot.pathOf(place), top_)) return true;
      first = place == entry.place;
      return false;
    });
    return first;
  }

  Bytes top_;
  size_t names_;
  uint32_t Attributes::* owner_;
  SharedTotals& shared_;
  Totals totals_;
  Totals::iterator last_ = totals_.end();
};

void printUsage(Session& session, const DuOptions& options, const Totals& totals) {
  LinePrinter out;
  const bool owned = options.by != "directory";
  if (!session.json) {
    out.print(fmt::format("{:>15} {:>12} {:>11} {}path", "size", "files", "directories",
                          owned ? fmt::format("{:<12} ", options.by) : ""));
  }
  std::map<uint32_t, std::string> names;
  for (const auto& [key, usage] : totals) {
    const auto& [path, owner] = key;
    if (owned && !names.contains(owner)) names[owner] = options.by == "owner" ? userName(owner) : groupName(owner);
    if (session.json) {
      Json line{{"type", "usage"}};
      setBytes(line, "path", path);
      if (owned) line.update({{options.by == "owner" ? "uid" : "gid", owner}, {options.by, names[owner]}});
      line.update({{"bytes", usage.bytes}, {"files", usage.files}, {"directories", usage.directories}});
      out.print(line);
    } else {
      out.print(fmt::format("{:>15} {:>12} {:>11} {}{}",
                            options.exact ? std::to_string(usage.bytes) : formatBytes(usage.bytes), usage.files,
                            usage.directories, owned ? fmt::format("{:<12} ", sheaf::quoted(names[owner])) : "",
                            shownPath(path)));
    }
  }
  out.flush();
}

Exit sumUsage(Session& session, DuOptions options) {
  options.path = normalPath(options.path);
  options.depth = options.depth.value_or(options.by == "directory" ? 1 : 0);
  OpenSnapshot open(session.repository(), options.snapshot.find(session));
  SharedTotals shared;
  if (options.by == "directory") shared.totals[{options.path, 0}];
  scanEntries(session.access(), open.reader, options.path, [&] { return std::make_unique<Adder>(options, shared); });
  printUsage(session, options, shared.totals);
  return Exit::kComplete;
}

const Command kCommand("du", "Sum up sizes by directory and owner", [](CLI::App& app) -> Action {
  auto options = std::make_shared<DuOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("PATH", options->path, "Relative to the snapshot's root");
  app.add_option("-d,--depth", options->depth, "The levels below PATH that get lines (1; with an owner or group, 0)");
  app.add_option("--by", options->by, "A line for each directory, or for each owner or group in it")
      ->check(CLI::IsMember({"directory", "owner", "group"}));
  app.add_flag("-b,--bytes", options->exact, "Show sizes in bytes");
  return [options](Session& session) { return sumUsage(session, *options); };
});

}  // namespace
}  // namespace sheaf
