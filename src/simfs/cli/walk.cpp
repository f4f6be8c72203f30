// simfs walk

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "simfs/cli/command.h"
#include "simfs/client/client.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kPageEntries = 4096;

struct Options {
  std::string url;
  uint64_t limit = UINT64_MAX;
  bool json = false;
};

struct Tally {
  uint64_t files = 0;
  uint64_t directories = 0;
  uint64_t errors = 0;
};

void walkTree(Client& client, Id root, uint64_t limit, Tally& tally) {
  const auto check = [&tally](Errno error) {
    if (error != 0 && error != ENOENT) ++tally.errors;
    return error == 0;
  };
  std::vector<Id> pending{root};
  Page page;
  Inode inode;
  while (!pending.empty()) {
    const Id directory = pending.back();
    pending.pop_back();
    ++tally.directories;
    for (uint64_t cookie = 0; cookie != kEndCookie && check(client.list(directory, cookie, kPageEntries, page));) {
      for (const ListedEntry& listed : page.entries) {
        if (tally.files == limit) return;
        if (!check(client.getAttributes(listed.entry.id, inode))) continue;
        if (listed.entry.type == FileType::kDirectory) {
          pending.push_back(listed.entry.id);
        } else {
          ++tally.files;
        }
      }
      cookie = page.resume;
    }
  }
}

int walk(const Options& options) {
  const Url url = parseUrl(options.url);
  Client client(url.address);
  Entry root;
  if (const Errno error = client.resolve(url.path, root)) failSystem(options.url, error);
  if (root.type != FileType::kDirectory) failSystem(options.url, ENOTDIR);
  Tally tally;
  const Instant start = now();
  walkTree(client, root.id, options.limit, tally);
  const double seconds = toSeconds(now() - start);
  const auto files = static_cast<double>(tally.files);
  const double microseconds = files > 0 ? seconds * 1e6 / files : 0;
  if (options.json) {
    const nlohmann::json result{{"type", "summary"},
                                {"files", tally.files},
                                {"directories", tally.directories},
                                {"errors", tally.errors},
                                {"operations", client.operations()},
                                {"seconds", seconds},
                                {"files_per_second", files / seconds},
                                {"microseconds_per_file", microseconds}};
    fmt::print("{}\n", result.dump());
  } else {
    fmt::print("{} files in {} directories, {} errors, {:.2f} s: {:.0f} files/s, {:.1f} µs a file\n", tally.files,
               tally.directories, tally.errors, seconds, files / seconds, microseconds);
  }
  return tally.errors == 0 ? 0 : 1;
}

const Command kCommand("walk", "The baseline: one thread, one lookup at a time", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("url", options->url, "simfs://host:port/path")->required();
  app.add_option("--limit", options->limit, "Stop after this many files");
  app.add_flag("--json", options->json, "Print one JSON object");
  return [options] { return walk(*options); };
});

}  // namespace
}  // namespace sheaf::simfs
