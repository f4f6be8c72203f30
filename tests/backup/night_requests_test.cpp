// What a night asks of the store for files that wait and for changes during the run, and how it asks the source.

#include "backup/catchup/tasks.h"
#include "backup/fixture.h"
#include "table/fixture.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr uint64_t kDirectories = 20;

// Returns one place in each directory. Several blocks of names and of files lie between those.
std::vector<Place> saveDirectories(MemorySite& site) {
  std::vector<Place> places;
  while (places.size() < kDirectories) {
    const ObjectId directory = site.filesystem.make({kRoot, randomName()}, FileType::kDirectory);
    site.filesystem.make(places.emplace_back(directory, "file"), FileType::kRegular);
    for (int i = 0; i < 400; ++i)
      site.filesystem.make({directory, randomName() + randomName() + randomName()}, FileType::kRegular);
  }
  sleepFor(1h);
  backUp(site);
  sleepFor(1h);
  return places;
}

StageCursor cursorOf(const Stage& stage) {
  return stage.state.empty() ? StageCursor{} : decode<BackupState>(stage.state).cursor;
}

// The reads of the next night's tasks, by their follow-up or else their row. `before` gets each such name.
std::map<std::string, uint64_t> countReads(MemorySite& site, const std::function<void(const std::string&)>& before) {
  std::map<std::string, uint64_t> reads;
  std::string running;
  site.before_stage = [&](const Stage& stage) {
    const StageCursor cursor = cursorOf(stage);
    running = cursor.follow_up.empty() ? cursor.row : cursor.follow_up;
    before(running);
    takeTraffic();
  };
  site.before_planning = [&](Stage&, Services& services) {
    reads[std::exchange(running, {})] += takeTraffic().reads;
    // In a large run, another walker has fetched those.
    SegmentCache::State& cache = services.cache.state();
    cache.blocks = LoadingCache<Block>(cache.capacity);
    cache.pages = LoadingCache<Page>(cache.capacity);
    cache.loose = LoadingCache<Page>(cache.capacity);
  };
  backUp(site);
  return reads;
}

TEST(NightRequests, TheAuditFetchesNoOldNameForWhatMovedLate) {
  onSite(1, {.page_entries = 1000}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<Place> places = saveDirectories(site);
    filesystem.make({kRoot, "new"}, FileType::kRegular);
    auto reads = countReads(site, [&](const std::string& row) {
      if (row != "catch-up/objects") return;
      for (const Place& place : std::exchange(places, {})) filesystem.rename(place, {place.parent, "moved"});
    });
    ASSERT_GT(reads["catch-up/follow"], 0);
    EXPECT_LT(reads["seal/audit"], kDirectories / 4);
  });
}

TEST(NightRequests, AFileThatIsTriedAgainKeepsItsRecord) {
  onSite(1, {.page_entries = 1000}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::set<ObjectId> files;
    for (const Place& place : saveDirectories(site)) files.insert(filesystem.at(place));
    for (const ObjectId file : files) filesystem.write(file);
    filesystem.failing = [&](ObjectId id) { return files.contains(id); };
    auto reads = countReads(site, [&](const std::string& row) {
      if (row == "deferred") files.clear();
    });
    ASSERT_TRUE(files.empty());
    EXPECT_LT(reads["deferred"], kDirectories / 2);
  });
}

// The file is as the last night saved it, so the record that it has kept would spare it a new row.
TEST(NightRequests, AKeptRecordGivesWayToALaterOne) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
    sleepFor(1h);
    backUp(site);
    filesystem.openForWriting(file);
    filesystem.close(file);
    sleepFor(1h);
    bool fails = true;
    filesystem.failing = [&](ObjectId id) { return fails && id == file; };
    site.before_planning = [&](Stage& stage, Services& services) {
      if (!hasRows(stage.tables, kDeferredTable) || !std::exchange(fails, false)) return;
      ObjectRecord record = CatalogView(services.cache, stage.tables, kRoot).record(file).value();
      record.attributes.mode = 0;
      RowBuffer rows;
      rows.add({recordKey(file), encodeRecord(record), stage.tables[kDeferredTable][0].max_stamp});
      BufferedSink sink(services.run);
      append(stage.tables[kObjectsTable], rows.drain(services.sealer, sink));
      sink.storeIn(*site.store);
    };
    backUp(site);
    EXPECT_FALSE(fails);
  });
}

// Neighbouring ids lie on one server.
TEST(NightRequests, TheRefreshBeginsAllOverTheIdsAndFillsAWalkerWithCalls) {
  constexpr size_t kWidth = 3072;
  constexpr uint64_t kFiles = 12000;
  onSite(1, {.page_entries = 100'000, .width = kWidth}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<ObjectId> files;
    while (files.size() < kFiles) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, randomName()}, 100);
      for (const auto& [name, id] : filesystem.find(directory)->children) files.push_back(id);
    }
    ForwardingProgram().run(site);
    for (const ObjectId file : files) filesystem.chgrp(file);
    sleepFor(1h);
    size_t in_flight = 0;
    size_t most_in_flight = 0;
    filesystem.before_call = [&](std::string_view) {
      most_in_flight = std::max(most_in_flight, ++in_flight);
      sleepFor(1ms);
      --in_flight;
    };
    struct Watch final : ForwardingProgram {
      void advance(Stage& stage) override {
        backup->advance(stage);
        if (cursorOf(stage).row != "catch-up/objects" || stage.tasks.size() < 8) return;
        for (const Task& task : std::span(stage.tasks).last(4)) {
          const Bytes from = decode<Slice>(task.state).range.from;
          quarters.insert(from.empty() ? 0 : 4 * keyId(from).low / (kFiles + kFiles / 50));
        }
      }
      std::set<uint64_t> quarters;  // of the tasks that run first
    } watch;
    watch.run(site);
    EXPECT_GE(watch.quarters.size(), 3);
    EXPECT_GT(most_in_flight, kWidth / 2);
  });
}

}  // namespace
}  // namespace sheaf
