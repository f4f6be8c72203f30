#include <xxhash.h>

#include "base/retry.h"
#include "repository/listing.h"
#include "repository/pack_finder.h"
#include "store/offline.h"
#include "upkeep/check/audit.h"
#include "upkeep/check/pack_reading.h"
#include "upkeep/check/pairs.h"
#include "upkeep/check/state.h"
#include "upkeep/joining.h"
#include "upkeep/pack_merger.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"
#include "upkeep/superseded.h"
#include "upkeep/versions.h"

namespace sheaf::check {
namespace {

constexpr size_t kSegmentsInTask = 16;
constexpr uint64_t kSegmentBytesInTask = 4 * kMiB;

std::optional<std::pair<TableId, Bytes>> rowOfBundle(const std::string& key) {
  if (!isBundleKey(key)) return std::nullopt;
  return {{kBundles, key}};
}

struct OpenCopy {
  explicit OpenCopy(const RepositoryAccess& access) : repository(access) {}

  Repository repository;
  PackFinder finder{repository.store(), repository.sealer()};
};

class CheckWorker final : public Worker {
 public:
  CheckWorker(Repository& repository, CheckParameters parameters, const Stage& stage, Services& services,
              ObjectSink& sink)
      : repository_(repository),
        store_(repository.store()),
        sealer_(repository.sealer()),
        parameters_(std::move(parameters)),
        services_(services),
        sink_(sink),
        state_(decode<State>(stage.state)),
        catalog_cache_(store_, sealer_, kCatalogCacheBytes),
        finder_(store_, sealer_),
        bundles_(services.cache, tableOf(stage.tables, kBundles)),
        packs_(services.cache, tableOf(stage.tables, kPacks)),
        lost_(services.cache, tableOf(stage.tables, kLostBlocks)),
        digests_(services.cache, tableOf(stage.tables, kDigests)),
        claims_(services.cache, stage.tables, &state_) {
    store_.readFromDisk(state_.phase == Phase::kCatalogs || state_.phase == Phase::kPacks);
    if (!parameters_.copy.empty())
      copy_.emplace(RepositoryAccess{.location = parameters_.copy, .key = repository.access().key});
  }

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    switch (task.kind) {
      case kVerifySegments:
        return verifySegments(decode<std::vector<HeldSegment>>(task.state), step);
      case kFindSegments:
        return findSegments(task, step);
      case kAuditObjects:
        return scanning(task, step, [&] { auditAndMark(task, step); });
      case kMarkLost:
        return scanning(task, step, [&] { mark(task, step, {}); });
      case kAuditNames:
        return scanning(task, step, [&] { auditNames(catalog_cache_, task, step); });
      case kAuditNotes:
        return scanning(task, step, [&] { auditNotes(catalog_cache_, task, step); });
      case kCheckPacks:
        return visitPacks(packs_, task, step, [&](const PackUse& use) { checkPack(use, step); });
      case kReadPack:
        return unlessArchived(step, [&] { readIfOnline(readPackUse(packs_, decode<PackId>(task.state)), step); });
      case kListBundles:
        return listBundles(task, step);
      case kBlame:
        return scanning(task, step, [&] { blame(task, step); });
      default:
        return claims_.run(task, step);
    }
  }

 private:
  static void report(Step& step, std::string_view message, uint32_t place) {
    step.put(kProblems, problemKey(message, place), {});
  }

  // A bundle that is not listed is asked for by its name.
  void listBundles(const Task& task, Step& step) {
    const auto damage = damageIn([&] { listIntoTables(store_, task, rowOfBundle, services_.sealer, sink_, step); });
    if (damage) report(step, *damage, kUnlisted);
  }

  // It is no damage, but it does not restore either. So the problems are the list of what to recall.
  static void unlessArchived(Step& step, const std::function<void()>& read) {
    try {
      read();
    } catch (const Error& error) {
      if (error.fault() != Fault::kArchived) throw;
      step.put(kProblems, problemKey(error.what(), kUnlisted), kUnservedMark);
    }
  }

  // Prune removes the twin first.
  bool hadTwin(const HeldSegment& held) {
    std::vector<SnapshotInfo> holders;
    for (const uint32_t place : held.places) {
      if (isMadeWithTwins(state_.snapshots.at(place))) holders.push_back(state_.snapshots.at(place));
    }
    if (holders.empty()) return false;
    const Superseded superseded(repository_);
    return std::ranges::any_of(holders, [&](const SnapshotInfo& info) { return !superseded.contains(info); });
  }

  void verifySegments(const std::vector<HeldSegment>& segments, Step& step) {
    parallelFor(segments.size(), segments.size(), [&](size_t i) {
      const auto [kind, message] =
          checkSegmentPair(repository_, segments[i].segment, parameters_.repair ? Repair::kYes : Repair::kNo);
      if (kind == PairState::kLost) {
        for (const uint32_t place : segments[i].places) report(step, message, place);
      }
      if (kind == PairState::kHalfLost) report(step, message, kUnlisted);
      if (kind == PairState::kMended && !message.empty()) report(step, message, kMended);
      if (kind == PairState::kWithoutTwin && hadTwin(segments[i])) report(step, message, kUnlisted);
      if (kind == PairState::kWithoutTwin) step.count(kWithoutTwin);
      step.count(kSegmentsChecked);
      step.count("bytes_read", segments[i].segment.objectSize());
    });
  }

  void findSegments(const Task& task, Step& step) {
    std::vector<HeldSegment> batch;
    uint64_t bytes = 0;
    const auto finish = [&] {
      if (!batch.empty()) step.spawn(makeTask(kVerifySegments, std::exchange(batch, {}), kPackWeight));
      bytes = 0;
    };
    visitSharedObjects(catalog_cache_, task, step, [&](const Segment& segment, const SnapshotSet& snapshots) {
      const std::vector<size_t> places = snapshots.places();
      batch.push_back({segment, {places.begin(), places.end()}});
      bytes += segment.objectSize();
      if (batch.size() == kSegmentsInTask || bytes >= kSegmentBytesInTask) finish();
    });
    finish();
  }

  // The segments were sound a moment ago, so most likely a prune has taken a forgotten snapshot's away,
  // and the range is tried again without those.
  void scanning(const Task& task, Step& step, const std::function<void()>& scan) {
    const auto damage = damageIn(scan);
    if (!damage) return;
    const Superseded superseded(repository_);
    auto versions = decode<VersionRange>(task.state);
    const size_t dropped = std::erase_if(versions.shares, [&](const VersionRange::Share& share) {
      return std::ranges::all_of(SnapshotSet(share.snapshots).places(), [&](size_t place) {
        return superseded.contains(state_.snapshots.at(state_.ownPlace(place)));
      });
    });
    if (dropped > 0) return step.spawn(makeTask(task.kind, versions, task.weight));
    for (const VersionRange::Share& share : versions.shares) {
      for (const size_t place : SnapshotSet(share.snapshots).places()) report(step, *damage, state_.ownPlace(place));
    }
  }

  bool isToBeRead(const PackId& pack) const {
    if (parameters_.suspects.contains(pack) || parameters_.runs.contains(runOfPack(pack))) return true;
    const std::string key = packKey(pack);
    return (XXH3_64bits(key.data(), key.size()) - parameters_.read_from) % kRingSize < parameters_.read_size;
  }

  // Only reading it tells which blocks of a suspect pack are lost.
  void checkPack(const PackUse& use, Step& step) {
    step.count(kPacksChecked);
    unlessArchived(step, [&] {
      if (isToBeRead(use.pack) || damageIn([&] { requireSlots(headerOfWhole(finder_, bundles_, use.pack), use); })) {
        step.spawn(makeTask(kReadPack, use.pack, kPackWeight));
      }
    });
  }

  // A repair may read any pack.
  void auditAndMark(const Task& task, Step& step) {
    ObjectsAudit audit(state_, step);
    mark(task, step, std::bind_front(&ObjectsAudit::add, &audit));
    audit.finish();
  }

  void mark(const Task& task, Step& step, const RowVisitor& every_row) {
    std::map<PackId, PackDigests> packs;
    std::optional<PackId> last;
    bool wanted = false;
    const auto keepDigest = [&](const Chunk& piece) {
      const PackId& pack = piece.content.pack;
      if (std::exchange(last, pack) != pack) wanted = copy_ || isToBeRead(pack);
      // A repair must know of those that it cannot verify.
      if (wanted && (copy_ || !piece.digest.empty())) packs[pack][piece.content.block].push_back(piece);
    };
    markUses(catalog_cache_, task, step, kPacks, keepDigest, every_row);
    for (const auto& [pack, digests] : packs) {
      for (const auto& [number, pieces] : digests) {
        Bytes key = blockKey(pack, number);
        Encoder(key).fixed64(randomNumber());
        step.put(kDigests, key, encode(pieces));
      }
    }
  }

  PackDigests digestsOf(const PackId& pack) {
    PackDigests digests;
    for (Cursor rows = digests_.scan(prefixRange(packRowKey(pack))); rows.row() != nullptr; rows.next()) {
      for (Chunk& piece : decode<std::vector<Chunk>>(rows.row()->value))
        digests[piece.content.block].push_back(std::move(piece));
    }
    return digests;
  }

  // Block by block, since the other side may have pruned what is sound here. Nothing if it has nothing to add.
  std::optional<PackCopy> mendFromCopy(const PackUse& use, const PackLosses& losses, Step& step) {
    PackMerger merger(sealer_, use);
    tolerate(Fault::kArchived, [&] { merger.gather(store_, finder_); });
    try {
      if (!merger.gather(copy_->repository.store(), copy_->finder)) return std::nullopt;
    } catch (const Offline& offline) {
      report(step,
             fmt::format("nothing is mended from {} in {}, which is offline", offline.bundles().front().key,
                         parameters_.copy),
             kUnlisted);
      return std::nullopt;
    }
    const Bytes merged = merger.merged();
    PackDigests taken = digestsOf(use.pack);
    std::erase_if(taken, [&](const auto& block) {
      return !losses.used.contains(block.first) || !losses.used.at(block.first).altered.empty();
    });
    const bool is_unverified = std::ranges::any_of(taken, [](const auto& block) {
      return std::ranges::any_of(block.second, [](const Chunk& piece) { return piece.digest.empty(); });
    });
    if (!matchesDigests(sealer_, use.pack, merged, std::move(taken))) {
      report(step,
             fmt::format("{} is not mended, since in {} its contents do not match their digests", packKey(use.pack),
                         parameters_.copy),
             kUnlisted);
      return std::nullopt;
    }
    if (is_unverified) {
      report(step,
             fmt::format("{} has files that an older release saved without a digest, so {} is trusted for those",
                         packKey(use.pack), parameters_.copy),
             kNoSnapshot);
    }
    JoinedBundle bundle(store_, sealer_, use.shelf);
    bundle.add(use.pack, merged, finder_.nextGeneration(use.pack));
    const PlacedPacks placed = bundle.finish();
    putPlaces(placed, step, kPlaces);
    return PackCopy{bundle.key(), PackHeader(placed.front().second)};
  }

  // A cold repository means its large bundles to be on tape. But tape must not clear a pack that was found damaged.
  void readIfOnline(const PackUse& use, Step& step) try { readPack(use, step); } catch (const Offline& offline) {
    const std::string& bundle = offline.bundles().front().key;
    if (!stored::kLargeBundles.has(bundle) && !parameters_.suspects.contains(use.pack)) throw;
    step.count(kPacksOffline);
    if (!parameters_.suspects.contains(use.pack)) return;
    const Loss loss{.message = bundle + " has failed an earlier reading, and is offline now", .unserved = true};
    for (const auto& [number, extents] : use.extents) step.put(kLostBlocks, blockKey(use.pack, number), encode(loss));
  }

  void readPack(const PackUse& use, Step& step) {
    PackLosses losses = findLosses(repository_, finder_, use, digestsOf(use.pack));
    step.count("bytes_read", losses.bytes_read);
    step.count(kPacksRead);
    if (const auto mended = !losses.used.empty() && copy_ ? mendFromCopy(use, losses, step) : std::nullopt) {
      const std::string message = losses.used.begin()->second.message;
      losses = findLosses(repository_, *mended, use, digestsOf(use.pack));
      step.count("bytes_read", losses.bytes_read);
      if (losses.used.empty()) return report(step, message, kMended);
    }
    for (const auto& [number, loss] : losses.used) step.put(kLostBlocks, blockKey(use.pack, number), encode(loss));
    for (const std::string& message : losses.unused) report(step, message, kNoSnapshot);
    if (losses.used.empty()) checkIndex(losses.object, step);
  }

  // Only a prune needs it, and only once the bundle's rows are lost.
  void checkIndex(const Store::Entry& bundle, Step& step) {
    if (!isJoinedBundle(bundle.key) || std::exchange(last_indexed_, bundle.key) == bundle.key) return;
    const auto read = [&] { readBundleIndex(store_, sealer_, bundle); };
    if (const auto damage = damageIn([&] { tolerate(Fault::kNotFound, read); }))
      report(step, fmt::format("{}: {}", bundle.key, *damage), kNoSnapshot);
  }

  void blame(const Task& task, Step& step) {
    std::map<std::pair<std::string, ByteView>, SnapshotSet> problems;
    Bytes last_block;
    std::optional<Loss> loss;
    const auto visit = [&](ByteView key, const Chunk& piece, const SnapshotSet& snapshots) {
      if (Bytes block = blockKey(piece.content.pack, piece.content.block); block != last_block) {
        const std::optional<Bytes> found = lost_.get(block);
        loss = found ? std::optional(decode<Loss>(*found)) : std::nullopt;
        last_block = std::move(block);
      }
      if (!loss || !loss->takes(piece)) return;
      const ByteView mark = loss->unserved ? kUnservedMark : ByteView();
      problems[{loss->message, mark}].add(snapshots);
      Bytes affected = state_.snapshots.at(snapshots.places().front()).source + '\0' + idKey(keyId(key));
      Encoder(affected).fixed64(randomNumber());
      step.put(kAffected, affected.append(mark), encode(snapshots.words()));
    };
    scanVersions(catalog_cache_, task, step, visit);
    for (const auto& [problem, snapshots] : problems) {
      for (const size_t place : snapshots.places())
        step.put(kProblems, problemKey(problem.first, place), problem.second);
    }
  }

  Repository& repository_;
  Store& store_;
  Sealer& sealer_;
  CheckParameters parameters_;
  Services& services_;
  ObjectSink& sink_;
  State state_;
  SegmentCache catalog_cache_;
  PackFinder finder_;
  TableReader bundles_;
  TableReader packs_;
  TableReader lost_;
  TableReader digests_;
  Claims claims_;
  std::optional<OpenCopy> copy_;
  std::string last_indexed_;
};

}  // namespace

std::unique_ptr<Worker> makeWorker(Repository& repository, const CheckParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink) {
  return std::make_unique<CheckWorker>(repository, parameters, stage, services, sink);
}

}  // namespace sheaf::check
