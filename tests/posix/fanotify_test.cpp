#include <fcntl.h>

#include "posix/fixture.h"
#include "source/changes/fanotify_events.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

class Watching : public InDirectory {
 protected:
  // False where there is no log, as for a plain user.
  bool enroll() {
    open();
    if (source_->changeLog() == nullptr) return false;
    source_->changeLog()->enroll(root_);
    position_ = *source_->changeLog()->end(root_, 0);
    return true;
  }

  // What happened in the root since the last call, as another process would read it.
  std::vector<std::string> news(const std::map<ObjectId, std::string>& labels) {
    const auto other = openPosixSource({root_});
    ChangeLog& log = *other->changeLog();
    EXPECT_TRUE(log.continues(root_, 0, position_));
    const LogPosition end = log.end(root_, 0).value();
    std::vector<Change> changes;
    for (uint64_t at = position_.index; at < end.index;) at = log.read(root_, 0, at, end.index, changes).value();
    position_ = end;
    std::vector<std::string> told;
    for (const Change& change : changes) {
      if (!labels.contains(change.id) || (!change.from && !change.to)) continue;
      told.push_back(labels.at(change.id) + (change.kind == Change::kBorn ? " born" : "") +
                     (change.from ? " from " + change.from->name : "") + (change.to ? " to " + change.to->name : ""));
      if (change.to) EXPECT_EQ(change.to->parent, source_->info().root.id);
    }
    return told;
  }

  LogPosition position_;
};

using Told = std::vector<std::string>;

POSIX_TEST(Watching, TellsBirthsFromLinksAndNamesVictims) {
  put("old");
  fs::create_directory(root_ / "empty");
  if (!enroll()) GTEST_SKIP() << "fanotify needs root and a local filesystem";
  put("new");
  fs::create_directory(root_ / "dir");
  fs::create_hard_link(root_ / "old", root_ / "second");
  const std::map<ObjectId, std::string> labels = {
      {idOf("old"), "O"}, {idOf("new"), "N"}, {idOf("dir"), "D"}, {idOf("empty"), "E"}};
  EXPECT_EQ(news(labels), (Told{"N born to new", "D born to dir", "O to second"}));

  fs::rename(root_ / "new", root_ / "old");
  fs::rename(root_ / "dir", root_ / "empty");
  EXPECT_EQ(news(labels), (Told{"N from new to old", "O from old", "D from dir to empty", "E from empty"}));

  fs::rename(root_ / "old", root_ / "free");
  fs::remove(root_ / "second");
  EXPECT_EQ(news(labels), (Told{"N from old to free", "O from second"}));
}

POSIX_TEST(Watching, ClearedOrLostRecordsAreAGap) {
  if (!enroll()) GTEST_SKIP() << "fanotify needs root and a local filesystem";
  ChangeLog& log = *source_->changeLog();
  put("a");
  const LogPosition end = log.end(root_, 0).value();
  log.clear(root_, 0, end.index);
  std::vector<Change> changes;
  EXPECT_EQ(log.read(root_, 0, position_.index, end.index, changes), std::nullopt);
  EXPECT_TRUE(log.continues(root_, 0, end));
  log.withdraw(root_);
  EXPECT_EQ(log.end(root_, 0), std::nullopt);
  log.enroll(root_);
  EXPECT_FALSE(log.continues(root_, 0, end));
}

POSIX_TEST(Watching, NoDirectoryIsReplacedUnnoticedWhenEventsAreMerged) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) fs::create_directory(root_ / name);
  const posix::Node root(::open(root_.c_str(), O_RDONLY), O_RDONLY);
  const posix::Mount mount = posix::mountOf(root.status());
  const posix::Volume volume(root, mount, posix::traitsOf(mount.type));
  if (!posix::canWatchFilesystem(root)) GTEST_SKIP() << "fanotify needs root and a local filesystem";
  // Whether the log has no gap, and then whether it tells of a victim at "target".
  const auto tells = [&](const std::function<void()>& act) -> std::optional<bool> {
    const Descriptor watch = posix::watchFilesystem(root);
    act();
    Bytes events(16 * kMiB, '\0');
    events.resize(::read(watch.get(), events.data(), events.size()));
    std::vector<Change> changes;
    if (!posix::EventTranslator(root, volume).translate(events, {}, changes)) return std::nullopt;
    return std::ranges::any_of(changes,
                               [](const Change& each) { return each.from && each.from->name == "target" && !each.to; });
  };
  const auto move = [&](const char* from, const char* to) { fs::rename(root_ / from, root_ / to); };
  EXPECT_NE(tells([&] { move("a", "target"), move("b", "target"); }), false);
  EXPECT_NE(tells([&] { move("c", "c2"), move("c2", "target"); }), false);
  EXPECT_NE(tells([&] { fs::permissions(root_ / "target", fs::perms::owner_all), move("d", "target"); }), false);
  EXPECT_NE(tells([&] { fs::permissions(root_ / "e", fs::perms::owner_all), move("f", "free"); }), true);
}

POSIX_TEST(Watching, RenamesThatWouldEachProbeManyDirectoriesAreAGap) {
  constexpr int kDirectories = 64;
  for (int i = 0; i < 2 * kDirectories; ++i) fs::create_directory(root_ / std::to_string(i));
  const posix::Node root(::open(root_.c_str(), O_RDONLY), O_RDONLY);
  const Descriptor watch = posix::watchFilesystem(root);
  if (!watch) GTEST_SKIP() << "fanotify needs root and a local filesystem";
  for (int i = 0; i < kDirectories; ++i) fs::permissions(root_ / std::to_string(i), fs::perms::owner_all);
  for (int i = kDirectories; i < 2 * kDirectories; ++i)
    fs::rename(root_ / std::to_string(i), root_ / std::to_string(-i));
  const posix::Mount mount = posix::mountOf(root.status());
  const posix::Volume volume(root, mount, posix::traitsOf(mount.type));
  Bytes events(16 * kMiB, '\0');
  events.resize(::read(watch.get(), events.data(), events.size()));
  std::vector<Change> changes;
  EXPECT_FALSE(posix::EventTranslator(root, volume).translate(events, {}, changes));
}

POSIX_TEST(Watching, OverflowOfTheKernelsQueueIsNoticed) {
  const posix::Node root(::open(root_.c_str(), O_RDONLY), O_RDONLY);
  const Descriptor watch = posix::watchFilesystem(root);
  size_t queue = 0;
  std::ifstream("/proc/sys/fs/fanotify/max_queued_events") >> queue;
  if (!watch || queue > 100'000) GTEST_SKIP() << "needs root, and a queue that can be filled";
  put("0");
  for (size_t i = 0; i <= queue; ++i) fs::rename(root_ / std::to_string(i), root_ / std::to_string(i + 1));
  const posix::Mount mount = posix::mountOf(root.status());
  const posix::Volume volume(root, mount, posix::traitsOf(mount.type));
  posix::EventTranslator translator(root, volume);
  Bytes events(16 * kMiB, '\0');
  events.resize(::read(watch.get(), events.data(), events.size()));
  std::vector<Change> changes;
  EXPECT_FALSE(translator.translate(events, {}, changes));
}

}  // namespace
}  // namespace sheaf
