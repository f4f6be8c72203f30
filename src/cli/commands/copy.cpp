#include "upkeep/copy/copy.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/location.h"
#include "base/retry.h"
#include "base/status.h"
#include "cli/output/output.h"
#include "cli/upkeep_run.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "repository/places.h"
#include "upkeep/check/notes.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

struct Options {
  std::string to;
  std::string to_ledger;
  std::string to_password_file;
  std::string source;
  RunnerOptions runner;
};

void printSummary(Session& session, const RepositoryAccess& to, const RunReport& report, size_t holds, bool complete) {
  const auto counted = [&](std::string_view name) { return counter(report.run.counters, name); };
  if (!session.json) {
    fmt::print("Copied {} snapshots, {} holds and {} to {}.\n", counted(kSnapshotsCopied), holds,
               formatBytes(counted("bytes_stored")), sheaf::quoted(to.location));
    return;
  }
  Json line = {{"type", "summary"}, {"verdict", complete ? "complete" : "partial"}, {"holds", holds}};
  for (const std::string_view name :
       {kSnapshotsCopied, kPacksCopied, kSegmentsCopied, std::string_view("bytes_stored")}) {
    line[std::string(name)] = counted(name);
  }
  line["seconds"] = report.seconds;
  printJson(line);
}

// The account's cache remembers copies too, since the origin may be one that it can only read. Null if it has none.
std::unique_ptr<Store> openOwnNotes(Session& session) {
  std::filesystem::path cache;
  if (!tolerate(Fault::kUsage, [&] { cache = std::filesystem::path(defaultScratch(session)).parent_path(); }))
    return {};
  std::unique_ptr<Store> notes = openStore(cache / "notes");
  return takesCopyNotes(*notes) ? std::move(notes) : nullptr;
}

bool isMount(const std::filesystem::path& path) {
  struct statx status{};
  return statusAt(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool liesInUnmountedEntryOfFstab(const Location& location) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  // The table may name it through a link. Its entries are not resolved, since that could hang on a dead server.
  const std::string resolved = location.canonical() + '/';
  const std::string typed = std::filesystem::path(location.absolute()) / "";
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    const std::string point = std::filesystem::path(entry->mnt_dir) / "";
    if (point != "/" && (resolved.starts_with(point) || typed.starts_with(point)) && !isMount(point)) return true;
  }
  return false;
}

// As a mount point does without its disk: the way ends at an empty directory that is no mount, or at a dead link; or
// the system's table says so.
bool mayBeUnmounted(const std::string& place) {
  const Location location = parseLocation(place);
  if (!location.isPath()) return false;
  if (liesInUnmountedEntryOfFstab(location)) return true;
  std::filesystem::path path = location.absolute();
  std::error_code unknown;
  while (path.has_relative_path() && !std::filesystem::exists(std::filesystem::symlink_status(path, unknown)))
    path = path.parent_path();
  if (!std::filesystem::exists(path, unknown)) return true;
  return !isMount(path) && std::filesystem::is_empty(path, unknown);
}

// As when a mount point has vanished with its disk.
bool lacksParent(const std::string& place) {
  const Location location = parseLocation(place);
  std::error_code unknown;
  return location.isPath() &&
         !std::filesystem::exists(std::filesystem::path(location.canonical()).parent_path(), unknown);
}

// Releases before 0.4.0 noted no copies, and only they wrote no revision.
bool hasSnapshotOfOlderRelease(Repository& origin) {
  const std::vector<SnapshotInfo> all = origin.snapshots([](const Error& /*damage*/) {});
  bool older = false;
  const auto read = [&] { older = !all.empty() && origin.load(all.front()).facts.revision == 0; };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
  return older;
}

void requireNoEarlierCopy(Repository& origin, Store* own_notes, const std::string& place) {
  const char* remedy = "is its disk mounted? For a new copy there, first run `sheaf init` on it";
  if (hasCopiedTo(origin, origin.store(), place) || (own_notes != nullptr && hasCopiedTo(origin, *own_notes, place)))
    fail(Fault::kFailed, "{} has held a copy, and holds none now: {}", place, remedy);
  const bool origin_notes = takesCopyNotes(origin.store());
  if (own_notes == nullptr && !origin_notes) {
    fail(Fault::kFailed,
         "{} holds no copy, and neither the origin nor this account's cache can note whether it did: {}", place,
         remedy);
  }
  // A cache may have been emptied.
  const bool looks_unmounted = mayBeUnmounted(place);
  if ((looks_unmounted && !origin_notes) ||
      ((looks_unmounted || lacksParent(place)) && hasSnapshotOfOlderRelease(origin)))
    fail(Fault::kFailed, "{} holds no copy, and the origin cannot tell whether it did: {}", place, remedy);
}

RepositoryAccess openDestination(Session& session, const Options& options) {
  Repository& origin = session.repository();
  const bool encrypted = origin.access().key.encrypt;
  if (!encrypted && !options.to_password_file.empty()) {
    fail(
        Fault::kUsage,
        "this repository is not encrypted, so its copy cannot be either: --to-password-file would keep nothing secret");
  }
  parseLocation(options.to, "a repository", {Location::kPath, Location::kS3});
  const bool is_new = !readConfig(*openStore(options.to));
  const std::unique_ptr<Store> own_notes = openOwnNotes(session);
  if (is_new) requireNoEarlierCopy(origin, own_notes.get(), options.to);
  // A new key is not made from the first of several lines.
  if (is_new && encrypted && options.to_password_file.empty() &&
      std::filesystem::is_regular_file(session.password_file))
    readPasswordFile(session.password_file);
  const auto given = [&] { return session.givenPassword(); };
  RepositoryAccess access = openCopy(origin.access(), options.to, options.to_ledger,
                                     encrypted ? otherPassword(session, options.to_password_file) : given);
  if (own_notes) noteCopy(origin, *own_notes, options.to);
  tryWriting("where its copy is", [&] { noteCopy(origin, origin.store(), options.to); });
  return access;
}

std::vector<SnapshotInfo> holdDueSnapshots(Repository& origin, Repository& destination, const std::string& source) {
  std::vector<SnapshotInfo> due = snapshotsToCopy(origin, destination, source);
  for (const SnapshotInfo& info : due) {
    if (hasOpenBackup(destination, info.source))
      fail(Fault::kFailed, "the copy has an open backup of {} of its own", info.source);
    const std::string reason = "being copied to " + destination.access().location;
    tolerate(Fault::kNotFound, [&] { holdForRun(origin, info, copyHolder(destination), reason); });
  }
  return due;
}

Exit runCopy(Session& session, const Options& options) {
  const RepositoryAccess& from = session.access();
  Repository& origin = session.repository();
  const std::string source = session.sourceNamed(options.source);
  OtherRepository to(session, openDestination(session, options));
  rememberSecrecy(to);
  Repository& destination = to.repository();
  beginWriting(destination, Use::kWrite);

  Runner runner(to, options.runner);
  const size_t holds_before = countLastingHolds(destination);
  const RunRequest request{kCopyKind, kCopyKind, encode(CopyParameters{from.location, from.ledger, from.id, source})};
  const std::vector<SnapshotInfo> due = holdDueSnapshots(origin, destination, source);
  OpenedRun opened = runner.open(request);
  RunReport report = runner.drive(opened.run);
  while (opened.outdated && report.exit == Exit::kComplete) {
    const Counters earlier = report.run.counters;
    holdDueSnapshots(origin, destination, source);
    opened = runner.open(request);
    report = runner.drive(opened.run);
    addCounters(report.run.counters, earlier);
  }
  if (report.exit != Exit::kComplete) return reportUnfinished(session, report);
  // It throws if a backup has taken their place.
  for (const SnapshotInfo& info : snapshotsToCopy(origin, destination, source)) {
    if (std::ranges::count(due, info) == 0) continue;
    fail(Fault::kFailed, "snapshot {} was not published, since a backup of {} into the copy has begun", info.id,
         info.source);
  }
  const std::vector<Listed> passed = snapshotsPassedOver(origin, destination, source);
  for (const Listed& listed : passed) {
    warn(fmt::format(
        "snapshot {} of {} is not in the copy, which already has a later one. Copy to a new place to keep it",
        listed.id, listed.source));
  }
  const size_t holds = std::max(countLastingHolds(destination), holds_before) - holds_before;
  printSummary(session, to.access(), report, holds, passed.empty());
  return passed.empty() ? Exit::kComplete : Exit::kPartial;
}

const Command kCommand("copy", "Bring another repository up to date with this one", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("--to", options->to, "The copy, which is made if need be")->type_name("REPO")->required();
  app.add_option("--to-ledger", options->to_ledger, "Its ledger, which a new one in S3 needs");
  app.add_option("--to-password-file", options->to_password_file, "Its password, if that is another")
      ->type_name("FILE");
  app.add_option("--source", options->source, "Only the source with this name or location");
  addRunnerOptions(app, options->runner);
  return [options](Session& session) { return runCopy(session, *options); };
});

}  // namespace
}  // namespace sheaf
