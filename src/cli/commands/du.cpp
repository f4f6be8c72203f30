#include "browse/usage.h"
#include "cli/arguments/criteria.h"
#include "cli/output/browsing.h"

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
  const bool owned = options.by != "directory";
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
                            shownPath(path)));
    }
  }
  out.flush();
}

Exit showUsage(Session& session, const DuOptions& options) {
  const ChosenPath chosen = options.snapshot.find(session, options.path);
  UsageQuery query{chosen.path, options.depth.value_or(options.by == "directory" ? 1 : 0)};
  if (options.by != "directory") query.owner = options.by == "owner" ? &Attributes::uid : &Attributes::gid;
  OpenSnapshot open(session.repository(), chosen.snapshot);
  printUsage(session, options, sumUsage(open.origin(session), open.reader, query));
  return Exit::kComplete;
}

const Command kCommand("du", "Sum up sizes by directory and owner", [](CLI::App& app) -> Action {
  auto options = std::make_shared<DuOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("PATH", options->path, "Absolute, or from the snapshot's root");
  app.add_option("-d,--depth", options->depth, "The levels below PATH that get lines (1; with an owner or group, 0)");
  app.add_option("--by", options->by, "A line for each directory, or for each owner or group in it")
      ->check(CLI::IsMember({"directory", "owner", "group"}));
  app.add_flag("-b,--bytes", options->exact, "Show sizes in bytes");
  return [options](Session& session) { return showUsage(session, *options); };
});

}  // namespace
}  // namespace sheaf
