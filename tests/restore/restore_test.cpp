#include "repository/content_digest.h"
#include "repository/contents.h"
#include "restore/scene.h"

namespace sheaf {
namespace {

TEST(Restore, EqualsTheSourceAfterSeveralNightsThoughTasksRunTwice) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(
        [&] {
          Scene scene(seed, {.names = 8, .large_share = 0.1, .page_entries = 8});
          for (const ChurnMix& mix : {kGrowingMix, kEvenMix, kEvenMix}) {
            for (int i = 0; i < 80; ++i) scene.site.filesystem.change(mix);
            scene.backUp();
          }
          scene.restore();
          scene.expectEqual();
          EXPECT_THAT(scene.remarks, IsEmpty());
          EXPECT_EQ(counter(scene.counters, "files"), scene.info.files);
          EXPECT_EQ(counter(scene.counters, "directories"), scene.info.directories);
        },
        seed);
  }
}

TEST(Restore, InOrderEqualsTheSourceHoweverThePathsOverlap) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(
        [&] {
          Scene scene(seed, {.names = 8, .large_share = 0.1, .page_entries = 8});
          MemoryFilesystem& filesystem = scene.site.filesystem;
          const ObjectId first = scene.make(kRoot, "first", FileType::kDirectory);
          filesystem.link(scene.make(first, "linked"), {kRoot, "again"});
          for (int i = 0; i < 120; ++i) filesystem.change(kGrowingMix);
          scene.backUp();
          for (int i = 0; i < 4; ++i) {
            Bytes path;
            for (const auto* at = filesystem.find(kRoot);
                 !at->children.empty() && (path.empty() || randomNumber() % 2 == 0);) {
              const auto& [name, id] =
                  *std::next(at->children.begin(), static_cast<long>(randomNumber() % at->children.size()));
              path = joinPath(path, name);
              at = filesystem.find(id);
            }
            if (!path.empty()) scene.wishes.order.push_back(path);
          }
          scene.restore();
          scene.expectEqual();
          EXPECT_THAT(scene.remarks, IsEmpty());
          EXPECT_EQ(counter(scene.counters, "files"), scene.info.files);
          EXPECT_EQ(counter(scene.counters, "directories"), scene.info.directories);
        },
        seed);
  }
}

TEST(Restore, LargeDirectoriesAndLinkGroupsSpanBatches) {
  simulate([] {
    Scene scene;
    const ObjectId linked = scene.make(kRoot, "linked");
    for (int i = 0; i < 17000; ++i) {
      scene.make(kRoot, fmt::format("file{}", i));
      scene.site.filesystem.link(linked, {kRoot, fmt::format("link{}", i)});
    }
    scene.backUp();
    scene.restore();
    scene.expectEqual();
    EXPECT_EQ(counter(scene.counters, "files"), 34001);
  });
}

TEST(Restore, WideAndDeepTreesGoLevelByLevel) {
  simulate([] {
    Scene scene;
    std::vector<Bytes> leaves;
    for (int i = 0; i < 300; ++i) {
      Bytes path = fmt::format("d{}", i);
      ObjectId directory = scene.make(kRoot, path, FileType::kDirectory);
      for (int depth = 0; depth < 28; ++depth) {
        directory = scene.make(directory, "d", FileType::kDirectory);
        path += "/d";
      }
      scene.make(directory, "leaf");
      leaves.push_back(path + "/leaf");
    }
    scene.backUp();
    scene.restore();
    scene.expectEqual();

    scene.target = std::make_shared<MemoryTarget>();
    leaves.emplace_back("d7/d/d/typo/d");
    scene.restore(leaves);
    scene.expectEqual();
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kNotFound, "d7/d/d/typo/d")));
    EXPECT_EQ(counter(scene.counters, "directories"), 300 * 29);
  });
}

TEST(Restore, SelectsPathsOnceHoweverTheyOverlap) {
  simulate([] {
    Scene scene;
    for (const char* name : {"a", "b", "c"}) {
      const ObjectId directory = scene.make(kRoot, name, FileType::kDirectory);
      scene.make(directory, "x");
      scene.make(directory, "y");
    }
    scene.backUp();
    scene.restore({"a/x", "/a/", "a/y", "./b/y", "b/y", "c/z", "c/x/below"});
    EXPECT_THAT(scene.namesIn(), ElementsAre("a", "b"));
    EXPECT_THAT(scene.namesIn({"a"}), ElementsAre("x", "y"));
    EXPECT_THAT(scene.namesIn({"b"}), ElementsAre("y"));
    EXPECT_THAT(scene.remarks,
                ElementsAre(Pair(RestoreRemark::kNotFound, "c/x/below"), Pair(RestoreRemark::kNotFound, "c/z")));
    EXPECT_EQ(counter(scene.counters, "files"), 3);
  });
}

TEST(Restore, OtherNamesGetTheContentsWhereTheFirstIsTaken) {
  for (const bool large : {false, true}) {
    simulate([&] {
      Scene scene;
      const ObjectId file = scene.make(kRoot, "a", FileType::kRegular, large);
      scene.site.filesystem.link(file, {kRoot, "b"});
      scene.site.filesystem.link(file, {kRoot, "c"});
      scene.backUp();
      MemoryTarget::Object& root = scene.at({});
      root.attributes = scene.site.filesystem.find(kRoot)->attributes;
      const auto& names = root.children;
      const ObjectId other = scene.target->add(MemoryTarget::kRoot, "a", {{.type = FileType::kFifo}});
      scene.restore();
      EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kKept, "a")));
      EXPECT_EQ(names.at("a"), other);
      EXPECT_EQ(counter(scene.counters, "files"), 2);
      scene.expectEqual(file, names.at("b"));
      scene.expectEqual(file, names.at("c"));
    });
  }
}

TEST(Restore, LostContentsLeaveNoNameAndTheRestRestores) {
  simulate([] {
    Scene scene;
    scene.make(kRoot, "large", FileType::kRegular, true);
    scene.site.filesystem.link(scene.make(kRoot, "small"), {kRoot, "twin"});
    scene.backUp();
    std::vector<std::string> packs;
    scene.site.store->list("packs/", [&](const Store::Entry& entry) { packs.push_back(entry.key); });
    scene.make(kRoot, "sound");
    scene.backUp();
    scene.site.store->remove(packs);
    scene.restore();
    EXPECT_THAT(scene.namesIn(), ElementsAre("sound"));
    EXPECT_THAT(scene.remarks,
                ElementsAre(Pair(RestoreRemark::kDamaged, "large"), Pair(RestoreRemark::kDamaged, "small"),
                            Pair(RestoreRemark::kDamaged, "twin")));
  });
}

// Publishes the snapshot again, with other bytes behind the first piece of each of these files. They authenticate.
void forgeContents(Scene& scene, const std::vector<ObjectId>& files) {
  Repository& repository = scene.site.repository;
  Snapshot forged = repository.load(scene.info);
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, forged);
  forged.info.id = randomName();
  ++forged.info.sequence;
  ++forged.stamp;
  BufferedSink sink(forged.info.id);
  ContentWriter contents(repository.sealer(), sink);
  RowBuffer rows;
  for (const ObjectId id : files) {
    ObjectRecord record = snapshot.requireRecord(id);
    FilePiece piece = nextPiece(snapshot, id, record, 0).value();
    const Buffer saved = ContentReader(repository.store(), repository.sealer()).read(piece.chunk.content);
    piece.chunk.content = contents.add(Bytes(saved.size(), '?'));
    if (record.data == ObjectRecord::kChunked) {
      rows.add({chunkKey(id, record.attempt, piece.offset), encode(piece.chunk), forged.stamp});
    } else {
      record.content = piece.chunk.content;
      record.digest = digestOf(repository.sealer(), record.spans, saved);
      rows.add({recordKey(id), encodeRecord(record), forged.stamp});
    }
  }
  contents.flush();
  addTables(forged.tables, {{kObjectsTable, rows.drain(repository.sealer(), sink)}});
  sink.storeIn(repository.store());
  scene.info = repository.stageManifest(forged);
  repository.publish(scene.info);
}

TEST(Restore, AuthenticBytesThatDoNotMatchTheirDigestGetNoName) {
  simulate([] {
    Scene scene;
    const std::vector files{scene.make(kRoot, "large", FileType::kRegular, true), scene.make(kRoot, "small")};
    scene.make(kRoot, "sound");
    scene.backUp();
    forgeContents(scene, files);
    scene.restore();
    EXPECT_THAT(scene.namesIn(), ElementsAre("sound"));
    EXPECT_THAT(scene.remarks,
                ElementsAre(Pair(RestoreRemark::kDamaged, "large"), Pair(RestoreRemark::kDamaged, "small")));
    for (const auto& [name, cause] : scene.causes) EXPECT_THAT(cause, testing::HasSubstr("digest"));
  });
}

TEST(Restore, AFailedWriteDiscardsTheFileAndAFullTargetStops) {
  simulate([] {
    Scene scene;
    scene.make(kRoot, "large", FileType::kRegular, true);
    scene.backUp();
    scene.target->write_error = EIO;
    scene.restore();
    EXPECT_THAT(scene.namesIn(), IsEmpty());
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kFailed, "large")));
    scene.target->write_error = EDQUOT;
    scene.restore();
    EXPECT_EQ(counter(scene.counters, kOverQuota), 1);
    for (const int error : {ENOSPC, EDQUOT}) {
      scene.target->write_error = error;
      if (error == EDQUOT) scene.wishes.order = {"large"};
      EXPECT_THAT([&] { scene.restore(); }, testing::Throws<Error>(testing::Property(&Error::fault, Fault::kNoSpace)));
    }
  });
}

TEST(Restore, ReportsOldVersionsAndFilesThatWereNeverRead) {
  simulate([] {
    Scene scene;
    const ObjectId old = scene.make(kRoot, "old");
    scene.backUp();
    scene.site.filesystem.write(old);
    const ObjectId never = scene.make(kRoot, "never");
    scene.site.filesystem.failing = [&](ObjectId id) { return id == old || id == never; };
    scene.backUp();
    scene.restore();
    EXPECT_THAT(scene.namesIn(), ElementsAre("old"));
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kMissing, "never"), Pair(RestoreRemark::kOld, "old")));
  });
}

}  // namespace
}  // namespace sheaf
