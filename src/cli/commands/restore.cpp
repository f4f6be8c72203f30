#include "restore/restore.h"

#include <unistd.h>

#include "base/location.h"
#include "base/process.h"
#include "base/retry.h"
#include "browse/tree_walk.h"
#include "cli/arguments/criteria.h"
#include "cli/arguments/exclude_advice.h"
#include "cli/arguments/id_map.h"
#include "cli/arguments/path_list.h"
#include "cli/arguments/runner_options.h"
#include "cli/restore_ending.h"
#include "cli/restore_scratch.h"
#include "repository/holds.h"
#include "restore/open_restores.h"
#include "runner/scratch_run.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostPathsSized = 200;
// Each has stages and staging areas of its own.
constexpr uint64_t kMostPathsInOrder = 1000;
constexpr int kMostAttempts = 3;
constexpr Duration kPatienceWithTwin = 30s;

struct RestoreOptions {
  SnapshotChoice snapshot;
  std::string target;
  std::vector<std::string> paths;
  std::vector<std::string> path_files;
  std::string order_file;
  std::vector<std::string> excludes;
  std::vector<std::string> exclude_files;
  std::vector<std::string> users;
  std::vector<std::string> groups;
  std::string overwrite;
  std::string suffix;
  bool dry_run = false;
  bool any_servers = false;
  bool no_layouts = false;
  RunnerOptions runner;
  LimitOptions limits;
};

const std::map<std::string, Overwrite> kOverwriteNames{{"never", Overwrite::kNever},
                                                       {"if-newer", Overwrite::kIfNewer},
                                                       {"if-changed", Overwrite::kIfChanged},
                                                       {"always", Overwrite::kAlways}};

// What the options come to.
struct Request {
  RestoreParameters parameters;
  std::string named;  // the snapshot that the command means today
  PathList paths;     // from the top
  EarlierRun earlier;
  bool small = false;
  bool any_source = false;  // the command leaves open which is meant, so `latest` may have moved to another
  bool names_link = false;  // TARGET is a link that is to be judged itself
};

PathList typedPaths(const RestoreOptions& options) {
  PathList typed;
  for (const std::string& path : options.paths) {
    if (path.empty()) fail(Fault::kUsage, "--path may not be empty");
    typed.add(path);
  }
  for (const std::string& file : options.path_files) typed.addFrom(file);
  if (options.order_file.empty()) return typed;
  typed.addFrom(options.order_file);
  if (typed.size() > kMostPathsInOrder) fail(Fault::kUsage, "--in-order takes at most {} paths", kMostPathsInOrder);
  return typed;
}

Bytes fromTop(PathsInSource& paths, const ChosenPath& top, ByteView typed) {
  const Bytes path = paths.find(typed, top.path);
  if (!pathWithin(path, top.path)) fail(Fault::kUsage, "{} is not below {}", shownPath(typed), shownPath(top.path));
  return normalPath(ByteView(path).substr(top.path.size()));
}

RestoreWishes wishesOf(const RestoreOptions& options) {
  if (options.suffix.find('/') != std::string::npos) fail(Fault::kUsage, "a suffix has no '/'");
  RestoreWishes wishes{.suffix = options.suffix,
                       .users = parseIdMap(options.users, parseUser),
                       .groups = parseIdMap(options.groups, parseGroup)};
  for (const std::string& file : options.exclude_files) {
    std::ranges::move(readExcludeFile(file), std::back_inserter(wishes.excludes));
  }
  std::ranges::copy(options.excludes, std::back_inserter(wishes.excludes));
  const ExcludeRules checked(wishes.excludes);
  warnOfForeignPatterns(wishes.excludes);
  return wishes;
}

// Whether the pattern excludes only at certain paths, and none of those is in `top`.
bool isTiedElsewhere(const Bytes& pattern, ByteView top) {
  if (pattern.starts_with('!') || pattern.starts_with("**/") || pattern.find('/') >= pattern.size() - 1) return false;
  const ExcludeRules rule({pattern});
  Bytes state = rule.rootState();
  for (const ByteView name : splitPath(top)) {
    if (rule.match(state, name, /*is_directory=*/true)) return false;
    state = rule.descend(state, name);
  }
  return !top.empty() && state.empty() && !pattern.starts_with("/**/");
}

// A pattern that misses what it was meant for would leave that to be overwritten.
void checkExcludes(SnapshotReader& snapshot, const RestoreOptions& options, const RestoreParameters& parameters) {
  const RestoreWishes& wishes = parameters.wishes;
  const auto has = [&](ByteView path) { return snapshot.find(normalPath(path)).has_value(); };
  refuseAbsolutePatterns(wishes.excludes, parameters.snapshot.location, {}, has);
  for (const std::string& target : {parameters.target.location, options.target}) {
    refuseAbsolutePatterns(wishes.excludes, target, wishes.top, has);
  }
  for (const Bytes& pattern : wishes.excludes) {
    if (!isTiedElsewhere(pattern, wishes.top)) continue;
    const Bytes below = pattern.substr(pattern.starts_with('/') ? 1 : 0);
    const Bytes first = below.substr(0, below.find('/'));
    const bool is_glob = first.find_first_of("*?[\\") != Bytes::npos;
    const bool fits_top = is_glob || has(joinPath(wishes.top, first));
    // It may be one of a backup's, for another part of the source.
    if (!fits_top || (parameters.overwrite == Overwrite::kNever && (is_glob || has(first)))) continue;
    fail(Fault::kUsage, "the exclude pattern {} matches nothing in {}, since it starts at the source's root: write {}",
         sheaf::quoted(pattern), shownPath(wishes.top), sheaf::quoted('/' + joinPath(wishes.top, below)));
  }
}

// Whether TARGET is a link that stands where the file is to be, and is not the way to a directory that takes it in.
bool namesLink(Session& session, const ChosenPath& top, const std::string& typed) {
  if (top.path.empty() || !isTargetLink(typed)) return false;
  const std::optional<SnapshotEntry> entry = OpenSnapshot(session.repository(), top.snapshot).reader.find(top.path);
  if (!entry || entry->isDirectory()) return false;
  const bool same_name = typed.substr(typed.rfind('/') + 1) == entry->place.name;
  return same_name || !isTargetDirectory(typed);
}

// A file that is to become the target is the one chosen path of its directory. As with cp, a target that is a directory
// takes it in.
void chooseOneFile(const Bytes& path, const std::string& typed_target, Request& request) {
  RestoreParameters& parameters = request.parameters;
  if (request.paths.size() > 0 || !parameters.wishes.order.empty()) {
    fail(Fault::kUsage, "{} is no directory, so it has no paths to choose", shownPath(path));
  }
  const Bytes name = path.substr(path.rfind('/') + 1);
  parameters.wishes.top = normalPath(joinPath(path, ".."));
  parameters.wishes.only_file = {name, name};
  request.paths.add(name);
  std::string& location = parameters.target.location;
  if (typed_target.ends_with('/') || (!request.names_link && isTargetDirectory(location))) return;
  const size_t slash = location.rfind('/');
  parameters.wishes.only_file->to = location.substr(slash + 1);
  location.resize(std::max<size_t>(slash, 1));
}

// Throws if none of a few paths is there, so that a mistyped one makes no target.
bool isSmall(SnapshotReader& snapshot, const Bytes& top, PathList& paths) {
  const SnapshotInfo& info = snapshot.snapshot().info;
  if (paths.everything() && top.empty()) return ScratchRun::isSmall(info.files + info.directories, info.bytes);
  if (paths.size() > kMostPathsSized) return false;
  uint64_t entries = 0;
  uint64_t bytes = 0;
  const auto add = [&](const Bytes& /*path*/, const SnapshotEntry& entry) {
    return ScratchRun::isSmall(++entries, bytes += entry.record.attributes.size);
  };
  const auto measure = [&](ByteView path) {
    const std::optional<SnapshotEntry> entry = snapshot.find(joinPath(top, path));
    if (entry && add({}, *entry) && entry->isDirectory()) walkTree(snapshot, entry->id, {}, {}, add);
  };
  // The restore itself finds out what can be saved.
  if (!tolerate(Fault::kDamaged, [&] { paths.everything() ? measure("") : paths.forEach(measure); })) return false;
  if (entries == 0) paths.forEach([&](ByteView path) { snapshot.resolve(joinPath(top, path)); });
  return ScratchRun::isSmall(entries, bytes);
}

// TARGET stands for the snapshot's root. Where the source's root has been widened or narrowed, it may be another one.
void checkRoot(Session& session, const SnapshotInfo& snapshot, const std::string& target) {
  if (target == snapshot.location) return;
  const std::vector<SnapshotInfo> all = snapshotsOf(session, snapshot.source, {}, [](const Error& /*damage*/) {});
  const auto there = std::ranges::find(all, target, &SnapshotInfo::location);
  if (there == all.end()) return;
  const SourceRoots roots(session.repository(), all, "");
  const Bytes own = roots.rootOf(snapshot);
  const Bytes targets = roots.rootOf(*there);
  if (own == targets) return;
  fail(Fault::kUsage, "snapshot {} is of {}, so its files would not come to their places in {}. Give {}", snapshot.id,
       shownPath(snapshot.location), shownPath(target),
       pathWithin(own, targets) ? shownPath(joinPath(target, normalPath(own.substr(targets.size())))) + " as TARGET"
                                : "the directory that is meant, as in SNAPSHOT:PATH");
}

void checkChoice(Session& session, const Request& request, ByteView hint) {
  const RestoreParameters& parameters = request.parameters;
  const bool overwrites = parameters.overwrite != Overwrite::kNever;
  // The newest snapshot of all may be another source's than was meant.
  if (overwrites && request.any_source) {
    fail(Fault::kUsage, "there are several sources. With --overwrite, give --source or an id");
  }
  if (parameters.wishes.top.empty() && (overwrites || isAbsolute(hint))) {
    checkRoot(session, parameters.snapshot, parameters.target.location);
  }
}

// A dry run makes no scratch.
bool mayLookIntoScratch(const RestoreOptions& options) {
  const std::string& scratch = options.runner.scratch;
  return !options.dry_run || scratch.empty() || !parseLocation(scratch).isPath() ||
         ::access((scratch + "/ledger").c_str(), W_OK) == 0;
}

// The same words mean another source under another configuration, or with another absolute path.
void checkEarlierRun(const Request& request) {
  const std::optional<RestoreParameters>& open = request.earlier.parameters;
  const std::string& asked = request.parameters.snapshot.source;
  if (!open || request.any_source || open->snapshot.source == asked) return;
  fail(Fault::kUsage,
       "a restore of {} to this target is open, and this is one of {}. `sheaf abort {}` gives that one up",
       open->snapshot.source, asked, open->staging.restore);
}

// By the record in the target, or else by a hold.
std::optional<SnapshotInfo> beingRestored(Repository& repository, const RestoreParameters& parameters) {
  const std::string& target = parameters.target.location;
  if (isTargetDirectory(target)) {
    const auto record = recordInTarget(*openTarget(parameters.target), parameters);
    if (record && !record->snapshot.empty()) return repository.findSnapshot(record->snapshot);
  }
  for (const OpenRestore& open : restoresWithHolds(repository)) {
    if (open.name == parameters.staging.restore) return repository.findSnapshot(open.snapshot);
  }
  return std::nullopt;
}

// By its run, or on another machine by its hold. One that was given up has neither.
bool isAnotherOpenAt(Repository& repository, const std::string& target, const EarlierRun& earlier) {
  std::vector<std::string> targets = earlier.others;
  for (const OpenRestore& open : restoresWithHolds(repository)) targets.push_back(open.target);
  return std::ranges::any_of(targets, [own = normalPath(target)](const std::string& other) {
    return pathWithin(own, normalPath(other)) || pathWithin(normalPath(other), own);
  });
}

void findInSnapshot(Session& session, const RestoreOptions& options, Request& request) {
  RestoreParameters& parameters = request.parameters;
  const RestoreWishes& wishes = parameters.wishes;
  OpenSnapshot open(session.repository(), parameters.snapshot);
  if (!wishes.top.empty() && !wishes.only_file && !open.reader.resolve(wishes.top).isDirectory()) {
    chooseOneFile(Bytes(wishes.top), options.target, request);
  }
  parameters.selective = !request.paths.everything();
  parameters.places = findPlaces(open.reader, wishes, sparedPaths(session, options.runner, parameters.target.location));
  if (!wishes.only_file) checkExcludes(open.reader, options, parameters);
  const bool needs_checkpoints =
      options.limits.operations || options.limits.bytes || !wishes.order.empty() || request.earlier.open;
  request.small = isSmall(open.reader, wishes.top, request.paths) && !needs_checkpoints;
}

Request makeRequest(Session& session, const RestoreOptions& options) {
  PathList typed = typedPaths(options);
  const ChosenPath top = options.snapshot.findTop(session, typed.first());
  const bool names_link = namesLink(session, top, options.target);
  const std::string location = resolveTarget(options.target, names_link ? LastLink::kKept : LastLink::kFollowed);
  Request request{{.snapshot = top.snapshot,
                   .target = {location, /*layouts=*/!options.no_layouts, options.any_servers},
                   .overwrite = options.overwrite.empty() ? Overwrite::kNever : kOverwriteNames.at(options.overwrite),
                   .may_keep = options.overwrite == "never" || options.overwrite == "if-newer",
                   .wishes = wishesOf(options)}};
  request.named = top.snapshot.id;
  request.names_link = names_link;
  RestoreParameters& parameters = request.parameters;
  RestoreWishes& wishes = parameters.wishes;
  wishes.top = top.path;
  request.any_source = options.snapshot.isAmbiguous(session, typed.first());
  checkChoice(session, request, typed.first());
  PathsInSource in_source(session, top.snapshot);
  typed.forEach([&](ByteView path) {
    if (options.order_file.empty()) return request.paths.add(fromTop(in_source, top, path));
    if (wishes.order.emplace_back(fromTop(in_source, top, path)).empty())
      fail(Fault::kUsage, "the root always comes last");
  });
  // The same for the same command, even once "latest" has come to mean another snapshot.
  const Bytes command = encode(options.snapshot) + encode(parameters.target) + encode(parameters.overwrite) +
                        wishes.fingerprint() + encode(request.paths.fingerprint());
  parameters.staging.restore = "restore-" + toHex(session.repository().sealer().digest(command).substr(0, 8));
  if (mayLookIntoScratch(options))
    request.earlier = findEarlierRun(session, options.runner, parameters.staging.restore);
  checkEarlierRun(request);
  try {
    findInSnapshot(session, options, request);
  } catch (const Error& error) {
    // And that one may lack the paths, as a backup of the half-restored target does.
    const std::optional<RestoreParameters>& open = request.earlier.parameters;
    const auto begun = open ? open->snapshot : beingRestored(session.repository(), parameters);
    if (error.fault() != Fault::kNotFound || !begun || !options.snapshot.name.starts_with("latest") ||
        begun->source != parameters.snapshot.source)
      throw;
    parameters.snapshot = *begun;
    findInSnapshot(session, options, request);
  }
  return request;
}

// Takes over from the attempts before this one what they have done, and their snapshot. An open run has its own, and
// outranks all of that. Returns the counters of the paths that have been handed over.
Counters takeUp(Session& session, const RestoreOptions& options, Target& target, Request& request) {
  RestoreParameters& parameters = request.parameters;
  Repository& repository = session.repository();
  const EarlierRun& run = request.earlier;
  const SnapshotInfo asked = parameters.snapshot;
  parameters.record =
      run.parameters ? run.parameters->record : recordInTarget(target, parameters).value_or(parameters.record);
  parameters.began = run.parameters ? run.parameters->began : parameters.record.since;
  const bool resumes_run = run.open && !options.dry_run;
  if (!resumes_run && !run.aborted && !parameters.record.snapshot.empty()) {
    tolerate(Fault::kNotFound, [&] {
      const SnapshotInfo begun = repository.findSnapshot(parameters.record.snapshot);
      if (request.any_source || begun.source == asked.source) parameters.snapshot = begun;
    });
  }
  Counters handed_over = skipWhatIsHandedOver(repository, target, parameters, request.any_source);
  if (parameters.snapshot.id == asked.id) return handed_over;
  if (!resumes_run)
    warn(fmt::format("going on with snapshot {}, which this restore began with", parameters.snapshot.id));
  findInSnapshot(session, options, request);
  return handed_over;
}

void warnIfLacking(const SnapshotInfo& snapshot) {
  if (snapshot.verdict == Verdict::kComplete) return;
  warn(fmt::format("the snapshot is {}: `sheaf skipped {}` lists what it lacks", verdictName(snapshot.verdict),
                   snapshot.id));
}

Exit showPlan(Session& session, const RestoreOptions& options, Request& request) {
  RestoreParameters& parameters = request.parameters;
  std::unique_ptr<Target> target;
  if (tolerate(Fault::kNotFound, [&] { target = openTarget(parameters.target); })) {
    identifyTarget(*target, parameters);
    takeUp(session, options, *target, request);
  }
  std::vector<Bytes> paths;
  if (parameters.selective) request.paths.forEach([&](ByteView path) { paths.emplace_back(path); });
  OpenSnapshot open(session.repository(), parameters.snapshot);
  PlanPrinter printer(session, parameters);
  previewRestore(session.repository(), open.reader, parameters, target.get(), std::move(paths),
                 [&](const PlannedAction& action) { printer.print(action); });
  printer.finish();
  warnIfLacking(parameters.snapshot);
  return Exit::kComplete;
}

// Holes and compression may yet make it fit, and room can be made while it runs.
void warnIfTooSmall(Target& target, const RestoreParameters& parameters) {
  const bool whole = !parameters.selective && parameters.wishes.top.empty() && parameters.wishes.excludes.empty();
  const std::optional<uint64_t> room =
      whole && parameters.root.origin == restoring::Origin::kNew ? freeBytesOf(target, parameters) : std::nullopt;
  if (!room || *room >= parameters.snapshot.bytes) return;
  warn(fmt::format("the target may be too small: it has {} free, and the snapshot's files have {}, holes included",
                   formatBytes(*room), formatBytes(parameters.snapshot.bytes)));
}

// Only their removal keeps a walker that comes late from changing the target.
void requireStagingAreas(const RestoreParameters& parameters) {
  if (!parameters.staging.attempt.empty()) return;
  fail(Fault::kUsage,
       "you cannot write to {0}, where a restore with checkpoints keeps its temporary files. Make a directory that you "
       "can write to the target, with SNAPSHOT:PATH, as in `sheaf restore {1}:PATH {0}/PATH`",
       parameters.target.location, parameters.snapshot.id);
}

// Also a small restore, and one whose target has failed as a whole, can be resumed.
RunReport drive(ScratchRun& scratch, Target& target) {
  RunReport report;
  try {
    report = scratch.drive();
  } catch (const Error& error) {
    report = {.failure = error.what(), .exit = isResumable(error.fault()) ? Exit::kIncomplete : Exit::kFailed};
  }
  if (report.exit != Exit::kFailed) return report;
  try {
    target.sync();
  } catch (const Error&) {
    report.exit = Exit::kIncomplete;
  }
  return report;
}

// Nothing if the same small restore, begun by another command, has taken the staging area away.
std::optional<Exit> restoreOnce(Session& session, const RestoreOptions& options, Request& request) {
  RestoreParameters& parameters = request.parameters;
  Repository& repository = session.repository();
  const std::string name = parameters.staging.restore;
  std::unique_ptr<Target> target = openTarget(parameters.target, attributesOfNewRoot(repository, parameters));
  identifyTarget(*target, parameters);
  const bool was_begun = recordInTarget(*target, parameters).has_value();
  const std::string asked = parameters.snapshot.id;
  const Counters handed_over = takeUp(session, options, *target, request);
  // The same command may be at work on other machines, each with a disk of its own at that path.
  const Bytes place = hostName() + encode(target->root().id) + parameters.filesystem;
  if (parameters.record.holder.empty()) parameters.record.holder = repository.sealer().digest(place).substr(0, 8);
  parameters.holder = name + '.' + toHex(parameters.record.holder);
  ScratchRun scratch(session, options.runner, request.small);
  struct AllHandedOver {};
  const auto prepare = [&](NewRun& run) {
    if (parameters.first_wave > parameters.wishes.order.size()) throw AllHandedOver();
    RestoreSelection selection(scratch.workspace().sealer, scratch.workspace().store, run.id);
    if (parameters.selective) request.paths.forEach([&](ByteView path) { selection.add(path); });
    run.start = selection.startStage();
    run.start.counters = handed_over;
    parameters.beside_another =
        parameters.selective && isAnotherOpenAt(repository, parameters.target.location, request.earlier);
    prepareTarget(repository, *target, parameters);
    if (!scratch.isInMemory()) requireStagingAreas(parameters);
    warnIfTooSmall(*target, parameters);
    run.parameters = encode(parameters);
  };
  const auto works_in = [&](ByteView mount) {
    if (!hasAnythingFor(repository, parameters, mount)) return false;
    bool chosen = request.paths.everything();
    request.paths.forEach([&](ByteView path) { chosen |= pathWithin(path, mount) || pathWithin(mount, path); });
    return chosen;
  };
  const bool may_keep = parameters.may_keep;
  try {
    parameters = decode<RestoreParameters>(scratch.open({name, kRestoreKind, encode(parameters), prepare, works_in}));
  } catch (const AllHandedOver&) {
    releaseForRun(repository, parameters.holder);
    return concludeLate(session, *target, parameters, asked, handed_over);
  }
  parameters.may_keep = may_keep;
  scratch.limit(options.limits);
  if (!request.small) holdForRestore(repository, parameters);
  if (const auto& earlier = request.earlier.parameters; earlier && earlier->holder != parameters.holder) {
    releaseForRun(repository, earlier->holder);
  }
  removeEarlierStaging(*target, parameters);
  RunReport report;
  const auto work = [&] { report = drive(scratch, *target); };
  request.small ? holdBriefly(repository, parameters.snapshot, "a small restore", work) : work();
  const Counters& counters = report.run.counters;
  if (scratch.isInMemory() && counter(counters, kSuperseded) > 0 && !isComplete(parameters, counters)) {
    // Starting anew would do the same to that one.
    for (const Instant until = now() + kPatienceWithTwin; now() < until && recordInTarget(*target, parameters);)
      sleepFor(100ms);
    return std::nullopt;
  }
  if (report.exit == Exit::kComplete) {
    if (!request.small || was_begun) releaseForRun(repository, parameters.holder);
    printRemarks(session, parameters, scratch.cache(), report.run.result);
    endSeries(repository, parameters);
    // If it has been mounted anew meanwhile, the root that is open here has lost the mounts below it.
    if (!parameters.wishes.order.empty()) tolerate(Fault::kNotFound, [&] { target = openTarget(parameters.target); });
  } else {
    warn(report.failure + "; the same command resumes the restore");
  }
  warnIfLacking(parameters.snapshot);
  return concludeRestore(session, *target, parameters,
                         {report.exit, report.run.counters, counter(report.counters, "files_written"), report.seconds});
}

Exit restore(Session& session, const RestoreOptions& options) {
  Request request = makeRequest(session, options);
  if (options.dry_run) return showPlan(session, options, request);
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    try {
      if (const std::optional<Exit> exit = restoreOnce(session, options, request)) return *exit;
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace) throw;
      warn(std::string(error.what()) + "; the same command resumes the restore");
      return Exit::kIncomplete;
    }
  }
  warn("the restore's temporary files keep being removed; the same command resumes the restore");
  return Exit::kIncomplete;
}

const Command kCommand("restore", "Restore a snapshot, or some paths of it", [](CLI::App& app) -> Action {
  auto options = std::make_shared<RestoreOptions>();
  const auto add_list = [&](const char* name, std::vector<std::string>& values, const char* type, const char* help) {
    return app.add_option(name, values, help)->allow_extra_args(false)->type_name(type);
  };
  addSnapshotChoice(app, options->snapshot)
      ->description("An id, 'latest' or a date. With SNAPSHOT:PATH, that directory or file becomes TARGET");
  app.add_option("TARGET", options->target, "What becomes the snapshot's root: a path or simfs://host:port/path")
      ->required();
  CLI::Option* path =
      add_list("--path", options->paths, "PATH", "Restore only this, at its place below TARGET; may be repeated");
  CLI::Option* paths =
      add_list("--paths-from", options->path_files, "FILE", "Likewise for each line, or NUL-ended path ('-': input)");
  app.add_option("--in-order", options->order_file, "Finish and open each listed path in turn, and then the rest")
      ->type_name("FILE")
      ->excludes(path)
      ->excludes(paths);
  add_list("-e,--exclude", options->excludes, "PATTERN", "Leave out what matches this gitignore pattern");
  add_list("--exclude-file", options->exclude_files, "FILE", "Read such patterns from a file");
  CLI::Option* overwrite = app.add_option("--overwrite", options->overwrite,
                                          "What to do where a name is taken; by default, keep and report it")
                               ->check(CLI::IsMember(kOverwriteNames));
  app.add_option("--suffix", options->suffix,
                 "Where a name is taken by another file, restore beside it, with this added")
      ->excludes(overwrite);
  add_list("--map-uid", options->users, "OLD:NEW|FILE", "Give a user's files and ACL entries to another");
  add_list("--map-gid", options->groups, "OLD:NEW|FILE", "Likewise for groups");
  app.add_flag("-n,--dry-run", options->dry_run, "Only show what would be done");
  app.add_flag("--any-servers", options->any_servers, "Let the target choose the data servers of each file's stripes");
  app.add_flag("--no-layouts", options->no_layouts,
               "Restore no layouts and project ids, as for a target that has none");
  addScratchOptions(app, options->runner);
  addLimitOptions(app, options->limits);
  return [options](Session& session) { return restore(session, *options); };
});

}  // namespace

}  // namespace sheaf
