// Merges put rows of earlier nights into a run's own segments. What reads only those segments must pass them over.

#include "backup/lister.h"
#include "backup/run/tasks.h"
#include "backup/watch.h"
#include "table/buffered_sink.h"

namespace sheaf {
namespace {

// Before each stage up to the seal, all rows of one table come to lie beside one of tonight's.
class MergingProgram : public ForwardingProgram {
 public:
  MergingProgram(MemorySite& site, TableId table) : store_(*site.store), table_(table) {}

  void advance(Stage& stage) override {
    const bool has_begun = !stage.state.empty();
    if (has_begun && !decode<BackupState>(stage.state).cursor.row.starts_with("seal") && !stage.last) merge(stage);
    backup->advance(stage);
    if (!has_begun || !task) return;
    stage.tasks.push_back(*std::exchange(task, {}));
    backdates = false;  // what it writes must stand
  }

  bool backdates = false;  // the rows, to the last night
  // These are added once.
  std::optional<Note> note;
  std::optional<Task> task;

 private:
  void merge(Stage& stage) {
    const uint64_t last_night = decode<BackupState>(stage.state).base_stamp;
    RowBuffer merged;
    const auto add = [&](Row row) {
      if (backdates) row.stamp = std::min(row.stamp, last_night);
      merged.add(row);
    };
    TableReader table(services->cache, stage.tables[table_]);
    for (Cursor rows = table.scan({}, Deletions::kShow); rows.row(); rows.next()) add(*rows.row());
    if (const auto added = std::exchange(note, {})) add({noteKey(*added), encode(*added), last_night + 1});
    merged.add({recordKey({kRoot.high, UINT32_MAX}), {}, last_night + 1, /*deleted=*/true});
    BufferedSink sink(services->run);
    stage.tables.erase(table_);
    addTables(stage.tables, {{table_, merged.drain(services->sealer, sink)}});
    sink.storeIn(store_);
  }

  Store& store_;
  TableId table_;
};

TEST(MergedRows, AnOldRecordDoesNotHideThatAFileHasLostALink) {
  onSite(1, kMount, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "a"}, 1), "0"});
    const Place link{makeFiles(filesystem, {kRoot, "b"}, 0), "link"};
    filesystem.link(file, link);
    sleepFor(1h);
    follow(site, "");
    filesystem.write(file);
    filesystem.remove(link);
    listNext(site, "look b/link\n");
    expectExact(site, MergingProgram(site, kObjectsTable).run(site));
  });
}

// With notes that are tonight's, to show that the scene comes to their reader, and with the same as old ones.
class MergedNotes : public testing::TestWithParam<bool> {
 protected:
  static bool areOld() { return GetParam(); }

  static void afterANight(const std::function<void(MemorySite&, ObjectId, MergingProgram&)>& scene) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 1);
      sleepFor(1h);
      site.backUp();
      MergingProgram program(site, kNotesTable);
      program.backdates = areOld();
      scene(site, directory, program);
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Ages, MergedNotes, testing::Bool());

TEST_P(MergedNotes, OnlyTonightsGiveAFileTheCopyOfItsPath) {
  afterANight([](MemorySite& site, ObjectId directory, MergingProgram& program) {
    saveByRename(site.filesystem, {directory, "0"});
    const ObjectId file = site.filesystem.at({directory, "0"});
    site.filesystem.failing = [&](ObjectId id) { return id == file; };
    EXPECT_EQ(SnapshotRows(site.repository, program.run(site)).contents.contains(file), !areOld());
  });
}

TEST_P(MergedNotes, OnlyTonightsMakeADirectoryAnHeir) {
  afterANight([](MemorySite& site, ObjectId /*directory*/, MergingProgram& program) {
    site.filesystem.rename({kRoot, "a"}, {MemoryFilesystem::kTop, "gone"});
    const ObjectId heir = makeFiles(site.filesystem, {kRoot, "a"}, 0);
    site.filesystem.failing = [&](ObjectId id) { return id == heir; };
    EXPECT_EQ(SnapshotRows(site.repository, program.run(site)).names.contains({heir, "0"}), !areOld());
  });
}

TEST_P(MergedNotes, OnlyANameThatSlippedTonightCostsALookItsProof) {
  afterANight([](MemorySite& site, ObjectId directory, MergingProgram& program) {
    program.note = Note{.reason = Note::kSlipped, .place = {directory, "other"}};
    program.task = makeTask(BackupTask::kFindSlipped, KeyRange{});
    EXPECT_EQ(program.run(site).unproved, areOld() ? 0 : 1);
  });
}

}  // namespace
}  // namespace sheaf
