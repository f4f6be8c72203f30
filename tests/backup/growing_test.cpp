// One file that a program writes to while it is saved, night after night.

#include "backup/fixture.h"

namespace sheaf {
namespace {

// A file is a row of cells, two to a chunk. Each is a hole but for its last eight bytes; a zero is all hole.
using Cells = std::vector<uint64_t>;
constexpr uint64_t kCellBytes = kChunkBytes / 2;
constexpr ObjectId kFile{1, 9};

enum class Writer : uint8_t { kStill, kAppend, kAppendWithHeader, kOverwrite, kTruncate, kFillHoles, kBurst };
constexpr uint64_t kWriters = 7;

class LiveFile {
 public:
  explicit LiveFile(uint64_t seed) : random(seed) {
    for (uint64_t count = 1 + random() % 15; count > 0; --count) cells.push_back(random() % 4 == 0 ? 0 : ++last_value_);
  }

  void write(Writer how) {
    const auto hole = std::ranges::find(cells, 0);
    if (how == Writer::kStill) return;
    if (how == Writer::kOverwrite && !cells.empty() && random() % 2 == 0) {
      cells[random() % cells.size()] = ++last_value_;
    } else if (how == Writer::kTruncate && random() % 5 == 0) {
      cells.resize(random() % (cells.size() + 1));
    } else if (how == Writer::kFillHoles && hole != cells.end() && random() % 2 == 0) {
      *hole = ++last_value_;
    } else {
      if (how == Writer::kFillHoles) cells.resize(cells.size() + random() % 5);
      for (uint64_t count = how == Writer::kBurst ? 4 : 1; count > 0; --count) cells.push_back(++last_value_);
    }
    changed();
    if (how != Writer::kAppendWithHeader) return;
    cells[0] = ++last_value_;
    changed();
  }

  // Between any two things that a reader learns.
  void pause() {
    yield();
    if (writes_left > 0 && random() % 100 < percent) {
      --writes_left;
      write(writer);
    }
  }

  std::mt19937_64 random;
  Cells cells;
  uint64_t version = 1;
  Writer writer = Writer::kStill;
  uint64_t percent = 0;
  uint64_t writes_left = 0;
  bool changes_hands = false;  // with each version
  Duration asked_pause{};
  int64_t mtime_ahead = 0;
  std::set<Cells> states;                 // tonight's
  std::map<uint64_t, uint64_t> readings;  // of each cell, tonight

 private:
  void changed() {
    ++version;
    states.insert(cells);
  }

  uint64_t last_value_ = 0;
};

class OneFileSource final : public Source {
 public:
  explicit OneFileSource(LiveFile& file) : file_(file) {}

  const SourceInfo& info() const override { return info_; }
  ChangeLog* changeLog() override { return nullptr; }
  uint64_t operations() const override { return 0; }
  Throttle& throttle() override { return throttle_; }

  Outcome openDirectory(const Handle& /*handle*/, std::unique_ptr<Directory>& directory) override {
    directory = std::make_unique<Root>(*this);
    return {};
  }

  Outcome capture(const Handle& handle, FileType /*type*/, const CaptureRequest& request, Capture& capture) override {
    capture = {.handle = handle, .attributes = {.type = FileType::kDirectory}};
    if (handle.id == kRoot) return {};
    file_.pause();
    const uint64_t size = file_.cells.size() * kCellBytes;
    capture.attributes = {.type = FileType::kRegular, .size = size, .mtime = wallClock()};
    capture.attributes.mtime.seconds += file_.mtime_ahead;
    capture.version = file_.version;
    capture.pause = file_.asked_pause;
    capture.needs_second_read = file_.asked_pause > 0s;
    if (file_.changes_hands) {
      capture.attributes.uid = capture.attributes.gid = capture.attributes.mode = file_.version;
      capture.attributes.xattrs = {{"user.version", std::to_string(file_.version)}};
      if (file_.version == 1) capture.attributes.xattrs = {{"trusted.hidden later", ""}};
      if (file_.version > 1) capture.lacks = EOVERFLOW;
    }
    if (request.read_limit == 0 || size > request.read_limit || request.known_version == file_.version) return {};
    uint64_t next_data = 0;
    const Outcome outcome = read(handle, capture.version, {0, size}, capture.contents.emplace(), next_data);
    if (!outcome.ok()) capture.contents.reset();
    return outcome;
  }

  Outcome read(const Handle& /*handle*/, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override {
    contents = {};
    uint64_t cell = range.offset / kCellBytes;
    if (version && version != file_.version) return {Outcome::kBusy};
    for (; cell < (range.offset + range.size) / kCellBytes; ++cell) {
      file_.pause();
      if (cell >= file_.cells.size() || (version && version != file_.version)) return {Outcome::kBusy};
      if (file_.cells[cell] == 0) continue;
      contents.spans.push_back({(cell + 1) * kCellBytes - 8, 8});
      Bytes word;
      Encoder(word).fixed64(file_.cells[cell]);
      contents.bytes += word;
    }
    for (const Span& span : contents.spans) ++file_.readings[span.offset / kCellBytes];
    while (cell < file_.cells.size() && file_.cells[cell] == 0) ++cell;
    next_data = cell * kCellBytes;
    return {};
  }

 private:
  class Root final : public Directory {
   public:
    explicit Root(Source& source) : source_(source) {}
    Cookies cookies() const override { return {}; }
    Outcome list(uint64_t /*cookie*/, size_t /*most*/, DirectoryPage& page) override {
      page = {.entries = {{"file", FileType::kRegular, kFile, 1}}};
      return {};
    }
    Outcome lookUp(ByteView /*name*/, Handle& handle, FileType& type) override {
      handle = {kFile};
      type = FileType::kRegular;
      return {};
    }
    Outcome capture(const DirectoryEntry& /*entry*/, const CaptureRequest& request, Capture& capture) override {
      return source_.capture({kFile}, FileType::kRegular, request, capture);
    }

   private:
    Source& source_;
  };

  LiveFile& file_;
  SourceInfo info_{
      .identity = "memory", .root = {kRoot}, .trust = {Trust::Ids::kOpenable, Trust::Versions::kExact}, .width = 64};
  Throttle throttle_;
};

Cells storedCells(const SnapshotRows& rows) {
  Cells cells(rows.records.at(kFile).attributes.size / kCellBytes);
  if (!rows.contents.contains(kFile)) return cells;
  Decoder values(rows.contents.at(kFile).bytes);
  for (const Span& span : rows.contents.at(kFile).spans) cells.at(span.offset / kCellBytes) = values.fixed64();
  return cells;
}

struct Tally {
  uint64_t whole = 0;
  uint64_t prefixes = 0;
  uint64_t skipped = 0;
};

void checkNight(const LiveFile& file, size_t size_at_dusk, const SnapshotRows& rows, Tally& tally) {
  const ObjectRecord& record = rows.records.at(kFile);
  const bool only_appended =
      file.writer == Writer::kStill || file.writer == Writer::kAppend || file.writer == Writer::kBurst;
  EXPECT_THAT(rows.with_unused_chunks, testing::IsEmpty());
  if (record.old || record.data == ObjectRecord::kMissing) {
    EXPECT_FALSE(only_appended);
    EXPECT_EQ(std::ranges::count(rows.notes, Note::kBusy, &Note::reason), 1);
    ++tally.skipped;
    return;
  }
  const Cells stored = storedCells(rows);
  const bool prefix = std::ranges::count(rows.notes, Note::kPrefix, &Note::reason) > 0;
  ++(prefix ? tally.prefixes : tally.whole);
  const auto began = [&](const Cells& state) { return std::ranges::mismatch(stored, state).in1 == stored.end(); };
  EXPECT_TRUE(prefix && !only_appended ? std::ranges::any_of(file.states, began) : file.states.contains(stored));
  if (!only_appended) return;
  EXPECT_GE(stored.size(), size_at_dusk);
  for (const auto& [cell, count] : file.readings) {
    // An old hole that was filled by day costs the attempt, and so one more reading.
    if (cell >= 2 && cell + 2 < size_at_dusk)
      EXPECT_LE(count, file.writer == Writer::kStill ? 2 : 3) << "cell " << cell;
  }
}

SnapshotRows night(MemorySite& site, LiveFile& file) {
  file.states = {file.cells};
  file.readings.clear();
  site.make_source = [&file](MemoryFilesystem&) { return std::make_unique<OneFileSource>(file); };
  const SnapshotInfo info = site.backUp().info;
  EXPECT_EQ(info.verdict, Verdict::kComplete);
  return {site.repository, info};
}

TEST(Growing, WhatIsSavedWasOnceTheFileAndWhatIsOnlyAppendedToIsSaved) {
  const char* wanted = std::getenv("SHEAF_SEEDS");
  Tally tally;
  for (uint64_t seed = 0; seed < (wanted ? std::stoull(wanted) : 150) && !HasFailure(); ++seed) {
    onSite(seed, {.logged = false}, [&](MemorySite& site, MemoryFilesystem&) {
      LiveFile file(seed);
      for (int number = 0; number < 3; ++number) {
        file.writer = static_cast<Writer>(file.random() % kWriters);
        file.percent = std::array{3, 10, 30, 60, 100}[file.random() % 5];
        file.writes_left = 80;
        SCOPED_TRACE(testing::Message() << "night " << number << ", writer " << static_cast<int>(file.writer));
        const size_t size = file.cells.size();
        checkNight(file, size, night(site, file), tally);
        file.write(Writer::kAppend);
        file.cells.resize(std::min<size_t>(file.cells.size(), 30));
        for (uint64_t left = file.random() % 4; left > 0; --left)
          file.write(static_cast<Writer>(file.random() % kWriters));
      }
    });
  }
  EXPECT_GT(tally.whole, 0);
  EXPECT_GT(tally.prefixes, 0);
  EXPECT_GT(tally.skipped, 0);
}

TEST(Growing, TheOwnerAndTheModeAreThoseOfTheVersionThatIsSaved) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem&) {
    LiveFile file(1);
    file.changes_hands = true;
    file.writer = Writer::kAppend;
    file.percent = 60;
    file.writes_left = 80;
    const SnapshotRows rows = night(site, file);
    const ObjectRecord& record = rows.records.at(kFile);
    const Attributes& saved = record.attributes;
    EXPECT_THAT((std::array{saved.uid, saved.gid, saved.mode}), testing::Each(record.version));
    EXPECT_EQ(saved.xattrs,
              (std::vector<Xattr>{{"trusted.hidden later", ""}, {"user.version", std::to_string(record.version)}}));
    EXPECT_EQ(std::ranges::count(rows.notes, Note::kLacksAttributes, &Note::reason), 1);
  });
}

TEST(Growing, ALaterNightReadsTheOldPartOnce) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem&) {
    LiveFile file(1);
    for (int cells = 0; cells < 40; ++cells) file.write(Writer::kAppend);
    file.writer = Writer::kAppend;
    file.percent = 10;
    file.writes_left = 80;
    const size_t saved = storedCells(night(site, file)).size();
    EXPECT_EQ(file.readings[30], 2);
    file.write(Writer::kBurst);
    EXPECT_GT(storedCells(night(site, file)).size(), saved);
    EXPECT_EQ(file.readings[30], 1);
  });
}

TEST(Growing, AFileThatHasGrownGetsThePauseThatItsSourceAsksFor) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem&) {
    LiveFile file(1);
    for (int cells = 0; cells < 10; ++cells) file.write(Writer::kAppend);
    night(site, file);
    file.write(Writer::kAppend);
    file.asked_pause = 1min;
    const Instant began = now();
    night(site, file);
    EXPECT_GE(now() - began, 1min);
  });
}

TEST(Growing, AFileThatIsDatedInTheFutureIsNotTakenForOneThatGrows) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem&) {
    LiveFile file(1);
    file.cells.assign(10, 1);
    night(site, file);
    file.write(Writer::kAppend);
    file.mtime_ahead = 86400;
    night(site, file);
    EXPECT_THAT(file.readings, testing::Each(testing::Pair(testing::_, 1)));
  });
}

}  // namespace
}  // namespace sheaf
