#include "cli/snapshot_output.h"

#include <fmt/core.h>

namespace sheaf {
namespace {

constexpr std::string_view kColumns = "{:<16}  {:<20}  {:<8}  {:<6}  {:>10}  {:>11}  {:>10}  {:>7}  {:>6}  {}";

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
               {"errors", info.errors}};
  setBytes(line, "location", info.location);
  return line;
}

std::string snapshotHeading() {
  return fmt::format(kColumns, "ID", "Time", "Verdict", "Mode", "Files", "Directories", "Size", "Skipped", "Errors",
                     "Source");
}

std::string snapshotRow(const SnapshotInfo& info) {
  return fmt::format(kColumns, info.id, formatTime(info.time()), verdictName(info.verdict), modeName(info.mode),
                     info.files, info.directories, formatBytes(info.bytes), info.skipped, info.errors, info.source);
}

}  // namespace sheaf
