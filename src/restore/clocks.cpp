#include "restore/clocks.h"

#include <algorithm>
#include <ranges>

#include "base/retry.h"

namespace sheaf::restoring {
namespace {

// A target cuts a count of stripes to the servers that it has.
constexpr uint32_t kAllServers = 256;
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

Time timeAt(int64_t nanoseconds) {
  constexpr int64_t kSecond = 1s / 1ns;
  return {nanoseconds / kSecond, static_cast<uint32_t>(nanoseconds % kSecond)};
}

// What the clocks that `stamp` has had a probe stamped by showed at `start`, or a little less. A probe may have waited
// for a server for any time, before or after its stamp, so a slow one is repeated. The quickest bounds the error.
using Readings = decltype(ChangeTimes::data);
Readings shownAt(Instant start, Duration& quickest, const std::function<Readings(int round, Instant& stamped)>& stamp) {
  constexpr int kMostRounds = 3;
  constexpr Duration kQuick = 20ms;
  Readings best;
  for (int round = 0; round < kMostRounds; ++round) {
    const Instant asked = now();
    Instant stamped;
    for (const auto& [server, time] : stamp(round, stamped))
      best[server] = std::max<int64_t>(best[server], time - (stamped - start) / 1ns);
    quickest = std::min(quickest, stamped - asked);
    if (quickest <= kQuick) break;
  }
  return best;
}

int64_t slowestOf(const ChangeTimes& shown) { return std::ranges::min(shown.metadata | std::views::values); }

}  // namespace

Time Clocks::time() const { return timeAt(slowestOf(shown)); }

Time Clocks::lastChange(TargetObject& object, Time ctime) const {
  const ChangeTimes times = areMany() ? object.changeTimes() : ChangeTimes();
  if (times.metadata.empty()) return ctime;
  const int64_t slowest = slowestOf(shown);
  int64_t last = 0;
  for (const auto kind : {&ChangeTimes::metadata, &ChangeTimes::data}) {
    for (const auto& [server, time] : times.*kind)
      last = std::max(last, time - ((shown.*kind).contains(server) ? (shown.*kind).at(server) - slowest : 0));
  }
  return timeAt(last);
}

Time Clocks::latest(Time change, Time began) const {
  if (!areMany() || began == time()) return change;
  const Time sum = timeAt(change.nanoseconds + doubt_ns);
  return {change.seconds + sum.seconds, sum.nanoseconds};
}

Clocks measureClocks(const std::string& location, const Handle& directory, ByteView name, Instant start) {
  // The restore itself may have been told to leave layouts alone.
  const std::unique_ptr<Target> target = openTarget({location});
  const std::unique_ptr<TargetObject> striped =
      make(target->open(directory, FileType::kDirectory).get(), name,
           {.type = FileType::kDirectory, .mode = 0700, .layout = {.directory_stripes = kAllServers}});
  const uint32_t stripes = std::max(striped->attributes().layout.directory_stripes, 1U);
  const Attributes wide = probeOn(kAllServers);
  const std::vector<uint32_t> data_servers =
      make(striped.get(), "wide", wide)->setAttributes(wide).attributes.layout.extents.at(0).servers;
  ChangeTimes shown;
  std::vector<Duration> errors(stripes, Duration::max());
  // In a striped directory, the number that a name starts with picks the server.
  parallelFor(stripes, kAllServers, [&](size_t i) {
    const Attributes link{.type = FileType::kSymlink, .mode = 0777, .link_target = "."};
    shown.metadata.merge(shownAt(start, errors[i], [&](int round, Instant& stamped) {
      const auto probe = make(striped.get(), fmt::format("{}-{}", i, round), link);
      stamped = now();
      return probe->changeTimes().metadata;
    }));
  });
  parallelFor(data_servers.size(), kAllServers, [&](size_t i) {
    const auto stamp = [&](int round, Instant& stamped) {
      const auto file = make(striped.get(), fmt::format("{}-data-{}", i, round), probeOn(1, {data_servers[i]}));
      file->write({{{0, 1}}, Bytes(1, '1')}, 1);
      file->close();
      stamped = now();
      return file->changeTimes().data;
    };
    Duration error = Duration::max();
    const auto probe = [&] { shown.data.merge(shownAt(start, error, stamp)); };
    try {
      within(kPatience, [&] { tolerate(Fault::kUnavailable, probe); });
    } catch (const TargetError&) {  // NOLINT(bugprone-empty-catch)
      // One that is down or full takes no user's write either, and what it takes later the census shows.
    }
  });
  return {shown, std::ranges::max(errors) / 1ns};
}

}  // namespace sheaf::restoring
