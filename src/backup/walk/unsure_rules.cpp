#include "backup/walk/unsure_rules.h"

#include "backup/walk/scans.h"
#include "base/retry.h"

namespace sheaf {
namespace {

constexpr size_t kNamesPerTask = 16384;
constexpr size_t kDirectoriesPerTask = 512;

struct NamesToJudge {
  Node directory;
  KeyRange range;
  bool descends = false;
};

Bytes doubtedPathKey(ObjectId directory) { return idKey(directory) + '/'; }

bool hasStoredTag(Walk& walk, ObjectId directory, const Bytes& name) {
  const std::optional<NameRow> row = walk.catalog.name({directory, name});
  const std::optional<ObjectRecord> tag = row && !row->excluded ? walk.catalog.record(row->id) : std::nullopt;
  if (!tag || tag->old || tag->attributes.type != FileType::kRegular) return false;
  const std::optional<ObjectRecord> own = walk.catalog.record(directory);
  if (!own || (tag->attributes.uid != 0 && tag->attributes.uid != own->attributes.uid)) return false;
  if (!walk.filter.tags().needsSignature(name)) return true;
  if (tag->content.size == 0 || tag->attributes.size > kLargestCacheTag) return false;
  Bytes bytes;
  tolerate(Fault::kDamaged, [&] { bytes = walk.storedContents().read(tag->content); });
  return isCacheTag(bytes);
}

void judgeNames(Walk& walk, const NamesToJudge& task, Step& step) {
  size_t names = 0;
  size_t directories = 0;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    if (++names > kNamesPerTask || directories == kDirectoriesPerTask) {
      const NamesToJudge rest{task.directory, {Bytes(rows.row()->key), task.range.to}, task.descends};
      return step.spawn(makeTask(BackupTask::kJudgeNames, rest));
    }
    const NameRow row = decodeName(rows.row()->value);
    const ByteView name = rows.row()->key.substr(kIdBytes);
    if (row.excluded) continue;
    if (walk.filter.match(task.directory, name, row.type, row.id)) {
      putNote(step, {.reason = Note::kStillChanging, .id = task.directory.handle.id, .error = ENOMSG});
      if (!task.descends) return;
    } else if (task.descends && row.type == FileType::kDirectory && walk.source.allows(WindDownSource::Calls::kAll) &&
               !walk.table(inputOf(kUnsureRulesTable)).get(doubtedPathKey(row.id)) &&
               walk.catalog.placeOf(row.id) == parseNameKey(rows.row()->key)) {
      const Node below{.handle = {row.id}, .rules = walk.filter.rules().descend(task.directory.rules, name)};
      step.spawn(makeTask(BackupTask::kJudgeNames, NamesToJudge{below, prefixRange(idKey(row.id)), true}));
      ++directories;
    }
  }
}

void findUnsure(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& unsure = walk.table(inputOf(kUnsureRulesTable));
  forEachId(walk, unsure, BackupTask::kFindUnsure, range, step, [&](ObjectId id, auto rows) {
    const std::optional<Bytes> path = walk.catalog.path(id);
    if (!path) return;
    // Then one above it is listed, unless the night has no time to look below a moved directory.
    if (walk.filter.rules().excludesDirectory(*path) && walk.source.allows(WindDownSource::Calls::kAll)) return;
    const Node directory{.handle = {id}, .rules = walk.filter.stateAt(*path), .cache = hasStoredCacheTag(walk, id)};
    const NamesToJudge names{directory, prefixRange(idKey(id)), rows.back().key == doubtedPathKey(id)};
    step.spawn(makeTask(BackupTask::kJudgeNames, names));
  });
}

}  // namespace

void doubtEntries(ObjectId directory, Step& step) { step.put(kUnsureRulesTable, idKey(directory), {}); }

void doubtPath(const Walk& walk, ObjectId directory, Step& step) {
  if (walk.filter.rules().dependsOnPath()) step.put(kUnsureRulesTable, doubtedPathKey(directory), {});
}

bool hasStoredCacheTag(Walk& walk, ObjectId directory) {
  if (directory == walk.catalog.root) return false;
  return std::ranges::any_of(walk.filter.tags().names(),
                             [&](const Bytes& name) { return hasStoredTag(walk, directory, name); });
}

void planListingUnexcluded(Planner& run) {
  run.partition(inputOf(kUnsureRulesTable), partitioningOf(BackupTask::kFindUnsure, run.width));
}

void addUnsureRuleTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindUnsure, walk, findUnsure);
  kinds.add(BackupTask::kJudgeNames, walk, judgeNames);
}

}  // namespace sheaf
