#include "source/changes/lustre_devices.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/fiber.h"
#include "posix/node.h"

namespace sheaf::posix {
namespace {

constexpr std::string_view kDevicePrefix = "changelog-";

std::string deviceOf(const Bytes& target) { return fmt::format("/dev/{}{}", kDevicePrefix, target); }

[[noreturn]] void failOn(const Bytes& target) {
  fail(Fault::kUnavailable, "cannot use the change log of {}: {}", target, std::generic_category().message(errno));
}

Descriptor openDevice(const Bytes& target, int flags) {
  Descriptor device(::open(deviceOf(target).c_str(), flags | O_CLOEXEC));
  if (!device) failOn(target);
  return device;
}

class DeviceStream : public LustreDevices::Stream {
 public:
  DeviceStream(Bytes target, uint64_t index) : target_(std::move(target)), device_(openDevice(target_, O_RDONLY)) {
    if (::lseek(device_.get(), static_cast<off_t>(index), SEEK_SET) < 0) failOn(target_);
  }

  Bytes read(size_t room) override {
    Bytes records(room, '\0');
    offload([&] {
      const ssize_t size = TEMP_FAILURE_RETRY(::read(device_.get(), records.data(), records.size()));
      if (size < 0) failOn(target_);
      records.resize(size);
    });
    return records;
  }

 private:
  Bytes target_;
  Descriptor device_;
};

class Devices : public LustreDevices {
 public:
  explicit Devices(std::string filesystem) : filesystem_(std::move(filesystem)) {}

  std::vector<Bytes> targets() override {
    const std::string prefix = fmt::format("{}{}-MDT", kDevicePrefix, filesystem_);
    std::vector<Bytes> found;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator("/dev", error)) {
      const std::string name = entry.path().filename();
      if (name.starts_with(prefix)) found.push_back(name.substr(kDevicePrefix.size()));
    }
    std::ranges::sort(found);
    return found;
  }

  std::unique_ptr<Stream> open(const Bytes& target, uint64_t index) override {
    return std::make_unique<DeviceStream>(target, index);
  }

  bool clear(const Bytes& target, const std::string& user, uint64_t index) override {
    // Zero would stand for all records.
    SHEAF_ASSERT(index > 0);
    const std::string command = fmt::format("clear:{}:{}", user, index);
    bool registered = true;
    offload([&] {
      const Descriptor device = openDevice(target, O_WRONLY);
      // EINVAL says that the user has cleared more than that, or that the log has not got so far.
      if (::write(device.get(), command.data(), command.size()) >= 0 || errno == EINVAL) return;
      if (errno != ENOENT) failOn(target);
      registered = false;
    });
    return registered;
  }

  // Each mount has an import of its own. They lie in /proc up to 2.16.
  uint64_t instance(const Bytes& target) override {
    uint64_t highest = 0;
    for (const char* folder : {"/proc/fs/lustre/mdc", "/sys/kernel/debug/lustre/mdc"}) {
      std::error_code error;
      for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
        if (!entry.path().filename().native().starts_with(target + "-mdc-")) continue;
        std::ifstream import(entry.path() / "import");
        for (std::string word; import >> word && word != "instance:";) continue;
        if (uint64_t number = 0; import >> number) highest = std::max(highest, number);
      }
    }
    return highest;
  }

 private:
  std::string filesystem_;
};

}  // namespace

std::unique_ptr<LustreDevices> openLustreDevices(const Mount& mount) {
  // The device is "servers:/filesystem", and then perhaps a subdirectory.
  const std::string path = mount.device.substr(mount.device.find(":/") + 2);
  const std::string filesystem = path.substr(0, path.find('/'));
  if (::access(deviceOf(filesystem + "-MDT0000").c_str(), R_OK | W_OK) != 0) return nullptr;
  auto devices = std::make_unique<Devices>(filesystem);
  // Without its import, nothing tells of a crash that undoes changes together with their records.
  return devices->instance(filesystem + "-MDT0000") != 0 ? std::move(devices) : nullptr;
}

}  // namespace sheaf::posix
