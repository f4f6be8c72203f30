#include "restore/clocks.h"

#include <algorithm>
#include <ranges>

#include "base/retry.h"

namespace sheaf::restoring {
namespace {

// A target cuts a count of stripes to the servers that it has.
constexpr uint32_t kAllServers = 256;
constexpr int kMostRounds = 5;
constexpr Duration kPatience = 20s;

Attributes probeOn(uint32_t stripes, std::vector<uint32_t> servers = {}) {
  const LayoutExtent extent{
      .end = UINT64_MAX, .stripe_size = kMiB, .stripe_count = stripes, .servers = std::move(servers)};
  return {.type = FileType::kRegular, .mode = 0600, .layout = {{extent}}};
}

std::unique_ptr<TargetObject> make(TargetObject* directory, ByteView name, const Attributes& attributes) {
  requireSuccess(directory != nullptr ? 0 : ENOENT);
  std::unique_ptr<TargetObject> made = directory->create(name, attributes, {directory, name});
  requireSuccess(made ? 0 : EEXIST);
  return made;
}

// The seconds that each clock shows. In a striped directory, the number that a name starts with picks the server.
Clocks readClocks(TargetObject& striped, uint32_t stripes, std::vector<uint32_t>& data_servers, int round) {
  Clocks shown;
  parallelFor(stripes, kAllServers, [&](size_t i) {
    const std::unique_ptr<TargetObject> file =
        make(&striped, fmt::format("{}-{}", i, round), {.type = FileType::kSymlink, .mode = 0777, .link_target = "."});
    shown.metadata[file->metadataServer()] = file->status().ctime.seconds;
  });
  parallelFor(data_servers.size(), kAllServers, [&](size_t i) {
    const uint32_t server = data_servers[i];
    const auto probe = [&] {
      const Time stamp = make(&striped, fmt::format("{}-{}-data", i, round), probeOn(1, {server}))->stampOfWrite();
      shown.data[server] = stamp.seconds;
    };
    try {
      within(kPatience, [&] { tolerate(Fault::kUnavailable, probe); });
    } catch (const TargetError&) {  // NOLINT(bugprone-empty-catch): see below
    }
  });
  // One that is down or full takes no user's write either, and what it takes later the census shows.
  std::erase_if(data_servers, [&](uint32_t server) { return !shown.data.contains(server); });
  return shown;
}

int64_t aheadOf(const std::map<uint32_t, int64_t>& clocks, uint32_t server) {
  return clocks.contains(server) ? clocks.at(server) : 0;
}

}  // namespace

Time Clocks::ofChange(const TargetObject& object, Time stamp) const {
  const int64_t ahead = std::min(aheadOf(metadata, object.metadataServer()), aheadOf(metadata, object.serverOfName()));
  return {stamp.seconds - ahead, stamp.nanoseconds};
}

Time Clocks::ofWrite(const Layout& layout, Time stamp) const {
  std::optional<int64_t> least;
  for (const LayoutExtent& extent : layout.extents) {
    for (const uint32_t server : extent.servers) least = std::min(least.value_or(INT64_MAX), aheadOf(data, server));
  }
  if (!least && !data.empty()) least = std::ranges::min(data | std::views::values);
  return {stamp.seconds - least.value_or(0), stamp.nanoseconds};
}

Clocks measureClocks(const std::string& location, const Handle& directory, ByteView name) {
  // The restore itself may have been told to leave layouts alone.
  const std::unique_ptr<Target> target = openTarget({location});
  const std::unique_ptr<TargetObject> striped =
      make(target->open(directory, FileType::kDirectory).get(), name,
           {.type = FileType::kDirectory, .mode = 0700, .layout = {.directory_stripes = kAllServers}});
  const uint32_t stripes = std::max(striped->attributes().layout.directory_stripes, 1U);
  const Attributes wide = probeOn(kAllServers);
  std::vector<uint32_t> data_servers =
      make(striped.get(), "wide", wide)->setAttributes(wide).attributes.layout.extents.at(0).servers;
  // Stamps are whole seconds. Two equal rounds show that no clock has ticked between them.
  Clocks clocks = readClocks(*striped, stripes, data_servers, 0);
  for (int round = 1; round < kMostRounds; ++round) {
    const Clocks last = std::exchange(clocks, readClocks(*striped, stripes, data_servers, round));
    if (last.metadata == clocks.metadata && last.data == clocks.data) break;
  }
  const int64_t slowest = std::ranges::min(clocks.metadata | std::views::values);
  for (auto* servers : {&clocks.metadata, &clocks.data}) {
    for (auto& [server, seconds] : *servers) seconds -= slowest;
  }
  return clocks;
}

}  // namespace sheaf::restoring
