#include "backup/rolling/sweep.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "backup/night/wind_down.h"
#include "backup/rolling/large_directories.h"
#include "backup/rolling/name_hashes.h"
#include "backup/run/stand_ins.h"
#include "store/side_by_side.h"

namespace sheaf {
namespace {

constexpr size_t kMostPieces = 512;
constexpr uint64_t kMostHeldBytes = 4 * kMiB;
// Neighbouring ids lie on one server, so a walker is at work on several stretches, and none may have all its calls.
constexpr size_t kSweepsAtOnce = 12;
// The store answers in turn. If all pieces were asked for at once, none would be whole before most were.
constexpr size_t kOpenedAtOnce = 3;
constexpr size_t kLeastCallsOfBatch = 16;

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

// Consecutive pieces of one stretch.
struct Pieces {
  std::vector<KeyRange> ranges;
  bool are_small = false;
};

Task taskFor(const Pieces& pieces, size_t width) {
  return makeTask(BackupTask::kSweepShare, pieces, std::max<size_t>(width / kSweepsAtOnce, 1));
}

uint32_t callsOfBatch(const Walk& walk, size_t objects) {
  const size_t most =
      std::max(kLeastCallsOfBatch, walk.source.info().width / (kSweepsAtOnce * sweepShape().batches_at_once));
  return walk.weighRequests(std::min(objects, most));
}

void report(Walk& walk, const std::vector<Finding>& findings, Step& step) {
  if (!walk.state.during(kSweepBeside)) return reviewFindings(walk, findings, step);
  for (Finding finding : findings) {
    if (finding.names == Finding::kTooMany) {
      spawnHashingNames(walk, finding.id, step);
      finding.names = Finding::kSameNames;
    }
    if (!finding.isEmpty()) step.put(kFindingsTable, idKey(finding.id), encode(finding));
  }
}

// What the catalog has in a range of ids, batch by batch. Any fiber may use it.
class Batches {
 public:
  Batches(Walk& walk, const KeyRange& range) : walk_(walk), range_(range) {
    const auto openNames = [&] {
      if (walk.source.info().trust.opensById()) names_ = scanOnce(walk, kNamesTable, range);
    };
    sideBySide(walk.store(), [&] { objects_ = scanOnce(walk, kObjectsTable, range); }, openNames);
  }

  // Empty at the end. `step` gets the reviews of a source that cannot open ids.
  std::vector<Expected> next(Step& step) {
    const Budget::Lease turn = reading_.take();
    names_in_batch_ = 0;
    const SweepShape& shape = sweepShape();
    for (Cursor& rows = *objects_; rows.row() && batch_.size() < shape.batch && names_in_batch_ < shape.most_names;) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kRecord) {
        take(key.id, rows, step);
      } else {
        rows.next();
      }
    }
    return std::exchange(batch_, {});
  }

  // The ids that no batch has had yet.
  std::optional<KeyRange> rest() const {
    return objects_->row() ? std::optional(KeyRange{idKey(keyId(objects_->row()->key)), range_.to}) : std::nullopt;
  }

 private:
  void take(ObjectId id, Cursor& rows, Step& step) {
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
      if (id == walk_.catalog.root) spawnReviewOfRoot(step);
      if (is_directory) spawnReview({id}, step);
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
  }

  // Nothing if there are too many.
  std::optional<Names> namesOf(ObjectId directory) {
    const Bytes prefix = idKey(directory);
    Names names;
    for (names_->seek(prefix); names_->row() && names_->row()->key.starts_with(prefix); names_->next()) {
      if (names.size() == sweepShape().most_names) return std::nullopt;
      const uint64_t name = hashOfBytes(names_->row()->key.substr(kIdBytes));
      const NameRow row = decodeName(names_->row()->value);
      if (row.excluded) {
        names.stubs.push_back(name);
      } else {
        names.entries.push_back(hashOfSaved(walk_, name, row));
      }
    }
    std::ranges::sort(names.entries);
    std::ranges::sort(names.stubs);
    return names;
  }

  Walk& walk_;
  const KeyRange range_;
  const bool by_status_ = std::ranges::binary_search(walk_.state.rolling.by_status,
                                                     walk_.state.rolling.rescan_schedule.placeOf(keyId(range_.from)));
  Budget reading_{1};
  std::optional<Cursor> objects_;
  std::optional<Cursor> names_;
  std::vector<Expected> batch_;
  uint64_t names_in_batch_ = 0;
};

ObjectCapture askFor(const Expected& expected) {
  ObjectCapture asked{expected.id, expected.type, {.status_will_do = expected.status.has_value()}};
  if (expected.type == FileType::kRegular && expected.settled) asked.request.known_version = expected.version;
  return asked;
}

bool isSilence(const Outcome& outcome) { return !outcome.ok() && outcome.error == kSilent.error; }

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
  const size_t width = callsOfBatch(walk, batch.size());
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
  size_t most = std::min(kSweptPage, expected.size() + 1);
  for (std::optional<uint64_t> cookie = 0; cookie; most = kSweptPage) {
    if (found.size() > sweepShape().most_names) return Finding::kTooMany;
    DirectoryPage page;
    if (const Outcome outcome = directory.list(*cookie, most, page); !outcome.ok()) return namesAfter(outcome);
    cookie = page.resume;
    for (const DirectoryEntry& entry : page.entries) {
      const uint64_t name = hashOfBytes(entry.name);
      if (std::ranges::binary_search(expected.stubs, name)) continue;
      const std::optional<uint64_t> hash = hashOfListed(walk, name, entry);
      if (!hash) return Finding::kUnlisted;
      found.push_back(*hash);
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

// Returns the number of its findings.
size_t check(Walk& walk, const std::vector<Expected>& batch, Step& step) {
  if (leavesUnswept(walk, batch[0].id, step)) return 0;
  std::vector<Finding> findings;
  std::vector<size_t> directories;
  for (const Expected& expected : batch) {
    if (expected.names) directories.push_back(findings.size());
    Finding& finding = findings.emplace_back(expected.id, expected.type);
    finding.is_linked = expected.is_linked;
    if (expected.type == FileType::kDirectory && !expected.names) finding.names = Finding::kTooMany;
  }
  {
    const Budget::Lease requests = walk.requests.take(callsOfBatch(walk, batch.size()));
    // The names come first, so that a directory which goes meanwhile is missed as an object.
    std::vector<bool> is_same(batch.size());
    parallelFor(directories.size(), callsOfBatch(walk, batch.size()), [&](size_t k) {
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
  return findings.size();
}

void runChecks(Walk& walk, const std::vector<Expected>& batch, Step& step) { check(walk, batch, step); }

void spawnChecks(const Walk& walk, const std::vector<Expected>& batch, Step& step) {
  step.spawn(makeTask(BackupTask::kCheckShare, batch, callsOfBatch(walk, batch.size())));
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

// A step checks the first of its task's pieces, and spawns the others as one task. So a stretch takes one of a walker's
// places however large it is, all servers have stretches under way, and what waits is only ranges of keys.
class Sweeper {
 public:
  explicit Sweeper(Walk& walk) : walk_(walk) {}

  void sweep(Pieces pieces, bool is_salvaged, Step& step) {
    std::vector<KeyRange>& ranges = pieces.ranges;
    const ObjectId first = keyId(ranges.at(0).from);
    if (leavesUnswept(walk_, first, step)) return;
    const uint64_t times_full = times_full_;
    times_full_ += ++running_ >= kSweepsAtOnce;
    const absl::Cleanup end = [this] { --running_; };
    std::unique_ptr<Batches> batches = pieces.are_small ? takeBegun(ranges[0]) : nullptr;
    std::optional<Budget::Lease> turn;
    if (!batches) turn = opening_.take();
    if (!pieces.are_small) {
      const std::vector<KeyRange> parts =
          walk_.catalog.objects.divide(ranges[0], sweepShape().rows_in_piece, kMostPieces, kIdBytes);
      if (parts.size() == kMostPieces) {
        for (const KeyRange& part : parts) spawn({{part}}, step);
        return;
      }
      pieces = {parts, /*are_small=*/true};
    }
    if (!batches) batches = std::make_unique<Batches>(walk_, ranges[0]);
    turn.reset();
    if (is_salvaged || !checkSome(*batches, step)) {
      for (std::vector<Expected> batch; !(batch = batches->next(step)).empty();) spawnChecks(walk_, batch, step);
    }
    if (const std::optional<KeyRange> rest = batches->rest()) {
      ranges[0] = *rest;
      if (begun_.size() == kSweepsAtOnce) begun_.pop_front();
      begun_.push_back(std::move(batches));
    } else {
      ranges.erase(ranges.begin());
    }
    // If the walker has had room all the while, nothing waits here, and other walkers may be idle too.
    if (ranges.size() > 1 && times_full_ == times_full) {
      const auto middle = ranges.begin() + std::ssize(ranges) / 2;
      spawn({{middle, ranges.end()}, /*are_small=*/true}, step);
      ranges.erase(middle, ranges.end());
    }
    if (!ranges.empty()) spawn(pieces, step);
  }

 private:
  void spawn(const Pieces& pieces, Step& step) const { step.spawn(taskFor(pieces, walk_.source.info().width)); }

  std::unique_ptr<Batches> takeBegun(const KeyRange& range) {
    const auto found = std::ranges::find_if(begun_, [&](const std::unique_ptr<Batches>& each) {
      return each->rest()->from == range.from && each->rest()->to == range.to;
    });
    if (found == begun_.end()) return nullptr;
    std::unique_ptr<Batches> batches = std::move(*found);
    begun_.erase(found);
    return batches;
  }

  // False if the other batches need tasks of their own. Those hold what the catalog has, so that no try after an outage
  // reads it again, and each has a step for the files that its review stores.
  bool checkSome(Batches& batches, Step& step) {
    const Instant ends = now() + sweepShape().longest_step;
    size_t reviewed = 0;
    bool has_failed = false;
    const auto goesWell = [&] { return !has_failed && reviewed < sweepShape().batch; };
    const auto hasTime = [&] { return now() < ends && walk_.source.allows(WindDownSource::Calls::kAll); };
    parallelFor(sweepShape().batches_at_once, sweepShape().batches_at_once, [&](size_t) {
      do {
        const std::vector<Expected> batch = batches.next(step);
        if (batch.empty()) return;
        try {
          step.runPart([&](Step& part) {
            const size_t findings = check(walk_, batch, part);
            if (!walk_.state.during(kSweepBeside)) reviewed += findings;
          });
          step.noteProgress();
        } catch (const Error& error) {
          if (error.fault() != Fault::kUnavailable) throw;
          has_failed = true;
          spawnChecks(walk_, batch, step);
        }
      } while (goesWell() && hasTime());
    });
    return goesWell();
  }

  Walk& walk_;
  Budget opening_{kOpenedAtOnce};
  size_t running_ = 0;
  uint64_t times_full_ = 0;
  std::deque<std::unique_ptr<Batches>> begun_;  // for the next steps, which mostly run here
};

}  // namespace

SweepShape& sweepShape() {
  thread_local SweepShape shape;
  return shape;
}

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

bool leavesUnswept(Walk& walk, ObjectId id, Step& step) {
  if (walk.source.allows(WindDownSource::Calls::kAll)) return false;
  leaveStretchDue(walk, id, step);
  return true;
}

std::optional<Finding::Names> namesAfter(const Outcome& failure) {
  if (failure.gone()) return std::nullopt;
  return isSilence(failure) ? Finding::kNamesUnanswered : Finding::kUnlisted;
}

KeyRange keysOf(const RescanSchedule& rescan_schedule, uint32_t place) {
  const bool is_last = place + 1 == rescan_schedule.stretches.size();
  return {idKey(rescan_schedule.stretches[place].from),
          is_last ? Bytes() : idKey(rescan_schedule.stretches[place + 1].from)};
}

Task makeSweepTask(const KeyRange& ids, size_t width) { return taskFor({{ids}}, width); }

ObjectId firstSweptId(const Task& task) {
  if (task.kind == AnyKind(BackupTask::kSweepShare).value) return keyId(decode<Pieces>(task.state).ranges.at(0).from);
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
  const auto handler = [&sweeper = kinds.own<Sweeper>(walk)](bool is_salvaged) {
    return [&sweeper, is_salvaged](const Task& task, Step& step) {
      sweeper.sweep(decode<Pieces>(task.state), is_salvaged, step);
    };
  };
  kinds.add(BackupTask::kSweepShare, handler(false), handler(true));
  kinds.add(BackupTask::kCheckShare, walk, runChecks, salvageChecks);
}

}  // namespace sheaf
