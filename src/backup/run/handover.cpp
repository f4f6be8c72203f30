#include "backup/run/handover.h"

#include "backup/run/marks.h"

namespace sheaf {
namespace {

// RunFacts::revision. Up to release 0.3.0, which has none, nights could lose names that no log or list brings back.
constexpr uint64_t kNamesRevision = 1;
// Up to release 0.4.0, a hole was stored on the word of seeking alone.
constexpr uint64_t kHolesRevision = 2;

// Snapshot::resume. Snapshots store it, so fields may only be appended.
// Release 0.3.0 takes a further field here, or in what this holds, for damage: add to RunFacts instead.
struct BackupResume {
  Bytes identity;
  Bytes rules;
  Bytes logs;                    // the catch-up's own; empty if the next run cannot start from the log
  std::optional<ByteSum> bytes;  // of which SnapshotInfo::bytes is the value
  std::optional<Rota> rota;
  bool rescan_cut_short = false;  // the run closed before it had looked at all that its base held
  bool full_goes_on = false;      // the run was a --full one, and has left work for the next
};

struct CarriedTable {
  // The kinds of night that read it.
  enum Serves : uint8_t { kAll, kLogOrList, kLog };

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
    {kKeptNamesTable, &Handover::Carried::kept_names, CarriedTable::kAll},
    {kUnlookedTable, &Handover::Carried::unlooked, CarriedTable::kAll},
    {kKeptTable, &Handover::Carried::kept, CarriedTable::kAll},
    {kNeededTable, &Handover::Carried::needed, CarriedTable::kAll},
};

// Release 0.2.0 kept none.
Rota unknownRota(const SnapshotInfo& info) {
  Rota rota = Rota::allAt(info.started);
  if (info.mode != BackupMode::kFull && info.mode != BackupMode::kRescan) rota.reviews[0].time = {};
  return rota;
}

Handover storedHandover(const Snapshot& snapshot) {
  const auto resume = decode<BackupResume>(snapshot.resume);
  const RunFacts& facts = snapshot.facts;
  return {.identity = resume.identity,
          .rules = resume.rules,
          .bytes = resume.bytes.value_or(ByteSum::of(snapshot.info.bytes)),
          .logs = resume.logs.empty() ? std::nullopt : std::optional(decode<LogsResume>(resume.logs)),
          .log_seen = facts.log_seen.empty() ? Cut() : decode<Cut>(facts.log_seen),
          .list_token = facts.list_token,
          .late_token = facts.late_token,
          .look = facts.look.empty() ? Look{} : decode<Look>(facts.look),
          .rescan_cut_short = resume.rescan_cut_short,
          .full_goes_on = resume.full_goes_on,
          .rota = resume.rota.value_or(unknownRota(snapshot.info)),
          .reread_until = facts.reread_until,
          .holes_until = facts.holes_until,
          .stores_again = facts.stores_again,
          .lists_objects = facts.lists_objects};
}

}  // namespace

Handover readHandover(const Snapshot& snapshot) {
  Handover handover = storedHandover(snapshot);
  for (const CarriedTable& each : kCarriedTables) handover.tables.*each.field = tableOf(snapshot.tables, each.id);
  handover.saw_all_xattrs = snapshot.facts.trust.all_xattrs;
  if (snapshot.facts.revision < kNamesRevision) {
    handover.may_lack_names = true;
    handover.young_until = snapshot.stamp;
    // It may have claimed rights that only a part of the snapshot was read with.
    handover.saw_all_xattrs = false;
  }
  if (snapshot.facts.revision < kHolesRevision) handover.holes_until = snapshot.stamp;
  return handover;
}

Bytes savedIdentity(const Snapshot& snapshot) { return decode<BackupResume>(snapshot.resume).identity; }

Bytes savedRules(const Snapshot& snapshot) { return decode<BackupResume>(snapshot.resume).rules; }

void carryTables(const Tables& tables, bool had_list, Handover& next) {
  for (const CarriedTable& each : kCarriedTables) {
    const bool serves =
        next.logs || each.serves == CarriedTable::kAll || (had_list && each.serves == CarriedTable::kLogOrList);
    if (serves) next.tables.*each.field = tableOf(tables, each.id);
  }
}

void writeHandover(const Handover& handover, Snapshot& snapshot) {
  snapshot.resume =
      encode(BackupResume{handover.identity, handover.rules, handover.logs ? encode(*handover.logs) : Bytes(),
                          handover.bytes, handover.rota, handover.rescan_cut_short, handover.full_goes_on});
  RunFacts& facts = snapshot.facts;
  if (!handover.log_seen.empty()) facts.log_seen = encode(handover.log_seen);
  facts.list_token = handover.list_token;
  facts.late_token = handover.late_token;
  if (snapshot.info.pending > 0) facts.look = encode(handover.look);
  facts.rolling_cursor = handover.rota.cursor;
  facts.reread_until = handover.reread_until;
  facts.holes_until = handover.holes_until;
  facts.stores_again = handover.stores_again;
  facts.lists_objects = true;
  snapshot.facts.revision = kHolesRevision;
  for (const CarriedTable& each : kCarriedTables) {
    if (const Table& table = handover.tables.*each.field; !table.empty()) snapshot.tables[each.id] = table;
  }
}

void oweVisit(Step& step, ObjectId id, FileType type) { step.put(kRevisitTable, idKey(id), encode(type)); }

void oweLookup(Step& step, const BackupState& state, const Place& place) {
  if (state.logged) step.put(kCarriedPlaces, placeKey(place), {});
}

void oweRescan(Step& step, ByteView path) { step.put(kLateHintsTable, hintKey(path, Hint::kBelow), {}); }

void oweLook(Step& step, const Place& place) { step.put(kUnlookedTable, nameKey(place.parent, place.name), {}); }

}  // namespace sheaf
