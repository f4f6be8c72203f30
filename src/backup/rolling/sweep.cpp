#include "backup/rolling/sweep.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "backup/night/wind_down.h"
#include "backup/rolling/review.h"
#include "backup/run/stand_ins.h"

namespace sheaf {
namespace {

// Of the objects table, for one task: worth its requests, and few enough that all walkers get some.
constexpr uint64_t kRowsPerSweep = 65536;
constexpr uint64_t kMostHeldBytes = 4 * kMiB;
constexpr size_t kPage = 2048;
// Neighbouring ids lie on one server. With few calls for each batch, a walker is at work on several stretches.
constexpr size_t kCheckConcurrency = 16;

uint64_t hashOfBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// Its upper half is hashOfName().
uint64_t hashOfEntry(uint64_t of_name, ObjectId object) {
  return (of_name & ~uint64_t{UINT32_MAX}) | (XXH3_64bits_withSeed(&object, sizeof object, of_name) & UINT32_MAX);
}

uint64_t hashOfStatus(const Attributes& of) {
  const uint64_t fields[] = {static_cast<uint64_t>(of.type),
                             of.mode,
                             of.uid,
                             of.gid,
                             of.links,
                             of.size,
                             of.device,
                             static_cast<uint64_t>(of.mtime.seconds),
                             of.mtime.nanoseconds,
                             static_cast<uint64_t>(of.ctime.seconds),
                             of.ctime.nanoseconds};
  return XXH3_64bits(fields, sizeof fields);
}

// A directory's names, as hashes in ascending order.
struct Names {
  std::vector<uint64_t> entries;
  std::vector<uint64_t> stubs;  // of the names alone

  size_t size() const { return entries.size() + stubs.size(); }
};

// What the catalog has of an object: enough to compare, and little enough for a task's state.
struct Expected {
  ObjectId id;
  FileType type = FileType::kUnknown;
  uint64_t attributes = 0;         // a hash
  std::optional<uint64_t> status;  // likewise, if that will do tonight
  uint64_t version = 0;
  bool settled = false;
  bool is_linked = false;
  std::optional<Names> names;  // a directory without has too many
};

Partitioning sweeping(size_t width) { return {BackupTask::kSweepShare, kRowsPerSweep, kIdBytes, shareOf(width, 4)}; }

// It reads no byte of a large layer beyond the range, if that can be held.
Cursor scanOnce(Walk& walk, TableId id, const KeyRange& range) {
  // A small one, such as tonight's, is fetched whole, and then costs this walker's other tasks no request.
  Table small = overlapping(tableOf(walk.tables, id), range);
  std::erase_if(small, [&](const Segment& segment) { return segment.size > walk.store().requestCostBytes(); });
  TableReader(walk.cache, std::move(small)).scan(range, Deletions::kShow);
  TableReader& table = id == kNamesTable ? walk.catalog.names : walk.catalog.objects;
  const bool fits = table.divideWork(range, kMostHeldBytes, 2).size() == 1;
  return fits ? table.scanWhole(range, Deletions::kHide) : table.scan(range);
}

void leaveStretchDue(Walk& walk, ObjectId id, Step& step) {
  const RescanSchedule& schedule = walk.state.rolling.rescan_schedule;
  step.put(kFindingsTable, keysOf(schedule, schedule.placeOf(id)).from + '\0', {});
}

// True if the run is winding down. The stretch of that id then stays due.
bool leavesUnswept(Walk& walk, ObjectId id, Step& step) {
  if (walk.source.allows(WindDownSource::Calls::kAll)) return false;
  leaveStretchDue(walk, id, step);
  return true;
}

void report(Walk& walk, const std::vector<Finding>& findings, Step& step) {
  if (!walk.state.during(kSweepBeside)) return reviewFindings(walk, findings, step);
  for (const Finding& finding : findings) step.put(kFindingsTable, idKey(finding.id), encode(finding));
}

class Sweep {
 public:
  Sweep(Walk& walk, const KeyRange& range, Step& step) : walk_(walk), range_(range), step_(step) {}

  void run() {
    for (Cursor rows = scanOnce(walk_, kObjectsTable, range_); rows.row();) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kRecord) {
        take(key.id, rows);
      } else {
        rows.next();
      }
    }
    spawnChecks();
  }

 private:
  void take(ObjectId id, Cursor& rows) {
    const ObjectRecord record = decodeRecord(rows.row()->value);
    const FileType type = record.attributes.type;
    bool is_seen = id == walk_.catalog.root;
    Coverage listed;
    for (rows.next(); rows.row() && keyId(rows.row()->key) == id; rows.next()) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kBacklink) is_seen = is_seen || !walk_.hasUnseenEntries(key.parent);
      if (key.part == ObjectPart::kListed) listed.add(key.first, key.second);
    }
    const bool is_directory = type == FileType::kDirectory;
    if (!walk_.source.info().trust.opensById()) {
      if (id == walk_.catalog.root) spawnReviewOfRoot(step_);
      if (is_directory) spawnReview({id}, step_);
      return;
    }
    // Every run tries those again that could not be read.
    if (record.old || record.data == ObjectRecord::kMissing || (is_directory && !listed.whole())) return;
    if (isStandIn(id) || walk_.source.isMountPoint(id)) return;
    if (is_directory ? walk_.hasUnseenEntries(id) : !is_seen) return;
    Expected expected{id, type, hashOfBytes(encode(record.attributes)), {}, record.version, record.settled};
    if (by_status_ && record.settled) expected.status = hashOfStatus(record.attributes);
    expected.is_linked = !is_directory && record.attributes.links > 1;
    if (is_directory) expected.names = namesOf(id);
    names_in_batch_ += expected.names ? expected.names->size() : 0;
    batch_.push_back(std::move(expected));
    if (batch_.size() == kBatchEntries || names_in_batch_ >= kMostSweptNames) spawnChecks();
  }

  // Nothing if there are too many.
  std::optional<Names> namesOf(ObjectId directory) {
    if (!names_) names_ = scanOnce(walk_, kNamesTable, {idKey(directory), range_.to});
    const Bytes prefix = idKey(directory);
    Names names;
    for (names_->seek(prefix); names_->row() && names_->row()->key.starts_with(prefix); names_->next()) {
      if (names.size() == kMostSweptNames) return std::nullopt;
      const uint64_t name = hashOfBytes(names_->row()->key.substr(kIdBytes));
      const NameRow row = decodeName(names_->row()->value);
      if (row.excluded) {
        names.stubs.push_back(name);
      } else {
        const bool by_id = walk_.source.info().lists_ids;
        names.entries.push_back(hashOfEntry(name, by_id ? row.id : ObjectId{0, walk_.source.numberOf(row.id)}));
      }
    }
    std::ranges::sort(names.entries);
    std::ranges::sort(names.stubs);
    return names;
  }

  void spawnChecks() {
    if (batch_.empty()) return;
    const uint32_t weight = walk_.weighRequests(std::min(batch_.size(), kCheckConcurrency));
    step_.spawn(makeTask(BackupTask::kCheckShare, std::exchange(batch_, {}), weight));
    names_in_batch_ = 0;
  }

  Walk& walk_;
  const KeyRange& range_;
  Step& step_;
  const bool by_status_ = std::ranges::binary_search(walk_.state.rolling.by_status,
                                                     walk_.state.rolling.rescan_schedule.placeOf(keyId(range_.from)));
  std::optional<Cursor> names_;
  std::vector<Expected> batch_;
  uint64_t names_in_batch_ = 0;
};

void runSweep(Walk& walk, const KeyRange& range, Step& step) {
  if (leavesUnswept(walk, keyId(range.from), step)) return;
  if (!spawnPartitions(walk.catalog.objects, range, sweeping(walk.source.info().width), step))
    Sweep(walk, range, step).run();
}

ObjectCapture askFor(const Expected& expected) {
  ObjectCapture asked{expected.id, expected.type, {.status_will_do = expected.status.has_value()}};
  if (expected.type == FileType::kRegular && expected.settled) asked.request.known_version = expected.version;
  return asked;
}

bool isSilence(const Outcome& outcome) { return !outcome.ok() && outcome.error == kSilent.error; }

// Nothing if the directory is gone.
std::optional<Finding::Names> namesAfter(const Outcome& failure) {
  if (failure.gone()) return std::nullopt;
  return isSilence(failure) ? Finding::kNamesUnanswered : Finding::kUnlisted;
}

Finding::Object compare(const Expected& expected, const ObjectCapture& asked) {
  if (isSilence(asked.outcome)) return Finding::kUnanswered;
  if (!asked.outcome.ok()) return asked.outcome.gone() ? Finding::kGone : Finding::kUnread;
  const Capture& now = asked.capture;
  const bool is_same = now.is_status ? hashOfStatus(now.attributes) == expected.status
                                     : hashOfBytes(encode(now.attributes)) == expected.attributes &&
                                           (expected.type != FileType::kRegular || now.version == expected.version);
  return is_same ? Finding::kSame : Finding::kChanged;
}

// Those at `places`.
void compareObjects(Walk& walk, const std::vector<Expected>& batch, std::span<const size_t> places,
                    std::vector<Finding>& findings) {
  const size_t width = walk.weighRequests(kCheckConcurrency);
  for (std::vector<ObjectCapture> run; !places.empty(); run.clear()) {
    for (const size_t i : places | std::views::take(width)) run.push_back(askFor(batch[i]));
    if (!walk.source.captureAll(run)) break;
    for (size_t k = 0; k < run.size(); ++k) findings[places[k]].object = compare(batch[places[k]], run[k]);
    places = places.subspan(run.size());
  }
  parallelFor(places.size(), width, [&](size_t k) {
    ObjectCapture asked = askFor(batch[places[k]]);
    asked.outcome = walk.source.capture({asked.id}, asked.type, asked.request, asked.capture);
    findings[places[k]].object = compare(batch[places[k]], asked);
  });
}

// Nothing if the directory is gone.
std::optional<Finding::Names> compareNames(Walk& walk, Directory& directory, const Names& expected,
                                           std::vector<uint32_t>& differing) {
  std::vector<uint64_t> found;
  size_t most = std::min(kPage, expected.size() + 1);
  for (std::optional<uint64_t> cookie = 0; cookie; most = kPage) {
    if (found.size() > kMostSweptNames) return Finding::kTooMany;
    DirectoryPage page;
    if (const Outcome outcome = directory.list(*cookie, most, page); !outcome.ok()) return namesAfter(outcome);
    cookie = page.resume;
    for (const DirectoryEntry& entry : page.entries) {
      const uint64_t name = hashOfBytes(entry.name);
      if (std::ranges::binary_search(expected.stubs, name)) continue;
      if (!entry.id && entry.number == 0) return Finding::kUnlisted;
      found.push_back(hashOfEntry(name, walk.source.info().lists_ids ? entry.id : ObjectId{0, entry.number}));
    }
  }
  std::ranges::sort(found);
  std::vector<uint64_t> entries;
  std::ranges::set_symmetric_difference(expected.entries, found, std::back_inserter(entries));
  for (const uint64_t entry : entries) differing.push_back(entry >> 32);
  return differing.empty() ? Finding::kSameNames : Finding::kSomeNames;
}

// True if that has also shown the directory itself to be the same.
bool compareDirectory(Walk& walk, const Expected& expected, Finding& finding) {
  std::unique_ptr<Directory> directory;
  const Outcome outcome = walk.source.openDirectory({expected.id}, directory);
  const std::optional<Finding::Names> names =
      outcome.ok() ? compareNames(walk, *directory, *expected.names, finding.differing) : namesAfter(outcome);
  finding.names = names.value_or(Finding::kSameNames);
  const std::optional<Attributes> status = outcome.ok() ? directory->status() : std::nullopt;
  return names && status && hashOfStatus(*status) == expected.status;
}

void runChecks(Walk& walk, const std::vector<Expected>& batch, Step& step) {
  if (leavesUnswept(walk, batch[0].id, step)) return;
  std::vector<Finding> findings;
  std::vector<size_t> directories;
  for (const Expected& expected : batch) {
    if (expected.names) directories.push_back(findings.size());
    Finding& finding = findings.emplace_back(expected.id, expected.type);
    finding.is_linked = expected.is_linked;
    if (expected.type == FileType::kDirectory && !expected.names) finding.names = Finding::kTooMany;
  }
  {
    const Budget::Lease requests = walk.requests.take(walk.weighRequests(std::min(batch.size(), kCheckConcurrency)));
    // The names come first, so that a directory which goes meanwhile is missed as an object.
    std::vector<bool> is_same(batch.size());
    parallelFor(directories.size(), walk.weighRequests(kCheckConcurrency), [&](size_t k) {
      is_same[directories[k]] = compareDirectory(walk, batch[directories[k]], findings[directories[k]]);
    });
    std::vector<size_t> places;
    for (size_t i = 0; i < batch.size(); ++i) {
      if (!is_same[i]) places.push_back(i);
    }
    compareObjects(walk, batch, places, findings);
  }
  std::erase_if(findings, std::mem_fn(&Finding::isEmpty));
  // Nothing says that those have changed, and a server that is down can have a large part of the share.
  if (std::erase_if(findings, std::mem_fn(&Finding::isUnanswered)) > 0) leaveStretchDue(walk, batch[0].id, step);
  if (!leavesUnswept(walk, batch[0].id, step)) report(walk, findings, step);
}

// The walk can tell which entry kills its walkers.
void salvageChecks(Walk& walk, const std::vector<Expected>& batch, Step& step) {
  std::vector<Finding> all;
  all.reserve(batch.size());
  for (const Expected& expected : batch) {
    const bool is_directory = expected.type == FileType::kDirectory;
    all.emplace_back(expected.id, expected.type, Finding::kSalvaged,
                     is_directory ? Finding::kUnlisted : Finding::kSameNames);
  }
  report(walk, all, step);
}

}  // namespace

KeyRange keysOf(const RescanSchedule& rescan_schedule, uint32_t place) {
  const bool is_last = place + 1 == rescan_schedule.stretches.size();
  return {idKey(rescan_schedule.stretches[place].from),
          is_last ? Bytes() : idKey(rescan_schedule.stretches[place + 1].from)};
}

Task makeSweepTask(const KeyRange& ids, size_t width) {
  const Partitioning how = sweeping(width);
  return makeTask(how.kind.value, ids, how.weight);
}

ObjectId firstSweptId(const Task& task) {
  if (task.kind == AnyKind(BackupTask::kSweepShare).value) return keyId(decode<KeyRange>(task.state).from);
  if (task.kind == AnyKind(BackupTask::kCheckShare).value) return decode<std::vector<Expected>>(task.state)[0].id;
  return {};
}

void recordShare(Planner& run, RescanSchedule::Share share, const LeftOfShare& left) {
  RollingState& state = run.state.rolling;
  std::erase_if(share, [&](uint32_t at) { return left.unread.contains(at) || left.with_findings.contains(at); });
  state.advance(share, run.state.walk_began);
  // Until a run winds down, only a silent server leaves a stretch unread.
  if (!isWindingDown(run)) state.noteTries({left.unread.begin(), left.unread.end()}, run.state.walk_began);
}

LeftOfShare takeLeftOfShare(Planner& run) {
  const RescanSchedule& schedule = run.state.rolling.rescan_schedule;
  LeftOfShare left;
  TableReader findings(run.cache, tableOf(run.stage.tables, kFindingsTable));
  for (Cursor rows = findings.scan({}); rows.row();) {
    const uint32_t place = schedule.placeOf(keyId(rows.row()->key));
    if (rows.row()->value.empty()) {
      if (run.context.obeys(ChurnRule::kKeepUnsweptDue)) left.unread.insert(place);
      rows.next();
      continue;
    }
    if (run.context.obeys(ChurnRule::kReviewWhatIsLeft)) left.with_findings.insert(place);
    const KeyRange keys = keysOf(schedule, place);
    if (rows.row()->key == keys.from) {
      rows.next();
    } else if (keys.to.empty()) {
      break;
    } else {
      rows.seek(keys.to);
    }
  }
  run.stage.tables.erase(kFindingsTable);
  return left;
}

void addSweepTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kSweepShare, walk, runSweep);
  kinds.add(BackupTask::kCheckShare, walk, runChecks, salvageChecks);
}

}  // namespace sheaf
