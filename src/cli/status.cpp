#include "cli/output.h"
#include "cli/run_choice.h"
#include "engine/survey.h"

namespace sheaf {
namespace {

void printAsJson(const Run& run, const RunSurvey& survey) {
  printJson({{"type", "status"},
             {"verdict", "incomplete"},
             {"run", run.id},
             {"name", run.name},
             {"kind", run.kind},
             {"started", formatTime(run.started)},
             {"phase", survey.phase},
             {"lead", survey.lead},
             {"saved", counter(survey.counters, "files")},
             {"bytes_read", counter(survey.counters, "bytes_read")},
             {"shards_open", survey.open.size()},
             {"shards_done", survey.shards_done}});
  for (const ShardState& shard : survey.open) {
    printJson({{"type", "shard"},
               {"run", run.id},
               {"shard", shard.id},
               {"job", shard.record.fenced ? "" : shard.record.writer},
               {"tasks", shard.record.tasks},
               {"saved", counter(shard.record.counters, "files")}});
  }
}

void printAsText(const Run& run, const RunSurvey& survey) {
  fmt::print("{} ({}): incomplete, started {}\n", run.name, run.id, formatTime(run.started));
  fmt::print("  phase {}; {} files saved, {} read; {} shards open, {} done; lead {}\n", survey.phase,
             counter(survey.counters, "files"), formatBytes(counter(survey.counters, "bytes_read")), survey.open.size(),
             survey.shards_done, survey.lead.empty() ? "none" : survey.lead);
  for (const auto& [stamp, id, version, record] : survey.open) {
    if (record.fenced || record.writer.empty()) {
      fmt::print("  shard {}: {}\n", id, record.fenced ? "taken over, with no checkpoint since" : "no checkpoint yet");
    } else {
      fmt::print("  shard {}: job {}, {} tasks left, {} files saved\n", id, record.writer, record.tasks,
                 counter(record.counters, "files"));
    }
  }
}

Exit status(Session& session, Runner& runner, const RunChoice& choice) {
  bool any = false;
  for (const Run& run : choice.all(runner.workspace())) {
    const RunSurvey survey = surveyRun(runner.workspace(), run);
    if (survey.phase == RunSurvey::kEnded) continue;
    (session.json ? printAsJson : printAsText)(run, survey);
    any = true;
  }
  if (!any && session.json) printJson({{"type", "status"}, {"verdict", nullptr}, {"run", nullptr}});
  if (!any && !session.json) fmt::print("no run is open\n");
  return Exit::kComplete;
}

const Command kCommand("status", "Show the open runs, by phase, job and shard",
                       [](CLI::App& app) -> Action { return onChosenRun(app, status); });

}  // namespace
}  // namespace sheaf
