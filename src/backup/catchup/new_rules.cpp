#include "backup/catchup/new_rules.h"

#include "backup/run/marks.h"

namespace sheaf {
namespace {

constexpr uint64_t kNamesPerTask = 16384;

// They select, whether they exclude or take back.
ExcludeRules changedRules(BackupContext& context, const BackupState& state) {
  std::vector<Bytes> patterns = changedAnchoredPatterns(context.handover(state).rules, context.parameters).value();
  for (Bytes& pattern : patterns) {
    if (pattern.starts_with('!')) pattern.replace(0, 1, pattern[1] == '/' ? "" : "/");
  }
  return ExcludeRules(patterns);
}

Task taskFor(ObjectId directory, Bytes state) {
  return makeTask(BackupTask::kFindNewlyRuled,
                  NamesTask{{{directory}, {}, std::move(state)}, prefixRange(idKey(directory))});
}

void findMatches(Walk& walk, const ExcludeRules& changed, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.base().names, BackupTask::kFindNewlyRuled, task, kNamesPerTask, step)) return;
  for (Cursor rows = walk.base().names.scan(task.range); rows.row(); rows.next()) {
    const Place place = parseNameKey(rows.row()->key);
    const NameRow row = decodeName(rows.row()->value);
    // A stub may have no type.
    if (changed.match(task.directory.rules, place.name, /*is_directory=*/true))
      step.put(kDirtyPlaces, placeKey(place), {});
    if (row.excluded || row.type != FileType::kDirectory) continue;
    if (Bytes below = changed.descend(task.directory.rules, place.name); !below.empty())
      step.spawn(taskFor(row.id, std::move(below)));
  }
}

}  // namespace

bool followsLogWithNewRules(Planner& run) {
  return run.state.mode == BackupMode::kLog && run.handover().rules != describeRules(run.context.parameters);
}

void planNewRules(Planner& run) {
  run.stage.tasks.push_back(
      taskFor(run.context.base(run.state).root, changedRules(run.context, run.state).rootState()));
}

void addNewRuleTasks(TaskKinds& kinds, BackupContext& context, Walk& walk) {
  if (!walk.state.during(kNewRules)) return;
  kinds.add(BackupTask::kFindNewlyRuled,
            [&walk, changed = changedRules(context, walk.state)](const Task& task, Step& step) {
              findMatches(walk, changed, decode<NamesTask>(task.state), step);
            });
}

}  // namespace sheaf
