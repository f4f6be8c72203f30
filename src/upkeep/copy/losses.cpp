#include "upkeep/copy/losses.h"

#include "base/retry.h"
#include "engine/stage_table.h"
#include "repository/segments.h"
#include "store/unserved.h"
#include "upkeep/check/damage_met.h"
#include "upkeep/check/pack_reading.h"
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

class BlameWorker final : public Worker {
 public:
  BlameWorker(Repository& origin, SegmentCache& scratch, const Stage& stage)
      : origin_(origin),
        cache_(origin.store(), origin.sealer(), kCatalogCacheBytes),
        losses_(scratch, tableOf(stage.tables, kLosses)) {}

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    std::map<SnapshotSet, std::string> blamed;
    const auto trySegment = [&](const Segment& segment, const SnapshotSet& snapshots) {
      if (const auto loss = lossIn([&] { verifySegment(origin_.store(), origin_.sealer(), segment); }))
        blamed.try_emplace(snapshots, *loss);
    };
    Bytes block;
    std::optional<Loss> loss;
    const auto tryPiece = [&](ByteView /*key*/, const Chunk& piece, const SnapshotSet& snapshots) {
      if (const Bytes next = blockKey(piece.content.pack, piece.content.block); std::exchange(block, next) != next) {
        const std::optional<Bytes> found = losses_.get(block);
        loss = found ? std::optional(decode<Loss>(*found)) : std::nullopt;
      }
      if (loss && loss->takes(piece)) blamed.try_emplace(snapshots, loss->message);
    };
    // The next plan meets whatever cannot be read here, if it needs that.
    lossIn([&] {
      task.kind == kBlameSegments ? visitSharedObjects(cache_, task, step, trySegment)
                                  : scanVersions(cache_, task, step, tryPiece);
    });
    for (const auto& each : blamed) step.put(kBlamed, randomName(), encode(each));
  }

 private:
  Repository& origin_;
  SegmentCache cache_;
  TableReader losses_;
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
      Snapshot snapshot = origin.load(state.snapshots[place]);
      snapshot.info = state.snapshots[place];
      for (const auto& [id, table] : snapshot.tables) segments.add(place, snapshot, id);
      pieces.add(place, snapshot);
    });
  }
  for (const VersionRange& range : segments.finish())
    stage.tasks.push_back(makeTask(kBlameSegments, range, kScanWeight));
  for (const VersionRange& range : pieces.finish()) stage.tasks.push_back(makeTask(kBlamePieces, range, kScanWeight));
}

std::unique_ptr<Worker> makeBlameWorker(Repository& origin, SegmentCache& scratch, const Stage& stage) {
  return std::make_unique<BlameWorker>(origin, scratch, stage);
}

void tellOriginOfLosses(Repository& origin, SegmentCache& scratch, const Stage& stage) {
  TableReader losses(scratch, tableOf(stage.tables, kLosses));
  noteSuspectsIn(origin, losses, [](ByteView key) { return key.starts_with(kCatalogKey) ? ByteView() : key; });
}

std::string endBlame(SegmentCache& scratch, Stage& stage, State& state) {
  TableReader blamed(scratch, tableOf(stage.tables, kBlamed));
  for (Cursor rows = blamed.scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
    const auto [snapshots, why] = decode<std::pair<SnapshotSet, std::string>>(rows.row()->value);
    for (const size_t place : snapshots.places()) {
      if (!isDamaged(state, state.snapshots.at(place))) state.damaged.push_back({state.snapshots[place], why});
    }
  }
  TableReader losses(scratch, tableOf(stage.tables, kLosses));
  const std::string first = decode<Loss>(losses.scan({}).row()->value).message;
  if (state.has_fetched) {
    stage.tables[kFetched] = tableOf(stage.tables, kWanted);
    stage.tables[kUnfetched] = tableOf(stage.tables, kLosses);
  }
  std::erase_if(stage.tables, [](const auto& table) { return table.first != kFetched && table.first != kUnfetched; });
  return first;
}

std::vector<SnapshotInfo> withoutDamaged(Repository& origin, std::vector<SnapshotInfo> due, State& state) {
  for (const SnapshotInfo& info : due) {
    if (isDamaged(state, info)) continue;
    // One that is not found has been forgotten, or has a later edition.
    if (const auto loss = lossIn([&] { tolerate(Fault::kNotFound, [&] { origin.load(info); }); }))
      state.damaged.push_back({info, *loss});
  }
  std::erase_if(state.damaged, [&](const DamagedSnapshot& each) { return std::ranges::count(due, each.info) == 0; });
  std::erase_if(due, [&](const SnapshotInfo& info) { return isDamaged(state, info); });
  return due;
}

}  // namespace sheaf::copy
