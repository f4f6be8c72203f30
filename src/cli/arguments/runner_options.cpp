#include "cli/arguments/runner_options.h"

#include <CLI/Validators.hpp>

#include "cli/arguments/criteria.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

constexpr unsigned kMaxJobs = 1024;
constexpr unsigned kMaxWalkers = 256;

}  // namespace

void addRunnerOptions(CLI::App& app, RunnerOptions& options) {
  app.add_option("--jobs", options.jobs, "Jobs on this machine (default: enough to fill its cores; 8 walkers each)")
      ->check(CLI::Range(1U, kMaxJobs));
  app.add_option("--walkers", options.walkers, "Walkers in each job (default: one for each core, over all jobs)")
      ->check(CLI::Range(1U, kMaxWalkers));
  app.add_option("--listen", options.listen, "HOST[:PORT] at which other machines reach this one; job N uses PORT+N")
      ->each(splitAddress);
  app.add_option("--stop-at", options.stop_at,
                 "Stop at HH:MM, at YYYY-MM-DDTHH:MM[:SS], or after 90s, 30m or 8h; a backup publishes what it has")
      ->check([](const std::string& text) {
        HangGuard::stopAt(text);
        return std::string();
      });
  app.add_option("--checkpoint-interval", options.checkpoint_seconds, "Seconds between checkpoints")
      ->capture_default_str()
      ->check(CLI::Range(0.01, 3600.0));
}

void addScratchOptions(CLI::App& app, RunnerOptions& options) {
  addRunnerOptions(app, options);
  app.add_option("--scratch", options.scratch,
                 "Keep the checkpoints here. If other machines share it, they can help with `sheaf join --scratch`");
}

void addRateOption(CLI::App& app, LimitOptions& options) {
  app.add_option("--max-rate", options.bytes, "Most bytes read a second, over all jobs, such as 500M; 0 is no cap")
      ->type_name("SIZE")
      ->transform([](const std::string& text) { return std::to_string(parseSize(text)); });
}

void addLimitOptions(CLI::App& app, LimitOptions& options) {
  app.add_option("--max-ops", options.operations,
                 "Most requests a second to each metadata server, over all jobs; 0 is no cap");
  addRateOption(app, options);
  app.add_flag_function(
      "--greedy,!--no-greedy", [&options](int64_t count) { options.greedy = count > 0; },
      "Take all that the servers give; or spare other users even more than by default");
}

}  // namespace sheaf
