#include "simfs/churn/churn.h"

#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/process.h"
#include "simfs/cli/command.h"
#include "simfs/cli/part_option.h"
#include "simfs/survey/threads.h"
#include "simfs/truth/truth.h"

namespace sheaf::simfs {
namespace {

// What one thread does without strain.
constexpr double kRateForEachThread = 10'000;
constexpr uint64_t kFilesForEachThread = 20'000;

// A change of several steps that is cut short can leave a state that no log record tells of.
std::atomic<bool> terminated = false;

struct Options {
  std::string url;
  double seconds = 0;
  double rate = 5000;
  uint64_t files = 0;
  uint64_t chgrp = 0;
  uint64_t deletions = 0;
  bool rename_big = false;
  Spread spread = Spread::kBusyPlaces;
  uint64_t seed = 1;
  unsigned threads = 0;
  Part part;
};

unsigned threadsFor(const Options& options) {
  if (options.rename_big) return 1;
  if (options.threads > 0) return options.threads;
  const uint64_t wanted = options.seconds > 0
                              ? static_cast<uint64_t>(options.rate / kRateForEachThread)
                              : (options.files + options.chgrp + options.deletions) / kFilesForEachThread;
  return std::clamp<uint64_t>(wanted, 1, (usableCores() + 1) / 2);
}

Tally change(const Options& options, const Url& url, Share share) {
  Client client(url.address);
  const Truth truth(client);
  const Generator& generator = truth.generator();
  User user(client, options.seed * kMostParts * kMostThreads + share.index);
  if (options.rename_big) return renameBigDirectory(user, generator);
  if (options.files > 0) return changeFiles(user, generator, options.seed, options.spread, options.files, share);
  if (options.chgrp > 0) return changeGroups(user, generator, options.seed, options.chgrp, share);
  if (options.deletions > 0) return deleteFiles(user, generator, options.seed, options.deletions, share);
  const auto duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.seconds));
  return churnFor(user, generator, options.seed, options.spread, duration,
                  options.rate / static_cast<double>(share.count), terminated);
}

int churn(const Options& options) {
  const Url url = parseUrl(options.url);
  if (!url.path.empty()) fail(Fault::kUsage, "churn changes a whole filesystem: leave out the path {}", url.path);
  if (options.seconds > 0) std::signal(SIGTERM, [](int) { terminated = true; });
  const unsigned threads = threadsFor(options);
  const Instant start = now();
  std::mutex mutex;
  Tally kinds;
  uint64_t changes = 0;
  runOnThreads(threads, [&](unsigned thread) {
    const Tally tally =
        change(options, url, {options.part.index + thread * options.part.count, threads * options.part.count});
    const std::scoped_lock lock(mutex);
    for (const auto& [kind, count] : tally) {
      kinds[kind] += count;
      changes += count;
    }
  });
  const nlohmann::ordered_json summary{
      {"type", "summary"}, {"changes", changes}, {"seconds", toSeconds(now() - start)}, {"kinds", kinds}};
  fmt::print("{}\n", summary.dump());
  return 0;
}

const Command kCommand("churn", "Change files as users do", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("url", options->url, "simfs://host:port")->required();
  CLI::App* what = app.add_option_group("What to do")->require_option(1);
  what->add_option("--seconds", options->seconds, "Make changes of every kind for this long, or until SIGTERM")
      ->check(CLI::Range(0.0, 1e8));
  what->add_option("--files", options->files, "Change this many files, among ten times as many log records");
  what->add_option("--chgrp", options->chgrp, "Change the group of this many files");
  what->add_option("--delete", options->deletions, "Delete this many files, scattered evenly");
  what->add_flag("--rename-big", options->rename_big, "Rename /big to /big-renamed, or back");
  app.add_option("--rate", options->rate, "Changes a second, with --seconds; 0 for no limit")
      ->check(CLI::Range(0.0, 1e9))
      ->capture_default_str();
  app.add_flag_callback(
      "--zipf", [options] { options->spread = Spread::kZipf; },
      "With --seconds or --files: choose files by Zipf's law, with the same busy ones for every seed");
  app.add_option("--seed", options->seed, "Chooses the files and the changes")->capture_default_str();
  addThreadsOption(app, options->threads);
  addPartOption(app, options->part);
  return [options] { return churn(*options); };
});

}  // namespace
}  // namespace sheaf::simfs
