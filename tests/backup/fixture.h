#pragma once

#include <gmock/gmock.h>

#include "base/driver.h"
#include "engine/local.h"
#include "support/memory_site.h"

namespace sheaf {

constexpr ObjectId kRoot = MemoryFilesystem::kRoot;

// Runs `body` on a site of its own, on a simulated clock.
inline void onSite(uint64_t seed, const MemoryFilesystem::Options& options,
                   const std::function<void(MemorySite&, MemoryFilesystem&)>& body) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  runFibers(*makeVirtualDriver(seed), [&] {
    MemorySite site(seed, options);
    EXPECT_NO_THROW(body(site, site.filesystem));
  });
}

// A run that keeps every promise.
inline MemorySite::Night backUp(MemorySite& site, Verdict verdict = Verdict::kComplete) {
  MemorySite::Night night = site.backUp();
  EXPECT_EQ(night.broken, "");
  EXPECT_EQ(night.info.verdict, verdict);
  return night;
}

// Stands between the engine and a backup, for a test to override one call.
class ForwardingProgram : public Program {
 public:
  SnapshotInfo run(MemorySite& site) {
    const std::unique_ptr<Source> source = makeMemorySource(site.filesystem);
    SegmentCache cache(*site.store, site.repository.sealer());
    Services own{randomName(), site.repository.sealer(), cache};
    const std::unique_ptr<Program> program = makeBackup(site.repository, *source, site.parameters, own);
    services = &own;
    backup = program.get();
    return decode<BackupState>(runLocally(*this, {}, own, *site.store).state).result;
  }

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override { backup->advance(stage); }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return backup->makeWorker(stage, sink);
  }
  void conclude(const Stage& last) override { backup->conclude(last); }

 protected:
  // During run().
  Services* services = nullptr;
  Program* backup = nullptr;
};

inline void change(MemoryFilesystem& filesystem, const ChurnMix& mix, int times) {
  while (times-- > 0) filesystem.change(mix);
}

// A directory of that many files, named by their numbers.
inline ObjectId makeFiles(MemoryFilesystem& filesystem, const Place& place, int files, size_t name_bytes = 0) {
  const ObjectId directory = filesystem.make(place, FileType::kDirectory);
  for (int file = 0; file < files; ++file) {
    filesystem.make({directory, fmt::format("{:0{}}", file, std::max<size_t>(name_bytes, 1))}, FileType::kRegular);
  }
  return directory;
}

inline std::vector<Note::Reason> reasons(MemorySite& site, const MemorySite::Night& night) {
  std::vector<Note::Reason> found;
  for (const Note& note : SnapshotRows(site.repository, night.info).notes) found.push_back(note.reason);
  return found;
}

}  // namespace sheaf
