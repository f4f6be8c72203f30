// A list of changes is older than a live tree, so it cannot tell what has been renamed since. After following it, a run
// asks each directory of the last snapshot for its stamp. One that has changed is looked at as if the list had named
// it. Each gets the visit that its last listing amounts to, so the passes can go on as after a walk.

#include "backup/relist/proof_tasks.h"
#include "backup/walk/by_place.h"

namespace sheaf {
namespace {

void spawnSurvey(Walk& walk, const Node& directory, const Bytes& path, Step& step) {
  const SurveyTask task{{directory, prefixRange(idKey(directory.handle.id))}, path};
  step.spawn(makeTask(BackupTask::kSurvey, task, walk.weighRequests(2)));
}

// `ask` takes the directory's status.
void survey(Walk& walk, Node node, const Bytes& path, Step& step, const std::function<Outcome(Capture&)>& ask) {
  const ObjectId id = node.handle.id;
  if (walk.table(kWalkedTable).get(idKey(id))) return;
  if (const std::vector<DirectoryVisit> visits = visitsOf(walk, id); !visits.empty()) {
    return spawnSurvey(walk, visits.back().node, path, step);
  }
  Capture capture;
  const Outcome outcome = ask(capture);
  if (outcome.code == Outcome::kMountPoint || outcome.code == Outcome::kHidden)
    return step.put(kHintsTable, hintKey(path, Hint::kEntry), {});
  const bool met = outcome.ok() && capture.handle.id == id;
  if (met) node.handle = capture.handle;
  noteMount(visitOf(node, capture), step);
  // A record's stamp was taken before its directory was listed.
  const ObjectRecord last = *walk.base().record(id);
  const DirectoryVisit visit{.node = node,
                             .stamp = DirectoryStamp{last.attributes.ctime, last.attributes.mtime},
                             .settled = last.settled && !last.old,
                             .by_path = capture.by_path,
                             .inherited = true};
  step.put(kVisitsTable, visitKey(visit), encode(visit));
  if (!met || !provesListing({&visit, 1}, visitOf(node, capture)))
    step.put(kHintsTable, hintKey(path, Hint::kEntry), {});
  // Where paths lead to directories, a pass lists in full what it comes to and has no visit of.
  if (met || walk.source.info().trust.opensById()) spawnSurvey(walk, node, path, step);
}

}  // namespace

void runSurveyRoot(Walk& walk, const RootTask& /*task*/, Step& step) {
  const Handle& root = walk.source.info().root;
  survey(walk, {root, kHintedEntry, walk.filter.rules().rootState()}, {}, step, [&](Capture& capture) {
    return walk.source.capture(root, FileType::kDirectory, {.status_only = true, .run_began = walk.run_began}, capture);
  });
}

void runSurvey(Walk& walk, const SurveyTask& task, Step& step) {
  const Node& parent = task.names.directory;
  const auto state = [&](const KeyRange& part) { return encode(SurveyTask{{parent, part}, task.path}); };
  std::vector<std::pair<Place, ObjectId>> below;
  takeSomeNames(walk, walk.base().names, task.names.range, BackupTask::kSurvey, state, step, [&](const Row& row) {
    const NameRow name = decodeName(row.value);
    if (name.type != FileType::kDirectory || name.excluded) return false;
    // What has lost its name tonight is rescanned wherever it turns up.
    if (walk.catalog.name(parseNameKey(row.key)) == name) below.emplace_back(parseNameKey(row.key), name.id);
    return true;
  });
  if (below.empty()) return;
  std::unique_ptr<Directory> directory;
  const Outcome opened = openDirectoryById(walk, parent.handle, directory);
  parallelFor(below.size(), kRelistConcurrency, [&](size_t i) {
    const auto& [place, id] = below[i];
    const Node node{{id}, kHintedEntry, walk.filter.rules().descend(parent.rules, place.name)};
    survey(walk, node, task.path + (task.path.empty() ? "" : "/") + place.name, step, [&](Capture& capture) {
      const DirectoryEntry entry{place.name, FileType::kDirectory, walk.source.info().lists_ids ? id : ObjectId{}};
      return opened.ok() ? directory->capture(entry, {.status_only = true, .run_began = walk.run_began}, capture)
                         : opened;
    });
  });
}

}  // namespace sheaf
