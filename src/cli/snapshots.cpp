#include "cli/command.h"
#include "cli/snapshot_output.h"

namespace sheaf {
namespace {

Exit listSnapshots(Session& session, const std::string& source) {
  Exit exit = Exit::kComplete;
  std::vector<SnapshotInfo> snapshots = session.repository().snapshots([&](const Error& damage) {
    warn(damage.what());
    exit = Exit::kFailed;
  });
  std::erase_if(snapshots, [&](const SnapshotInfo& info) { return !source.empty() && info.source != source; });
  if (session.json) {
    for (const SnapshotInfo& info : snapshots) printJson(snapshotJson(info));
    return exit;
  }
  fmt::print("{}\n", snapshots.empty() ? "No snapshots." : snapshotHeading());
  for (const SnapshotInfo& info : snapshots) fmt::print("{}\n", snapshotRow(info));
  return exit;
}

const Command kCommand("snapshots", "List the snapshots, oldest first", [](CLI::App& app) -> Action {
  auto source = std::make_shared<std::string>();
  app.add_option("--source", *source, "Only those of the source with this name or location");
  return [source](Session& session) { return listSnapshots(session, session.sourceNamed(*source)); };
});

}  // namespace
}  // namespace sheaf
