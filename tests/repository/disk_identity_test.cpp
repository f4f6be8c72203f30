#include "repository/disk_identity.h"

#include <fstream>

#include "store/fixtures.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

struct Sysfs : ScratchPath {
  void set(const std::string& file, const std::string& line) const {
    fs::create_directories(fs::path(path + file).parent_path());
    std::ofstream(path + file) << line << '\n';
  }
  void link(const std::string& from, const std::string& to) const {
    fs::create_directories(fs::path(path + from).parent_path());
    fs::create_directory_symlink(path + to, path + from);
  }
};

TEST(DiskIdentity, AnEncryptedDiskIsKnownByTheOneBelowIt) {
  const Sysfs sysfs;
  sysfs.set("/sda/device/wwid", "first");
  sysfs.set("/sda/sda1/partition", "1");
  sysfs.link("/dm-0/slaves/sda1", "/sda/sda1");
  sysfs.set("/dm-0/dm/uuid", "CRYPT-LUKS2-0123-backup");
  const MountedDisk disk{.type = "ext4", .device = sysfs.path + "/dm-0"};
  const std::string original = diskIdentity(disk, sysfs.path);
  sysfs.set("/dm-0/dm/uuid", "CRYPT-LUKS2-0123-usb");
  EXPECT_EQ(diskIdentity(disk, sysfs.path), original);
  sysfs.set("/sda/device/wwid", "second");
  EXPECT_NE(diskIdentity(disk, sysfs.path), original);
}

TEST(DiskIdentity, ABtrfsIsTheSameThroughEachOfItsDisks) {
  const Sysfs sysfs;
  for (const std::string name : {"/vdx", "/vdy"}) {
    sysfs.set(name + "/serial", name);
    sysfs.link("/fs/btrfs/0123/devices" + name, name);
  }
  for (const char* source : {"/dev/vdx", "/dev/vdy"})
    EXPECT_EQ(diskIdentity({"btrfs", source}, sysfs.path), "serial /vdx\nserial /vdy");
}

TEST(DiskIdentity, ADatasetMayBeRenamed) {
  const auto of = [](const char* name, const char* id) {
    return diskIdentity({.type = "zfs", .source = name, .filesystem_id = id}, "");
  };
  EXPECT_EQ(of("tank/a", "1"), of("tank/b", "1"));
  EXPECT_NE(of("tank/a", "1"), of("tank/a", "2"));
}

TEST(DiskIdentity, AnExportMayBeMountedAtAnyDepth) {
  const std::string original = diskIdentity({"nfs4", "filer:/backup", "/repo"}, "");
  EXPECT_EQ(diskIdentity({"nfs", "filer:/backup/repo/", "/."}, ""), original);
  EXPECT_NE(diskIdentity({"nfs4", "filer:/clone", "/repo"}, ""), original);
  EXPECT_NE(diskIdentity({"nfs4", "mirror:/backup", "/repo"}, ""), original);
}

}  // namespace
}  // namespace sheaf
