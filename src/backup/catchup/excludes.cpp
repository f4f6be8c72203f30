// Applies the exclude rules again below directories that moved, or whose cache tag has changed. It scans the
// catalog, and marks the names that the rules now judge otherwise, to be looked up again.

#include "backup/catchup/worker.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// Most hold a few names, and wait for the store.
constexpr size_t kDirectoriesAtOnce = 32;
constexpr int64_t kClockSlackSeconds = 3;

void descend(const CatchUpTools& tools, ObjectId directory, Step& step) {
  const uint32_t weight = shareOf(tools.context.source.info().width, kDirectoriesAtOnce);
  step.spawn(makeTask(BackupTask::kApplyRules, Slice{prefixRange(idKey(directory))}, weight));
}

// Whether the file may have become a tag after the first cut, while things moved. A write shows in the log by its
// handle's open or close. Where opens are not logged, only its time tells until the close.
bool writtenLate(CatchUpTools& tools, ObjectId tag, const Attributes& live) {
  const auto mentions = [&](TableId table) {
    return tools.table(table).scan(prefixRange(idKey(tag))).row() != nullptr;
  };
  if (mentions(kLateWrites)) return true;
  const bool recent = live.ctime.seconds >= tools.walk.state.catch_up_began.seconds - kClockSlackSeconds;
  return (recent || mentions(kCarriedWriters)) && tools.table(kLateMarks).scan({}).row() != nullptr;
}

void askAgain(const CatchUpTools& tools, const Place& place, const NameRow& row, Step& step) {
  if (tools.state.rule_rounds < kMostRuleRounds) return step.put(kDirtyPlaces, placeKey(place), {});
  leaveOutstandingLookup(step, tools.walk.state, place);
  if (!row.excluded) return;
  // Then the rounds have asked nothing, so nothing has failed.
  if (!tools.context.source.allows(WindDownSource::Calls::kNames))
    return putLookupFailed(step, place, kPostponed.error);
  putNote(step, {.reason = Note::kLookupFailed, .place = place, .error = EAGAIN});
}

// A tag that came or changed later says nothing of what the directory held before.
std::optional<bool> hadTag(CatchUpTools& tools, ObjectId directory, const Bytes& name) {
  const std::optional<NameRow> row = tools.catalog.name({directory, name});
  if (!row || tools.table(kLateTags).get(idKey(directory))) return false;
  std::unique_ptr<Directory> opened;
  if (!tools.context.source.openDirectory({directory}, opened).ok()) return std::nullopt;
  Capture live;
  const std::optional<bool> cache = tools.walk.filter.hasTag(tools.context.source, {directory}, *opened, name, live);
  if (cache != true || row->excluded) return cache;
  if (!tools.walk.filter.tags().needsSignature(name)) return live.handle.id == row->id;
  if (writtenLate(tools, row->id, live.attributes)) return std::nullopt;
  const std::optional<ObjectRecord> record = tools.catalog.record(row->id);
  return live.handle.id == row->id && record && record->version == live.version;
}

}  // namespace

std::optional<bool> hadCacheTag(CatchUpTools& tools, ObjectId directory) {
  std::optional<bool> answer = false;
  for (const Bytes& name : tools.walk.filter.tags().names()) {
    const std::optional<bool> had = hadTag(tools, directory, name);
    if (had == true) return true;
    if (!had) answer.reset();
  }
  return answer;
}

void findMoved(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    if (!tools.ancestry.states(keyId(rows[i].key)).empty()) descend(tools, keyId(rows[i].key), step);
  });
}

void applyRules(CatchUpTools& tools, Rows rows, Step& step) {
  for (const BatchRow& entry : rows) {
    const Place place = parseNameKey(entry.key);
    const NameRow row = decodeName(entry.value);
    if (tools.excluded(place, row.id, row.type, step) != row.excluded) {
      askAgain(tools, place, row, step);
    } else if (!row.excluded && row.type == FileType::kDirectory && tools.catalog.placeOf(row.id) == place &&
               !tools.table(kMovedDirectories).get(idKey(row.id))) {
      // Until all is arbitrated a directory may have two names, even one below itself. One of them counts.
      descend(tools, row.id, step);
    }
  }
}

}  // namespace sheaf
