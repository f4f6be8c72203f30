#include "restore/restore.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/retry.h"
#include "browse/tree_walk.h"
#include "cli/browsing.h"
#include "cli/path_list.h"
#include "cli/runner_options.h"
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
};

const std::map<std::string, Overwrite> kOverwriteNames{{"never", Overwrite::kNever},
                                                       {"if-newer", Overwrite::kIfNewer},
                                                       {"if-changed", Overwrite::kIfChanged},
                                                       {"always", Overwrite::kAlways}};

constexpr std::array<const char*, RestoreRemark::kKinds> kRemarkTexts{
    "restored from an earlier version, since the snapshot's run could not read it",
    "not restored, since no run could read it",
    "not restored, since the target holds something else under that name",
    "restored without some of its attributes or its layout",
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

Layout rootLayout(Repository& repository, const SnapshotInfo& info) {
  Layout layout;
  // The restore itself finds out what can be saved.
  tolerate(Fault::kDamaged,
           [&] { layout = OpenSnapshot(repository, info).reader.resolve("").record.attributes.layout; });
  return layout;
}

// The same for the same command, even once "latest" has come to mean another snapshot.
std::string restoreName(Session& session, const RestoreOptions& options, const TargetOptions& target,
                        const PathList& paths) {
  const Bytes command =
      encode(options.snapshot) + encode(target) + encode(options.no_layouts) + encode(paths.fingerprint());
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

void printRemarks(Session& session, const SnapshotInfo& info, SegmentCache& scratch, const Run& run) {
  std::optional<OpenSnapshot> open;
  LinePrinter out;
  std::array<uint64_t, RestoreRemark::kKinds> counts{};
  forEachRemark(scratch, run.result, [&](const RestoreRemark& remark) {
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
    warn(fmt::format("{} more (--json lists them all): {}", counts[kind] - kRemarksShown, kRemarkTexts[kind]));
  }
}

// Success means that the target now holds what was asked for.
Exit exitOf(const Counters& counters, const RestoreOptions& options, bool everything) {
  const auto any = [&](RestoreRemark::Kind kind) { return counter(counters, remarkName(kind)) > 0; };
  const bool lacking = any(RestoreRemark::kFailed) || any(RestoreRemark::kDamaged) || any(RestoreRemark::kNotFound) ||
                       any(RestoreRemark::kInexact) || (any(RestoreRemark::kMissing) && !everything) ||
                       (any(RestoreRemark::kKept) && options.overwrite != "never" && options.overwrite != "if-newer");
  return lacking ? Exit::kPartial : Exit::kComplete;
}

void printSummary(Session& session, const RestoreParameters& parameters, const RunReport& report, Exit exit) {
  const auto total = [&](std::string_view name) { return counter(report.run.counters, name); };
  const char* verdict = exit == Exit::kComplete ? "complete" : (exit == Exit::kPartial ? "partial" : "incomplete");
  if (session.json) {
    Json line{{"type", "summary"}, {"verdict", verdict}, {"snapshot", parameters.snapshot.id}};
    for (const char* name : {"files", "directories", "placed_anew"}) line[name] = total(name);
    line["bytes"] = total("bytes_read");
    for (uint8_t kind = 0; kind < RestoreRemark::kKinds; ++kind) {
      const std::string_view name = remarkName(RestoreRemark::Kind{kind});
      line[std::string(name)] = total(name);
    }
    line.update({{"files_written", counter(report.counters, "files")}, {"seconds", report.seconds}});
    return printJson(line);
  }
  if (session.quiet) return;
  std::string text = fmt::format("{}: {} files, {} directories and {} of snapshot {} restored to {} in {:.1f} s\n",
                                 verdict, total("files"), total("directories"), formatBytes(total("bytes_read")),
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
  if (options.snapshot.name != "latest" || !options.snapshot.source.empty() || session.sourceNames().size() < 2) return;
  const std::string doubt = fmt::format("there are several sources, and the latest snapshot is of {} ({})",
                                        parameters.snapshot.source, sheaf::quoted(parameters.snapshot.location));
  if (parameters.target.overwrite != Overwrite::kNever)
    fail(Fault::kUsage, "{}. With --overwrite, give --source or an id", doubt);
  warn(doubt + "; --source chooses another");
}

Exit restore(Session& session, const RestoreOptions& options) {
  PathList paths;
  for (const std::string& path : options.paths) {
    if (path.empty()) fail(Fault::kUsage, "--path may not be empty");
    paths.add(path);
  }
  for (const std::string& file : options.path_files) paths.addFrom(file);
  RestoreParameters parameters{.snapshot = options.snapshot.find(session), .layouts = !options.no_layouts};
  parameters.target = {
      .location = absoluteLocation(options.target),
      .overwrite = options.overwrite.empty() ? Overwrite::kNever : kOverwriteNames.at(options.overwrite),
      .any_servers = options.any_servers};
  checkChoice(session, options, parameters);
  const std::string name = restoreName(session, options, parameters.target, paths);
  parameters.target.restore = name;
  const bool small = isSmall(session.repository(), parameters.snapshot, paths);
  if (parameters.layouts) parameters.target.root_layout = rootLayout(session.repository(), parameters.snapshot);
  const std::unique_ptr<Target> target = openTarget(parameters.target);
  parameters.root = target->root();

  ScratchRun scratch(session, options.runner, small);
  const auto prepare = [&](NewRun& run) {
    RestoreSelection selection(scratch.workspace().sealer, scratch.workspace().store, run.id);
    if (!paths.everything()) paths.forEach([&](ByteView path) { selection.add(path); });
    run.start = selection.startStage();
    parameters.target.attempt = target->begin();
    run.parameters = encode(parameters);
  };
  parameters = decode<RestoreParameters>(scratch.open({name, kRestoreKind, encode(parameters), prepare}));
  target->keepOnly(parameters.target.attempt);
  const RunReport report = scratch.drive();
  if (report.exit != Exit::kComplete) {
    warn(report.failure + "; the same command resumes the restore");
    printSummary(session, parameters, report, report.exit);
    return report.exit;
  }
  printRemarks(session, parameters.snapshot, scratch.cache(), report.run);
  if (options.overwrite.empty() && counter(report.run.counters, remarkName(RestoreRemark::kKept)) > 0) {
    warn("nothing is replaced without --overwrite");
  }
  if (counter(report.run.counters, remarkName(RestoreRemark::kInexact)) > 0) {
    if (::geteuid() != 0) warn("only root can give files to other users and groups");
    if (!options.no_layouts) warn("for a target without striping or project ids, there is --no-layouts");
  }
  if (parameters.snapshot.verdict == Verdict::kPartial) {
    warn(fmt::format("the snapshot is partial: `sheaf skipped {}` lists what it lacks", parameters.snapshot.id));
  }
  const Exit exit = exitOf(report.run.counters, options, paths.everything());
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
  return [options](Session& session) { return restore(session, *options); };
});

}  // namespace
}  // namespace sheaf
