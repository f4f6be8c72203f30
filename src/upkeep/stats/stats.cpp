#include "upkeep/stats/stats.h"

#include <algorithm>
#include <bit>
#include <boost/icl/interval_set.hpp>

#include "engine/merge.h"
#include "engine/partition.h"
#include "format/lost.h"
#include "repository/places.h"
#include "upkeep/pack_uses.h"
#include "upkeep/scratch.h"
#include "upkeep/stats/owners.h"

namespace sheaf {
namespace {

using namespace stats;

// blockKey(), the complement of a rank, a random number -> the Uses of one task
constexpr TableId kUses = kFirstScratchTable;
// The source, a zero, the project, a zero, a random number -> the ProjectBytes of one task
constexpr TableId kSums = kFirstScratchTable + 1;
constexpr uint64_t kRowsInTask = 16384;

enum TaskKind : uint8_t { kFindUses, kAddUp };

// Each snapshot has two ranks in a SnapshotSet. The highest that has some bytes claims them.
size_t rankOf(size_t place, bool is_lost) { return 2 * place + (is_lost ? 0 : 1); }
size_t placeOf(size_t rank) { return rank / 2; }
size_t highestOf(const SnapshotSet& ranks) {
  return 64 * (ranks.words().size() - 1) + std::bit_width(ranks.words().back()) - 1;
}

// Of one block, in one snapshot.
struct Uses {
  std::string source;
  bool is_newest = false;
  std::map<Bytes, std::vector<Extent>> by_project;
};

Bytes uniqueKey(Bytes prefix) {
  Encoder(prefix).fixed64(randomNumber());
  return prefix;
}

// Takes rows in the order of their keys.
class UseFinder {
 public:
  void add(const Row& row, const SnapshotSet& ranks) {
    const ObjectKey key = parseObjectKey(row.key);
    if (std::exchange(file_, key.id) != key.id) endFile();
    if (key.part == ObjectPart::kBacklink) {
      parents_.emplace_back(key.parent, ranks);
    } else if (const ContentRef content = pieceOf(row).content; content.size > 0) {
      pieces_.emplace_back(content, highestOf(ranks));
    }
  }

  void write(const StatsParameters& parameters, Owners& owners, Step& step) {
    endFile();
    for (const auto& [rank, by_directory] : found_) {
      const size_t place = placeOf(rank);
      std::vector<ObjectId> directories;
      for (const auto& [directory, contents] : by_directory) directories.push_back(directory);
      std::map<Bytes, Uses> blocks;
      for (const auto& [directory, project] : owners.projectsOf(place, directories)) {
        for (const ContentRef& content : by_directory.at(directory))
          blocks[blockKey(content.pack, content.block)].by_project[project].push_back({content.offset, content.size});
        yieldIfBusy();
      }
      for (auto& [block, uses] : blocks) {
        uses.source = sourceOf(parameters.snapshots[place]);
        uses.is_newest = owners.isNewest(place) && rank == rankOf(place, /*is_lost=*/false);
        for (auto& [project, extents] : uses.by_project) coalesce(extents);
        Bytes key = block;
        Encoder(key).fixed32(~static_cast<uint32_t>(rank));
        step.put(kUses, uniqueKey(key), encode(uses));
      }
      step.noteProgress();
    }
  }

 private:
  // A file with several links counts by its first name, as in its project's row.
  void endFile() {
    for (const auto& [content, rank] : pieces_) {
      const auto name =
          std::ranges::find_if(parents_, [rank = rank](const auto& each) { return each.second.has(rank); });
      found_[rank][name == parents_.end() ? ObjectId{} : name->first].push_back(content);
    }
    pieces_.clear();
    parents_.clear();
  }

  ObjectId file_;
  std::vector<std::pair<ContentRef, size_t>> pieces_;
  std::vector<std::pair<ObjectId, SnapshotSet>> parents_;
  std::map<size_t, std::map<ObjectId, std::vector<ContentRef>>> found_;  // by rank and directory
};

Partitioning addingUp() { return {kAddUp, kRowsInTask, blockKey({}, 0).size(), kPackWeight}; }

class StatsWorker final : public Worker {
 public:
  StatsWorker(Repository& repository, const StatsParameters& parameters, SegmentCache& scratch, Table uses)
      : parameters_(parameters),
        catalogs_(repository.store(), repository.sealer(), 4 * kCatalogCacheBytes),
        owners_(repository, catalogs_, parameters.snapshots),
        uses_(scratch, std::move(uses)) {}

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    if (task.kind == kAddUp) return addUp(decode<KeyRange>(task.state), step);
    UseFinder finder;
    scanVersionRows(catalogs_, task, kIdBytes, step, std::bind_front(&UseFinder::add, &finder));
    finder.write(parameters_, owners_, step);
  }

 private:
  void addUp(const KeyRange& range, Step& step) {
    const Partitioning how = addingUp();
    if (spawnPartitions(uses_, range, how, step)) return;
    BytesByProject sums;
    Bytes block;
    boost::icl::interval_set<uint64_t> claimed;
    for (Cursor rows = uses_.scan(range); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
      if (std::exchange(block, rows.row()->key.substr(0, how.group_bytes)) != block) claimed.clear();
      const auto uses = decode<Uses>(rows.row()->value);
      for (const auto& [project, extents] : uses.by_project) {
        uint64_t bytes = 0;
        for (const Extent& extent : extents) {
          const auto part =
              boost::icl::interval<uint64_t>::right_open(extent.offset, uint64_t{extent.offset} + extent.size);
          bytes += extent.size - boost::icl::length(claimed & part);
          claimed += part;
        }
        if (bytes == 0) continue;
        ProjectBytes& sum = sums[{uses.source, project}];
        sum.kept += bytes;
        sum.newest += uses.is_newest ? bytes : 0;
      }
    }
    for (const auto& [owner, sum] : sums)
      step.put(kSums, uniqueKey(owner.first + '\0' + owner.second + '\0'), encode(sum));
  }

  const StatsParameters& parameters_;
  SegmentCache catalogs_;
  Owners owners_;
  TableReader uses_;
};

class Stats final : public Program {
 public:
  Stats(Repository& repository, ByteView parameters, Services& services)
      : repository_(repository), parameters_(decode<StatsParameters>(parameters)), services_(services) {}

  Resumption mayResume(ByteView begun, const Stage&) override {
    const auto then = decode<StatsParameters>(begun);
    const bool is_same = then.snapshots == parameters_.snapshots && then.location == parameters_.location;
    return {is_same ? Resumption::kResume : Resumption::kReplace};
  }

  void advance(Stage& stage) override {
    if (stage.state.empty()) {
      stage.state = stage.name = "read catalogs";
      planUses(stage);
    } else if (stage.tables.contains(kUses) && stage.state != "add up") {
      planMerge(stage, kUses, kMostScratchDepth);
      if (!stage.tasks.empty()) return;
      stage.state = stage.name = "add up";
      planPartitions(services_.cache, stage.tables[kUses], addingUp(), stage.tasks);
    } else {
      stage.state = encode(tableOf(stage.tables, kSums));
      stage.last = true;
    }
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink&) override {
    return std::make_unique<StatsWorker>(repository_, parameters_, services_.cache, tableOf(stage.tables, kUses));
  }

 private:
  void planUses(Stage& stage) {
    VersionPlanner versions;
    for (size_t place = 0; place < parameters_.snapshots.size(); ++place) {
      const Snapshot snapshot = repository_.load(parameters_.snapshots[place]);
      versions.add(rankOf(place, /*is_lost=*/false), snapshot, kObjectsTable);
      versions.add(rankOf(place, /*is_lost=*/true), snapshot, kLostObjectsTable);
    }
    for (const VersionRange& range : versions.finish()) stage.tasks.push_back(makeTask(kFindUses, range, kScanWeight));
  }

  Repository& repository_;
  StatsParameters parameters_;
  Services& services_;
};

}  // namespace

StatsParameters statsParameters(Repository& repository) {
  StatsParameters parameters{repository.snapshots(), describePlace(repository), wallClock()};
  std::ranges::sort(parameters.snapshots, {}, [](const SnapshotInfo& info) {
    const bool is_extract = !info.extract_of.empty();
    return std::tuple(!is_extract, is_extract ? info.time() : Time{}, std::string_view(info.source), info.sequence);
  });
  return parameters;
}

BytesByProject bytesByProject(SegmentCache& scratch, ByteView result) {
  BytesByProject all;
  TableReader sums(scratch, decode<Table>(result));
  for (Cursor rows = sums.scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
    const ByteView key = rows.row()->key.substr(0, rows.row()->key.size() - 1 - sizeof(uint64_t));
    const size_t zero = key.find('\0');
    const auto part = decode<ProjectBytes>(rows.row()->value);
    ProjectBytes& sum = all[{Bytes(key.substr(0, zero)), Bytes(key.substr(zero + 1))}];
    sum.kept += part.kept;
    sum.newest += part.newest;
  }
  return all;
}

std::unique_ptr<Program> makeStats(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Stats>(repository, parameters, services);
}

}  // namespace sheaf
