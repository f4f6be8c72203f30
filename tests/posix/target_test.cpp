#include "posix/fixture.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

class Restoring : public InDirectory {
 protected:
  void openTarget(Overwrite overwrite = Overwrite::kNever) {
    out_.reset();
    target_ = openPosixTarget({root_ / "out", "restore", overwrite});
    target_->keepOnly(target_->begin());
    out_ = enter(target_->root());
  }
  std::unique_ptr<TargetDirectory> enter(const Handle& handle, Workshop workshop = Workshop::kFiles) {
    std::unique_ptr<TargetDirectory> directory;
    EXPECT_TRUE(target_->openDirectory(handle, workshop, directory).ok());
    return directory;
  }
  void clearWorkshops() {
    for (const Workshop workshop : {Workshop::kFiles, Workshop::kLinks}) target_->clear(workshop);
  }
  static Attributes attributesOf(FileType type, uint64_t size = 0, int64_t mtime = 1000) {
    return {.type = type, .mode = 0750, .uid = ::geteuid(), .gid = ::getegid(), .size = size, .mtime = {mtime}};
  }
  Outcome::Code make(const Bytes& name, const Bytes& bytes, int64_t mtime = 1000) {
    return out_
        ->makeFile(name, attributesOf(FileType::kRegular, bytes.size(), mtime), {{{0, bytes.size()}}, bytes}, made_)
        .code;
  }
  size_t entries(const std::string& name) const { return std::distance(fs::directory_iterator(root_ / name), {}); }

  std::unique_ptr<Target> target_;
  std::unique_ptr<TargetDirectory> out_;
  Handle made_;
};

POSIX_TEST(Restoring, OverwritesOnlyAsAsked) {
  fs::create_directories(root_ / "out/directory");
  openTarget();
  ASSERT_EQ(make("a", "one"), Outcome::kOk);
  EXPECT_EQ(make("a", "one"), Outcome::kOk);
  EXPECT_EQ(make("a", "two"), Outcome::kExists);
  EXPECT_EQ(out_->makeDirectory("a", attributesOf(FileType::kDirectory), made_).code, Outcome::kExists);
  EXPECT_EQ(out_->finish(attributesOf(FileType::kDirectory), true).code, Outcome::kExists);
  openTarget(Overwrite::kIfNewer);
  EXPECT_EQ(make("a", "two", 999), Outcome::kExists);
  EXPECT_EQ(get("out/a"), "one");
  EXPECT_EQ(make("a", "two", 1001), Outcome::kOk);
  EXPECT_EQ(get("out/a"), "two");
  openTarget(Overwrite::kAlways);
  EXPECT_EQ(make("a", "six", 1001), Outcome::kOk);
  EXPECT_EQ(get("out/a"), "six");
  EXPECT_EQ(make("directory", "one"), Outcome::kExists);
  clearWorkshops();
  EXPECT_EQ(entries("out"), 2);
}

POSIX_TEST(Restoring, MendsItsOwnFileAfterAPowerLoss) {
  openTarget();
  ASSERT_EQ(make("a", "one"), Outcome::kOk);
  const auto mtime = fs::last_write_time(root_ / "out/a");
  put("out/a");
  fs::last_write_time(root_ / "out/a", mtime);
  put("out/b", "the user's");
  openTarget();
  EXPECT_EQ(make("a", "one"), Outcome::kOk);
  EXPECT_EQ(make("b", "one"), Outcome::kExists);
  EXPECT_EQ(get("out/a") + get("out/b"), "onethe user's");
}

POSIX_TEST(Restoring, EveryStepOfALargeFileCanBeRepeated) {
  openTarget();
  const Attributes attributes = attributesOf(FileType::kRegular, 6);
  Handle staged;
  ASSERT_TRUE(out_->stage("a", attributes, staged).ok());
  ASSERT_TRUE(target_->write(staged, {{{3, 3}}, "old"}, attributes.mtime).ok());
  ASSERT_TRUE(out_->stage("a", attributes, staged).ok());
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(target_->write(staged, {{{0, 6}}, "onetwo"}, attributes.mtime).ok());
  EXPECT_FALSE(fs::exists(root_ / "out/a"));
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(out_->publish("a", attributes, staged, made_).ok());
    ASSERT_TRUE(out_->link("b", made_, attributes).ok());
  }
  ASSERT_TRUE(out_->stage("a", attributes, staged).ok());
  EXPECT_FALSE(staged.id);
  clearWorkshops();
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(out_->finish(attributesOf(FileType::kDirectory), true).ok());
  target_->sync();
  EXPECT_EQ(get("out/b"), "onetwo");
  EXPECT_EQ(entries("out"), 2);
}

POSIX_TEST(Restoring, WhatComesLateChangesNothing) {
  const Attributes folder = attributesOf(FileType::kDirectory);
  const Attributes file = attributesOf(FileType::kRegular, 3);
  fs::create_directories(root_ / "out/theirs");
  for (const std::string name : {"ours", "theirs"}) {
    openTarget(Overwrite::kAlways);
    Handle directory;
    Handle staged;
    ASSERT_TRUE(out_->makeDirectory(name, folder, directory).ok());
    const auto late = enter(directory);
    ASSERT_TRUE(late->makeFile("a", file, {{{0, 3}}, "one"}, made_).ok());
    ASSERT_TRUE(late->stage("a", file, staged).ok());
    clearWorkshops();
    ASSERT_TRUE(enter(directory)->finish(folder, false).ok());
    const auto finished = fs::last_write_time(root_ / "out" / name);

    const auto later = enter(directory);
    for (TargetDirectory* walker : {late.get(), later.get()}) {
      Handle unused;
      for (const char* wanted : {"a", "b"}) {
        EXPECT_FALSE(walker->makeFile(wanted, file, {{{0, 3}}, "two"}, unused).ok());
        EXPECT_FALSE(walker->stage(wanted, file, unused).ok());
        std::ignore = walker->publish(wanted, file, staged, unused);
      }
    }
    EXPECT_FALSE(target_->write(staged, {{{0, 3}}, "two"}, {}).ok());
    EXPECT_EQ(get("out/" + name + "/a"), "one");
    EXPECT_EQ(entries("out/" + name), 1);
    EXPECT_EQ(fs::last_write_time(root_ / "out" / name), finished);
  }
  EXPECT_EQ(entries("out"), 2);
}

POSIX_TEST(Restoring, ALinkThatComesLateIsNotMade) {
  const Attributes folder = attributesOf(FileType::kDirectory);
  const Attributes file = attributesOf(FileType::kRegular, 3);
  fs::create_directories(root_ / "out/theirs");
  for (const std::string name : {"ours", "theirs"}) {
    openTarget();
    Handle directory;
    ASSERT_TRUE(out_->makeDirectory(name, folder, directory).ok());
    ASSERT_TRUE(enter(directory)->makeFile("a", file, {{{0, 3}}, "one"}, made_).ok());
    const auto late = enter(directory, Workshop::kLinks);
    for (int repeat = 0; repeat < 2; ++repeat) ASSERT_TRUE(late->link("b", made_, file).ok());
    clearWorkshops();
    ASSERT_TRUE(enter(directory)->finish(folder, false).ok());
    EXPECT_EQ(fs::hard_link_count(root_ / "out" / name / "b"), 2);
    fs::remove(root_ / "out" / name / "b");
    EXPECT_FALSE(late->link("b", made_, file).ok());
    EXPECT_FALSE(enter(directory, Workshop::kLinks)->link("b", made_, file).ok());
    EXPECT_EQ(entries("out/" + name), 1);
  }
}

POSIX_TEST(Restoring, NoCopyWaitsToReplaceAFileOnceItHasLinks) {
  const Attributes file = attributesOf(FileType::kRegular, 3);
  fs::create_directories(root_ / "out/theirs");
  openTarget(Overwrite::kAlways);
  Handle directory;
  Handle staged;
  ASSERT_TRUE(out_->makeDirectory("theirs", attributesOf(FileType::kDirectory), directory).ok());
  ASSERT_TRUE(enter(directory)->makeFile("a", file, {{{0, 3}}, "one"}, made_).ok());
  ASSERT_TRUE(enter(directory)->stage("a", file, staged).ok());
  target_->clear(Workshop::kFiles);
  ASSERT_TRUE(enter(target_->root(), Workshop::kLinks)->link("b", made_, file).ok());
  // All that a late walker may have left to do is this rename.
  std::error_code refused;
  fs::rename(root_ / "out" / staged.hint, root_ / "out/theirs/a", refused);
  EXPECT_TRUE(fs::equivalent(root_ / "out/theirs/a", root_ / "out/b"));
}

POSIX_TEST(Restoring, ARootThatIsNotRestoredKeepsItsTime) {
  fs::create_directories(root_ / "out/theirs");
  const auto before = fs::last_write_time(root_ / "out") - 1h;
  fs::last_write_time(root_ / "out", before);
  openTarget();
  clearWorkshops();
  EXPECT_EQ(fs::last_write_time(root_ / "out"), before);
}

POSIX_TEST(Restoring, FollowsNoSymlinkAndNoOddName) {
  fs::create_directories(root_ / "outside/below");
  put("outside/victim", "safe");
  openTarget(Overwrite::kAlways);
  for (const char* name : {"../outside/x", "..", ".", ""}) EXPECT_EQ(make(name, "x"), Outcome::kFailed) << name;

  fs::create_symlink("../outside/victim", root_ / "out/a");
  EXPECT_EQ(make("a", "x"), Outcome::kOk);

  Handle directory;
  ASSERT_TRUE(out_->makeDirectory("d", attributesOf(FileType::kDirectory), directory).ok());
  fs::remove(root_ / "out/d");
  fs::create_symlink("../outside", root_ / "out/d");
  std::unique_ptr<TargetDirectory> opened;
  EXPECT_EQ(target_->openDirectory(directory, Workshop::kFiles, opened).code, Outcome::kAbsent);

  const Attributes attributes = attributesOf(FileType::kRegular, 4);
  Handle staged;
  ASSERT_TRUE(out_->stage("big", attributes, staged).ok());
  for (const bool hard : {false, true}) {
    const fs::path temporary = root_ / "out" / staged.hint;
    fs::remove(temporary);
    hard ? fs::create_hard_link(root_ / "outside/victim", temporary)
         : fs::create_symlink("../outside/victim", temporary);
    EXPECT_FALSE(target_->write(staged, {{{0, 4}}, "evil"}, {}).ok());
    EXPECT_FALSE(out_->publish("big", attributes, staged, made_).ok());
  }
  EXPECT_EQ(get("outside/victim"), "safe");
  EXPECT_EQ(entries("outside"), 2);
}

POSIX_TEST(Restoring, ReportsALayoutThatItCannotTake) {
  openTarget();
  Attributes attributes = attributesOf(FileType::kRegular);
  attributes.layout.extents = {{UINT64_MAX, kMiB, 3, "no-such-pool", {}}, {UINT64_MAX, kMiB, 1}};
  EXPECT_EQ(out_->makeFile("a", attributes, {}, made_).code, Outcome::kInexact);
  EXPECT_TRUE(fs::exists(root_ / "out/a"));
}

}  // namespace
}  // namespace sheaf
