#include "upkeep/copy/losses.h"

#include "base/retry.h"
#include "engine/stage_table.h"
#include "repository/segments.h"
#include "store/unserved.h"
#include "upkeep/check/damage_met.h"
#include "upkeep/check/pack_reading.h"
#include "upkeep/copy/offer.h"
#include "upkeep/filter/spoilt.h"
#include "upkeep/prune/compact.h"
#include "upkeep/scratch.h"

namespace sheaf::copy {
namespace {

using check::Loss;

// How those keys of kLosses begin that are no blockKey().
constexpr ByteView kCatalogKey = "catalog";

// What a store only fails to serve is no loss.
std::optional<std::string> lossIn(const std::function<void()>& read) {
  try {
    read();
    return std::nullopt;
  } catch (const Error& error) {
    if ((error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) || isUnserved(error)) throw;
    return error.what();
  }
}

struct Blame {
  std::map<SnapshotSet, std::string> damaged;  // each with the message of a loss that they need
  SnapshotSet spoilt;
};

std::vector<SnapshotInfo> offeredIn(const State& state) {
  std::vector<SnapshotInfo> offered = state.snapshots;
  for (SnapshotInfo& info : offered) info = state.offered(info);
  return offered;
}

class BlameWorker final : public Worker {
 public:
  BlameWorker(Repository& origin, Repository& copy, Services& services, const Stage& stage)
      : offer_(origin, copy, services.run),
        cache_(origin_.store(), origin_.sealer(), kCatalogCacheBytes),
        losses_(services.cache, tableOf(stage.tables, kLosses)),
        staleness_(origin_, cache_, offeredIn(decode<State>(stage.state))) {}

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    Blame blame;
    const auto trySegment = [&](const Segment& segment, const SnapshotSet& snapshots) {
      if (const auto loss = lossIn([&] { verifySegment(origin_.store(), origin_.sealer(), segment); }))
        blame.damaged.try_emplace(snapshots, *loss);
    };
    const auto blameRow = [&](const filter::LostRow& row) {
      blame.damaged.try_emplace(row.as_saved, row.why);
      blame.spoilt.add(row.as_last_copy);
      blame.spoilt.add(row.as_unfinished);
    };
    // The next plan meets whatever cannot be read here, if it needs that.
    lossIn([&] {
      task.kind == kBlameSegments ? visitSharedObjects(cache_, task, step, trySegment)
                                  : filter::scanLostRows(cache_, losses_, staleness_, task, step, blameRow);
    });
    if (!blame.damaged.empty()) step.put(kBlamed, randomName(), encode(blame));
  }

 private:
  Offer offer_;
  Repository& origin_ = offer_.repository();
  SegmentCache cache_;
  TableReader losses_;
  filter::Staleness staleness_;
};

bool isDamaged(const State& state, const SnapshotInfo& info) {
  return std::ranges::count(state.damaged, info, &DamagedSnapshot::info) > 0;
}

}  // namespace

void failForDamage(const std::string& damage) {
  fail(Fault::kDamaged,
       "cannot copy: {}. If `sheaf check --read-data` finds a snapshot damaged, mend or forget it, and copy again",
       damage);
}

void noteCatalogLoss(Step& step, const std::function<void()>& read) {
  if (const auto loss = lossIn(read))
    step.put(kLosses, Bytes(kCatalogKey) + randomName(), encode(Loss{.message = *loss}));
}

std::optional<Bytes> readOrNoteLosses(Repository& origin, PackFinder& finder, const PackUse& use, Step& step) {
  Bytes copy;
  const auto damage = lossIn([&] { copy = readCompacted(origin, finder, use); });
  if (!damage) return copy;
  const check::PackLosses losses = check::findLosses(origin, finder, use, {});
  if (losses.used.empty()) return readCompacted(origin, finder, use);
  for (const auto& [number, loss] : losses.used) {
    if (loss.unserved) throw Unserved(loss.message);
    step.put(kLosses, blockKey(use.pack, number), encode(loss));
  }
  return std::nullopt;
}

void beginBlame(Repository& origin, Stage& stage, State& state) {
  state.has_fetched = !state.catalogs_anew && (state.phase == Phase::kPacks || state.phase == Phase::kSeal);
  state.phase = Phase::kBlame;
  stage.name = "catalogs";
  VersionPlanner segments;
  VersionPlanner pieces;
  for (size_t place = 0; place < state.snapshots.size(); ++place) {
    lossIn([&] {
      Snapshot snapshot = loadForPull(origin, state.snapshots[place]);
      snapshot.info = state.snapshots[place];
      for (const auto& [id, table] : snapshot.tables) segments.add(place, snapshot, id);
      if (state.sifted.contains(snapshot.info.id)) snapshot.tables = origin.load(state.offered(snapshot.info)).tables;
      pieces.add(place, snapshot);
    });
  }
  for (const VersionRange& range : segments.finish())
    stage.tasks.push_back(makeTask(kBlameSegments, range, kScanWeight));
  for (const VersionRange& range : pieces.finish()) stage.tasks.push_back(makeTask(kBlamePieces, range, kScanWeight));
}

std::unique_ptr<Worker> makeBlameWorker(Repository& origin, Repository& copy, Services& services, const Stage& stage) {
  return std::make_unique<BlameWorker>(origin, copy, services, stage);
}

void tellOriginOfLosses(Repository& origin, SegmentCache& scratch, const Stage& stage) {
  TableReader losses(scratch, tableOf(stage.tables, kLosses));
  noteSuspectsIn(origin, losses, [](ByteView key) { return key.starts_with(kCatalogKey) ? ByteView() : key; });
}

std::optional<std::string> endBlame(SegmentCache& scratch, Stage& stage, State& state) {
  TableReader blamed(scratch, tableOf(stage.tables, kBlamed));
  SnapshotSet spoilt;
  for (Cursor rows = blamed.scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
    const auto blame = decode<Blame>(rows.row()->value);
    spoilt.add(blame.spoilt);
    for (const auto& [snapshots, why] : blame.damaged) {
      for (const size_t place : snapshots.places()) {
        if (!isDamaged(state, state.snapshots.at(place))) state.damaged.push_back({state.snapshots[place], why});
      }
    }
  }
  for (const size_t place : spoilt.places()) state.spoilt.insert(pulledWith(state.snapshots.at(place)));
  TableReader losses(scratch, tableOf(stage.tables, kLosses));
  const std::string first =
      state.failed_pass.empty() ? decode<Loss>(losses.scan({}).row()->value).message : state.failed_pass;
  if (state.has_fetched) {
    stage.tables[kFetched] = tableOf(stage.tables, kWanted);
    stage.tables[kUnfetched] = tableOf(stage.tables, kLosses);
  }
  append(stage.tables[kAllLosses], tableOf(stage.tables, kLosses));
  dropTablesOfPlan(stage);
  return spoilt.empty() ? std::optional(first) : std::nullopt;
}

std::vector<SnapshotInfo> withoutDamaged(Repository& origin, const DueSnapshots& admitted, State& state) {
  std::vector<SnapshotInfo> due = admitted.snapshots;
  for (const SnapshotInfo& info : due) {
    if (isDamaged(state, info)) continue;
    // One that is not found has been forgotten, or has a later edition.
    if (const auto loss = lossIn([&] { tolerate(Fault::kNotFound, [&] { origin.load(info); }); }))
      state.damaged.push_back({info, *loss});
  }
  std::erase_if(state.damaged, [&](const DamagedSnapshot& each) { return std::ranges::count(due, each.info) == 0; });
  std::erase_if(due, [&](const SnapshotInfo& info) { return isDamaged(state, info); });
  state.damaged.insert(state.damaged.end(), admitted.unreadable.begin(), admitted.unreadable.end());
  return due;
}

}  // namespace sheaf::copy
