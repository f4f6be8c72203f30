#include <algorithm>
#include <cstring>
#include <mutex>

#include "base/error.h"
#include "simfs/judge/trial.h"
#include "simfs/survey/crew.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kPageEntries = 256;
constexpr size_t kEntriesInFlight = 16;
// All parts list the directories above this depth, and deal out what those hold.
constexpr size_t kDepthOfDealing = 7;

// A restored object, and what it may be a copy of: whatever had its path during the run.
struct Copy {
  Bytes path;
  Id id = 0;
  std::vector<Id> originals;
  size_t shared_levels = 0;  // of directories from here down that all parts list
};

// The files that the snapshot's listing has as heirs. Few trials ask, so it is read only when one does.
class Heirs {
 public:
  Heirs(const Trial& trial, const Testimony& testimony, const std::string& snapshot)
      : trial_(trial), testimony_(testimony), snapshot_(snapshot) {}

  bool contains(Id id) {
    std::call_once(listed_, [this] {
      testimony_.listAll(snapshot_, trial_.threads, [&](const Listed& object) {
        if (object.isHeir() && object.id.high == trial_.filesystem) ids_.insert(object.id.low);
      });
    });
    return ids_.contains(id);
  }

 private:
  const Trial& trial_;
  const Testimony& testimony_;
  const std::string& snapshot_;
  std::once_flag listed_;
  absl::flat_hash_set<Id> ids_;
};

class RestoreCheck {
 public:
  RestoreCheck(const Trial& trial, Heirs& heirs, const RestoredTree& tree)
      : trial_(trial),
        history_(trial.history),
        heirs_(heirs),
        tree_(tree),
        crew_({tree.url.address}),
        restored_(history_) {}

  Counts run() {
    const Copy root{"restored:", resolveDirectory(tree_.url), {trial_.root}, tree_.parts > 1 ? kDepthOfDealing : 0};
    crew_.add([this, root](Crew::Clients& clients) { check(*clients[0], root); });
    crew_.run(trial_.threads);
    if (!tree_.sample && tree_.parts == 1) {
      trial_.forAbsent(restored_, 0, UINT64_MAX, [this](Id id, uint64_t) {
        if (!trial_.outstanding(id) || trial_.skipped(id)) return;
        trial_.object(id, {"lost", "it existed for the whole run, and was not restored"});
      });
    }
    return {files_, directories_ - (isOwn(root.path) ? 1 : 0)};
  }

 private:
  bool isOwn(const Bytes& path) const { return std::hash<Bytes>()(path) % tree_.parts == tree_.part; }

  void check(Client& client, const Copy& copy) {
    if (copy.shared_levels > 0 && !isOwn(copy.path)) return share(client, copy);
    Observation seen;
    if (const Errno error = observe(client, copy.id, seen)) failSystem("cannot read " + copy.path, error);
    const bool directory = seen.attributes.type == FileType::kDirectory;
    (directory ? directories_ : files_).fetch_add(1, std::memory_order_relaxed);

    Claim claim{.attributes = seen.attributes, .digest = seen.digest, .any_servers = tree_.any_servers};
    std::optional<Objection> objection;
    bool matched = false;
    for (const Id original : copy.originals) {
      const Window window =
          trial_.skipped(original) || trial_.unseen(original) ? Window{0, trial_.window.to} : trial_.window;
      claim.prefix = trial_.prefix(original);
      claim.older_rights = trial_.hasOlderRights(original);
      objection = trial_.standIn(original, seen.attributes) ? std::nullopt : examine(history_, original, window, claim);
      if (objection && trial_.skipped(original) && (heirs_.contains(original) || trial_.mayHaveStandIn(original)))
        objection = trial_.examineAsHeir(original, window, claim);
      matched |= !objection;
      if (!objection || copy.originals.size() == 1) restored_.add(*history_.numberOf(original));
    }
    if (!matched) trial_.object(copy.originals.back(), *objection, copy.path);
    if (directory) copy.shared_levels > 0 ? share(client, copy) : addPage(copy, 0);
  }

  static Page list(Client& client, const Copy& directory, uint64_t cookie) {
    Page page;
    if (const Errno error = client.list(directory.id, cookie, kPageEntries, page))
      failSystem("cannot list " + directory.path, error);
    return page;
  }

  // Each part takes a range of a large directory's cookies, with all that is below those names.
  void share(Client& client, Copy directory) {
    if (list(client, directory, 0).resume == kEndCookie) return addPage(directory, 0);
    directory.shared_levels = 0;
    const uint64_t each = kEndCookie / tree_.parts;
    const Page next = tree_.part + 1 < tree_.parts ? list(client, directory, each * (tree_.part + 1)) : Page();
    addPage(directory, each * tree_.part, next.entries.empty() ? Bytes() : next.entries[0].name);
  }

  // It stops before the name `end`.
  void addPage(const Copy& directory, uint64_t cookie, const Bytes& end = {}) {
    crew_.add([=, this](Crew::Clients& clients) {
      Page page = list(*clients[0], directory, cookie);
      const auto last = std::ranges::find(page.entries, end, &ListedEntry::name);
      if (last == page.entries.end() && page.resume != kEndCookie) addPage(directory, page.resume, end);
      page.entries.erase(last, page.entries.end());
      // What could not be listed keeps the names that it once had.
      const bool unseen = std::ranges::any_of(directory.originals, [this](Id id) { return trial_.unseen(id); });
      const Window window{unseen ? 0 : trial_.window.from, trial_.window.to};
      parallelFor(page.entries.size(), kEntriesInFlight, [&](size_t index) {
        const ListedEntry& listed = page.entries[index];
        Copy copy{directory.path + "/" + listed.name, listed.entry.id, originalsOf(directory, listed.name, window)};
        if (directory.shared_levels > 0 && listed.entry.type == FileType::kDirectory)
          copy.shared_levels = directory.shared_levels - 1;
        if (directory.shared_levels > 0 && copy.shared_levels == 0 && !isOwn(copy.path)) return;
        if (!copy.originals.empty()) return check(*clients[0], copy);
        const std::vector<Id> former = originalsOf(directory, listed.name, {0, trial_.window.to});
        const Objection objection{former.empty() ? "stray" : "stale", "nothing had this name during the run"};
        trial_.object(former.empty() ? directory.originals[0] : former[0], objection, copy.path);
      });
    });
  }

  std::vector<Id> originalsOf(const Copy& directory, const Bytes& name, Window window) const {
    std::vector<Id> originals;
    const auto add_if_held = [&](Id id, Id parent, bool under_any_name) {
      const bool held = std::ranges::any_of(history_.tenures(id, window), [&](const Tenure& tenure) {
        return tenure.parent == parent && (under_any_name || tenure.name == name);
      });
      if (held && std::ranges::count(originals, id) == 0) originals.push_back(id);
    };
    for (const Id parent : directory.originals) {
      for (const Id id : history_.holders(parent, name)) add_if_held(id, parent, false);
      if (!originals.empty() || name.find('~') == Bytes::npos) continue;
      for (const Id id : trial_.renamed()) add_if_held(id, parent, true);
    }
    return originals;
  }

  const Trial& trial_;
  const History& history_;
  Heirs& heirs_;
  const RestoredTree& tree_;
  Crew crew_;
  Census restored_;
  std::atomic<uint64_t> files_ = 0;
  std::atomic<uint64_t> directories_ = 0;
};

}  // namespace

Counts judgeRestored(const Trial& trial, const Testimony& testimony, const std::string& snapshot,
                     const RestoredTree& tree) {
  Heirs heirs(trial, testimony, snapshot);
  return RestoreCheck(trial, heirs, tree).run();
}

}  // namespace sheaf::simfs
