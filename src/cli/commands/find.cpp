#include <fnmatch.h>

#include <algorithm>
#include <atomic>
#include <clocale>
#include <mutex>
#include <ranges>
#include <set>
#include <unordered_map>

#include "browse/id_listing.h"
#include "browse/later_paths.h"
#include "browse/snapshot_diff.h"
#include "catalog/lineage.h"
#include "cli/arguments/criteria.h"
#include "cli/arguments/source_roots.h"
#include "cli/last_seen.h"
#include "cli/output/browsing.h"

namespace sheaf {
namespace {

struct FindOptions {
  SnapshotChoice snapshot;
  std::string path;
  EntryStyle style;
  std::vector<std::string> names;
  bool ignore_case = false;
  std::string types;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  uint64_t min_size = 0;
  uint64_t max_size = UINT64_MAX;
  std::optional<Time> newer;
  std::optional<Time> older;
  bool all = false;
  bool deleted = false;
};

class Finder : public EntryVisitor {
 public:
  explicit Finder(const FindOptions& options) : options_(options) {}

  bool wants(const SnapshotEntry& entry) override {
    const FindOptions& o = options_;
    const Attributes& a = entry.record.attributes;
    if (a.uid != o.uid.value_or(a.uid) || a.gid != o.gid.value_or(a.gid)) return false;
    if (a.size < o.min_size || a.size > o.max_size) return false;
    if ((o.newer && a.mtime < *o.newer) || (o.older && a.mtime >= *o.older)) return false;
    if (!o.types.empty() && o.types.find(typeLetter(a.type)) == std::string::npos) return false;
    return hasWantedName(entry);
  }

  void visit(ByteView directory, const SnapshotEntry& entry, bool /*first*/) override {
    out_.print(options_.style, joinPath(directory, entry.place.name), entry);
  }

  void finish() override { out_.flush(); }

 protected:
  bool hasWantedName(const SnapshotEntry& entry) const {
    return options_.names.empty() || std::ranges::any_of(options_.names, [&](const std::string& pattern) {
             return ::fnmatch(pattern.c_str(), entry.place.name.c_str(), options_.ignore_case ? FNM_CASEFOLD : 0) == 0;
           });
  }

  const FindOptions& options_;
  LinePrinter out_;
};

// A path, and the last snapshot that has it. Its `fate` is "deleted", "excluded", or empty if that is the latest.
void printSighting(LinePrinter& out, const EntryStyle& style, const SnapshotInfo& last, std::string_view fate,
                   const Bytes& path, const SnapshotEntry& entry) {
  Bytes line;
  formatEntry(style, path, entry, line);
  if (style.json) {
    const Json more{{"source", last.source},
                    {"snapshot", last.id},
                    {"time", formatTime(last.time())},
                    {"deleted", fate == "deleted"},
                    {"excluded", fate == "excluded"}};
    line.replace(line.rfind('}'), 1, "," + more.dump().substr(1));
  } else if (!style.zero) {
    line.insert(0, fmt::format("{}  {}  {:<8} ", last.id, formatLocalTime(last.time()), fate));
  }
  const char end = line.back();
  line.pop_back();
  out.print(line, end);
}

class LatestFinder final : public Finder {
 public:
  LatestFinder(const FindOptions& options, const SnapshotInfo& latest) : Finder(options), latest_(latest) {}
  void visit(ByteView directory, const SnapshotEntry& entry, bool /*first*/) override {
    printSighting(out_, options_.style, latest_, /*fate=*/"", joinPath(directory, entry.place.name), entry);
  }

 private:
  const SnapshotInfo& latest_;
};

// What the search of one snapshot for lost paths shares among its threads.
struct Losses {
  // So few are held back and sorted. More come in no order.
  static constexpr size_t kMostSorted = 20'000;
  static constexpr size_t kMostSortedBytes = 32 * kMiB;

  const FindOptions& options;
  const SnapshotInfo& last;
  const Snapshot& snapshot;  // that one
  const Bytes& root;         // as a common path
  const Bytes& top;
  LaterPaths& later;
  std::atomic<bool> has_top = false;
  std::mutex mutex;
  std::vector<std::pair<Bytes, SnapshotEntry>> held;
  size_t held_bytes = 0;
};

class LostFinder final : public Finder {
 public:
  LostFinder(Losses& losses, SegmentCache& cache)
      : Finder(losses.options), losses_(losses), cache_(cache), later_(losses.later, cache) {}

  // The other tests judge a path only as it was last, which takes knowing of each time that it was lost.
  bool wants(const SnapshotEntry& entry) override { return entry.isDirectory() || hasWantedName(entry); }
  void visit(ByteView directory, const SnapshotEntry& entry, bool /*first*/) override {
    take(joinPath(directory, entry.place.name), entry);
  }

  void take(const Bytes& path, const SnapshotEntry& entry) {
    if (path == losses_.top) losses_.has_top = true;
    const Bytes common = joinPath(losses_.root, path);
    losses_.later.noteLost(common);
    showIfLast(path, entry);
    if (!entry.isDirectory() || !later_.hasMoved(entry.id, common)) return;
    // The line of its old name stands for all that was in it, for as long as that can be found in the latest.
    if (Finder::wants(entry) && !later_.has(common) && later_.latest().record(entry.id)) return;
    if (!before_) before_.emplace(cache_, losses_.snapshot);
    walkCarriedEntries(*before_, later_.earliest(), entry.id, path, std::bind_front(&LostFinder::showIfLast, this));
  }

  void print(const Bytes& path, const SnapshotEntry& entry) {
    const bool is_excluded = later_.latestExcludes(joinPath(losses_.root, path));
    printSighting(out_, options_.style, losses_.last, is_excluded ? "excluded" : "deleted", path, entry);
  }

 private:
  void showIfLast(const Bytes& path, const SnapshotEntry& entry) {
    if (!Finder::wants(entry) || later_.has(joinPath(losses_.root, path))) return;
    std::unique_lock lock(losses_.mutex);
    if (losses_.held.size() < Losses::kMostSorted && losses_.held_bytes < Losses::kMostSortedBytes) {
      losses_.held_bytes += path.size() + encodeRecord(entry.record).size();
      return void(losses_.held.emplace_back(path, entry));
    }
    lock.unlock();
    print(path, entry);
  }

  Losses& losses_;
  SegmentCache& cache_;
  std::optional<SnapshotReader> before_;
  LaterPaths::Reader later_;
};

// Shows what `later` has lost of one snapshot, and adds that to it. Returns whether it has the path.
bool findLost(Session& session, OpenSnapshot& latest, const SnapshotInfo& info, const SourceRoots& roots,
              const FindOptions& options, LaterPaths& later) {
  if (!roots.topIn(info)) return false;
  const Bytes top = roots.topIn(info).value();
  const Bytes root = roots.rootOf(info);
  SnapshotReader reader(latest.cache, session.repository().load(info));
  latest.copy.add(reader.snapshot());
  Losses losses{options, info, reader.snapshot(), root, top, later};
  scanLostEntries(latest.origin(session), latest.cache, reader.snapshot(), later.earliest(), top,
                  [&](SegmentCache& cache) { return std::make_unique<LostFinder>(losses, cache); });
  LostFinder own(losses, latest.cache);
  // It may have gone with a directory above it.
  if (const std::optional<SnapshotEntry> was = top.empty() || losses.has_top ? std::nullopt : reader.find(top)) {
    const std::optional<SnapshotEntry> is = SnapshotReader(latest.cache, later.earliest()).find(top);
    if (!is || is->id != was->id) own.take(top, *was);
  }
  std::ranges::sort(losses.held, {}, &decltype(losses.held)::value_type::first);
  for (const auto& [path, entry] : losses.held) own.print(path, entry);
  own.finish();
  later.add(reader.snapshot(), root);
  return reader.find(top).has_value();
}

// `snapshots` are one source's. Only the latest is read in full, and of each other what the next has lost. Its extracts
// come last. Returns whether any has the path.
bool findThroughTime(Session& session, std::span<const SnapshotInfo> snapshots, const FindOptions& options,
                     const std::function<void(const Error&)>& damaged) {
  OpenSnapshot latest(session.repository(), snapshots.back());
  std::vector<SnapshotInfo> all = extractsBeyond(session.repository(), snapshots, damaged);
  std::ranges::sort(all, {}, &SnapshotInfo::time);
  all.insert(all.end(), snapshots.begin(), snapshots.end());
  const SourceRoots roots(session.repository(), all, options.path);
  const std::optional<Bytes> latest_top = roots.topIn(snapshots.back());
  bool has_path = latest_top && latest.reader.find(*latest_top);
  if (has_path && !options.deleted) {
    scanEntries(latest.origin(session), latest.reader, latest_top.value(),
                [&] { return std::make_unique<LatestFinder>(options, snapshots.back()); });
  }
  LaterPaths later(latest.reader.snapshot(), roots.rootOf(snapshots.back()));
  for (const SnapshotInfo& info : all | std::views::reverse | std::views::drop(1)) {
    try {
      has_path = findLost(session, latest, info, roots, options, later) || has_path;
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged) throw;
      damaged(error);
    }
  }
  return has_path;
}

Exit findInAll(Session& session, FindOptions options) {
  if (!options.path.empty()) fail(Fault::kUsage, "--all and --deleted search every snapshot, so name none");
  options.path = fromWorkingDirectory(session, options.snapshot.name, options.snapshot.source);
  Exit exit = Exit::kComplete;
  const auto damaged = [&](const Error& error) {
    warn(error.what());
    exit = Exit::kPartial;
  };
  auto snapshots = snapshotsOf(session, options.snapshot.source, options.path, damaged);
  std::set<std::string> sources;
  for (const SnapshotInfo& info : snapshots) sources.insert(info.source);
  std::erase_if(snapshots, [&](const SnapshotInfo& info) { return sources.contains(info.extract_of); });
  bool has_path = options.path.empty();
  for (auto first = snapshots.begin(); first != snapshots.end();) {
    const auto last =
        std::find_if(first, snapshots.end(), [&](const auto& each) { return each.source != first->source; });
    has_path = findThroughTime(session, {first, last}, options, damaged) || has_path;
    first = last;
  }
  if (!has_path && exit == Exit::kComplete) {
    fail(Fault::kNotFound, "no snapshot has {}: `sheaf explain` tells why", shownPath(options.path));
  }
  return exit;
}

Exit find(Session& session, FindOptions options) {
  if (options.types.find_first_not_of("fdlpscb,") != std::string::npos) {
    fail(Fault::kUsage, "--type takes letters out of f, d, l, p, s, c and b");
  }
  for (const std::string& pattern : options.names) {
    if (pattern.find('/') != std::string::npos) fail(Fault::kUsage, "a name has no '/': give the directory as PATH");
    // Only patterns that count or fold characters need the slower matching of UTF-8.
    if (options.ignore_case || pattern.find_first_of("?[") != std::string::npos) std::setlocale(LC_CTYPE, "C.UTF-8");
  }
  options.style.json = session.json;
  if (options.all || options.deleted) return findInAll(session, options);
  if (options.snapshot.name.empty()) fail(Fault::kUsage, "name a SNAPSHOT, or give --all");
  const ChosenPath chosen = options.snapshot.find(session, options.path);
  OpenSnapshot open(session.repository(), chosen.snapshot);
  scanEntries(open.origin(session), open.reader, chosen.path, [&] { return std::make_unique<Finder>(options); });
  return Exit::kComplete;
}

const Command kCommand("find", "Search snapshots by name, owner, size and time", [](CLI::App& app) -> Action {
  auto options = std::make_shared<FindOptions>();
  addSnapshotChoice(app, options->snapshot)->required(false);
  app.add_option("PATH", options->path, "Search only below this directory");
  app.add_flag("--all", options->all, "In place of SNAPSHOT: search all, and show the last that has each path");
  app.add_flag("--deleted", options->deleted, "The same, for only the paths that the latest snapshot lacks");
  app.add_option("--name", options->names, "A shell pattern for the name; any of several may match")
      ->allow_extra_args(false);
  app.add_flag("-i,--ignore-case", options->ignore_case, "Match names in either case");
  app.add_option("--type", options->types, "Any of these types: f, d, l, p, s, c, b");
  auto texts = std::make_shared<std::map<std::string, std::optional<std::string>>>();
  const auto add = [&](const char* name, const char* help) { app.add_option(name, (*texts)[name], help); };
  add("--owner", "A user's name or number");
  add("--group", "A group's name or number");
  add("--min-size", "At least this size, such as 512, 64K or 2G");
  add("--max-size", "At most this size");
  add("--newer", "Modified at or after this time: 2026-01-31, 2026-01-31T18:00:00Z, or an age such as 7d");
  add("--older", "Modified before this time");
  addEntryStyle(app, options->style);
  return [options, texts](Session& session) {
    if (const auto& text = texts->at("--owner")) options->uid = parseUser(*text);
    if (const auto& text = texts->at("--group")) options->gid = parseGroup(*text);
    if (const auto& text = texts->at("--min-size")) options->min_size = parseSize(*text);
    if (const auto& text = texts->at("--max-size")) options->max_size = parseSize(*text);
    if (const auto& text = texts->at("--newer")) options->newer = parsePastTime(*text);
    if (const auto& text = texts->at("--older")) options->older = parsePastTime(*text);
    return find(session, *options);
  };
});

}  // namespace
}  // namespace sheaf
