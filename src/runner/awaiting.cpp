#include "runner/awaiting.h"

#include "base/retry.h"
#include "engine/records.h"
#include "engine/survey.h"

namespace sheaf {
namespace {

// Before a stopped run of one of several sources is taken up.
constexpr Duration kDriversHeadStart = 20s;

// One that has a lead at work, or is too new to have had one. Machines draw lots, and so spread over the sources.
std::optional<Run> findRunAtWork(Workspace& workspace, const std::vector<Run>& runs) {
  std::vector<size_t> found;
  parallelFor(runs.size(), runs.size(), [&](size_t i) {
    const bool is_new = workspace.ledger.get(leadKey(runs[i].id)).version == Ledger::kAbsent;
    if (is_new || isRunning(workspace, runs[i])) found.push_back(i);
  });
  return found.empty() ? std::nullopt : std::optional(runs[found[randomNumber() % found.size()]]);
}

std::string sequelKey(const Run& run) { return "sequels/" + run.name; }

}  // namespace

Run awaitTurn(Workspace& workspace, const std::string& left) {
  for (const Instant began = now();; sleepFor(kWaitPoll)) {
    std::vector<Run> runs = persist([&] { return listRuns(workspace); });
    std::erase_if(runs, [&](const Run& run) { return !run.live() || run.id == left; });
    if (runs.empty()) continue;
    if (std::optional<Run> run = persist([&] { return findRunAtWork(workspace, runs); })) return std::move(*run);
    if (now() - began > kDriversHeadStart) return runs.front();
  }
}

Run awaitRun(const std::function<std::optional<Run>()>& find) {
  while (true) {
    if (std::optional<Run> run = persist(find)) return std::move(*run);
    sleepFor(kWaitPoll);
  }
}

std::optional<Run> findReplacement(Workspace& workspace, const Run& run, Duration gap) {
  std::optional<Run> latest;
  within(gap, [&] {
    const auto look = [&] { return findRun(workspace, run.name); };
    while ((latest = persist(look)) && latest->id == run.id && !latest->live()) sleepFor(kWaitPoll);
  });
  return latest && latest->id != run.id ? latest : std::nullopt;
}

void noteSequel(Workspace& workspace, const Run& run) { writeRecord(workspace, sequelKey(run), run.id); }

bool hasSequel(Workspace& workspace, const Run& run) {
  std::string noted;
  tolerate(Fault::kDamaged, [&] { noted = readRecord<std::string>(workspace, sequelKey(run)).record; });
  return noted == run.id;
}

}  // namespace sheaf
