#include "backup/seal/pending.h"

#include <charconv>

#include "backup/keep/tidy.h"
#include "backup/night/closing.h"
#include "backup/night/look.h"
#include "backup/walk/sightings.h"

namespace sheaf {
namespace {

// Then the second at which they became pending. There is one such counter for each night that has left some.
constexpr std::string_view kPendingSince = "audit_pending_since_";
constexpr std::string_view kPendingBytes = "audit_pending_bytes";
constexpr std::string_view kPendingBytesHigh = "audit_pending_bytes_high";

}  // namespace

PendingTally::PendingTally(BackupContext& context, const Stage& stage)
    : earlier_(context.services.cache, tableOf(stage.tables, kLastPendingTable)),
      run_began_(context.parameters.date.value_or(context.parameters.started)) {}

void PendingTally::add(const Note& note, uint64_t bytes, Step& step) {
  const std::optional<Bytes> row = note.id ? earlier_.get(idKey(note.id)) : std::nullopt;
  const Pending pending = row ? decode<Pending>(*row) : Pending{run_began_.seconds};
  step.count(*counter_names_.insert(fmt::format("{}{}", kPendingSince, pending.since)).first);
  const ByteSum size = ByteSum::of(bytes);
  step.count(kPendingBytes, size.low);
  step.count(kPendingBytesHigh, size.high);
  // A name is carried over with the catch-up's, and the whole tree by a rescan.
  if (!note.id || note.reason == Note::kPending) return;
  step.put(kPendingTable, idKey(note.id), encode(pending));
  // It comes after the next day's changes, and not among them.
  step.erase(kRevisitTable, idKey(note.id));
}

void describePending(Planner& run, Snapshot& snapshot, BackupResume& resume) {
  SnapshotInfo& info = snapshot.info;
  const Counters& counters = run.stage.counters;
  const auto swept = [&](std::string_view name) {
    return counter(counters, name) - counter(run.state.before_audit, name);
  };
  for (const auto& [name, all_audits] : counters) {
    if (!name.starts_with(kPendingSince) || swept(name) == 0) continue;
    Time since;
    std::from_chars(name.data() + kPendingSince.size(), name.data() + name.size(), since.seconds);
    info.oldest_pending = std::min(info.oldest_pending.value_or(since), since);
    info.pending += swept(name);
  }
  info.pending_bytes = ByteSum{swept(kPendingBytes), swept(kPendingBytesHigh)}.value();
  if (run.state.closing.blind) resume.logs.clear();
  Look look;
  describeLook(run, snapshot, resume, look);
  carryKeptCounts(run, look);
  if (info.pending == 0) return;
  snapshot.facts.look = encode(look);
  info.verdict = Verdict::kIncomplete;
  // What it has dropped may have moved to where it has not looked, or be a pending file under a new id.
  // Where ids go by path, a new file takes the id of one that has moved, and nothing counts as dropped.
  const bool by_path = snapshot.facts.trust.ids == Trust::Ids::kByPath || counter(counters, kByPathCounter) > 0;
  info.supersedes = run.state.base && !by_path && counter(counters, kDroppedObjectsCounter) == 0;
  resume.rescan_cut_short |= cutRescanShort(run);
  resume.full_goes_on = run.context.parameters.full;
}

}  // namespace sheaf
