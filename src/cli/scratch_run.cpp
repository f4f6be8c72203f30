#include "cli/scratch_run.h"

#include <filesystem>

#include "engine/local.h"

namespace sheaf {

void addScratchOptions(CLI::App& app, RunnerOptions& options) {
  addRunnerOptions(app, options);
  app.add_option("--scratch", options.scratch,
                 "Keep the checkpoints here. If other machines share it, they can help with `sheaf join --scratch`");
}

ScratchRun::ScratchRun(Session& session, RunnerOptions options, const std::string& name, bool small)
    : session_(session), name_(name) {
  if (small && options.jobs == 0 && options.walkers == 0 && options.scratch.empty()) {
    memory_.emplace(Workspace{*store_, *ledger_, session.repository().sealer()});
  } else {
    if (options.scratch.empty()) options.scratch = defaultScratch(session);
    runner_.emplace(session, std::move(options));
  }
  cache_.emplace(workspace().store, workspace().sealer);
}

std::optional<Run> ScratchRun::unfinished() {
  std::optional<Run> run = findRun(workspace(), name_);
  return run && run->live() ? run : std::nullopt;
}

const Bytes& ScratchRun::open(const std::string& kind, const Bytes& parameters, const Stage& start) {
  run_ = runner_ ? openRun(workspace(), name_, kind, parameters, start, new_id_)
                 : Run{.kind = kind, .parameters = parameters};
  start_ = start;
  return run_.parameters;
}

RunReport ScratchRun::drive() {
  if (runner_) return runner_->drive(run_);
  const Instant started = now();
  Services services{new_id_, workspace().sealer, *cache_};
  const std::unique_ptr<Program> program =
      ProgramKind::find(run_.kind)(session_.repository(), run_.parameters, services);
  const Stage last = runLocally(*program, start_, services, workspace().store);
  return {.run = {.state = Run::kClosed, .result = last.state, .counters = last.counters},
          .counters = last.counters,
          .seconds = toSeconds(now() - started)};
}

void ScratchRun::abandon() {
  if (const std::optional<Run> run = unfinished()) runner_->abandon(*run);
}

std::string absoluteLocation(const std::string& typed) {
  if (typed.empty()) fail(Fault::kUsage, "a location may not be empty");
  if (typed.find("://") != std::string::npos) return typed;
  std::string path = std::filesystem::weakly_canonical(std::filesystem::absolute(typed));
  if (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

}  // namespace sheaf
