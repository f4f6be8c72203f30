// Whichever read of the repository fails, a restore says no less than without that.

#include "support/failing_reads.h"

#include "repository/sealed_object.h"
#include "restore/scene.h"

namespace sheaf {
namespace {

void withEachReadFailing(Scene& scene, const std::vector<Bytes>& paths, const std::function<void()>& judge) {
  WatchedStore store;
  for (const std::string& key : listKeys(*scene.site.store, "")) store.put(key, scene.site.store->get(key));
  const auto attempt = [&] {
    Repository repository(store, *scene.site.ledger, testKey());
    scene.repository = &repository;
    scene.target = std::make_shared<MemoryTarget>();
    scene.restore(paths);
    judge();
  };
  EXPECT_GE(failEachRead(store, attempt), 8);
}

ObjectId makeTree(Scene& scene) {
  const ObjectId directory = scene.make(kRoot, "directory", FileType::kDirectory);
  const ObjectId file = scene.make(directory, "file");
  scene.site.filesystem.link(file, {directory, "link"});
  scene.make(directory, "large", FileType::kRegular, /*large=*/true);
  return file;
}

TEST(FailingReads, ARestoreWithoutARemarkIsWhole) {
  for (const std::vector<Bytes>& paths : {std::vector<Bytes>(), {"directory"}}) {
    simulate([&] {
      const SmallTables small({.segment_bytes = 1, .list_length = 4});
      Scene scene;
      makeTree(scene);
      scene.backUp();
      const ObjectId saved = scene.site.filesystem.find(kRoot)->children.at("directory");
      withEachReadFailing(scene, paths, [&] {
        scene.twins.clear();
        if (isComplete({}, scene.counters)) scene.expectEqual(saved, scene.idOf({"directory"}));
      });
    });
  }
}

TEST(FailingReads, HideNothingThatOnlyANoteTells) {
  for (const bool on_file : {false, true}) {
    simulate([&] {
      const SmallTables small({.segment_bytes = 1, .list_length = 4});
      Scene scene;
      const ObjectId file = makeTree(scene);
      scene.backUp();
      const Note note = on_file ? Note{.reason = Note::kLacksAttributes, .id = file}
                                : Note{.reason = Note::kLookupFailed, .place = {kRoot, "unread"}};
      Repository& repository = scene.site.repository;
      Snapshot lacking = repository.load(scene.info);
      BufferedSink sink(lacking.info.id = randomName());
      SegmentWriter writer(repository.sealer(), sink);
      writer.add({.key = noteKey(note), .value = encode(note)});
      lacking.tables[kNotesTable] = writer.finish();
      sink.storeIn(repository.store());
      ++lacking.info.sequence;
      repository.publish(scene.info = repository.stageManifest(lacking));
      withEachReadFailing(scene, {}, [&] { EXPECT_FALSE(isComplete({}, scene.counters)); });
    });
  }
}

}  // namespace
}  // namespace sheaf
