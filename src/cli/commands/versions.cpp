#include <algorithm>
#include <ranges>

#include "base/fiber.h"
#include "browse/snapshot_diff.h"
#include "cli/arguments/source_roots.h"
#include "cli/last_seen.h"
#include "cli/output/browsing.h"
#include "repository/contents.h"
#include "upkeep/check/damage_met.h"

namespace sheaf {
namespace {

constexpr size_t kSnapshotsAtOnce = 32;

struct VersionsOptions {
  std::string path;
  std::string source;
};

// What one snapshot has at the path.
struct Sighting {
  SnapshotInfo info;
  std::optional<SnapshotEntry> entry;
  std::string failure;
};

// Neighbouring snapshots of one source that agree.
struct Version {
  const Sighting* first = nullptr;
  std::vector<std::string> snapshots;
  Time until;
  std::string_view change;
};

class History {
 public:
  explicit History(Repository& repository)
      : repository_(repository),
        cache_(repository.store(), repository.sealer()),
        contents_(repository.store(), repository.sealer()) {
    contents_.on_damage = damage_.listener();
  }

  void look(Sighting& sighting, ByteView path) {
    try {
      sighting.entry = SnapshotReader(cache_, repository_.load(sighting.info)).find(path);
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
      sighting.failure = error.what();
    }
  }

  // Empty if there was none.
  std::string_view changeBetween(const Sighting* before, const Sighting& after) {
    const bool was_there = before != nullptr && before->entry;
    if (!after.entry) return was_there ? "removed" : "";
    if (!was_there) return "added";
    const SnapshotEntry& old = *before->entry;
    const SnapshotEntry& fresh = *after.entry;
    if (old.record.attributes.type != fresh.record.attributes.type) return "modified";
    if (old.record == fresh.record) return "";
    SnapshotReader old_snapshot(cache_, repository_.load(before->info));
    SnapshotReader new_snapshot(cache_, repository_.load(after.info));
    const auto change =
        compareSaved(contents_, {old_snapshot, old.id, old.record}, {new_snapshot, fresh.id, fresh.record});
    damage_.report(repository_);
    return change ? differenceName(change->kind) : "";
  }

 private:
  Repository& repository_;
  SegmentCache cache_;
  DamagedReads damage_;
  ContentReader contents_;
};

std::vector<Version> groupVersions(History& history, const std::vector<Sighting>& sightings) {
  const auto previous = [&](size_t i) {
    return i > 0 && sightings[i - 1].info.source == sightings[i].info.source ? &sightings[i - 1] : nullptr;
  };
  std::vector<std::string_view> changes(sightings.size());
  parallelFor(sightings.size(), kSnapshotsAtOnce,
              [&](size_t i) { changes[i] = history.changeBetween(previous(i), sightings[i]); });
  std::vector<Version> versions;
  for (size_t i = 0; i < sightings.size(); ++i) {
    if (!changes[i].empty()) versions.push_back({.first = &sightings[i], .change = changes[i]});
    if (versions.empty() || versions.back().first->info.source != sightings[i].info.source) continue;
    versions.back().snapshots.push_back(sightings[i].info.id);
    versions.back().until = sightings[i].info.time();
  }
  return versions;
}

void printVersion(LinePrinter& out, bool json, const Version& version) {
  const auto& [info, entry, failure] = *version.first;
  if (!json) {
    return out.print(fmt::format("{}  {}  {:<16}  {:>5}  {:<10}  {}", info.id, formatLocalTime(info.time()),
                                 entry ? version.snapshots.back() : "", version.snapshots.size(), version.change,
                                 entry ? formatDetails(entry->record.attributes) : ""));
  }
  Json line{{"type", "version"}, {"source", info.source}, {"change", version.change}, {"snapshots", version.snapshots}};
  line.update({{"from", formatTime(info.time())}, {"until", formatTime(version.until)}});
  if (entry) {
    const Attributes& a = entry->record.attributes;
    line["last_snapshot"] = version.snapshots.back();
    line.update({{"id", formatId(entry->id)}, {"kind", kindName(a.type)}, {"mode", a.mode}, {"uid", a.uid}});
    line.update({{"gid", a.gid}, {"size", a.size}, {"mtime", formatTime(a.mtime, true)}});
  }
  out.print(line);
}

Exit listVersions(Session& session, const VersionsOptions& options) {
  const Bytes path = fromWorkingDirectory(session, options.path, options.source);
  std::vector<Sighting> sightings;
  Exit exit = Exit::kComplete;
  const auto leave_out = [&](const std::string& cause) {
    warn(cause);
    exit = Exit::kPartial;
  };
  std::map<std::string, std::vector<SnapshotInfo>> by_source;
  const auto damaged = [&](const Error& error) { leave_out(error.what()); };
  std::vector<SnapshotInfo> kept = snapshotsOf(session, options.source, path, damaged);
  const std::vector<SnapshotInfo> extracts = extractsBeyond(session.repository(), kept, damaged);
  kept.insert(kept.begin(), extracts.begin(), extracts.end());
  for (const SnapshotInfo& info : kept) {
    sightings.push_back({info});
    by_source[info.source].push_back(info);
  }
  std::map<std::string, SourceRoots> roots;
  for (const auto& [source, snapshots] : by_source) roots.try_emplace(source, session.repository(), snapshots, path);
  History history(session.repository());
  parallelFor(sightings.size(), kSnapshotsAtOnce, [&](size_t i) {
    const SnapshotInfo& info = sightings[i].info;
    if (const std::optional<Bytes> own = roots.at(info.source).pathIn(info)) history.look(sightings[i], *own);
  });
  std::erase_if(sightings, [&](const Sighting& sighting) {
    if (!sighting.failure.empty()) leave_out(fmt::format("snapshot {}: {}", sighting.info.id, sighting.failure));
    return !sighting.failure.empty();
  });

  const std::vector<Version> versions = groupVersions(history, sightings);
  for (const Sighting& sighting : sightings | std::views::reverse) {
    const std::optional<Bytes> own = roots.at(sighting.info.source).pathIn(sighting.info);
    if (!versions.empty() || !own || !findInLost(session.repository(), sighting.info, *own)) continue;
    fail(Fault::kNotFound, "only ~lost has {0}: `sheaf restore {1} TARGET --with-lost --path {0}` restores it",
         shownPath(*own), sighting.info.id);
  }
  if (versions.empty()) fail(Fault::kNotFound, "no snapshot has {}: `sheaf explain` tells why", shownPath(path));
  LinePrinter out;
  std::string source;
  for (const Version& version : versions) {
    if (!session.json && std::exchange(source, version.first->info.source) != version.first->info.source) {
      out.print(fmt::format("{} in {}\n{:<16}  {:<{}}  {:<16}  {:>5}  change", shownPath(path), source,
                            "first snapshot", "time", formatLocalTime(wallClock()).size(), "last snapshot", "count"));
    }
    printVersion(out, session.json, version);
    if (version.change == differenceName(Difference::kUnreadable))
      leave_out(fmt::format("the copy in snapshot {}, or the one before it, is damaged", version.first->info.id));
  }
  out.flush();
  return exit;
}

const Command kCommand(
    "versions", "List the saved versions of a path, also after its deletion", [](CLI::App& app) -> Action {
      auto options = std::make_shared<VersionsOptions>();
      app.add_option("PATH", options->path, "Absolute, from the snapshots' root, or from here with ./")->required();
      app.add_option("--source", options->source, "Only in the snapshots of the source with this name or location");
      return [options](Session& session) { return listVersions(session, *options); };
    });

}  // namespace
}  // namespace sheaf
