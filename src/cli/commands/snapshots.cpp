#include "cli/command.h"
#include "cli/output/snapshot_output.h"

namespace sheaf {
namespace {

struct Options {
  std::string source;
  bool details = false;
};

void print(Session& session, const SnapshotInfo& info, bool details) {
  const RunFacts facts = details ? session.repository().load(info).facts : RunFacts();
  if (session.json) {
    Json line = snapshotJson(info);
    if (details)
      line.update(
          {{"release", facts.release}, {"rescan_reason", facts.rescan_reason}, {"options", facts.configuration}});
    return printJson(line);
  }
  fmt::print("{}\n", snapshotRow(info));
  if (!facts.release.empty())
    fmt::print("    made by Sheaf {} from {}\n", sheaf::quoted(facts.release), sheaf::quoted(info.location));
  if (!facts.rescan_reason.empty()) fmt::print("    a rescan, since {}\n", sheaf::quoted(facts.rescan_reason));
  for (const auto& [name, values] : facts.configuration) {
    for (const Bytes& value : values) fmt::print("    {} = {}\n", sheaf::quoted(name), sheaf::quoted(value));
  }
}

Exit listSnapshots(Session& session, const Options& options) {
  const std::string source = session.sourceNamed(options.source);
  Exit exit = Exit::kComplete;
  std::vector<SnapshotInfo> snapshots = session.repository().snapshots([&](const Error& damage) {
    warn(damage.what());
    exit = Exit::kFailed;
  });
  std::erase_if(snapshots, [&](const SnapshotInfo& info) { return !source.empty() && info.source != source; });
  if (!session.json) fmt::print("{}\n", snapshots.empty() ? "No snapshots." : snapshotHeading());
  for (const SnapshotInfo& info : snapshots) print(session, info, options.details);
  return exit;
}

const Command kCommand("snapshots", "List the snapshots, oldest first", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("--source", options->source, "Only those of the source with this name or location");
  app.add_flag("-l,--long", options->details, "Also show the options that made each, and why it was a rescan");
  return [options](Session& session) { return listSnapshots(session, *options); };
});

}  // namespace
}  // namespace sheaf
