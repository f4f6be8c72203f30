#include "backup/walk/dry_run.h"

#include <set>

#include "backup/walk/forecast.h"
#include "backup/walk/observe.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr size_t kPage = 1024;
constexpr size_t kEntriesAtOnce = 32;
constexpr size_t kDirectoriesAtOnce = 64;

class DryWalk {
 public:
  DryWalk(Source& source, const BackupParameters& parameters, const std::function<void(ByteView, ByteView)>& left_out)
      : source_(source), filter_(parameters), left_out_(left_out), forecast_(source) {
    for (Bytes& name : filter_.ruleNames()) result_.rules.push_back({std::move(name)});
  }

  DryRun run() {
    stack_.push_back({{source_.info().root, kFirstWalk, filter_.rules().rootState()}});
    size_t busy = 0;
    parallelFor(kDirectoriesAtOnce, kDirectoriesAtOnce, [&](size_t) {
      for (;;) {
        changed_.await([&] { return !stack_.empty() || busy == 0; });
        if (stack_.empty()) return;
        Folder folder = std::move(stack_.back());
        stack_.pop_back();
        ++busy;
        list(folder);
        --busy;
        changed_.notifyAll();
      }
    });
    result_.predicted_bytes = forecast_.storedBytes();
    result_.sampled_bytes = forecast_.sampledBytes();
    return std::move(result_);
  }

 private:
  struct Folder {
    Node node;
    Bytes prefix;
    std::optional<size_t> rule;  // that left it out
  };

  bool succeeded(Outcome outcome) {
    if (outcome.code == Outcome::kFailed || outcome.code == Outcome::kStaleCookie) ++result_.errors;
    return outcome.ok();
  }

  void list(Folder& folder) {
    std::unique_ptr<Directory> directory;
    if (!succeeded(source_.openDirectory(folder.node.handle, directory))) return;
    folder.node.cache = filter_.isCache(source_, folder.node.handle, *directory).value_or(false);
    std::set<Bytes> last_page;
    for (std::optional<uint64_t> cookie = 0; cookie;) {
      DirectoryPage page;
      if (!succeeded(directory->list(*cookie, kPage, page))) return;
      cookie = page.resume;
      // A page may repeat the end of the one before.
      const std::set<Bytes> seen = std::exchange(last_page, {});
      for (const DirectoryEntry& entry : page.entries) last_page.insert(entry.name);
      std::erase_if(page.entries, [&](const DirectoryEntry& entry) { return seen.contains(entry.name); });
      parallelFor(page.entries.size(), kEntriesAtOnce, [&](size_t i) { take(*directory, folder, page.entries[i]); });
    }
  }

  // It decides as a first walk does, but also adds up what lies below the directories that are left out.
  void take(Directory& directory, const Folder& folder, const DirectoryEntry& listed) {
    const Entry entry{listed};
    Facts facts = listedFacts(source_, filter_, folder.node, entry);
    const Outcome outcome = directory.capture(listed, {}, facts.capture);
    succeeded(outcome);
    learnFromCapture(filter_, folder.node, outcome, facts);
    const auto decision = std::get<Decision>(decide(kFirstWalk, source_.info().trust, facts));
    if (decision.name != Decision::Name::kPut && decision.name != Decision::Name::kStub) return;
    std::optional<size_t> rule = folder.rule;
    if (!rule && decision.name == Decision::Name::kStub) {
      rule = filter_.match(folder.node, listed.name, facts.type, facts.id);
      left_out_(folder.prefix + listed.name, result_.rules[*rule].name);
    }
    DryRun::Rule& sums = rule ? result_.rules[*rule] : result_.kept;
    ++(facts.type == FileType::kDirectory ? sums.directories : sums.files);
    sums.bytes += facts.capture.attributes.size;
    if (!rule) forecast_.add({folder.node.handle.id, listed.name}, facts.capture);
    if (facts.type != FileType::kDirectory || !outcome.ok()) return;
    const Node node{facts.capture.handle, kFirstWalk, filter_.rules().descend(folder.node.rules, listed.name)};
    stack_.push_back({node, folder.prefix + listed.name + '/', rule});
    changed_.notifyOne();
  }

  Source& source_;
  Filter filter_;
  const std::function<void(ByteView, ByteView)>& left_out_;
  Forecast forecast_;
  std::vector<Folder> stack_;
  Signal changed_;
  DryRun result_;
};

}  // namespace

DryRun dryRun(Source& source, const BackupParameters& parameters,
              const std::function<void(ByteView path, ByteView rule)>& left_out) {
  return DryWalk(source, parameters, left_out).run();
}

}  // namespace sheaf
