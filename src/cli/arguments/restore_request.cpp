#include "cli/arguments/restore_request.h"

#include "base/retry.h"
#include "browse/projects.h"
#include "browse/tree_walk.h"
#include "cli/arguments/criteria.h"
#include "cli/arguments/exclude_advice.h"
#include "cli/arguments/id_map.h"
#include "cli/arguments/path_list.h"
#include "cli/arguments/project_choice.h"
#include "cli/arguments/restore_guards.h"
#include "runner/scratch_run.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostPathsSized = 200;
// Each has stages and staging areas of its own.
constexpr uint64_t kMostPathsInOrder = 1000;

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
  reviewPatterns(wishes.excludes);
  return wishes;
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
void chooseOneFile(const Bytes& path, const std::string& typed_target, bool names_link, PathList& paths,
                   RestoreParameters& parameters) {
  if (paths.size() > 0 || !parameters.wishes.order.empty()) {
    fail(Fault::kUsage, "{} is no directory, so it has no paths to choose", shownPath(path));
  }
  const Bytes name = path.substr(path.rfind('/') + 1);
  parameters.wishes.top = normalPath(joinPath(path, ".."));
  parameters.wishes.only_file = {name, name};
  paths.add(name);
  std::string& location = parameters.target.location;
  if (typed_target.ends_with('/') || (!names_link && isTargetDirectory(location))) return;
  const size_t slash = location.rfind('/');
  parameters.wishes.only_file->to = location.substr(slash + 1);
  location.resize(std::max<size_t>(slash, 1));
}

// Throws if none of a few paths is there, so that a mistyped one makes no target.
bool isSmall(SnapshotReader& snapshot, const Bytes& top, PathList& paths, bool with_lost) {
  const SnapshotInfo& info = snapshot.snapshot().info;
  if (paths.everything() && top.empty() && !with_lost)
    return ScratchRun::isSmall(info.files + info.directories, info.bytes);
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

void checkChoice(Session& session, const RestoreRequest& request, ByteView hint) {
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

// `find .` gives it, and means its own directory.
void refuseRootInList(const PathList& paths, const RestoreOptions& options, const RestoreParameters& parameters) {
  const bool is_a_list = paths.size() > 1 || (!options.path_files.empty() && parameters.overwrite != Overwrite::kNever);
  if (!is_a_list || !paths.everything()) return;
  fail(Fault::kUsage, "one of the paths, such as '.', stands for all of {}: take it out, or give no paths",
       shownPath(parameters.wishes.top.empty() ? parameters.snapshot.location : parameters.wishes.top));
}

// Below TARGET no link is followed.
std::string placeOfRenamed(const std::string& target, const Bytes& path) {
  const std::string place = target + (target.ends_with('/') ? "" : "/") + path;
  if (resolveTarget(place) != place) fail(Fault::kUsage, "{} is a link, or lies below one", shownPath(place));
  return place;
}

LostParts lostPartsAskedFor(Session& session, const SnapshotInfo& info, const std::vector<Bytes>& asked) {
  if (asked.empty() || info.verdict == Verdict::kComplete) return {};
  LostParts parts;
  const bool is_known = tolerate(Fault::kDamaged, [&] {
    std::vector<Project> projects = readProjects(session.repository(), info);
    std::erase_if(projects, [&](const Project& each) { return std::ranges::count(asked, each.path) == 0; });
    parts = lostPartsOf(session.repository(), info, projects);
  });
  if (!is_known) warn("the snapshot's ~lost is damaged, so files that may only have moved are left out");
  return parts;
}

// With those parts, and with what `nights` have of each path. A path that only `~lost` has is no failure.
PathList withLostPaths(SnapshotReader& with_lost, PathList& paths, const std::vector<Bytes>& nights, LostParts parts) {
  PathList all;
  paths.forEach([&](ByteView path) {
    std::set<Bytes> lost;
    if (auto own = parts.extract(Bytes(path))) lost = std::move(own.mapped());
    for (Bytes& each : lostPaths(with_lost, nights, path)) lost.insert(std::move(each));
    if (lost.empty() || with_lost.find(path)) all.add(path);
    for (const Bytes& each : lost) all.add(each);
  });
  return all;
}

[[noreturn]] void failAsLost(const SnapshotInfo& info, std::string_view options) {
  fail(Fault::kNotFound, "snapshot {} has that only in ~lost, since it was deleted or moved: give {}", info.id,
       options);
}

// Of a long list, it asks only for the first paths.
bool hasLost(Session& session, const SnapshotInfo& info, const Bytes& top, PathList& paths) {
  if (info.verdict == Verdict::kComplete) return false;
  bool found = false;
  tolerate(Fault::kDamaged, [&] {
    OpenSnapshot open(session.repository(), info, /*with_lost=*/true);
    const std::vector<Bytes> nights = lostNights(open.reader);
    size_t asked = 0;
    const auto ask = [&](ByteView path) {
      found = found || (++asked <= kMostPathsSized && !lostPaths(open.reader, nights, joinPath(top, path)).empty());
    };
    paths.everything() ? ask("") : paths.forEach(ask);
  });
  return found;
}

// The same for the same command, even once "latest" has come to mean another snapshot.
std::string nameOfRestore(Session& session, const SnapshotChoice& choice, const RestoreParameters& parameters,
                          PathList& paths) {
  const Bytes command = encode(choice) + encode(parameters.target) + encode(parameters.overwrite) +
                        parameters.wishes.fingerprint() + encode(paths.fingerprint());
  return "restore-" + toHex(session.repository().sealer().digest(command).substr(0, 8));
}

}  // namespace

RestoreRequest makeRestoreRequest(Session& session, const RestoreOptions& options) {
  PathList typed = typedPaths(options);
  ChosenProjects chosen = chooseProjects(session, options.snapshot, options.projects,
                                         options.projects.empty() ? "" : resolveTarget(options.target));
  ChosenPath top =
      options.projects.empty() ? options.snapshot.findTop(session, typed.first()) : ChosenPath{chosen.snapshot};
  const bool names_link = namesLink(session, top, options.target);
  std::string location = resolveTarget(options.target, names_link ? LastLink::kKept : LastLink::kFollowed);
  if (chosen.renamed_to) {
    top.path = std::exchange(chosen.paths, {}).at(0);
    location = placeOfRenamed(location, chosen.renamed_to->path);
  }
  RestoreRequest request{
      {.snapshot = top.snapshot,
       .target = {location, /*layouts=*/!options.no_layouts, options.any_servers},
       .overwrite = options.overwrite.empty() ? Overwrite::kNever : kOverwriteNames.at(options.overwrite),
       .may_keep = options.overwrite == "never" || options.overwrite == "if-newer",
       .wishes = wishesOf(options)}};
  const auto paths = std::make_shared<PathList>();
  RestoreParameters& parameters = request.parameters;
  RestoreWishes& wishes = parameters.wishes;
  wishes.top = top.path;
  wishes.projects = chosen.paths;
  wishes.with_lost = options.with_lost;
  for (const Bytes& path : chosen.paths) paths->add(path);
  request.any_source = options.projects.empty() && options.snapshot.isAmbiguous(session, typed.first());
  checkChoice(session, request, typed.first());
  if (const auto& renamed = chosen.renamed_to) {
    parameters.renamed_to = {renamed->snapshot, renamed->path};
    wishes.excludes = patternsForOldPath(wishes.excludes, top.path, renamed->path);
    warn(fmt::format("{} is restored from {}, as it was called in snapshot {}", shownPath(renamed->path),
                     shownPath(top.path), top.snapshot.id));
  }
  if (leavesSourceOpen(session, options.snapshot, options.projects.empty() ? typed.first() : options.projects[0]))
    checkSource(session, parameters, chosen.renamed_to.value_or(top).path);
  PathsInSource in_source(session, top.snapshot);
  typed.forEach([&](ByteView path) {
    if (options.order_file.empty()) return paths->add(fromTop(in_source, top, path));
    if (wishes.order.emplace_back(fromTop(in_source, top, path)).empty())
      fail(Fault::kUsage, "the root always comes last");
  });
  refuseRootInList(*paths, options, parameters);
  parameters.staging.restore = nameOfRestore(session, options.snapshot, parameters, *paths);
  wishes.with_lost = options.with_lost || !lostPartsAskedFor(session, parameters.snapshot, wishes.projects).empty();
  const auto widened = std::make_shared<std::optional<PathList>>();
  request.for_each_path = [paths, widened](const std::function<void(ByteView)>& visit) {
    (*widened ? **widened : *paths).forEach(visit);
  };
  request.locate = [&session, &options, names_link, paths, widened](SnapshotReader& snapshot,
                                                                    RestoreParameters& found) {
    const RestoreWishes& wished = found.wishes;
    if (!wished.top.empty() && !snapshot.find(wished.top) &&
        findInLost(session.repository(), found.snapshot, wished.top))
      failAsLost(found.snapshot, "--with-lost, and the path with --path");
    if (!wished.top.empty() && !wished.only_file && !snapshot.resolve(wished.top).isDirectory()) {
      chooseOneFile(Bytes(wished.top), options.target, names_link, *paths, found);
    }
    for (const std::string& caveat : snapshot.snapshot().facts.caveats) warn("of this snapshot's source, " + caveat);
    found.selective = !paths->everything();
    if (!wished.only_file) checkExcludes(snapshot, found, options.target, *paths);
    const bool has_place_for_lost = wished.with_lost && wished.top.empty();
    found.omits_lost = !has_place_for_lost && hasLost(session, found.snapshot, wished.top, *paths);
    if (found.omits_lost && wished.with_lost)
      fail(Fault::kUsage, "with SNAPSHOT:PATH the target has no place for ~lost: give the path with --path");
    if (has_place_for_lost && found.selective) {
      *widened = withLostPaths(snapshot, *paths, options.with_lost ? lostNights(snapshot) : std::vector<Bytes>(),
                               lostPartsAskedFor(session, found.snapshot, wished.projects));
    }
    try {
      return isSmall(snapshot, wished.top, *widened ? **widened : *paths, wished.with_lost);
    } catch (const Error& error) {
      if (error.fault() == Fault::kNotFound && found.omits_lost) failAsLost(found.snapshot, "--with-lost");
      throw;
    }
  };
  request.open_snapshot = [&session, with_lost = wishes.with_lost](const SnapshotInfo& info) {
    const auto open = std::make_shared<OpenSnapshot>(session.repository(), info, with_lost);
    return std::shared_ptr<SnapshotReader>(open, &open->reader);
  };
  request.runner = options.runner;
  request.limits = options.limits;
  request.recall = options.recall;
  uint64_t& window = request.recall.window_bytes;
  if (options.recalls && window == 0) window = defaultRecallWindow(session.repository().store());
  if (options.recalls) parameters.recall_window = window;
  return request;
}

}  // namespace sheaf
