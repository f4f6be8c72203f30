// Takes rows out of a run's catalog, or puts false ones in, just before its audit.

#include "backup/fixture.h"
#include "catalog/reach.h"
#include "table/buffered_sink.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

struct Tree {
  ObjectId big;
  ObjectId small;
  ObjectId file;
  ObjectId large;
};

using Tamper = std::function<void(const Tree&, TableReader& objects, std::map<TableId, RowBuffer>& rows)>;

// Of the false rows: higher than any so far, and lower than those of repairs.
uint64_t late_stamp = 0;

Row erased(const Bytes& key) { return {key, {}, late_stamp, true}; }

class TamperedProgram : public ForwardingProgram {
 public:
  TamperedProgram(Store& store, const Tree& tree, Tamper tamper, uint32_t times)
      : store_(store), tree_(tree), tamper_(std::move(tamper)), times_(times) {}

  // Once before each seal.
  void advance(Stage& stage) override {
    const BackupState state = stage.state.empty() ? BackupState{} : decode<BackupState>(stage.state);
    if (state.cursor.row.starts_with("seal") && state.failed_seals == tampered_ && tampered_ < times_) {
      ++tampered_;
      late_stamp = ++stage.stamp;
      ++stage.stamp;
      TableReader objects(services->cache, stage.tables[kObjectsTable]);
      std::map<TableId, RowBuffer> rows;
      tamper_(tree_, objects, rows);
      BufferedSink sink(services->run);
      for (auto& [id, buffer] : rows) addTables(stage.tables, {{id, buffer.drain(services->sealer, sink)}});
      sink.storeIn(store_);
    }
    backup->advance(stage);
  }

 private:
  Store& store_;
  Tree tree_;
  Tamper tamper_;
  uint32_t times_;
  uint32_t tampered_ = 0;
};

// Each name is true or noted, and each that is missing has a note on it or above it.
void expectNoSilentError(MemorySite& site, const Tree& tree, const SnapshotInfo& info) {
  const SnapshotRows rows(site.repository, info);
  std::map<Place, ObjectId> truth{{{kRoot, "big"}, tree.big},
                                  {{kRoot, "small"}, tree.small},
                                  {{kRoot, "large"}, tree.large},
                                  {{tree.small, "0"}, tree.file}};
  for (int file = 0; file < 3000; ++file) {
    const Place place{tree.big, std::to_string(file)};
    truth[place] = site.filesystem.at(place);
  }
  const auto isNoted = [&](const Place& place, ObjectId id) {
    // What has lost its name is listed by its id.
    return std::ranges::any_of(rows.notes, [&](const Note& note) {
      return note.place == place || note.id == id || note.place.name == "~" + formatId(id);
    });
  };
  for (const auto& [place, row] : rows.names)
    EXPECT_TRUE((truth.contains(place) && truth.at(place) == row.id) || isNoted(place, row.id)) << place.name;
  for (const auto& [place, id] : truth)
    EXPECT_TRUE(rows.names.contains(place) || isNoted(place, id) || isNoted(place, place.parent)) << place.name;
}

// How a run ends that is tampered with before every seal. It publishes a sound snapshot or none.
std::string refusal(MemorySite& site, const Tree& tree, const Tamper& tamper) {
  const size_t snapshots = site.repository.snapshots().size();
  try {
    const Oracle oracle(site.filesystem);
    const SnapshotInfo info = TamperedProgram(*site.store, tree, tamper, UINT32_MAX).run(site);
    EXPECT_EQ(oracle.check(site.repository, info), "");
    EXPECT_GE(info.files, 3001);
    expectNoSilentError(site, tree, info);
    return fmt::format("{}: {}", verdictName(info.verdict), site.repository.load(info).facts.rescan_reason);
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kDamaged);
    EXPECT_EQ(site.repository.snapshots().size(), snapshots);
    return fmt::format("refused: {}", error.what());
  }
}

// In a full run, and in an incremental one. A sound night follows each.
void expectRefused(const char* why, const Tamper& tamper, const char* end = "partial") {
  onSite(1, {.page_entries = 4096, .width = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    Tree tree{makeFiles(filesystem, {kRoot, "big"}, 3000), makeFiles(filesystem, {kRoot, "small"}, 1)};
    tree.file = filesystem.at({tree.small, "0"});
    tree.large = filesystem.make({kRoot, "large"}, FileType::kRegular, true);
    for (int night = 0; night < 2; ++night) {
      EXPECT_THAT(refusal(site, tree, tamper), testing::AllOf(testing::StartsWith(end), HasSubstr(why)));
      backUp(site);
    }
    // What goes wrong only once costs a walk.
    for (const bool full : {false, true}) {
      site.parameters.full = full;
      const Oracle oracle(filesystem);
      const SnapshotInfo info = TamperedProgram(*site.store, tree, tamper, 1).run(site);
      EXPECT_EQ(oracle.check(site.repository, info), "");
      EXPECT_EQ(info.files, 3002);
    }
  });
}

Bytes secondKeyFrom(TableReader& objects, const Bytes& from) {
  Cursor rows = objects.scan({from});
  rows.next();
  return Bytes(rows.row()->key);
}

TEST(Audit, AcceptsAnUntouchedRun) {
  expectRefused("", [](const Tree&, TableReader&, auto&) {}, "complete");
}

TEST(Audit, RefusesADirectoryWithARangeRemoved) {
  expectRefused("has a gap in its listing", [](const Tree& tree, TableReader& objects, auto& rows) {
    // A rescan that finds no new name leaves just one.
    const Bytes second = secondKeyFrom(objects, listedKey(tree.big, 0, 0));
    rows[kObjectsTable].add(erased(keyId(second) == tree.big ? second : listedKey(tree.big, 0, UINT64_MAX)));
  });
}

TEST(Audit, RefusesAFileWithARangeRemoved) {
  expectRefused("lacks part of its contents", [](const Tree& tree, TableReader& objects, auto& rows) {
    rows[kObjectsTable].add(erased(secondKeyFrom(objects, chunkKey(tree.large, 0, 0))));
  });
}

TEST(Audit, RefusesALostName) {
  expectRefused("do not match", [](const Tree& tree, TableReader&, auto& rows) {
    rows[kNamesTable].add(erased(nameKey(tree.small, "0")));
  });
}

TEST(Audit, RefusesALostRecord) {
  expectRefused("has rows but no record", [](const Tree& tree, TableReader&, auto& rows) {
    rows[kObjectsTable].add(erased(recordKey(tree.file)));
  });
}

TEST(Audit, RefusesAnOrphan) {
  expectRefused("has no name", [](const Tree& tree, TableReader&, auto& rows) {
    rows[kNamesTable].add(erased(nameKey(kRoot, "small")));
    rows[kObjectsTable].add(erased(backlinkKey(tree.small, kRoot, "small")));
  });
}

TEST(Audit, RefusesEntriesOfADirectoryThatIsGone) {
  expectRefused("entries", [](const Tree& tree, TableReader& objects, auto& rows) {
    rows[kNamesTable].add(erased(nameKey(kRoot, "small")));
    for (Cursor own = objects.scan(prefixRange(idKey(tree.small))); own.row(); own.next()) {
      rows[kObjectsTable].add(erased(Bytes(own.row()->key)));
    }
  });
}

void putName(std::map<TableId, RowBuffer>& rows, ObjectId parent, ObjectId directory) {
  rows[kNamesTable].add({nameKey(parent, "loop"), encodeName({directory, FileType::kDirectory}), late_stamp});
  rows[kObjectsTable].add({backlinkKey(directory, parent, "loop"), {}, late_stamp});
}

TEST(Audit, RefusesDirectoriesThatHaveMovedIntoEachOther) {
  expectRefused(
      "the root does not reach",
      [](const Tree& tree, TableReader&, auto& rows) {
        for (const auto& [name, id] : {std::pair("small", tree.small), std::pair("big", tree.big)}) {
          rows[kNamesTable].add(erased(nameKey(kRoot, name)));
          rows[kObjectsTable].add(erased(backlinkKey(id, kRoot, name)));
        }
        putName(rows, tree.small, tree.big);
        putName(rows, tree.big, tree.small);
      },
      "refused");
}

TEST(Audit, RefusesACycleOfNewDirectories) {
  for (const uint64_t length : {1, 2, 50}) {
    expectRefused(
        "the root does not reach",
        [&](const Tree&, TableReader&, auto& rows) {
          for (uint64_t i = 0; i < length; ++i) {
            rows[kObjectsTable].add({recordKey({9, i}), encodeRecord({{.type = FileType::kDirectory}}), late_stamp});
            rows[kObjectsTable].add({listedKey({9, i}, 0, UINT64_MAX), {}, late_stamp});
            putName(rows, {9, (i + 1) % length}, {9, i});
          }
        },
        "refused");
  }
}

// 10,000 directories, ten in each, of which one near the top may hang from its own descendant.
class PeelingProgram : public Program {
 public:
  PeelingProgram(SegmentCache& cache, bool cycle) : cache_(cache), cycle_(cycle) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    if (stages++ == 0) return stage.tasks.push_back({});
    stage.last = !planReach(cache_, stage, 100);
  }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    struct Peeler : Worker {
      Peeler(SegmentCache& cache, const Stage& stage, bool cycle) : reach(cache, stage.tables), cycle(cycle) {}
      size_t width() const override { return 1; }
      void run(const Task& task, Step& step) override {
        if (Reach::runs(task)) return reach.run(task, step);
        for (uint64_t i = 1; i < 10000; ++i) noteParent(step, {1, i}, {1, cycle && i == 7 ? 7777 : i / 10});
      }
      Reach reach;
      bool cycle;
    };
    return std::make_unique<Peeler>(cache_, stage, cycle_);
  }

  int stages = 0;

 private:
  SegmentCache& cache_;
  bool cycle_;
};

TEST(Audit, PeelingKeepsACycleAndMakesNone) {
  for (const bool cycle : {false, true}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem&) {
      SegmentCache cache(*site.store, site.repository.sealer());
      Services services{randomName(), site.repository.sealer(), cache};
      PeelingProgram program(cache, cycle);
      EXPECT_EQ(counter(runLocally(program, {}, services, *site.store).counters, kCutOffCounter) > 0, cycle);
      EXPECT_GT(program.stages, 4);
    });
  }
}

TEST(Audit, RefusesADoubledFile) {
  expectRefused("has too many names", [](const Tree& tree, TableReader&, auto& rows) {
    rows[kNamesTable].add({nameKey(kRoot, "twin"), encodeName({tree.file, FileType::kRegular}), late_stamp});
    rows[kObjectsTable].add({backlinkKey(tree.file, kRoot, "twin"), {}, late_stamp});
  });
}

}  // namespace
}  // namespace sheaf
