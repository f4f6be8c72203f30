// Months of rough nights, with `forget`, a class, `prune`, and backups that go on in a copy.

#include <fmt/chrono.h>

#include "backup/night.h"
#include "backup/watch.h"
#include "upkeep/copy/copy.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

const RetentionClass kClass{"long", {"/kept"}, {{0, 0, 0, 0, kUnlimited}}};

std::string monthOf(const SnapshotInfo& info) {
  return fmt::format("{:%Y-%m}", fmt::localtime(info.nightTime().seconds));
}

std::set<std::string> goneBy(const ForgetReport& report) {
  std::set<std::string> ids;
  for (const auto& [info, reasons] : report.decisions) {
    if (reasons.empty()) ids.insert(info.id);
  }
  return ids;
}

std::set<ObjectId> filesOfClass(const SnapshotRows& rows) {
  const auto isInClass = [](const Bytes& path) { return path.starts_with("kept/"); };
  std::set<ObjectId> files;
  for (const auto& [id, contents] : rows.copies()) {
    if (std::ranges::any_of(rows.lost.contains(id) ? rows.lost.at(id).paths : rows.pathsOf(id), isInClass))
      files.insert(rows.originalOf(id));
  }
  return files;
}

class Season {
 public:
  explicit Season(uint64_t seed) : site_(std::make_unique<MemorySite>(seed, kMount)) {
    MemoryFilesystem& filesystem = site_->filesystem;
    for (const char* top : {"kept", "other"}) {
      places_.push_back(makeFiles(filesystem, {kRoot, top}, 0));
      for (int number = 0; number < 3; ++number)
        places_.push_back(makeFiles(filesystem, {places_.back(), fmt::format("{}{}", top, number)}, 2));
    }
    makeFiles(filesystem, {places_.front(), "still"}, 16);
    // No backup ever sees what moves there, and no time shows the move.
    if (seed % 2 == 0) {
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      places_.push_back(makeFiles(filesystem, {closed, "inner"}, 0));
      filesystem.failing = [closed](ObjectId id) { return id == closed; };
    }
    noteClasses({kClass}, site_->parameters.configuration);
    prepare();
  }

  void passDays() {
    sleepFor((1 + draw(9)) * 24h);
    change();
    backUp();
    if (draw(12) == 0) moveToCopy();
    if (draw(3) == 0) return;
    expire();
    if (draw(3) == 0) run(*site_, makePrune, PruneParameters{0});
    expectAllCopies();
  }

  // Once the backups see everything, the policy alone decides.
  void calmDown() {
    site_->filesystem.failing = [](ObjectId) { return false; };
    for (int night = 0; night < 3; ++night) {
      sleepFor(24h);
      note(Night(*site_, {}).run([] {}));
    }
    const ForgetReport report = forget(site_->repository, configured());
    EXPECT_THAT(report.overdue, testing::IsEmpty());
    EXPECT_EQ(std::ranges::count(site_->repository.snapshots(), "", &SnapshotInfo::extract_of), 1);
    expectAllCopies();
  }

 private:
  uint64_t draw(uint64_t choices) { return site_->filesystem.random() % choices; }

  static void run(MemorySite& site, const auto& make, const auto& parameters, const std::string& id = randomName()) {
    SegmentCache cache(*site.store, site.repository.sealer());
    Services services{id, site.repository.sealer(), cache};
    runLocally(*make(site.repository, encode(parameters), services), {}, services, *site.store);
  }

  void prepare() {
    mount(*site_, Ids::kStable);
    Workspace workspace = workspaceOf(site_->repository);
    rebuildRunNames(workspace);
  }

  void change() {
    MemoryFilesystem& filesystem = site_->filesystem;
    const auto any = [&] { return places_[draw(places_.size())]; };
    const ObjectId from = any();
    auto children = filesystem.find(from)->children;
    // So no count of files has a sharp fall.
    children.erase("still");
    if (children.empty()) return void(filesystem.make({from, randomName()}, FileType::kRegular));
    const auto& [name, id] = *std::next(children.begin(), static_cast<int>(draw(children.size())));
    if (draw(4) == 0 && filesystem.find(id)->attributes.type == FileType::kRegular)
      return filesystem.remove({from, name});
    filesystem.rename({from, name}, {any(), randomName()});
  }

  void backUp() {
    const uint64_t calls = draw(3) == 0 && !saved_.empty() ? 10 + draw(60) : UINT64_MAX;
    const bool is_still_changing = draw(8) != 0;
    note(Night(*site_, {calls, calls}).run([&] {
      if (is_still_changing) site_->filesystem.chgrp(kRoot);
    }));
  }

  void note(const SnapshotInfo& info) {
    const SnapshotRows rows(site_->repository, info);
    for (const auto& [id, contents] : rows.contents) saved_.insert(id);
    month_ = monthOf(info);
    last_[month_] = filesOfClass(rows);
    if (info.verdict != Verdict::kIncomplete) last_whole_[month_] = last_[month_];
  }

  void moveToCopy() {
    const std::unique_ptr<MemorySite> origin = std::exchange(site_, std::make_unique<MemorySite>(0, kMount));
    site_->filesystem = origin->filesystem;
    site_->parameters = origin->parameters;
    prepare();
    Workspace workspace = workspaceOf(site_->repository);
    run(*site_, std::bind_front(makeCopyFrom, std::ref(origin->repository)), CopyParameters{},
        openRun(workspace, kCopyKind, kCopyKind, {}).id);
    abortRun(workspace, kCopyKind);
  }

  ForgetOptions configured() {
    const auto extract = [this](const ExtractParameters& parameters) {
      run(*site_, makeExtract, parameters);
      return true;
    };
    return {.policy = {{1}}, .source = site_->parameters.name, .classes = std::vector{kClass}, .extract = extract};
  }

  void expire() {
    ForgetOptions options = configured();
    switch (draw(6)) {
      case 0:
        options.extract = [](const ExtractParameters&) { return false; };
        return void(forget(site_->repository, options));
      case 1:
        options.extract = [this, make = options.extract, beside = std::make_shared<bool>(true)](const auto& due) {
          if (std::exchange(*beside, false)) {
            sleepFor(20 * 24h);
            backUp();
          }
          return make(due);
        };
        return void(forget(site_->repository, options));
      case 2:
        options.classes.reset();
        break;
      default:
        break;
    }
    options.dry_run = true;
    const ForgetReport planned = forget(site_->repository, options);
    options.dry_run = false;
    EXPECT_THAT(planned.problems, testing::IsEmpty());
    EXPECT_EQ(goneBy(forget(site_->repository, options)), goneBy(planned));
  }

  void expectAllCopies() {
    std::set<ObjectId> copies;
    std::map<std::string, std::set<ObjectId>> by_month;
    for (const SnapshotInfo& info : site_->repository.snapshots()) {
      const SnapshotRows rows(site_->repository, info);
      by_month[monthOf(info)].merge(filesOfClass(rows));
      if (!info.extract_of.empty()) continue;
      for (const auto& [id, contents] : rows.copies()) copies.insert(rows.originalOf(id));
    }
    for (const ObjectId id : saved_)
      EXPECT_TRUE(copies.contains(id) || !site_->filesystem.find(id)) << id.low << " lives, and has no copy";
    for (const auto* wanted : {&last_, &last_whole_}) {
      for (const auto& [month, files] : *wanted)
        EXPECT_TRUE(std::ranges::includes(by_month[month], files)) << "the class lacks files of " << month;
    }
  }

  std::unique_ptr<MemorySite> site_;
  std::vector<ObjectId> places_;
  std::set<ObjectId> saved_;
  std::string month_;
  // The class's files in each month's last snapshot, and in the last that was not cut short.
  std::map<std::string, std::set<ObjectId>> last_;
  std::map<std::string, std::set<ObjectId>> last_whole_;
};

TEST(Seasons, EachLiveFileKeepsACopyAndEachMonthItsExtract) {
  for (const uint64_t seed : seeds(24)) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    runFibers(*makeVirtualDriver(seed), [&] {
      Season season(seed);
      for (int night = 0; night < 20 && !HasFailure(); ++night) season.passDays();
      season.calmDown();
    });
  }
}

}  // namespace
}  // namespace sheaf
