#include "backup/keep/lost.h"

#include <algorithm>
#include <ranges>

#include "backup/keep/new_ids.h"
#include "backup/run/orphans.h"
#include "backup/walk/absences.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/scans.h"
#include "catalog/lineage.h"
#include "engine/merge.h"

namespace sheaf {
namespace {

constexpr std::string_view kNewlyLostCounter = "lost_tonight";
constexpr std::string_view kGivenUpCounter = "lost_given_up";
constexpr std::string_view kExpiredCounter = "lost_expired";
constexpr std::string_view kLetGoCounter = "lost_excluded";
constexpr size_t kChunksPerTask = 16384;
constexpr size_t kAtOnce = 32;

struct LostChunks {
  bool carried = false;
  ObjectId to;
  KeyRange range;
};

struct Keeping {
  ContentsCheck is_stored;
  Bytes rules;  // tonight's, as describeRules() has them
};

Partitioning overAll(bool carried, size_t width) {
  return {carried ? BackupTask::kCarryLost : BackupTask::kKeepDropped, 8192, kIdBytes, shareOf(width, 8)};
}

bool isGivenUp(const LostPlan& plan, const LostNight& night) { return night.since < plan.given_up_before; }

// Old nights go together, since each time costs a snapshot and a question.
bool expires(const LostPlan& plan, const LostNight& night) {
  return !isGivenUp(plan, night) && std::max(night.since, plan.nights.front().waits_since) < plan.expire_before;
}

// Where lost files come from: the last snapshot's catalog, or if they are `carried`, its own `~lost`.
CatalogView originOf(Walk& walk, bool carried) {
  const Tables& last = walk.lastSnapshot().tables;
  if (!carried) return {walk.cache, last, walk.lastSnapshot().root};
  return {walk.cache,
          {{kNamesTable, tableOf(last, kLostNamesTable)}, {kObjectsTable, tableOf(last, kLostObjectsTable)}},
          kLostId};
}

void copyChunks(CatalogView& from, LostChunks task, Step& step) {
  size_t count = 0;
  for (Cursor rows = from.objects.scan(task.range); rows.row(); rows.next()) {
    if (++count > kChunksPerTask) {
      task.range.from = rows.row()->key;
      return step.spawn(makeTask(BackupTask::kLostChunks, task));
    }
    step.put(kLostObjectsTable, idKey(task.to).append(rows.row()->key.substr(kIdBytes)), rows.row()->value);
  }
}

bool allIdsLast(const Snapshot& base) {
  return isLasting(base, base.root) && base.facts.lineage.by_path.empty() && base.facts.lineage.images.empty();
}

// Where an id stands for a path, or for a number in an image, its object may have moved and left it to another.
bool mayBeAnother(Walk& walk, ObjectId id, const ObjectRecord& was, const ObjectRecord& now) {
  if (walk.state.base && (isStandIn(id) || isLasting(walk.baseSnapshot(), id))) return false;
  const auto looks = [](const ObjectRecord& record) {
    const Attributes& its = record.attributes;
    return std::tie(its.type, its.size, its.mtime, its.link_target, record.data);
  };
  if (looks(was) != looks(now)) return true;
  if (!was.digest.empty()) return was.digest != now.digest;
  if (was.content == now.content && was.attempt == now.attempt) return false;
  // All files of an image may have one time. Others are read again for many reasons.
  const Snapshot& base = walk.lastSnapshot();
  const std::optional<uint32_t> mount = mountOfId(id);
  return mount ? std::ranges::binary_search(base.facts.lineage.images, *mount) : isImage(walk.source.info().identity);
}

// One task's part of `~lost`. Several may write the rows of a directory, and all write the same.
class LostWriter {
 public:
  LostWriter(Walk& walk, const Keeping& keeping, bool carried, Step& step)
      : from(originOf(walk, carried)),
        walk_(walk),
        keeping_(keeping),
        carried_(carried),
        step_(step),
        originals_(walk.cache, carried ? tableOf(walk.baseSnapshot().tables, kLostOriginalsTable) : Table{}),
        notes_(walk.cache, carried ? Table{} : tableOf(walk.baseSnapshot().tables, kNotesTable)) {}

  void keep(ObjectId id) {
    ObjectRecord record = from.record(id).value();
    const FileType type = record.attributes.type;
    if (record.data == ObjectRecord::kMissing || !(has_ids_ ? isMissed(id, record) : isMissedByPath(id, record)))
      return;
    // What is met and gets no contents, as behind a guard, has its only copy here. So may what was replaced.
    const bool keeps_id = has_ids_ && !walk_.catalog.record(id);
    if ((keeps_id && isDeleted(id, type)) || !keeping_.is_stored(from.objects, id, step_))
      return step_.count(kGivenUpCounter);
    // It would fail every check and copy for a month. But it may be mended, so the snapshot before stays.
    if (walk_.isDamaged(id)) return step_.count(kLetGoCounter);
    const NameRow row{keeps_id ? id : newStandIn(walk_, idKey(id).append(kLostName)), type};
    uint32_t names = 0;
    for (const Place& place : from.places(id, SIZE_MAX)) {
      Way& way = wayTo(place.parent);
      if (way.is_given_up) return;
      if (way.has_expired) return step_.count(kExpiredCounter);
      // A stand-in is only for its path.
      if (!letsIn(way, place, {id, type}) || (!carried_ && isStandIn(id) && atSamePath(way, place.name))) continue;
      write(way);
      putRow({way.id, place.name}, row);
      ++names;
    }
    // A pending file that has moved may have had both names.
    record.attributes.links = std::max(record.attributes.links, names);
    if (names > 0) putFile(id, row.id, std::move(record));
    if (names == 0) step_.count(carried_ ? kLetGoCounter : kGivenUpCounter);
  }

  CatalogView from;

 private:
  // A directory above a lost file. Those stay with it even if they are deleted, since they say who may read it.
  struct Way {
    ObjectId id;  // in `~lost`
    ObjectId original;
    Bytes name;
    Way* above = nullptr;  // none for a night's own
    Bytes rules;
    ObjectId present;  // what has its path tonight
    bool is_let_in = false;
    bool is_given_up = false;
    bool has_expired = false;
    bool is_written = false;
  };

  bool isMissed(ObjectId id, const ObjectRecord& record) {
    if (walk_.table(kDeletedTable).get(idKey(id))) return false;
    if (record.old && !walk_.catalog.record(id)) noteIfHidden(id, record.attributes.type);
    return record.attributes.type != FileType::kDirectory && !isSavedAs(id, id, record);
  }

  bool isMissedByPath(ObjectId id, const ObjectRecord& record) {
    const auto has_it = [&](const Place& place) {
      const std::optional<NameRow> now = atSamePath(wayTo(place.parent), place.name);
      return now && !now->excluded && isSavedAs(now->id, id, record);
    };
    return record.attributes.type != FileType::kDirectory && std::ranges::none_of(from.places(id, SIZE_MAX), has_it);
  }

  bool isSavedAs(ObjectId present, ObjectId id, const ObjectRecord& record) {
    const std::optional<ObjectRecord> met = walk_.catalog.record(present);
    return met && met->data != ObjectRecord::kMissing && !mayBeAnother(walk_, id, record, *met);
  }

  bool isDeleted(ObjectId id, FileType type) {
    if (!walk_.source.info().trust.opensById() || isStandIn(id) || walk_.source.isMountPoint(id)) return false;
    if (!isLasting(walk_.baseSnapshot(), id) || walk_.table(kDenyingMountsTable).get(mountKey(id))) return false;
    Capture now;
    return walk_.source.capture({id}, type, {.status_only = true}, now).code == Outcome::kDeleted;
  }

  void noteIfHidden(ObjectId id, FileType type) {
    for (Cursor rows = notes_.scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
      const auto note = decode<Note>(rows.row()->value);
      if (note.reason != Note::kHidden || lackOf(note).extent != Lack::kBelow) continue;
      if (walk_.catalog.record(from.places(id, 1).at(0).parent) || isDeleted(id, type)) return;
      step_.put(kBlindTable, idKey(id) + noteKey(note), encode(note));
      step_.count(kDroppedHiddenCounter);
    }
  }

  ObjectId idFor(ObjectId directory) const {
    if (carried_) return directory;
    const ObjectId hash = newStandIn(walk_, idKey(directory));
    return {kLostMark | (hash.high & 0xffffff), hash.low};
  }

  std::optional<NameRow> atSamePath(const Way& way, const Bytes& name) {
    return way.present ? walk_.catalog.name({way.present, name}) : std::nullopt;
  }

  // By tonight's rules, if those are new. What the last night kept in spite of them may lie at another path
  // (walk/unsure_rules.h). Only a stub tells of a cache tag.
  bool letsIn(const Way& way, const Place& place, const NameRow& row) {
    if (!way.is_let_in) return false;
    if (has_new_rules_ && walk_.filter.match({{place.parent}, {}, way.rules}, place.name, row.type, row.id))
      return false;
    if (!walk_.filter.excludesCaches()) return true;
    const std::optional<NameRow> holder = atSamePath(way, place.name);
    return !(holder && holder->excluded && (holder->type == row.type || holder->type == FileType::kUnknown));
  }

  Way topOf(ObjectId directory, const Bytes& night) {
    const LostPlan& plan = walk_.state.lost;
    const auto found = std::ranges::find(plan.nights, night, &LostNight::name);
    return {.id = idFor(directory),
            .original = directory,
            .name = night,
            .rules = walk_.filter.rules().rootState(),
            .present = walk_.catalog.root,
            .is_let_in = true,
            .is_given_up = found != plan.nights.end() && isGivenUp(plan, *found),
            .has_expired = found == plan.nights.end() || expires(plan, *found)};
  }

  Way below(Way& above, ObjectId directory, const Place& place) {
    const NameRow present = atSamePath(above, place.name).value_or(NameRow{});
    return {.id = idFor(directory),
            .original = directory,
            .name = place.name,
            .above = &above,
            .rules = walk_.filter.rules().descend(above.rules, place.name),
            .present = present.excluded ? ObjectId{} : present.id,
            .is_let_in = letsIn(above, place, {directory, FileType::kDirectory}),
            .is_given_up = above.is_given_up,
            .has_expired = above.has_expired};
  }

  Way& wayTo(ObjectId directory) {
    std::vector<std::pair<ObjectId, Place>> unknown;
    for (ObjectId id = directory; !ways_.contains(id);) {
      const Place place =
          id == from.root ? Place{kLostId, walk_.state.lost.nights.back().name} : from.places(id, 1).at(0);
      if (place.parent == kLostId) {
        ways_.try_emplace(id, topOf(id, place.name));
      } else {
        unknown.emplace_back(std::exchange(id, place.parent), place);
      }
    }
    for (const auto& [id, place] : unknown | std::views::reverse)
      ways_.try_emplace(id, below(ways_.at(place.parent), id, place));
    return ways_.at(directory);
  }

  void write(Way& lowest) {
    for (Way* way = &lowest; way != nullptr && !std::exchange(way->is_written, true); way = way->above) {
      const Place place{way->above != nullptr ? way->above->id : kLostId, way->name};
      putDirectory(place, way->id, from.record(way->original).value().attributes);
      way->above == nullptr ? putTop() : putOriginal(way->id, has_ids_ ? way->original : way->present);
    }
  }

  // The directories that guarded a file may have been closed since, so only the root's owner gets in.
  void putTop() {
    const Attributes root = walk_.catalog.record(walk_.catalog.root).value().attributes;
    Attributes attributes{.type = FileType::kDirectory, .mode = 0700, .uid = root.uid, .gid = root.gid};
    attributes.mtime = attributes.ctime = walk_.state.lost.nights.back().since;
    Place place{walk_.catalog.root, Bytes(kLostName)};
    if (walk_.catalog.name(place)) place = placeWithIdSuffix(walk_.catalog, place, kLostId);
    putDirectory(place, kLostId, std::move(attributes));
  }

  void putRow(const Place& place, const NameRow& row) {
    step_.put(kLostNamesTable, nameKey(place.parent, place.name), encodeName(row));
    step_.put(kLostObjectsTable, backlinkKey(row.id, place.parent, place.name), {});
  }

  // `before` is its id where it comes from.
  void putOriginal(ObjectId id, ObjectId before) {
    if (!before || (id == before && !isInLost(id) && !isStandIn(id))) return;
    const Bytes original = originals_.get(idKey(before)).value_or(idKey(before));
    if (original != idKey(id)) step_.put(kLostOriginalsTable, idKey(id), original);
  }

  void putDirectory(const Place& place, ObjectId id, Attributes attributes) {
    putRow(place, {id, FileType::kDirectory});
    step_.put(kLostObjectsTable, recordKey(id), encodeRecord({.attributes = std::move(attributes)}));
    step_.put(kLostObjectsTable, listedKey(id, 0, kLastCookie), {});
  }

  void putFile(ObjectId original, ObjectId id, ObjectRecord record) {
    record.old = false;
    record.unfinished.reset();
    // It misses its second reading, so it must not pass for unchanged when it is met.
    if (walk_.state.reread.until > 0 || walk_.state.reread.holes_until > 0) forgetVersion(record);
    step_.put(kLostObjectsTable, recordKey(id), encodeRecord(record));
    if (has_ids_) putOriginal(id, original);
    if (record.data == ObjectRecord::kChunked) {
      const KeyRange chunks{chunkKey(original, record.attempt, 0), chunkKey(original, record.attempt, UINT64_MAX)};
      copyChunks(from, {carried_, id, chunks}, step_);
    }
    step_.count(kLostFilesCounter);
    if (!carried_) step_.count(kNewlyLostCounter);
  }

  Walk& walk_;
  const Keeping& keeping_;
  const bool carried_;
  const bool has_ids_ = walk_.state.base.has_value();  // those of `from` mean the same tonight
  const bool has_new_rules_ = walk_.handover().rules != keeping_.rules;
  Step& step_;
  TableReader originals_;  // of `from`
  TableReader notes_;      // likewise
  std::map<ObjectId, Way> ways_;
};

void keepAll(LostWriter& writer, const std::vector<ObjectId>& ids) {
  parallelFor(ids.size(), kAtOnce, [&](size_t i) { writer.keep(ids[i]); });
}

void keepDropped(Walk& walk, const Keeping& keeping, const KeyRange& range, Step& step) {
  LostWriter writer(walk, keeping, /*carried=*/false, step);
  const auto is_replaced = [&](ObjectId id, ByteView was, ByteView now) {
    return mayBeAnother(walk, id, decodeRecord(was), decodeRecord(now));
  };
  keepAll(writer, droppedObjects(walk, range, BackupTask::kKeepDropped, /*files_too=*/true, step,
                                 allIdsLast(walk.baseSnapshot()) ? IsReplaced() : is_replaced));
}

void keepFromAll(Walk& walk, const Keeping& keeping, bool carried, const KeyRange& range, Step& step) {
  LostWriter writer(walk, keeping, carried, step);
  if (spawnPartitions(writer.from.objects, range, overAll(carried, walk.source.info().width), step)) return;
  std::vector<ObjectId> ids;
  for (Cursor rows = writer.from.objects.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part == ObjectPart::kRecord && !isInLost(key.id)) ids.push_back(key.id);
  }
  keepAll(writer, ids);
}

void runChunks(Walk& walk, const LostChunks& task, Step& step) {
  CatalogView from = originOf(walk, task.carried);
  copyChunks(from, task, step);
}

}  // namespace

Time startOfWait(const BackupParameters& parameters, const SnapshotInfo& last) {
  Time present = std::max(parameters.started, wallClock());
  // The user's date is that of the run's start.
  if (parameters.date) present = Time{parameters.date->seconds + present.seconds - parameters.started.seconds};
  return std::max(present, last.nightTime());
}

void planLostFiles(Planner& run, LostPlan plan) {
  run.state.lost = std::move(plan);
  const Snapshot& last = run.context.last(run.state);
  if (!run.state.base) {
    planPartitions(run.cache, tableOf(last.tables, kObjectsTable), overAll(/*carried=*/false, run.width),
                   run.stage.tasks);
  } else if (counter(run.stage.counters, kDroppedObjectsCounter) > 0 || !allIdsLast(last)) {
    planOverChangedObjects(run, BackupTask::kKeepDropped);
  }
  if (run.state.lost.nights.size() == 1) return;
  planPartitions(run.cache, tableOf(last.tables, kLostObjectsTable), overAll(/*carried=*/true, run.width),
                 run.stage.tasks);
}

std::vector<LostNight> nightsInLost(const Planner& run) {
  if (!run.has(kLostObjectsTable)) return {};
  std::vector<LostNight> nights = run.state.lost.nights;
  // The run may have stood still since it planned.
  const Time end = std::max(nights.back().since, startOfWait(run.context.parameters, {}));
  nights.back().since = nights.back().waits_since = end;
  if (counter(run.stage.counters, kNewlyLostCounter) == 0) nights.pop_back();
  std::erase_if(nights, [&](const LostNight& night) {
    return isGivenUp(run.state.lost, night) || expires(run.state.lost, night);
  });
  if (counter(run.stage.counters, kExpiredCounter) == 0) return nights;
  for (LostNight& night : nights) night.waits_since = end;
  return nights;
}

std::optional<Time> lostFilesLetGoSince(const Planner& run) {
  const std::vector<LostNight>& nights = run.state.lost.nights;
  if (counter(run.stage.counters, kLetGoCounter) > 0) return nights.back().since;
  if (counter(run.stage.counters, kExpiredCounter) == 0) return std::nullopt;
  Time since = nights.front().since;
  for (const LostNight& night : nights) {
    if (expires(run.state.lost, night)) since = std::max(since, night.since);
  }
  return since;
}

bool keepsAllItDropped(const Planner& run) { return counter(run.stage.counters, kGivenUpCounter) == 0; }

void mergeLost(Planner& run) {
  for (const TableId id : kLostTables) {
    if (run.has(id)) planMerges(run.stage, {id}, kCatalogDepth);
  }
}

void addLostTasks(TaskKinds& kinds, Walk& walk, const BackupParameters& parameters, const ContentsCheck& is_stored) {
  const Keeping keeping{is_stored, describeRules(parameters)};
  kinds.add(BackupTask::kKeepDropped, [&walk, keeping](const Task& task, Step& step) {
    const auto range = decode<KeyRange>(task.state);
    walk.state.base ? keepDropped(walk, keeping, range, step)
                    : keepFromAll(walk, keeping, /*carried=*/false, range, step);
  });
  kinds.add(BackupTask::kCarryLost, [&walk, keeping](const Task& task, Step& step) {
    keepFromAll(walk, keeping, /*carried=*/true, decode<KeyRange>(task.state), step);
  });
  kinds.add(BackupTask::kLostChunks, walk, runChunks);
}

}  // namespace sheaf
