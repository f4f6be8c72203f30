#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "base/process.h"
#include "simfs/cli/command.h"
#include "simfs/cli/part_option.h"
#include "simfs/client/channel.h"
#include "simfs/judge/sample.h"
#include "simfs/judge/trial.h"
#include "simfs/survey/crew.h"

namespace sheaf::simfs {
namespace {

constexpr uint64_t kNamesForEachThread = 100'000;
// Machines with different numbers of cores must agree on how the listing is cut.
constexpr uint64_t kListingsInOnePart = 16;

struct Options {
  std::string url;
  std::string snapshot = "latest";
  std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("sheaf");
  std::string repository;
  std::optional<Stamp> from;
  std::optional<Stamp> to;
  std::string restored_url;
  RestoredTree restored;
  bool restored_only = false;
  unsigned threads = 0;
  uint64_t sampled_files = 200;
  Part part;
};

void compareCounts(Findings& findings, const char* what, Counts found, const SnapshotFacts& facts) {
  if (found == Counts{facts.files, facts.directories}) return;
  findings.add("count", "/",
               fmt::format("the {} has {} files and {} directories, and the snapshot claims {} and {}", what,
                           found.files, found.directories, facts.files, facts.directories));
}

// Whether the logs served all through the run, so that it had no reason to settle for a weaker proof.
bool logsWereSound(Client& client, const Trial& trial) {
  for (size_t server = 0; server < client.cluster().metadata_servers.size(); ++server) {
    const Settings settings = client.channel(server).ask<Welcome>(Hello{}).settings;
    if (!settings.hasLog() || settings.log_limit != Settings().log_limit) return false;
  }
  return !trial.history.logUpsetSince(trial.window.from);
}

int judge(Options options) {
  const Url url = parseUrl(options.url);
  if (!options.restored_url.empty()) options.restored.url = parseUrl(options.restored_url);
  const Testimony testimony(options.program, options.repository);
  const SnapshotFacts facts = testimony.facts(options.snapshot);
  const std::vector<Skip> skips = testimony.skipped(facts.id);

  Client client(url.address);
  Truth truth(client);
  const History history(url.address, truth, std::min<size_t>(client.serverCount(), usableCores()));
  const auto wanted_threads =
      static_cast<unsigned>(std::min<uint64_t>(history.numbers() / kNamesForEachThread + 1, usableCores()));
  const Circumstances circumstances{
      .filesystem = client.cluster().filesystem,
      .root = resolveDirectory(url),
      .window = {options.from.value_or(facts.window.from), options.to.value_or(facts.window.to)},
      .predecessor_began = facts.predecessor_began,
      .proved = facts.proved_by_log || facts.verdict == "complete",
      .threads = options.threads > 0 ? options.threads : wanted_threads};
  Findings findings;
  const Trial trial(history, circumstances, skips, findings);
  if (facts.verdict == "complete" && std::ranges::any_of(skips, &Skip::error)) {
    findings.add("verdict", "/", "the snapshot is called complete, and lists errors");
  }
  if ((facts.verdict == "incomplete") != (std::ranges::count(skips, "pending", &Skip::reason) > 0)) {
    findings.add("verdict", "/", "a snapshot is incomplete if, and only if, it lists pending work");
  }
  if (!facts.proved_by_log && logsWereSound(client, trial)) {
    findings.add("proof", "/", "the snapshot is not proved by the change log, though nothing was wrong with that");
  }

  nlohmann::ordered_json summary{{"snapshot", facts.id},
                                 {"verdict", facts.verdict},
                                 {"proved_by_log", facts.proved_by_log},
                                 {"skipped", skips.size()}};
  if (!options.restored_only) {
    const auto [index, count] = options.part;
    const uint64_t each = count > 1 ? kListingsInOnePart : trial.threads;
    Sample sample;
    const SampleOptions wanted{options.sampled_files, options.sampled_files, facts.window.from};
    drawSample(history, trial.root, trial.window, wanted, [&](Id id, const Bytes& path) { sample[id].path = path; });
    const Counts listed = judgeListing(trial, testimony, facts, index * each, (index + 1) * each, count * each, sample);
    if (count == 1) compareCounts(findings, "listing", listed, facts);
    summary.update({{"files", listed.files},
                    {"directories", listed.directories},
                    {"sampled_files", judgeSample(trial, testimony, facts.id, sample)}});
  }
  if (!options.restored_url.empty()) {
    options.restored.part = options.part.index;
    options.restored.parts = options.part.count;
    const Counts restored = judgeRestored(trial, testimony, facts.id, options.restored);
    if (!options.restored.sample && options.part.count == 1) compareCounts(findings, "restored tree", restored, facts);
    summary.update({{"restored_files", restored.files}, {"restored_directories", restored.directories}});
  }
  const int code = findings.conclude(summary);
  // Freeing the history, piece by piece and on one thread, would take as long as reading it did.
  std::_Exit(std::fflush(stdout) == 0 ? code : 1);
}

void addSnapshotOptions(CLI::App& app, Options& options) {
  app.add_option("url", options.url, "The source of the backup")->required();
  app.add_option("snapshot", options.snapshot, "An id, or a prefix of one")->capture_default_str();
  app.add_option("-r,--repository", options.repository, "Passed on to sheaf, as is the environment");
  app.add_option("--sheaf", options.program, "The program to ask; by default the one beside this");
}

const Command kJudge("judge", "Check a snapshot against the promises, from ground truth", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  addSnapshotOptions(app, *options);
  app.add_option("--from", options->from,
                 "What 'simfs mark' printed before the run; by default the snapshot's own start");
  app.add_option("--to", options->to, "The same, after the run");
  CLI::Option* restored =
      app.add_option("--restored", options->restored_url, "Also check this restore of the snapshot");
  app.add_flag("--sample", options->restored.sample, "Only some paths were restored")->needs(restored);
  app.add_flag("--any-servers", options->restored.any_servers, "Restored stripes may lie on other servers")
      ->needs(restored);
  app.add_flag("--restored-only", options->restored_only, "Do not check the snapshot's listing")->needs(restored);
  app.add_option("--bytes-of", options->sampled_files,
                 "Check the bytes of about this many files, and as many that ever changed")
      ->capture_default_str();
  addThreadsOption(app, options->threads);
  addPartOption(app, options->part);
  return [options] { return judge(*options); };
});

const Command kSample(
    "sample", "Print paths of a snapshot's files, for 'sheaf restore --paths-from'", [](CLI::App& app) -> Action {
      auto options = std::make_shared<Options>();
      auto wanted = std::make_shared<SampleOptions>();
      addSnapshotOptions(app, *options);
      app.add_option("--files", wanted->files, "About this many of all files")->capture_default_str();
      app.add_option("--changed", wanted->changed, "And of those that ever changed (default: all)");
      app.add_option_function<std::string>(
             "--ids",
             [wanted](const std::string& path) {
               std::ifstream file(path);
               wanted->ids.assign(std::istream_iterator<Id>(file), {});
               if (!file.eof()) throw CLI::ValidationError("--ids", "the file must hold only numbers");
             },
             "And the files whose ids are in this file")
          ->check(CLI::ExistingFile);
      app.add_option("--seed", wanted->seed, "Chooses them")->capture_default_str();
      return [options, wanted] {
        const Url url = parseUrl(options->url);
        const Window window = Testimony(options->program, options->repository).facts(options->snapshot).window;
        Client client(url.address);
        Truth truth(client);
        const History history(url.address, truth, std::min<size_t>(client.serverCount(), usableCores()));
        const uint64_t unsure = drawSample(history, resolveDirectory(url), window, *wanted, [](Id, const Bytes& path) {
          if (std::fwrite(path.c_str(), path.size() + 1, 1, stdout) != 1) failSystem("cannot print the paths");
        });
        if (unsure > 0) fmt::print(stderr, "simfs: left out {} files whose paths changed during the run\n", unsure);
        return 0;
      };
    });

const Command kLastOpens("last-opens", "Print the ids of the files that silent clients opened last, for 'sample --ids'",
                         [](CLI::App& app) -> Action {
                           auto url = std::make_shared<std::string>();
                           auto seconds = std::make_shared<uint32_t>(10);
                           app.add_option("url", *url, "simfs://host:port")->required();
                           app.add_option("--silent", *seconds,
                                          "Seconds without a request, as from a machine that was lost")
                               ->capture_default_str();
                           return [url, seconds] {
                             Client client(parseUrl(*url).address);
                             for (size_t server = 0; server < client.serverCount(); ++server) {
                               for (const Id id :
                                    client.channel(server).ask<std::vector<Id>>(Plain<Op::kGetLastOpens>{*seconds}))
                                 fmt::print("{}\n", id);
                             }
                             return 0;
                           };
                         });

const Command kMark("mark", "Print the filesystem's true time, for the judge", [](CLI::App& app) -> Action {
  auto url = std::make_shared<std::string>();
  app.add_option("url", *url, "simfs://host:port")->required();
  return [url] {
    Client client(parseUrl(*url).address);
    fmt::print("{}\n", Truth(client).mark());
    return 0;
  };
});

}  // namespace
}  // namespace sheaf::simfs
