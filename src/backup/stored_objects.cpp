#include "backup/stored_objects.h"

#include "backup/seal.h"
#include "base/fiber.h"
#include "base/retry.h"

namespace sheaf {
namespace {

constexpr std::string_view kLostPacksCounter = "packs_lost";
constexpr std::string_view kToReadCounter = "lost_files_to_read";
constexpr std::string_view kGivenUpCounter = "lost_files_given_up";
constexpr size_t kRequestsAtOnce = 16;
// All of a large snapshot's packs are a matter for `sheaf check`. A sample shows a store that has lost many.
constexpr uint64_t kSampledRows = 4096;
constexpr size_t kSampledPacks = 64;

Partitioning checking(size_t width) { return {SealTask::kCheckPacks, 256, 0, shareOf(width, 4)}; }
Partitioning finding(size_t width) { return {SealTask::kFindLostFiles, 16384, kIdBytes, shareOf(width, 8)}; }

// By a way down the indexes, so that it costs little in any catalog.
KeyRange drawRange(TableReader& objects) {
  constexpr size_t kFanOut = 256;
  for (KeyRange range;;) {
    const std::vector<KeyRange> parts = objects.divide(range, kSampledRows, kFanOut, kIdBytes);
    if (parts.size() <= 1) return range;
    range = parts[randomNumber() % parts.size()];
    if (parts.size() < kFanOut) return range;
  }
}

}  // namespace

void forEachContent(TableReader& objects, const KeyRange& range, const ContentVisitor& visit) {
  std::optional<uint64_t> attempt;
  for (Cursor rows = objects.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    ContentRef content;
    if (key.part == ObjectPart::kRecord) {
      const ObjectRecord record = decodeRecord(rows.row()->value);
      attempt = record.data == ObjectRecord::kChunked ? std::optional(record.attempt) : std::nullopt;
      content = record.content;
    } else if (key.part == ObjectPart::kChunk) {
      content = decode<Chunk>(rows.row()->value).content;
    }
    const bool unfinished = key.part == ObjectPart::kChunk && key.first != attempt;
    if (content.size != 0 && !visit(rows.row()->key, content, unfinished)) return;
  }
}

void PackUses::add(const ContentRef& content) {
  ContentRef& last = last_[content.pack];
  last = std::max(last, content);
}

// A pack is written whole, so any of its blocks speaks for it.
void PackUses::write(Step& step) const {
  for (const auto& [pack, content] : last_) step.put(kPackUsesTable, encode(pack), encode(content));
}

void planPackCheck(Planner& run) {
  run.partition(inputOf(kPackUsesTable), checking(run.width));
  if (!run.state.base) return;
  TableReader objects(run.cache, run.stage.tables[kObjectsTable]);
  run.stage.tasks.push_back(makeTask(SealTask::kSamplePacks, drawRange(objects), checking(run.width).weight));
}

bool foundAllPacks(Planner& run) { return run.added(kLostPacksCounter) == 0; }

void planFindingLostFiles(Planner& run) { run.partition(kObjectsTable, finding(run.width)); }

void endFindingLostFiles(Planner& run) {
  run.state.gave_up_contents = true;
  if (run.added(kToReadCounter) > 0 || run.added(kGivenUpCounter) == 0) {
    run.state.seal_failure = "the store has lost contents that the snapshot needs";
  }
}

bool wasWrittenBy(const Segment& segment, const std::string& run) {
  return segment.object.starts_with("segments/" + run + "/");
}

std::optional<std::string> lostSegment(Store& store, const Tables& tables, const std::string& run) {
  std::vector<const Segment*> own;
  for (const auto& [id, table] : tables) {
    for (const Segment& segment : table) {
      if (wasWrittenBy(segment, run)) own.push_back(&segment);
    }
  }
  std::optional<std::string> lost;
  parallelFor(own.size(), kRequestsAtOnce, [&](size_t i) {
    bool found = false;
    const auto readEnd = [&] { store.getRange(own[i]->object, own[i]->size - 1, 1); };
    tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, readEnd); });
    if (!found) lost = own[i]->object;
  });
  return lost;
}

PackChecker::PackChecker(BackupContext& context, const Stage& stage, CatalogView& catalog, bool gives_up)
    : catalog_(catalog),
      uses_(context.services.cache, tableOf(stage.tables, inputOf(kPackUsesTable))),
      damaged_(context.services.cache, tableOf(stage.tables, kDamagedTable)),
      contents_(context.repository.store(), context.repository.sealer()),
      width_(context.source.info().width),
      gives_up_(gives_up) {
  contents_.useOpenRun(context.services.run, tableOf(stage.tables, kPackPlacesTable));
}

void PackChecker::addTasks(TaskKinds& kinds) {
  kinds.add(SealTask::kCheckPacks, *this, &PackChecker::checkUses);
  kinds.add(SealTask::kSamplePacks, *this, &PackChecker::checkSample);
  kinds.add(SealTask::kFindLostFiles, *this, &PackChecker::findLostFiles);
}

void PackChecker::check(const std::vector<ContentRef>& contents, Step& step) {
  parallelFor(contents.size(), kRequestsAtOnce, [&](size_t i) {
    if (!contents_.holds(contents[i])) step.count(kLostPacksCounter);
  });
}

void PackChecker::checkUses(const KeyRange& range, Step& step) {
  if (spawnPartitions(uses_, range, checking(width_), step)) return;
  std::vector<ContentRef> contents;
  for (Cursor rows = uses_.scan(range); rows.row(); rows.next())
    contents.push_back(decode<ContentRef>(rows.row()->value));
  check(contents, step);
}

void PackChecker::checkSample(const KeyRange& range, Step& step) {
  std::vector<ContentRef> sample;
  uint64_t seen = 0;
  forEachContent(catalog_.objects, range, [&](ByteView, const ContentRef& content, bool) {
    if (std::ranges::count(sample, content.pack, &ContentRef::pack) == 0) sample.push_back(content);
    return sample.size() < kSampledPacks && ++seen < kSampledRows;
  });
  check(sample, step);
}

void PackChecker::findLostFiles(const KeyRange& range, Step& step) {
  if (spawnPartitions(catalog_.objects, range, finding(width_), step)) return;
  ObjectId last_lost;
  forEachContent(catalog_.objects, range, [&](ByteView key, const ContentRef& content, bool unfinished) {
    const ObjectId id = keyId(key);
    if (id == last_lost || contents_.holds(content)) return true;
    if (unfinished) {
      // The night that goes on with the file reads the gap.
      step.erase(kObjectsTable, key);
      step.count(kGivenUpCounter);
      return true;
    }
    last_lost = id;
    if (gives_up_ || damaged_.get(idKey(id))) {
      giveUpContents(step, id, *catalog_.record(id));
      step.count(kGivenUpCounter);
    } else {
      step.put(kDamagedTable, idKey(id), {});
      step.count(kToReadCounter);
    }
    return true;
  });
}

}  // namespace sheaf
