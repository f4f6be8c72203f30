#include "engine/local.h"

#include "engine/local_caps.h"
#include "engine/output.h"
#include "table/buffered_sink.h"
#include "table/lists.h"

namespace sheaf {
namespace {

constexpr size_t kRowBytes = 64 * kMiB;
constexpr size_t kPutsAtOnce = 16;
constexpr uint64_t kBackgroundOdds = 4;

void storeObjects(Output& output, Store& store) {
  const std::vector<Object> objects = output.takeObjects();
  parallelFor(objects.size(), kPutsAtOnce, [&](size_t i) { store.put(objects[i].key, objects[i].bytes); });
}

Results runTasks(Output& output, std::vector<Task> queue, Store& store) {
  Results results;
  size_t busy = 0;
  std::exception_ptr failure;
  Signal finished;
  Group group;
  while (!queue.empty() || busy > 0) {
    if (queue.empty() || busy + output.weight(queue.back()) > output.width()) {
      finished.wait();
    } else {
      busy += output.weight(queue.back());
      group.spawn([&, task = std::move(queue.back())] {
        try {
          for (Task& spawned : output.run(task)) queue.push_back(std::move(spawned));
        } catch (const std::exception&) {
          failure = std::current_exception();
        }
        busy -= output.weight(task);
        finished.notifyOne();
      });
      queue.pop_back();
    }
    if (output.rowBytes() > kRowBytes) results.add(output.seal());
    storeObjects(output, store);
    if (failure) std::rethrow_exception(failure);
  }
  results.add(output.seal());
  output.worker().sync();
  storeObjects(output, store);
  return results;
}

Results runStage(Program& program, Stage& stage, Services& services, Store& store, const Limits* limits) {
  std::vector<Task> tasks = std::exchange(stage.tasks, {});
  Results results;
  race({[&] {
          SharedBufferPool none;
          Output output(program, stage, services, none);
          const auto work = [&] { results = runTasks(output, std::move(tasks), store); };
          Throttle* throttle = limits != nullptr ? output.worker().throttle() : nullptr;
          throttle != nullptr ? race({[&] { holdToLimits(*throttle, *limits); }, work}) : work();
        },
        [&] {
          if (stage.background_tasks != BackgroundTasks::kSent) program.accompany(stage);
          Signal().wait();
        }});
  BufferedSink lists(services.run);
  for (auto& [id, table] : results.tables) gatherLoose(table, services.sealer, lists);
  lists.storeIn(store);
  return results;
}

struct SentBackgroundTasks {
  Stage stage;
  std::optional<Results> results;
};

}  // namespace

Stage runLocally(Program& program, Stage start, Services& services, Store& store, Costs* costs, const Limits* limits) {
  CostMeter meter;
  const auto charge = [&](std::string_view name) {
    if (costs != nullptr) meter.charge(costOf(*costs, name));
  };
  if (costs != nullptr) takeTraffic();
  Stage stage = std::move(start);
  std::optional<SentBackgroundTasks> background_tasks;
  for (advanceStage(program, stage); !stage.last; advanceStage(program, stage)) {
    charge(kPlanning);
    const std::string name = costName(program, stage);
    if (stage.background_tasks == BackgroundTasks::kNone) background_tasks.reset();
    if (stage.background_tasks == BackgroundTasks::kSent) {
      background_tasks = {stage};
      stage.tasks.clear();
      stage.background_tasks = BackgroundTasks::kOut;
    }
    // Background tasks take their turn between two stages. It is drawn, since a program must be right whenever they
    // run.
    if (background_tasks && !background_tasks->results &&
        (stage.background_tasks == BackgroundTasks::kAwaited || randomNumber() % kBackgroundOdds == 0)) {
      background_tasks->results = runStage(program, background_tasks->stage, services, store, limits);
      charge(program.rowOf(background_tasks->stage));
    }
    Results results;
    if (stage.background_tasks == BackgroundTasks::kAwaited) {
      results = background_tasks.value().results.value();
      stage.background_tasks = BackgroundTasks::kNone;
    } else if (!stage.tasks.empty()) {
      results = runStage(program, stage, services, store, limits);
    }
    addTables(stage.tables, results.tables);
    addCounters(stage.counters, results.counters);
    charge(name);
  }
  program.conclude(stage);
  program.tidy(stage);
  charge(kConcluding);
  return stage;
}

}  // namespace sheaf
