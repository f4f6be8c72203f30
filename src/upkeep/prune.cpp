#include "upkeep/prune.h"

#include <algorithm>

#include "base/retry.h"
#include "engine/merge.h"
#include "engine/run.h"
#include "repository/listing.h"
#include "repository/run_folders.h"
#include "upkeep/prune_state.h"
#include "upkeep/scratch.h"
#include "upkeep/versions.h"

namespace sheaf {
namespace {

using namespace prune;

class Prune final : public Program {
 public:
  Prune(Repository& repository, ByteView parameters, Services& services)
      : repository_(repository), parameters_(decode<PruneParameters>(parameters)), services_(services) {}

  Resumption mayResume(ByteView begun, const Stage& stage) override {
    if (begun != encode(parameters_) || !canResumePrune(repository_, stage)) return {Resumption::kReplace};
    return {isPruneBehind(repository_, stage) ? Resumption::kFinishFirst : Resumption::kResume};
  }

  void advance(Stage& stage) override {
    auto state = stage.state.empty() ? State() : decode<State>(stage.state);
    for (const TableId table : {kPacks, kDead, kRewrites, kProblems, kRuns}) planMerge(stage, table, kMostScratchDepth);
    if (!stage.tasks.empty()) return;

    std::optional<std::string> refusal;
    switch (state.phase) {
      case Phase::kStart:
        stage.name = "list";
        for (const std::string folder : kRunFolders) {
          stage.tasks.push_back(makeTask(kListFolder, ListTask{folder}, kPackWeight));
        }
        break;
      case Phase::kList:
        stage.name = "mark";
        refusal = damageIn([&] { planMarking(stage, state); });
        break;
      case Phase::kMark:
        refusal = firstProblem(stage);
        startScan(stage, "plan", kPacks, kPlanPacks);
        break;
      case Phase::kPlan:
        startScan(stage, "free", kDead, kRemoveDead);
        break;
      case Phase::kFree:
        startScan(stage, "compact", kRewrites, kSpawnRewrites);
        break;
      case Phase::kCompact:
        return finish(stage, {{}, firstProblem(stage).value_or("")});
    }
    if (refusal) return finish(stage, {*refusal});
    state.phase = static_cast<Phase>(static_cast<uint8_t>(state.phase) + 1);
    stage.state = encode(state);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return prune::makeWorker(repository_, parameters_, stage, services_, sink);
  }

 private:
  static void finish(Stage& stage, const PruneResult& result) {
    stage.tasks.clear();
    stage.state = encode(result);
    stage.last = true;
  }

  static void startScan(Stage& stage, const char* name, TableId table, TaskKind kind) {
    stage.name = name;
    if (!stage.tables[table].empty()) stage.tasks.push_back(makeTask(kind, KeyRange(), kPackWeight));
  }

  std::optional<std::string> firstProblem(const Stage& stage) {
    TableReader problems(services_.cache, tableOf(stage.tables, kProblems));
    const Cursor cursor = problems.scan({});
    return cursor.row() != nullptr ? std::optional(std::string(cursor.row()->key)) : std::nullopt;
  }

  // The order of these readings is rule 1. Returns the heads, and fills in the listing that they vouch for.
  std::vector<SnapshotInfo> readHeads(State& state, std::vector<Listed>& listing) {
    Workspace workspace{repository_.store(), repository_.ledger(), repository_.sealer()};
    for (const Run& run : listRuns(workspace)) {
      if (run.live()) state.live_runs.insert(run.id);
    }
    std::vector<SnapshotInfo> heads = repository_.heads();
    listing = repository_.listingUpTo(heads);
    return heads;
  }

  // Such a run was given up. Or it is a snapshot that neither the listing nor a stale ledger shows.
  bool hasUnknownRun(const Stage& stage, const State& state, const std::vector<Listed>& listing) {
    std::set<std::string, std::less<>> known(state.live_runs.begin(), state.live_runs.end());
    for (const Listed& listed : listing) known.insert(listed.id);
    TableReader runs(services_.cache, tableOf(stage.tables, kRuns));
    for (Cursor cursor = runs.scan({}); cursor.row() != nullptr; cursor.next()) {
      if (!known.contains(cursor.row()->key)) return true;
    }
    return false;
  }

  std::vector<SnapshotInfo> readRoots(const Stage& stage, State& state) {
    std::vector<Listed> listing;
    std::vector<SnapshotInfo> roots = readHeads(state, listing);
    if (repository_.store().listingLag() > 0s && !parameters_.dry_run && hasUnknownRun(stage, state, listing)) {
      repository_.store().outwaitListingLag("before deleting what an unfinished run has left");
      roots = readHeads(state, listing);
    }
    for (const SnapshotInfo& head : roots) state.heads[head.source] = {head.sequence, head.id};
    for (SnapshotInfo& info : repository_.describe(listing)) {
      if (std::ranges::count(roots, info.manifest, &SnapshotInfo::manifest) == 0) roots.push_back(std::move(info));
    }
    return roots;
  }

  void planMarking(Stage& stage, State& state) {
    VersionPlanner versions;
    size_t place = 0;
    for (const SnapshotInfo& root : readRoots(stage, state)) {
      // It may have been a head when the ledger was read, so the run can't do without it.
      if (!tolerate(Fault::kNotFound, [&] { versions.add(place++, repository_.load(root)); })) {
        fail(Fault::kUnavailable, "another prune has just removed snapshot {}", root.id);
      }
      state.snapshots.insert(root.id);
      stage.tasks.push_back(makeTask(kMarkManifest, root));
    }
    for (const VersionRange& range : versions.finish()) stage.tasks.push_back(makeTask(kMarkUses, range, kScanWeight));
  }

  Repository& repository_;
  PruneParameters parameters_;
  Services& services_;
};

}  // namespace

std::unique_ptr<Program> makePrune(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Prune>(repository, parameters, services);
}

bool isPruneBehind(Repository& repository, const Stage& stage) {
  if (stage.last || stage.state.empty()) return stage.last;
  const std::set<std::string> forgotten = forgottenIds(repository.store());
  return std::ranges::any_of(decode<State>(stage.state).snapshots,
                             [&](const std::string& id) { return forgotten.contains(id); });
}

bool canResumePrune(Repository& repository, const Stage& stage) {
  if (stage.last || stage.state.empty()) return true;
  auto state = decode<State>(stage.state);
  if (state.phase < Phase::kMark) return true;
  size_t heads_found = 0;
  for (const Listed& listed : readListing(repository.store())) {
    const auto head = state.heads.find(listed.source);
    if (head == state.heads.end() || listed.sequence > head->second.first) continue;
    if (listed.id == head->second.second) ++heads_found;
    if (!listed.forgotten() && !state.snapshots.contains(listed.id)) return false;
  }
  return heads_found == state.heads.size();
}

}  // namespace sheaf
