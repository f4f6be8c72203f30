#include "restore/restore.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/retry.h"
#include "browse/tree_walk.h"
#include "cli/browsing.h"
#include "cli/path_list.h"
#include "cli/runner_options.h"
#include "repository/holds.h"
#include "runner/scratch_run.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostPathsSized = 200;
constexpr uint64_t kRemarksShown = 20;  // of each kind, without --json

struct RestoreOptions {
  SnapshotChoice snapshot;
  std::string target;
  std::vector<std::string> paths;
  std::vector<std::string> path_files;
  std::string overwrite;
  bool any_servers = false;
  bool no_layouts = false;
  RunnerOptions runner;
  LimitOptions limits;
};

const std::map<std::string, Overwrite> kOverwriteNames{{"never", Overwrite::kNever},
                                                       {"if-newer", Overwrite::kIfNewer},
                                                       {"if-changed", Overwrite::kIfChanged},
                                                       {"always", Overwrite::kAlways}};

constexpr std::array<const char*, RestoreRemark::kKinds> kRemarkTexts{
    "restored from an earlier version, since the snapshot's run could not read it",
    "not restored, since no run could read it",
    "left as the target has it, which differs in",
    "restored, but differs in",
    "not in the snapshot",
    "damaged in the repository",
    "could not be restored",
};

// Throws if none of a few paths is there, so that a mistyped one makes no target.
bool isSmall(Repository& repository, const SnapshotInfo& info, PathList& paths) {
  if (paths.everything()) return ScratchRun::isSmall(info.files + info.directories, info.bytes);
  if (paths.size() > kMostPathsSized) return false;
  OpenSnapshot open(repository, info);
  SnapshotReader& snapshot = open.reader;
  uint64_t entries = 0;
  uint64_t bytes = 0;
  const auto add = [&](const Bytes& /*path*/, const SnapshotEntry& entry) {
    return ScratchRun::isSmall(++entries, bytes += entry.record.attributes.size);
  };
  try {
    paths.forEach([&](ByteView path) {
      const std::optional<SnapshotEntry> entry = snapshot.find(path);
      if (entry && add({}, *entry) && entry->isDirectory()) walkTree(snapshot, entry->id, {}, {}, add);
    });
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    return false;  // the restore itself finds out what can be saved
  }
  if (entries == 0) paths.forEach([&](ByteView path) { snapshot.resolve(path); });
  return ScratchRun::isSmall(entries, bytes);
}

// The same for the same command, even once "latest" has come to mean another snapshot.
std::string restoreName(Session& session, const RestoreOptions& options, const RestoreParameters& parameters,
                        const PathList& paths) {
  const Bytes command =
      encode(options.snapshot) + encode(parameters.target) + encode(parameters.overwrite) + encode(paths.fingerprint());
  return "restore-" + toHex(session.repository().sealer().digest(command).substr(0, 8));
}

Bytes remarkPath(SnapshotReader& snapshot, const Place& place) {
  if (!place.parent) return place.name;
  try {
    return snapshot.pathOf(place);
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    return joinPath("<" + formatId(place.parent) + ">", place.name);
  }
}

// What would help, said once however many remarks call for it.
void noteAdvice(const RestoreRemark& remark, const RestoreOptions& options, std::set<std::string_view>& advice) {
  const auto names = [&](const char* field) { return remark.cause.find(field) != std::string::npos; };
  if (remark.kind == RestoreRemark::kKept && options.overwrite.empty()) {
    advice.insert("nothing is replaced without --overwrite");
  }
  if (remark.kind != RestoreRemark::kInexact) return;
  if (::geteuid() != 0 && (names("owner") || names("group"))) {
    advice.insert("only root can give files to other users and groups");
  }
  if (names("layout") || names("project")) {
    advice.insert("for a target without striping or project ids, there is --no-layouts");
  }
}

void printRemarks(Session& session, const RestoreOptions& options, const SnapshotInfo& info, SegmentCache& scratch,
                  const Run& run) {
  std::optional<OpenSnapshot> open;
  LinePrinter out;
  std::array<uint64_t, RestoreRemark::kKinds> counts{};
  std::set<std::string_view> advice;
  forEachRemark(scratch, run.result, [&](const RestoreRemark& remark) {
    noteAdvice(remark, options, advice);
    if (++counts.at(remark.kind) > kRemarksShown && !session.json) return;
    if (!open) open.emplace(session.repository(), info);
    const Bytes path = remarkPath(open->reader, remark.place);
    if (!session.json) {
      return warn(fmt::format("{}: {}{}{}", shownPath(path), kRemarkTexts.at(remark.kind),
                              remark.cause.empty() ? "" : ": ", remark.cause));
    }
    Json line{{"type", "remark"}, {"kind", remarkName(remark.kind)}};
    setBytes(line, "path", path);
    setBytes(line, "cause", remark.cause);
    out.print(line);
  });
  out.flush();
  for (size_t kind = 0; kind < counts.size() && !session.json; ++kind) {
    if (counts[kind] <= kRemarksShown) continue;
    warn(fmt::format("{} more of the kind '{}' (--json lists them all)", counts[kind] - kRemarksShown,
                     remarkName(static_cast<RestoreRemark::Kind>(kind))));
  }
  for (const std::string_view each : advice) warn(std::string(each));
}

// Success means that the target now holds what was asked for.
Exit exitOf(const Counters& counters, const RestoreOptions& options) {
  const auto any = [&](RestoreRemark::Kind kind) { return counter(counters, remarkName(kind)) > 0; };
  const bool lacking = any(RestoreRemark::kFailed) || any(RestoreRemark::kDamaged) || any(RestoreRemark::kNotFound) ||
                       any(RestoreRemark::kInexact) || any(RestoreRemark::kMissing) ||
                       (any(RestoreRemark::kKept) && options.overwrite != "never" && options.overwrite != "if-newer");
  return lacking ? Exit::kPartial : Exit::kComplete;
}

void printSummary(Session& session, const RestoreParameters& parameters, const RunReport& report, Exit exit) {
  const auto total = [&](std::string_view name) { return counter(report.run.counters, name); };
  const char* verdict = exit == Exit::kComplete ? "complete" : (exit == Exit::kPartial ? "partial" : "incomplete");
  if (session.json) {
    Json line{{"type", "summary"}, {"verdict", verdict}, {"snapshot", parameters.snapshot.id}};
    for (const char* name : {"files", "directories", "bytes", "placed_anew"}) line[name] = total(name);
    for (uint8_t kind = 0; kind < RestoreRemark::kKinds; ++kind) {
      const std::string_view name = remarkName(RestoreRemark::Kind{kind});
      line[std::string(name)] = total(name);
    }
    line.update({{"files_written", counter(report.counters, "files_written")}, {"seconds", report.seconds}});
    return printJson(line);
  }
  if (session.quiet) return;
  std::string text = fmt::format("{}: {} files, {} directories and {} of snapshot {} restored to {} in {:.1f} s\n",
                                 verdict, total("files"), total("directories"), formatBytes(total("bytes")),
                                 parameters.snapshot.id, shownPath(parameters.target.location), report.seconds);
  if (total("placed_anew") > 0) {
    text += fmt::format("{} files have their saved striping, but on data servers that the target chose\n",
                        total("placed_anew"));
  }
  writeOutput(text);
}

// The newest snapshot of all may be another source's than was meant.
void checkChoice(Session& session, const RestoreOptions& options, const RestoreParameters& parameters) {
  if (session.isInRepository(parameters.target.location)) {
    fail(Fault::kUsage, "the target {} is part of the repository", sheaf::quoted(options.target));
  }
  if (parameters.overwrite != Overwrite::kNever &&
      session.isAmbiguous(options.snapshot.name, options.snapshot.source)) {
    fail(Fault::kUsage, "there are several sources. With --overwrite, give --source or an id");
  }
}

Exit restore(Session& session, const RestoreOptions& options) {
  PathList paths;
  for (const std::string& path : options.paths) {
    if (path.empty()) fail(Fault::kUsage, "--path may not be empty");
    paths.add(path);
  }
  for (const std::string& file : options.path_files) paths.addFrom(file);
  RestoreParameters parameters{
      .snapshot = options.snapshot.find(session),
      .target = {resolveTarget(options.target), /*layouts=*/!options.no_layouts, options.any_servers},
      .overwrite = options.overwrite.empty() ? Overwrite::kNever : kOverwriteNames.at(options.overwrite),
      .selective = !paths.everything()};
  checkChoice(session, options, parameters);
  const std::string name = restoreName(session, options, parameters, paths);
  parameters.staging.restore = name;
  Repository& repository = session.repository();
  const bool capped = options.limits.operations || options.limits.bytes;
  const bool small = isSmall(repository, parameters.snapshot, paths) && !capped;
  const std::unique_ptr<Target> target = openTarget(parameters.target, attributesOfNewRoot(repository, parameters));
  parameters.root.handle = target->root();

  ScratchRun scratch(session, options.runner, small);
  const auto prepare = [&](NewRun& run) {
    RestoreSelection selection(scratch.workspace().sealer, scratch.workspace().store, run.id);
    if (parameters.selective) paths.forEach([&](ByteView path) { selection.add(path); });
    run.start = selection.startStage();
    prepareTarget(repository, *target, parameters);
    run.parameters = encode(parameters);
  };
  parameters = decode<RestoreParameters>(scratch.open({name, kRestoreKind, encode(parameters), prepare}));
  scratch.limit(options.limits);
  if (!small) holdForRestore(repository, parameters.snapshot, name, parameters.target.location);
  removeEarlierStaging(*target, parameters);
  const RunReport report = scratch.drive();
  if (report.exit != Exit::kComplete) {
    warn(report.failure + "; the same command resumes the restore");
    printSummary(session, parameters, report, report.exit);
    return report.exit;
  }
  if (!small) releaseForRestore(repository, name);
  printRemarks(session, options, parameters.snapshot, scratch.cache(), report.run);
  if (parameters.snapshot.verdict == Verdict::kPartial) {
    warn(fmt::format("the snapshot is partial: `sheaf skipped {}` lists what it lacks", parameters.snapshot.id));
  }
  const Exit exit = exitOf(report.run.counters, options);
  printSummary(session, parameters, report, exit);
  return exit;
}

const Command kCommand("restore", "Restore a snapshot, or some paths of it", [](CLI::App& app) -> Action {
  auto options = std::make_shared<RestoreOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("TARGET", options->target, "What becomes the snapshot's root: a path or simfs://host:port/path")
      ->required();
  app.add_option("--path", options->paths, "Restore only this path, at its place below TARGET; may be repeated")
      ->allow_extra_args(false);
  app.add_option("--paths-from", options->path_files,
                 "Likewise for each line, or NUL-ended path, of a file ('-': input)")
      ->allow_extra_args(false);
  app.add_option("--overwrite", options->overwrite, "What to do where a name is taken; by default, keep and report it")
      ->check(CLI::IsMember(kOverwriteNames));
  app.add_flag("--any-servers", options->any_servers, "Let the target choose the data servers of each file's stripes");
  app.add_flag("--no-layouts", options->no_layouts,
               "Restore no layouts and project ids, as for a target that has none");
  addScratchOptions(app, options->runner);
  addLimitOptions(app, options->limits);
  return [options](Session& session) { return restore(session, *options); };
});

}  // namespace
}  // namespace sheaf
