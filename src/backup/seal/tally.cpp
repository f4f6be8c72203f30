#include "backup/seal/tally.h"

#include <charconv>

#include "backup/walk/sightings.h"

namespace sheaf {
namespace {

constexpr std::string_view kSkipped = "audit_skipped";
constexpr std::string_view kSkippedBytes = "audit_skipped_bytes";
constexpr std::string_view kSkippedBytesHigh = "audit_skipped_bytes_high";
constexpr std::string_view kErrors = "audit_errors";
constexpr std::string_view kHidingErrors = "audit_hiding_errors";
constexpr std::string_view kOutOfReach = "audit_out_of_reach";
constexpr std::string_view kUnproved = "audit_unproved";
constexpr std::string_view kUnprovedRoot = "audit_unproved_root";  // several notes can become the root's one
// Then the second at which they became pending. There is one such counter for each night that has left some.
constexpr std::string_view kPendingSince = "audit_pending_since_";
constexpr std::string_view kPendingBytes = "audit_pending_bytes";
constexpr std::string_view kPendingBytesHigh = "audit_pending_bytes_high";

}  // namespace

NoteCounter::NoteCounter(BackupContext& context, const Stage& stage)
    : root_(context.source.info().root.id),
      earlier_(context.services.cache, tableOf(stage.tables, kLastPendingTable)),
      run_began_(context.parameters.date.value_or(context.parameters.started)) {}

void NoteCounter::add(const Note& note, uint64_t bytes, Step& step) {
  const Lack lack = lackOf(note);
  if (lack.extent == Lack::kBelow && (lack.why == Lack::kError || lack.why == Lack::kOutOfReach))
    step.count(kHidingErrors);
  switch (lack.why) {
    case Lack::kSkipped:
      return step.count(kSkipped);
    case Lack::kError:
      return step.count(kErrors);
    case Lack::kOutOfReach:
      return step.count(kOutOfReach);
    case Lack::kUnproved:
      return step.count(note.id == root_ ? kUnprovedRoot : kUnproved);
    case Lack::kPending:
      return addPending(note, bytes, step);
  }
}

void NoteCounter::addPending(const Note& note, uint64_t bytes, Step& step) {
  const std::optional<Bytes> row = note.id ? earlier_.get(idKey(note.id)) : std::nullopt;
  const Pending pending = row ? decode<Pending>(*row) : Pending{run_began_.seconds};
  step.count(*counter_names_.insert(fmt::format("{}{}", kPendingSince, pending.since)).first);
  const ByteSum size = ByteSum::of(bytes);
  step.count(kPendingBytes, size.low);
  step.count(kPendingBytesHigh, size.high);
  // A name is carried over with the catch-up's, and the whole tree by a rescan.
  if (!note.id || lackOf(note).extent == Lack::kAnywhere) return;
  step.put(kPendingTable, idKey(note.id), encode(pending));
  // It comes after the next day's changes, and not among them.
  step.erase(kRevisitTable, idKey(note.id));
}

void countSkippedBytes(const ObjectRecord& record, Step& step) {
  const ByteSum size = ByteSum::of(record.attributes.size);
  step.count(kSkippedBytes, size.low);
  step.count(kSkippedBytesHigh, size.high);
}

bool errorsHideNames(const Planner& run) {
  return counter(run.stage.counters, kHidingErrors) > counter(run.state.before_audit, kHidingErrors);
}

void describeLacks(const Planner& run, SnapshotInfo& info) {
  const Counters& counters = run.stage.counters;
  const auto counted = [&](std::string_view name) {
    return counter(counters, name) - counter(run.state.before_audit, name);
  };
  Tally tally;
  tally.add(Lack::kSkipped, counted(kSkipped));
  tally.add(Lack::kError, counted(kErrors));
  tally.add(Lack::kOutOfReach, counted(kOutOfReach));
  tally.add(Lack::kUnproved, counted(kUnproved) + std::min<uint64_t>(counted(kUnprovedRoot), 1));
  for (const auto& [name, all_audits] : counters) {
    if (!name.starts_with(kPendingSince) || counted(name) == 0) continue;
    Time since;
    std::from_chars(name.data() + kPendingSince.size(), name.data() + name.size(), since.seconds);
    info.oldest_pending = std::min(info.oldest_pending.value_or(since), since);
    tally.add(Lack::kPending, counted(name));
  }
  info.pending_bytes = ByteSum{counted(kPendingBytes), counted(kPendingBytesHigh)}.value();
  info.skipped_bytes = ByteSum{counted(kSkippedBytes), counted(kSkippedBytesHigh)}.value();
  tally.describe(info);
}

}  // namespace sheaf
