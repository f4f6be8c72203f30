#include "backup/seal/damage.h"

#include <xxhash.h>

#include <ranges>

#include "backup/keep/tidy.h"
#include "backup/seal/stored_objects.h"
#include "backup/walk/postpone.h"
#include "backup/walk/write.h"
#include "base/retry.h"

namespace sheaf {
namespace {

// How many snapshots may be made while a check runs.
constexpr uint64_t kNightsOfACheck = 32;

Partitioning partitioning(size_t width) { return {BackupTask::kStoreAgain, 512, 0, shareOf(width, 8)}; }

Partitioning findingSharers(size_t width) { return {BackupTask::kFindSharers, 16384, kIdBytes, shareOf(width, 8)}; }

struct SuspectsTask {
  Table objects;  // of a snapshot
  KeyRange range;
};

void runSuspects(Walk& walk, const SuspectsTask& task, Step& step) {
  const auto state = [&](const KeyRange& part) { return encode(SuspectsTask{task.objects, part}); };
  const Partitioning how{.kind = BackupTask::kSuspects, .rows = 512, .weight = 1, .state = state};
  if (spawnPartitions(walk.table(kDamagedTable), task.range, how, step)) return;
  TableReader objects(walk.cache, task.objects);
  // An older snapshot may be damaged itself, or be pruned meanwhile.
  tolerate(Fault::kDamaged, [&] {
    for (Cursor ids = walk.table(kDamagedTable).scan(task.range); ids.row(); ids.next()) {
      forEachContent(objects, prefixRange(ids.row()->key), [&](ByteView, const ContentRef& content, bool) {
        step.put(kSuspectContentsTable, encode(content), {});
        return true;
      });
    }
  });
}

void runFindSharers(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.objects, range, findingSharers(walk.source.info().width), step)) return;
  TableReader& suspects = walk.table(inputOf(kSuspectContentsTable));
  forEachContent(walk.catalog.objects, range, [&](ByteView key, const ContentRef& content, bool) {
    if (suspects.get(encode(content)) && !walk.isDamaged(keyId(key))) step.put(kDamagedTable, idKey(keyId(key)), {});
    return true;
  });
}

void runStoreAgain(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kDamagedTable), range, partitioning(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kDamagedTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    const std::optional<ObjectRecord> record = walk.catalog.record(id);
    if (!record || record->attributes.type != FileType::kRegular) continue;
    const FileTask file{
        .node = {{id}, kAddUnknown}, .type = FileType::kRegular, .size = record->attributes.size, .alone = true};
    if (walk.state.wind_down.postponing == WindDownState::kNothing) {
      spawnFile(walk, file, step);
    } else if (!walk.table(kLastPendingTable).get(idKey(id))) {
      // It waits behind the day's changes, as if the last night had left it pending.
      skipObject(walk, file, kPostponed, {}, step);
      leaveOutstandingListing(id, std::nullopt, step);
    }
  }
}

bool sharesContentsWithBase(Walk& walk, ObjectId id, ObjectId former) {
  std::set<std::string> runs;
  forEachContent(walk.base().objects, prefixRange(idKey(former)), [&](ByteView, const ContentRef& content, bool) {
    runs.emplace(runOfPack(content.pack));
    return true;
  });
  bool shares = false;
  forEachContent(walk.catalog.objects, prefixRange(idKey(id)), [&](ByteView, const ContentRef& content, bool) {
    shares |= runs.contains(std::string(runOfPack(content.pack)));
    return !shares;
  });
  return shares;
}

// The file itself, and those that have its names or its paths now, and so may have taken over its contents.
std::set<ObjectId> heirsOf(Walk& walk, ObjectId id) {
  constexpr size_t kMostLinks = 1024;
  std::set heirs{id};
  for (const Place& place : walk.base().places(id, kMostLinks)) {
    ObjectId at = walk.catalog.root;
    const Bytes path = walk.base().path(place.parent).value_or("");
    for (const auto name : std::views::split(path, '/'))
      at = walk.catalog.name({at, Bytes(name.begin(), name.end())}).value_or(NameRow{}).id;
    for (const ObjectId parent : {place.parent, at}) {
      if (const std::optional<NameRow> row = walk.catalog.name({parent, place.name})) heirs.insert(row->id);
    }
  }
  return heirs;
}

struct ReportedTask {
  Table reports;
  KeyRange range;
};

void runListDamaged(Walk& walk, const ReportedTask& task, Step& step) {
  const auto state = [&](const KeyRange& part) { return encode(ReportedTask{task.reports, part}); };
  TableReader reports(walk.cache, task.reports);
  if (spawnPartitions(reports, task.range, {.kind = BackupTask::kListDamaged, .rows = 512, .weight = 1, .state = state},
                      step))
    return;
  for (Cursor ids = reports.scan(task.range); ids.row(); ids.next()) {
    const ObjectId reported = keyId(ids.row()->key);
    // The id zero stands for the base's catalog, which this one shares.
    if (!reported) putNote(step, {.reason = Note::kUnproved, .id = walk.catalog.root, .error = EBADMSG});
    for (const ObjectId id : heirsOf(walk, reported)) {
      std::optional<ObjectRecord> record = walk.catalog.record(id);
      if (!record || !sharesContentsWithBase(walk, id, reported)) continue;
      if (id != reported) step.put(kDamagedTable, idKey(id), {});
      if (record->old) continue;
      record->old = record->data != ObjectRecord::kMissing;
      step.put(kObjectsTable, recordKey(id), encodeRecord(*record));
      putNote(step, {.reason = Note::kUnreadable, .id = id, .error = Note::kDamagedCopyErrno});
    }
  }
}

Table newReports(Planner& run) {
  Table reports = run.context.repository.damagedFiles(run.context.parameters.name);
  const Table& known = run.stage.tables[kDamagedTable];
  std::erase_if(reports, [&](const Segment& segment) { return std::ranges::count(known, segment) > 0; });
  return reports;
}

uint64_t hashOfReports(const Table& reports) {
  const Bytes bytes = encode(reports);
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

void planListingNewDamage(Planner& run) {
  const Table reports = newReports(run);
  run.state.listed_reports = hashOfReports(reports);
  if (!reports.empty()) run.stage.tasks.push_back(makeTask(BackupTask::kListDamaged, ReportedTask{reports}));
}

bool hasUnlistedDamage(Planner& run) {
  return run.state.base && hashOfReports(newReports(run)) != run.state.listed_reports;
}

void acceptReports(Planner& run) { run.state.listed_reports = hashOfReports(newReports(run)); }

void planStoreAgain(Planner& run) { run.partition(kDamagedTable, partitioning(run.width)); }

bool hasDamageAndBase(Planner& run) { return run.state.base && run.has(kDamagedTable); }

void planSuspectContents(Planner& run) {
  Repository& repository = run.context.repository;
  for (const SnapshotInfo& info : repository.snapshots([](const Error&) {})) {
    if (info.source != run.state.base->source || info.sequence + kNightsOfACheck < run.state.base->sequence) continue;
    const auto plan = [&] {
      const SuspectsTask task{tableOf(repository.load(info).tables, kObjectsTable)};
      run.stage.tasks.push_back(makeTask(BackupTask::kSuspects, task));
    };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, plan); });
  }
}

void planFindingSharers(Planner& run) { run.partition(kObjectsTable, findingSharers(run.width)); }

void addDamageTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kStoreAgain, walk, runStoreAgain);
  kinds.add(BackupTask::kSuspects, walk, runSuspects);
  kinds.add(BackupTask::kListDamaged, walk, runListDamaged);
  kinds.add(BackupTask::kFindSharers, walk, runFindSharers);
}

}  // namespace sheaf
