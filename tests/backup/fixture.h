#pragma once

#include <gmock/gmock.h>

#include <ranges>

#include "base/driver.h"
#include "engine/local.h"
#include "support/memory_site.h"
#include "support/mounted_source.h"
#include "support/night_digest.h"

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

// SHEAF_SEEDS asks for a longer search, from SHEAF_FIRST_SEED on.
inline std::ranges::iota_view<uint64_t, uint64_t> seeds(uint64_t usual) {
  const auto number = [](const char* name, uint64_t otherwise) {
    const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::stoull(text) : otherwise;
  };
  const uint64_t first = number("SHEAF_FIRST_SEED", 0);
  return {first, first + number("SHEAF_SEEDS", usual)};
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
    const Stage last = runLocally(*this, {}, own, *site.store);
    printNightDigest(site.repository, last);
    return decode<BackupState>(last.state).result;
  }

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override { backup->advance(stage); }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return backup->makeWorker(stage, sink);
  }
  void conclude(const Stage& last) override { backup->conclude(last); }
  void tidy(const Stage& last) override { backup->tidy(last); }

 protected:
  // During run().
  Services* services = nullptr;
  Program* backup = nullptr;
};

inline void mount(MemorySite& site, Trust::Ids ids) {
  site.make_source = [ids](MemoryFilesystem& filesystem) { return makeMountedSource(filesystem, ids); };
}

// The same source, as it describes itself otherwise.
inline void describeAs(MemorySite& site, const std::function<void(SourceInfo&)>& change) {
  site.make_source = [change](MemoryFilesystem& filesystem) {
    std::unique_ptr<Source> source = makeMemorySource(filesystem);
    change(const_cast<SourceInfo&>(source->info()));
    return source;
  };
}

// Calls `act` once, before the first stage of that row.
inline void beforeRow(MemorySite& site, std::string_view row, std::function<void()> act) {
  site.before_stage = [row, act = std::move(act)](const Stage& stage) mutable {
    if (decode<BackupState>(stage.state).cursor.row.starts_with(row) && act) std::exchange(act, {})();
  };
}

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
