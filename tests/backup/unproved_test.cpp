// Nights that are partial though nothing has failed.

#include "backup/fixture.h"

namespace sheaf {
namespace {

// Writes the notes in the run's first step.
class Noting : public ForwardingProgram {
 public:
  explicit Noting(std::vector<Note> notes) : notes_(std::move(notes)) {}

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    struct Adding : Worker {
      void run(const Task& task, Step& step) override {
        for (const Note& note : std::exchange(*notes, {})) putNote(step, note);
        inner->run(task, step);
      }
      size_t width() const override { return inner->width(); }
      void flush(Step& step) override { inner->flush(step); }
      std::vector<Note>* notes = nullptr;
      std::unique_ptr<Worker> inner;
    };
    auto worker = std::make_unique<Adding>();
    worker->notes = &notes_;
    worker->inner = backup->makeWorker(stage, sink);
    return worker;
  }

 private:
  std::vector<Note> notes_;
};

TEST(Unproved, OutlivesItsDirectoryButNotItsNight) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId still_changing = makeFiles(filesystem, {kRoot, "a"}, 2);
    const SnapshotInfo info = Noting({{.reason = Note::kUnproved, .id = still_changing},
                                      {.reason = Note::kUnproved, .id = {9, 1}},
                                      {.reason = Note::kUnproved, .id = {9, 2}}})
                                  .run(site);
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(std::tuple(info.unproved, info.errors, info.skipped), std::tuple(2, 0, 0));
    EXPECT_TRUE(info.isErrorFree());
    std::set<ObjectId> listed;
    for (const Note& note : SnapshotRows(site.repository, info).notes) listed.insert(note.id);
    EXPECT_EQ(listed, (std::set{kRoot, still_changing}));
    EXPECT_EQ(backUp(site).info.unproved, 0);
  });
}

TEST(OutOfReach, IsAFileWhoseLeaseIsNeverGivenUp) {
  onSite(2, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.leased.insert(filesystem.make({kRoot, "share"}, FileType::kRegular));
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(std::tuple(info.verdict, info.out_of_reach, info.errors), std::tuple(Verdict::kPartial, 1, 0));
    filesystem.leased.clear();
    backUp(site);
  });
}

TEST(OutOfReach, MakesEachNightPartialUntilItIsRead) {
  for (const bool logged : {false, true}) {
    onSite(2, {.logged = logged}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      filesystem.on_tape.insert(filesystem.make({kRoot, "stub"}, FileType::kRegular));
      for (int night = 0; night < 2; ++night) {
        const SnapshotInfo info = site.backUp().info;
        EXPECT_EQ(info.verdict, Verdict::kPartial);
        EXPECT_EQ(std::tuple(info.out_of_reach, info.errors), std::tuple(1, 0));
      }
      filesystem.on_tape.clear();
      backUp(site);
    });
  }
}

}  // namespace
}  // namespace sheaf
