#include "backup/run/handover.h"

#include "backup/run/marks.h"
#include "format/tagged.h"

namespace sheaf {

// Snapshot::handover. format/schema.cpp says how to add a field. The structs among them are stored by position.
template <>
struct tagged::Schema<Handover> {
  static void fields(const auto& visit) {
    visit(required(1), &Handover::bytes);
    visit(required(2), &Handover::logs);
    visit(required(3), &Handover::log_seen);
    visit(required(4), &Handover::list_token);
    visit(required(5), &Handover::late_token);
    visit(required(6), &Handover::rescan_progress);
    visit(required(7), &Handover::rescan_cut_short);
    visit(required(8), &Handover::full_goes_on);
    visit(required(9), &Handover::older_rescan_schedule);
    visit(required(10), &Handover::reread_until);
    visit(required(11), &Handover::holes_until);
    visit(required(12), &Handover::stores_again);
    visit(required(13), &Handover::writers_counted);
    visit(required(14), &Handover::rescan_schedule);
    visit(required(20), &Handover::projects);
    visit(required(21), &Handover::first_round);
    visit(required(25), &Handover::lost);
    visit(optional(30), &Handover::bearings);
    visit(optional(35), &Handover::entries_in_a_night);
    visit(optional(41), &Handover::rereads_when_met);
    visit(optional(42), &Handover::view_made);
    visit(optional(43), &Handover::view_since);
    // Release 0.6.0 wrote 47, for what lay beneath mounts.
    visit(optional(50), &Handover::opens);
    visit(optional(55), &Handover::capacity);
    visit(optional(56), &Handover::unlisted_above);
    visit(optional(57), &Handover::pools);
    visit(optional(58), &Handover::reread_scope);
    visit(optional(59), &Handover::routine_began);
    visit(optional(60), &Handover::stamped_mounts);
    visit(optional(65), &Handover::exact_looks);
    visit(optional(66), &Handover::share_was_cut);
    visit(optional(67), &Handover::unreviewed);
    visit(optional(68), &Handover::lives);
    visit(optional(69), &Handover::tries);
    visit(optional(70), &Handover::lost_wait);
    visit(optional(71), &Handover::earlier_nights);
  }
};

namespace {

// RunFacts::revision. Up to release 0.3.0, which has none, nights could lose names that no log or list brings back.
constexpr uint64_t kNamesRevision = 1;
// Up to release 0.4.0, a hole was stored on the word of seeking alone.
constexpr uint64_t kHolesRevision = 2;
// Up to release 0.5.0, a cut, an error or an older ledger could cost edits and names for good.
constexpr uint64_t kBacklogRevision = 3;

// Snapshot::resume. Up to release 0.4.0 it held the handover, with RunFacts. Now only its first two fields are set.
struct BackupResume {
  Bytes identity;
  Bytes rules;
  Bytes logs;
  std::optional<ByteSum> bytes;
  std::optional<OlderRescanSchedule> rescan_schedule;
  bool rescan_cut_short = false;
  bool full_goes_on = false;
};

struct CarriedTable {
  // The kinds of night that read it.
  enum Serves : uint8_t { kAll, kLogOrList, kLog, kLook };

  TableId id;
  Table Handover::Carried::* field;
  Serves serves;
};

constexpr CarriedTable kCarriedTables[] = {
    {kRevisitTable, &Handover::Carried::revisit, CarriedTable::kLogOrList},
    {kUnseenTable, &Handover::Carried::unseen, CarriedTable::kLogOrList},
    {kLateHintsTable, &Handover::Carried::late_hints, CarriedTable::kLogOrList},
    {kPendingTable, &Handover::Carried::pending, CarriedTable::kAll},
    {kCarriedPlaces, &Handover::Carried::places, CarriedTable::kLog},
    {kCarriedWriters, &Handover::Carried::writers, CarriedTable::kLog},
    {kUnscannedTable, &Handover::Carried::unscanned, CarriedTable::kAll},
    {kNeededTable, &Handover::Carried::needed, CarriedTable::kAll},
    {kSumsTable, &Handover::Carried::sums, CarriedTable::kAll},
    {kFailedListingsTable, &Handover::Carried::failed, CarriedTable::kLook},
    {kUnconfirmedTable, &Handover::Carried::unconfirmed, CarriedTable::kLook},
    {kKeptPagesTable, &Handover::Carried::pages, CarriedTable::kAll},
};

// Any id may have had the oldest look. Release 0.2.0 kept none.
RescanSchedule rescanScheduleOf(const std::optional<OlderRescanSchedule>& older, const SnapshotInfo& info) {
  if (older)
    return {{{{}, older->reviews.empty() ? Time{} : older->reviews[0].time}}, older->moved, older->counted_from};
  const bool looked = info.mode == BackupMode::kFull || info.mode == BackupMode::kRescan;
  return {{{{}, looked ? info.started : Time{}}}, info.started};
}

Handover olderHandover(const Snapshot& snapshot) {
  const auto resume = decode<BackupResume>(snapshot.resume);
  const RunFacts& facts = snapshot.facts;
  return {.identity = resume.identity,
          .rules = resume.rules,
          .bytes = resume.bytes.value_or(ByteSum::of(snapshot.info.bytes)),
          .logs = resume.logs.empty() ? std::nullopt : std::optional(decode<LogsResume>(resume.logs)),
          .log_seen = facts.log_seen.empty() ? Cut() : decode<Cut>(facts.log_seen),
          .list_token = facts.list_token,
          .late_token = facts.late_token,
          .rescan_progress = facts.look.empty() ? RescanProgress{} : decode<RescanProgress>(facts.look),
          .rescan_cut_short = resume.rescan_cut_short,
          .full_goes_on = resume.full_goes_on,
          .older_rescan_schedule = resume.rescan_schedule,
          .reread_until = facts.reread_until,

          .stores_again = facts.stores_again,
          .lists_objects = facts.lists_objects};
}

Handover storedHandover(const Snapshot& snapshot) {
  if (snapshot.handover.empty()) return olderHandover(snapshot);
  Handover handover;
  Decoder in(snapshot.handover);
  tagged::get(in, handover);
  handover.identity = savedIdentity(snapshot);
  handover.rules = savedRules(snapshot);
  handover.lists_objects = true;
  return handover;
}

}  // namespace

Handover readHandover(const Snapshot& snapshot) {
  Handover handover = storedHandover(snapshot);
  if (handover.rescan_schedule.stretches.empty())
    handover.rescan_schedule = rescanScheduleOf(std::exchange(handover.older_rescan_schedule, {}), snapshot.info);
  for (const CarriedTable& each : kCarriedTables) handover.tables.*each.field = tableOf(snapshot.tables, each.id);
  if (handover.pools.empty() && handover.capacity > 0)
    handover.pools = {{.top = snapshot.root, .pool = {.size = handover.capacity}}};
  handover.saw_all_xattrs = snapshot.facts.trust.all_xattrs;
  handover.may_lack_names = snapshot.facts.is_filtered || snapshot.facts.revision < kBacklogRevision;
  if (snapshot.facts.revision < kNamesRevision) {
    handover.young_until = snapshot.stamp;
    // It may have claimed rights that only a part of the snapshot was read with.
    handover.saw_all_xattrs = false;
  }
  if (snapshot.facts.revision < kBacklogRevision) handover.tables.pages = {};
  if (snapshot.facts.revision < kHolesRevision) handover.holes_until = snapshot.stamp;
  return handover;
}

Bytes savedIdentity(const Snapshot& snapshot) { return decode<BackupResume>(snapshot.resume).identity; }

Bytes savedRules(const Snapshot& snapshot) { return decode<BackupResume>(snapshot.resume).rules; }

void replaceSavedExcludes(Snapshot& snapshot, const std::vector<Bytes>& excludes) {
  auto resume = decode<BackupResume>(snapshot.resume);
  Decoder in(resume.rules);
  in.get<std::vector<Bytes>>();
  resume.rules = encode(excludes).append(in.rest());
  snapshot.resume = encode(resume);
}

void addToSavedBytes(Snapshot& snapshot, ByteSum more) {
  if (snapshot.handover.empty()) {
    auto resume = decode<BackupResume>(snapshot.resume);
    if (resume.bytes) resume.bytes = *resume.bytes + more;
    snapshot.resume = encode(resume);
  }
  editHandover(snapshot, [&](Handover& handover) { handover.bytes = handover.bytes + more; });
}

void editHandover(Snapshot& snapshot, const std::function<void(Handover&)>& edit) {
  if (snapshot.handover.empty()) return;
  Handover handover = storedHandover(snapshot);
  edit(handover);
  snapshot.handover.clear();
  Encoder out(snapshot.handover);
  tagged::put(out, handover);
}

void carryTables(const Tables& tables, bool had_list, Handover& next) {
  for (const CarriedTable& each : kCarriedTables) {
    const bool serves =
        next.logs || each.serves == CarriedTable::kAll || (had_list && each.serves == CarriedTable::kLogOrList);
    if (each.serves == CarriedTable::kLook ? next.rescan_progress.open : serves)
      next.tables.*each.field = tableOf(tables, each.id);
  }
}

void writeHandover(const Handover& handover, Snapshot& snapshot) {
  snapshot.resume = encode(BackupResume{handover.identity, handover.rules});
  snapshot.handover.clear();
  Encoder out(snapshot.handover);
  tagged::put(out, handover);
  snapshot.facts.revision = kBacklogRevision;
  for (const CarriedTable& each : kCarriedTables) {
    if (const Table& table = handover.tables.*each.field; !table.empty()) snapshot.tables[each.id] = table;
  }
}

void leaveOutstandingVisit(Step& step, ObjectId id, FileType type) { step.put(kRevisitTable, idKey(id), encode(type)); }

void leaveOutstandingLookup(Step& step, const BackupState& state, const Place& place) {
  if (state.logged) step.put(kCarriedPlaces, placeKey(place), {});
}

void leaveOutstandingRescan(Step& step, ByteView path) { step.put(kLateHintsTable, hintKey(path, Hint::kBelow), {}); }

void requireRescan(Step& step, const Place& place) { step.put(kUnscannedTable, nameKey(place.parent, place.name), {}); }

}  // namespace sheaf
