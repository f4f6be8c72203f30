#include "backup/seal/stored_objects.h"

#include "backup/seal/damage.h"
#include "backup/seal/seal.h"
#include "base/fiber.h"
#include "base/retry.h"
#include "repository/twins.h"
#include "table/lists.h"
#include "table/roll.h"

namespace sheaf {
namespace {

constexpr std::string_view kLostPacksCounter = "packs_lost";
constexpr std::string_view kToReadCounter = "lost_files_to_read";
constexpr std::string_view kGivenUpCounter = "lost_files_given_up";
constexpr size_t kRequestsAtOnce = 32;

// Packs of many writers share a bundle, and each walker asks about it for itself. A task may make a request for each.
Partitioning checking(size_t width) { return {BackupTask::kCheckPacks, 2048, 0, shareOf(width, 4)}; }
Partitioning finding(size_t width) { return {BackupTask::kFindLostFiles, 16384, kIdBytes, shareOf(width, 8)}; }
Partitioning checkingObjects(size_t width) { return {BackupTask::kCheckObjects, 4096, 0, shareOf(width, 4)}; }
Partitioning listingOlder(size_t width) { return {BackupTask::kListOlderPacks, 65536, kIdBytes, shareOf(width, 8)}; }
Partitioning checkingOlder(size_t width) { return {BackupTask::kCheckOlderPacks, 4096, 0, shareOf(width, 4)}; }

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
  run.partition(kNeededTable, checkingObjects(run.width));
}

bool mustFindOlderPacks(Planner& run) { return run.has(kGoneTable) || baseListsNoObjects(run.context, run.state); }

void planListingOlderPacks(Planner& run) { run.partition(kObjectsTable, listingOlder(run.width)); }

void planOlderPackCheck(Planner& run) { run.partition(inputOf(kPackUsesTable), checkingOlder(run.width)); }

void endOlderPackCheck(Planner& run) { run.stage.tables.erase(kGoneTable); }

bool foundAllPacks(Planner& run) {
  return counter(run.stage.counters, kLostPacksCounter) == counter(run.state.before_audit, kLostPacksCounter);
}

void planFindingLostFiles(Planner& run) { run.partition(kObjectsTable, finding(run.width)); }

void endFindingLostFiles(Planner& run) {
  run.state.gave_up_contents = true;
  if (run.added(kToReadCounter) > 0 || run.added(kGivenUpCounter) == 0) {
    run.state.seal_failure = "the store has lost contents that the snapshot needs";
  }
}

bool hasLostSegment(Repository& repository, const Tables& tables, const std::string& run) {
  Roll roll(repository.store());
  const auto rescan_progress = [&] { requireOwnObjects(repository.sealer(), roll, allEntries(tables), run); };
  bool found = false;
  return !tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, rescan_progress); }) || !found;
}

bool hasNewDamageOrLoss(Planner& run) {
  if (hasUnlistedDamage(run)) return true;
  NeededObjects needed(run.context, run.stage, run.state);
  Step found(run.stage.stamp);
  needed.check({}, found);
  bool is_lost = std::ranges::count(found.writtenTables(), kGoneTable) > 0;
  // That passes over the run's own.
  std::vector<std::pair<std::string, uint64_t>> own;
  for (Cursor rows = needed.table().scan({}); rows.row(); rows.next()) {
    const auto size = decode<uint64_t>(rows.row()->value);
    if (size > 0 && rows.row()->key.find(run.context.services.run) != ByteView::npos)
      own.emplace_back(rows.row()->key, size);
  }
  parallelFor(own.size(), kRequestsAtOnce, [&](size_t i) {
    if (!isWhole(run.context.repository.store(), own[i].first, own[i].second)) is_lost = true;
  });
  return is_lost;
}

PackChecker::PackChecker(BackupContext& context, const Stage& stage, const BackupState& state, CatalogView& catalog,
                         bool gives_up)
    : catalog_(catalog),
      uses_(context.services.cache, tableOf(stage.tables, inputOf(kPackUsesTable))),
      damaged_(context.services.cache, tableOf(stage.tables, kDamagedTable)),
      contents_(context.repository.store(), context.repository.sealer()),
      objects_(context, stage, state),
      width_(context.source.info().width),
      gives_up_(gives_up),
      has_met_loss_(counter(stage.counters, kLostPacksCounter) > 0) {
  contents_.useOpenRun(context.services.run, tableOf(stage.tables, kPackPlacesTable));
}

void PackChecker::addTasks(TaskKinds& kinds) {
  kinds.add(BackupTask::kCheckPacks, *this, &PackChecker::checkUses);
  kinds.add(BackupTask::kCheckObjects, *this, &PackChecker::checkObjects);
  kinds.add(BackupTask::kListOlderPacks, *this, &PackChecker::listOlderPacks);
  kinds.add(BackupTask::kCheckOlderPacks, *this, &PackChecker::checkOlderPacks);
  kinds.add(BackupTask::kFindLostFiles, *this, &PackChecker::findLostFiles);
}

std::vector<ContentRef> PackChecker::usesIn(const KeyRange& range) {
  std::vector<ContentRef> contents;
  for (Cursor rows = uses_.scan(range); rows.row(); rows.next())
    contents.push_back(decode<ContentRef>(rows.row()->value));
  return contents;
}

void PackChecker::check(const ContentRef& content, Step& step) {
  if (const std::optional<PackHolder> holder = contents_.holderOf(content)) return noteNeeded(step, *holder);
  step.count(kLostPacksCounter);
}

void PackChecker::checkUses(const KeyRange& range, Step& step) {
  if (spawnPartitions(uses_, range, checking(width_), step)) return;
  std::vector<ContentRef> contents = usesIn(range);
  std::erase_if(contents,
                [&](const ContentRef& content) { return objects_.vouchesFor(content.pack) && !has_met_loss_; });
  // Neighbours lie in one bundle, and would all wait for the one request about it.
  const size_t lanes = std::min(contents.size(), kRequestsAtOnce);
  parallelFor(lanes, kRequestsAtOnce, [&](size_t lane) {
    for (size_t i = contents.size() * lane / lanes; i < contents.size() * (lane + 1) / lanes; ++i)
      check(contents[i], step);
  });
}

void PackChecker::checkObjects(const KeyRange& range, Step& step) {
  if (!spawnPartitions(objects_.table(), range, checkingObjects(width_), step)) objects_.check(range, step);
}

void PackChecker::listOlderPacks(const KeyRange& range, Step& step) {
  if (spawnPartitions(catalog_.objects, range, listingOlder(width_), step)) return;
  std::map<uint64_t, bool> suspect_runs;
  PackUses uses;
  forEachContent(catalog_.objects, range, [&](ByteView, const ContentRef& content, bool) {
    const auto [suspect, is_new] = suspect_runs.try_emplace(content.pack.run);
    if (is_new) suspect->second = objects_.runMayHaveMoved(content.pack);
    if (suspect->second) uses.add(content);
    return true;
  });
  uses.write(step);
}

void PackChecker::checkOlderPacks(const KeyRange& range, Step& step) {
  if (spawnPartitions(uses_, range, checkingOlder(width_), step)) return;
  const std::vector<ContentRef> contents = usesIn(range);
  parallelFor(contents.size(), kRequestsAtOnce, [&](size_t i) {
    if (objects_.mayHaveMoved(contents[i].pack)) check(contents[i], step);
  });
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
