#include "browse/projects.h"
#include "browse/usage.h"
#include "cli/arguments/criteria.h"
#include "cli/output/browsing.h"
#include "cli/output/project_output.h"

namespace sheaf {
namespace {

struct DuOptions {
  SnapshotChoice snapshot;
  std::string path;
  std::optional<uint32_t> depth;
  std::string by = "directory";
  bool exact = false;
};

void printUsage(Session& session, const DuOptions& options, const UsageTotals& totals) {
  LinePrinter out;
  const bool owned = options.by == "owner" || options.by == "group";
  if (!session.json) {
    out.print(fmt::format("{:>15} {:>12} {:>11} {}path", "size", "files", "directories",
                          owned ? fmt::format("{:<12} ", options.by) : ""));
  }
  std::map<uint32_t, std::string> names;
  for (const auto& [key, usage] : totals) {
    const auto& [path, owner] = key;
    if (owned && !names.contains(owner)) names[owner] = options.by == "owner" ? userName(owner) : groupName(owner);
    if (session.json) {
      Json line{{"type", "usage"}};
      setBytes(line, "path", path);
      if (owned) line.update({{options.by == "owner" ? "uid" : "gid", owner}, {options.by, names[owner]}});
      line.update({{"bytes", usage.bytes}, {"files", usage.files}, {"directories", usage.directories}});
      out.print(line);
    } else {
      out.print(fmt::format("{:>15} {:>12} {:>11} {}{}",
                            options.exact ? std::to_string(usage.bytes) : formatBytes(usage.bytes), usage.files,
                            usage.directories, owned ? fmt::format("{:<12} ", sheaf::quoted(names[owner])) : "",
                            options.by == "project" ? shownProject(path) : shownPath(path)));
    }
  }
  out.flush();
}

// The snapshot has these sums, so nothing else of it is read.
UsageTotals usageOfProjects(Session& session, const DuOptions& options, const ChosenPath& chosen) {
  if (options.depth) fail(Fault::kUsage, "--by project takes no --depth");
  UsageTotals totals;
  for (const auto& [path, row] : readProjects(session.repository(), chosen.snapshot)) {
    if (pathWithin(path, chosen.path)) totals[{path, 0}] = {row.bytes, row.files, row.directories};
  }
  if (totals.empty()) fail(Fault::kNotFound, "no project lies at or below {}", shownPath(chosen.path));
  return totals;
}

Exit showUsage(Session& session, const DuOptions& options) {
  const ChosenPath chosen = options.snapshot.find(session, options.path);
  if (options.by == "project") {
    printUsage(session, options, usageOfProjects(session, options, chosen));
    return Exit::kComplete;
  }
  UsageQuery query{chosen.path, options.depth.value_or(options.by == "directory" ? 1 : 0)};
  if (options.by != "directory") query.owner = options.by == "owner" ? &Attributes::uid : &Attributes::gid;
  OpenSnapshot open(session.repository(), chosen.snapshot);
  printUsage(session, options, sumUsage(open.origin(session), open.reader, query));
  return Exit::kComplete;
}

const Command kCommand("du", "Sum up sizes by directory, owner or project", [](CLI::App& app) -> Action {
  auto options = std::make_shared<DuOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("PATH", options->path, "Absolute, or from the snapshot's root");
  app.add_option("-d,--depth", options->depth, "The levels below PATH that get lines (1; with an owner or group, 0)");
  app.add_option("--by", options->by, "A line for each directory, for each owner or group in it, or for each project")
      ->check(CLI::IsMember({"directory", "owner", "group", "project"}));
  app.add_flag("-b,--bytes", options->exact, "Show sizes in bytes");
  return [options](Session& session) { return showUsage(session, *options); };
});

}  // namespace
}  // namespace sheaf
