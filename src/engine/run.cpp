#include "engine/run.h"

#include <set>

#include "base/retry.h"
#include "engine/costs.h"
#include "engine/resume_points.h"
#include "store/side_by_side.h"

namespace sheaf {
namespace {

// Every stage writes the run's record again, and etcd takes no value much over a megabyte.
// Longer parameters and results go to the store. Tests make all go there.
size_t mostBytesInLedger() {
  static const bool is_test = std::getenv("SHEAF_TEST_SMALL_RECORDS") != nullptr;  // NOLINT(concurrency-mt-unsafe)
  return is_test ? 0 : 16 * kKiB;
}

// Raise a kind's revision whenever its runs' records change their encoding or their meaning: parameters, stages, tasks
// or working tables. Raise them all if the engine's own do: checkpoints or frames.
uint32_t revisionOf(std::string_view kind) {
  constexpr uint32_t kOfOtherKinds = 7;
  constexpr std::pair<std::string_view, uint32_t> kRevisions[] = {
      {"backup", 8}, {"restore", 9}, {"erase", 8}, {"dry-erase", 8}, {"extract", 8}};
  for (const auto& [name, revision] : kRevisions) {
    if (name == kind) return revision;
  }
  return kOfOtherKinds;
}

const std::string kRunNames = "run-names";
// A resume point that lands late is of one of the last runs.
constexpr size_t kEarlierRunsKept = 8;
constexpr size_t kFieldsOfOldReleases = 13;
constexpr size_t kFieldsWithoutBackgroundTasks = 17;

using RunNames = std::set<std::string>;

std::optional<RunNames> openRunNames(Workspace& workspace, const Ledger::Value& value) {
  std::optional<RunNames> names;
  tolerate(Fault::kDamaged, [&] { names = decode<RunNames>(workspace.sealer.open(kRunNames, value.bytes)); });
  return names;
}

std::map<std::string, Ledger::Value> listRunRecords(Ledger& ledger) {
  std::map<std::string, Ledger::Value> records = ledger.list(runKey(""));
  records.erase(kBarrierKey);
  return records;
}

void follow(Run& run, const Run& ended) {
  run.serial = ended.serial + 1;
  run.earlier = ended.earlier;
  if (!ended.id.empty()) run.earlier.push_back(ended.id);
  if (run.earlier.size() > kEarlierRunsKept) run.earlier.erase(run.earlier.begin());
}

RunNames listRunNames(Ledger& ledger) {
  RunNames names;
  for (const auto& [key, value] : listRunRecords(ledger)) names.insert(key.substr(runKey("").size()));
  return names;
}

// Swaps in a run whose parameters go to the store. They lie where prune does not look, since nothing pins an object
// of a run that is not open yet. So each such run removes those of its predecessors: whatever was there before the
// swap belongs to a run that has ended, or to a command whose own swap can no longer succeed.
bool swapWithLongParameters(Workspace& workspace, Run run, Ledger::Version version) {
  const std::string folder = stored::kParameters.folder(run.name);
  std::vector<std::string> older;
  const std::string& key = run.parameters_object = folder + randomName();
  sideBySide(
      workspace.store,
      [&] { workspace.store.list(folder, [&](const Store::Entry& entry) { older.push_back(entry.key); }); },
      [&] { workspace.store.put(key, workspace.sealer.seal(key, run.parameters)); });
  std::erase(older, key);
  run.parameters.clear();
  if (!prepareSwap(workspace, runKey(run.name), version, run)()) return false;
  tolerate(Fault::kDenied, [&] { workspace.store.remove(older); });
  return true;
}

}  // namespace

bool Run::legible() const { return revision == revisionOf(kind); }

// Giving up an older release's run leaves the ledger fit for that release.
void Run::encodeTo(Encoder& out) const {
  const bool is_old = serial == 0 && epoch == 0 && result_object.empty();
  const bool has_background_tasks = live() && !background_tasks_object.empty();
  const size_t fields = has_background_tasks ? boost::pfr::tuple_size_v<Run>
                                             : (is_old ? kFieldsOfOldReleases : kFieldsWithoutBackgroundTasks);
  out.varint(fields);
  boost::pfr::for_each_field(*this, [&](const auto& field, size_t index) {
    if (index < fields) out.put(field);
  });
}

bool Run::showsEndOf(const std::string& other) const {
  return other == id ? !live() : std::ranges::count(earlier, other) > 0;
}

std::optional<Run> findRun(Workspace& workspace, const std::string& name) {
  auto [run, version] = readRecord<Run>(workspace, runKey(name));
  if (run.id.empty()) return std::nullopt;
  return run;
}

std::vector<Run> listRuns(Workspace& workspace) {
  std::vector<Run> runs;
  for (const auto& [key, value] : listRunRecords(workspace.ledger)) {
    if (Run run = openRecord<Run>(workspace, key, value).record; !run.id.empty()) runs.push_back(std::move(run));
  }
  return runs;
}

std::optional<std::vector<Run>> listRunsForCertain(Workspace& workspace) {
  std::optional<RunNames> names = openRunNames(workspace, workspace.ledger.get(kRunNames));
  if (!names) return std::nullopt;
  std::vector<Run> runs = listRuns(workspace);
  for (const Run& run : runs) names->erase(run.name);
  for (const std::string& name : *names) {
    auto [run, version] = readRecord<Run>(workspace, runKey(name));
    if (version == Ledger::kAbsent) return std::nullopt;
    if (!run.id.empty()) runs.push_back(std::move(run));
  }
  return runs;
}

void noteRunName(Workspace& workspace, const std::string& name) {
  while (true) {
    const Ledger::Value value = workspace.ledger.get(kRunNames);
    std::optional<RunNames> names = openRunNames(workspace, value);
    if (names && names->contains(name)) return;
    if (!workspace.is_scratch)
      prepareSwap(workspace, runKey(name), Ledger::kAbsent, Run{.name = name, .state = Run::kAborted})();
    if (!names) names = listRunNames(workspace.ledger);
    names->insert(name);
    if (prepareSwap(workspace, kRunNames, value.version, *names)()) return;
  }
}

void rebuildRunNames(Workspace& workspace) {
  while (true) {
    const Ledger::Version version = workspace.ledger.get(kRunNames).version;
    if (prepareSwap(workspace, kRunNames, version, listRunNames(workspace.ledger))()) return;
  }
}

void shutOutOldReleases(Workspace& workspace, const std::function<void()>& meanwhile) {
  const auto put = [&](const std::string& text) { writeRecord(workspace, kBarrierKey, text); };
  // As a run, either text has more fields than there are.
  const std::string done = "This ledger is closed to the releases of Sheaf before 0.6.0.";
  std::string found;
  tolerate(Fault::kDamaged, [&] { found = readRecord<std::string>(workspace, kBarrierKey).record; });
  if (found == done) return;
  put("This ledger is being closed to the releases of Sheaf before 0.6.0.");
  for (const auto& [key, value] : listRunRecords(workspace.ledger)) {
    Run run;
    if (!tolerate(Fault::kDamaged, [&] { run = openRecord<Run>(workspace, key, value).record; })) continue;
    if (run.live() && std::exchange(run.serial, 1) == 0) prepareSwap(workspace, key, value.version, run)();
  }
  meanwhile();
  put(done);
}

Run openRun(Workspace& workspace, const std::string& name, const std::string& kind, Bytes parameters,
            const Stage& start, const std::string& id) {
  // Nothing pins an object of a run that is not open yet, so one that starts from nothing stores nothing.
  const bool plain = encode(start) == encode(Stage{});
  Run run{.name = name,
          .id = id,
          .kind = kind,
          .parameters = std::move(parameters),
          .started = wallClock(),
          .stamp = start.stamp,
          .revision = revisionOf(kind),
          .release = SHEAF_VERSION};
  noteRunName(workspace, name);
  const auto [latest, version] = readRecord<Run>(workspace, runKey(name));
  if (version != Ledger::kAbsent && latest.live()) return latest;
  follow(run, latest);
  packTraffic(run.counters, takeTraffic());
  if (!plain) run.stage_object = RunRecords(workspace, run).put(encode(StagePlan{start}));
  // Those may name files, and no erasure reaches a ledger's old values.
  const bool has_names = workspace.ledger.keepsOldValues() && (kind == "backup" || kind == "extract");
  const bool opened = has_names || run.parameters.size() > mostBytesInLedger()
                          ? swapWithLongParameters(workspace, run, version)
                          : prepareSwap(workspace, runKey(name), version, run)().has_value();
  return opened ? run : findRun(workspace, name).value_or(Run{.name = name, .state = Run::kAborted});
}

Bytes loadParameters(Workspace& workspace, const Run& run) {
  const std::string& key = run.parameters_object;
  return key.empty() ? run.parameters : workspace.sealer.open(key, workspace.store.get(key));
}

void setResult(Workspace& workspace, Run& run, Bytes result) {
  // A backup's does not grow with the repository, and its own tidying would remove it.
  if (result.size() <= mostBytesInLedger() || run.kind == "backup") return void(run.result = std::move(result));
  run.result_object = stored::kLogCopies.folder(run.id) + "result-" + randomName();
  workspace.store.put(run.result_object, workspace.sealer.seal(run.result_object, result));
}

Bytes loadResult(Workspace& workspace, const Run& run) {
  const std::string& key = run.result_object;
  return key.empty() ? run.result : workspace.sealer.open(key, workspace.store.get(key));
}

void requireLegible(const Run& run) {
  if (run.legible()) return;
  fail(Fault::kFailed,
       "Sheaf {} began the open run {}, and this build of Sheaf {} keeps its runs in another form. Finish the run "
       "with that release{}, or give it up with `sheaf abort {}`, which discards its work",
       run.release, run.name, SHEAF_VERSION,
       run.kind == "backup" ? " (its `sheaf abort --keep` publishes at once what is saved, to build on)" : "",
       run.name);
}

Run withParameters(Workspace& workspace, Run run) {
  requireLegible(run);
  run.parameters = loadParameters(workspace, run);
  return run;
}

size_t abortDamagedRuns(Workspace& workspace) {
  size_t aborted = 0;
  for (const auto& [key, value] : listRunRecords(workspace.ledger)) {
    if (tolerate(Fault::kDamaged, [&] { openRecord<Run>(workspace, key, value); })) continue;
    Run run{.name = key.substr(runKey("").size()), .id = randomName()};
    run.state = Run::kAborted;
    aborted += prepareSwap(workspace, key, value.version, run)() ? 1 : 0;
  }
  return aborted;
}

bool abortRun(Workspace& workspace, const std::string& name, const std::string& id) {
  while (true) {
    auto [run, version] = readRecord<Run>(workspace, runKey(name));
    // This release could not finish another's run that has done all of its work.
    const bool abortable = run.legible() ? run.state == Run::kOpen : run.live();
    if (version == Ledger::kAbsent || !abortable || (!id.empty() && run.id != id)) return false;
    run.state = Run::kAborted;
    if (!prepareSwap(workspace, runKey(name), version, run)()) continue;
    removeResumePoints(workspace, run);
    RunRecords(workspace, run).removeAll();
    return true;
  }
}

bool disownRun(Workspace& workspace, const Run& run) {
  const auto [latest, version] = readRecord<Run>(workspace, runKey(run.name));
  if (latest.id != run.id || latest.state != Run::kDecided) return false;
  Run nameless{.name = run.name, .id = randomName(), .state = Run::kAborted};
  follow(nameless, latest);
  if (!prepareSwap(workspace, runKey(run.name), version, nameless)()) return false;
  removeResumePoints(workspace, nameless);
  RunRecords(workspace, run).removeAll();
  return true;
}

bool forgetRun(Workspace& workspace, const std::string& name) {
  const auto [latest, version] = readRecord<Run>(workspace, runKey(name));
  const Run nameless{.name = name, .id = randomName(), .state = Run::kAborted, .serial = latest.serial};
  return latest.state == Run::kOpen && prepareSwap(workspace, runKey(name), version, nameless)();
}

Stage loadStage(Workspace& workspace, const Run& run) { return loadPlan(workspace, run).stage; }

Limits readLimits(Workspace& workspace, const std::string& name) {
  return readRecord<Limits>(workspace, limitsKey(name)).record;
}

void writeLimits(Workspace& workspace, const std::string& name, const Limits& limits) {
  writeRecord(workspace, limitsKey(name), limits);
}

}  // namespace sheaf
