#include "cli/output/snapshot_output.h"

#include <fmt/core.h>

#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr std::string_view kColumns =
    "{:<16}  {:<{}}  {:<10}  {:<6}  {:>10}  {:>11}  {:>10}  {:>10}  {:>11}  {:>7}  {:>6}  {}";

// With or without the zone's offset.
size_t timeWidth() {
  static const size_t width = formatLocalTime(wallClock()).size();
  return width;
}

// From its run's start to its end, stops included.
int64_t secondsTaken(const SnapshotInfo& info) {
  return std::max<int64_t>(info.finished.seconds - info.started.seconds, 0);
}

}  // namespace

Json snapshotJson(const SnapshotInfo& info) {
  Json line = {{"type", "snapshot"},
               {"id", info.id},
               {"source", info.source},
               {"sequence", info.sequence},
               {"time", formatTime(info.time(), true)},
               {"started", formatTime(info.started, true)},
               {"finished", formatTime(info.finished, true)},
               {"verdict", verdictName(info.verdict)},
               {"mode", modeName(info.mode)},
               {"proof", info.proof == Proof::kRelisting ? "listing" : proofName(info.proof)},
               {"files", info.files},
               {"directories", info.directories},
               {"bytes", info.bytes},
               {"skipped", info.skipped},
               {"skipped_bytes", info.skipped_bytes},
               {"errors", info.errors},
               {"unproved", info.unproved},
               {"out_of_reach", info.out_of_reach},
               {"seconds", secondsTaken(info)},
               {"bytes_added", info.bytes_added ? Json(*info.bytes_added) : Json()}};
  setBytes(line, "location", info.location);
  return line;
}

std::string snapshotHeading() {
  return fmt::format(kColumns, "ID", "Time", timeWidth(), "Verdict", "Mode", "Files", "Directories", "Size", "Added",
                     "Took", "Skipped", "Errors", "Source");
}

std::string snapshotRow(const SnapshotInfo& info) {
  return fmt::format(
      kColumns, info.id, formatLocalTime(info.time()), timeWidth(), verdictName(info.verdict), modeName(info.mode),
      info.files, info.directories, formatBytes(info.bytes), info.bytes_added ? formatBytes(*info.bytes_added) : "-",
      formatDuration(std::min<int64_t>(secondsTaken(info), INT32_MAX) * 1s), info.skipped, info.errors, info.source);
}

Json alarmJson(const Hold& alarm) {
  return {
      {"type", "alarm"}, {"snapshot", alarm.snapshot.id}, {"source", alarm.snapshot.source}, {"reason", alarm.reason}};
}

}  // namespace sheaf
