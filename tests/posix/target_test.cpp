#include <sys/xattr.h>

#include "posix/fixture.h"
#include "target/xattrs.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using IfTaken = TargetObject::IfTaken;

class Restoring : public InDirectory {
 protected:
  void openTarget() {
    target_ = openPosixTarget({root_ / "out"}, attributesOf(FileType::kDirectory));
    out_ = target_->open(target_->root(), FileType::kDirectory);
  }
  static Attributes attributesOf(FileType type) {
    return {.type = type, .mode = 0750, .uid = ::geteuid(), .gid = ::getegid(), .mtime = {1000}};
  }
  std::unique_ptr<TargetObject> make(const Bytes& name, const Bytes& bytes) {
    std::unique_ptr<TargetObject> file = out_->create(name, attributesOf(FileType::kRegular), {});
    if (file) file->write({{{0, bytes.size()}}, bytes}, bytes.size());
    return file;
  }

  std::unique_ptr<Target> target_;
  std::unique_ptr<TargetObject> out_;
};

// A client's late request would bring back a name that a user has removed.
POSIX_TEST(Restoring, OnNfsEveryFileComesByWayOfAStagingArea) {
  const auto target = openPosixTarget({root_ / "out"}, attributesOf(FileType::kDirectory), &posix::traitsOf("nfs4"));
  EXPECT_FALSE(target->habits().makes_files_in_veil);
}

POSIX_TEST(Restoring, ReplacesOnlyAsAsked) {
  openTarget();
  make("a", "one");
  EXPECT_FALSE(make("a", "two"));
  const ObjectId id = make("b", "two")->handle().id;
  EXPECT_EQ(out_->move("b", *out_, "a", IfTaken::kFail), EEXIST);
  EXPECT_EQ(get("out/a"), "one");
  EXPECT_EQ(out_->move("b", *out_, "a", IfTaken::kReplace), 0);
  EXPECT_EQ(out_->move("a", *out_, "c", IfTaken::kFail), 0);
  EXPECT_FALSE(out_->lookUp("a"));
  EXPECT_EQ(out_->lookUp("c")->handle().id, id);
  EXPECT_EQ(out_->lookUp("c")->read({1, 4}), Bytes("wo\0\0", 4));
  target_->sync();
}

POSIX_TEST(Restoring, ReadsBackWhatItHoldsAndDropsWhatWasNotSaved) {
  openTarget();
  const std::unique_ptr<TargetObject> file = make("a", "one");
  if (::setxattr((root_ / "out/a").c_str(), "user.extra", "", 0, 0) != 0) GTEST_SKIP() << "no user xattrs here";
  Attributes wanted = attributesOf(FileType::kRegular);
  wanted.xattrs = {{"no-such-kind.b", "2"}, {"user.a", "1"}};
  const ReadBack read_back = file->setAttributes(wanted);
  EXPECT_EQ(read_back.error, ENOTSUP);
  EXPECT_EQ(read_back.attributes.xattrs, (std::vector<Xattr>{{"user.a", "1"}}));
  EXPECT_EQ(read_back.attributes, out_->lookUp("a")->attributes());
}

POSIX_TEST(Restoring, FollowsNoSymlinkAndNoOddName) {
  fs::create_directories(root_ / "outside/below");
  put("outside/victim", "safe");
  openTarget();
  for (const char* name : {"../outside/x", "..", ".", ""}) EXPECT_THROW(make(name, "x"), TargetError) << name;

  fs::create_symlink("../outside/victim", root_ / "out/a");
  EXPECT_FALSE(make("a", "x"));
  EXPECT_THROW(out_->lookUp("a")->write({{{0, 4}}, "evil"}, 4), TargetError);

  const auto directory = out_->create("d", attributesOf(FileType::kDirectory), {});
  const Handle below = directory->create("below", attributesOf(FileType::kDirectory), {})->handle();
  fs::remove_all(root_ / "out/d");
  fs::create_symlink("../outside", root_ / "out/d");
  for (const Handle& handle : {directory->handle(), below}) EXPECT_FALSE(target_->open(handle, FileType::kDirectory));

  const Handle staged = make("big", "good")->handle();
  for (const bool hard : {false, true}) {
    fs::remove(root_ / "out/big");
    hard ? fs::create_hard_link(root_ / "outside/victim", root_ / "out/big")
         : fs::create_symlink("../outside/victim", root_ / "out/big");
    EXPECT_FALSE(target_->open(staged, FileType::kRegular));
  }
  EXPECT_EQ(get("outside/victim"), "safe");
}

TEST(Nfs4Acl, OnlyOneWithoutNamesOrInheritanceRestatesTheMode) {
  const auto word = [](uint32_t value) { return Bytes{0, 0, 0, static_cast<char>(value)}; };
  const auto entry = [&](uint32_t flags, Bytes who) {
    const Bytes head = word(0) + word(flags) + word(1) + word(who.size());
    who.resize((who.size() + 3) / 4 * 4);
    return head + who;
  };
  const Bytes plain = word(3) + entry(0, "OWNER@") + entry(0x40, "GROUP@");
  EXPECT_TRUE(onlyRestatesMode({kNfs4Acl, plain + entry(0, "EVERYONE@")}));
  EXPECT_FALSE(onlyRestatesMode({kNfs4Acl, plain + entry(0, "5003")}));
  EXPECT_FALSE(onlyRestatesMode({kNfs4Acl, plain + entry(2, "EVERYONE@")}));
  EXPECT_FALSE(onlyRestatesMode({kNfs4Acl, plain + "cut"}));
  EXPECT_FALSE(onlyRestatesMode({"user.other", plain}));
}

}  // namespace
}  // namespace sheaf
