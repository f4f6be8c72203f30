#include "runner/options.h"

#include <absl/cleanup/cleanup.h>
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/magic.h>
#include <net/if.h>
#include <sys/vfs.h>

#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <ctime>
#include <filesystem>
#include <regex>

#include "base/fiber.h"
#include "base/host_names.h"
#include "base/location.h"
#include "base/process.h"
#include "store/http/message.h"

namespace sheaf {
namespace {

constexpr unsigned kWalkersPerJob = 8;
constexpr size_t kWatchers = 2;

// Whether another machine could use this ledger, and so join a run.
bool isShared(const std::string& ledger) {
  if (const Location location = parseLocation(ledger); !location.isPath()) {
    return !std::ranges::all_of(parseEndpoints(location.rest, "http://"), isLoopback);
  }
  struct statfs filesystem{};
  for (auto path = std::filesystem::absolute(ledger);
       statfs(path.c_str(), &filesystem) != 0 && path.has_relative_path();) {
    path = path.parent_path();
  }
  constexpr std::array<int64_t, 5> kLocal{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC,
                                          OVERLAYFS_SUPER_MAGIC};
  return std::ranges::find(kLocal, filesystem.f_type) == kLocal.end();
}

// Of the interfaces that are up, but for loopback.
std::vector<std::string> ownAddresses() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) failSystem("cannot find this machine's addresses");
  const absl::Cleanup release = [interfaces] { freeifaddrs(interfaces); };
  std::vector<std::string> addresses;
  for (const ifaddrs* each = interfaces; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    if ((each->ifa_flags & (IFF_LOOPBACK | IFF_RUNNING)) != IFF_RUNNING) continue;
    addresses.emplace_back(inet_ntoa(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr));
  }
  return addresses;
}

// The host's name, if it leads to this machine from outside. A stale line in /etc/hosts does not, nor does Debian's
// 127.0.1.1. Then each address may be the one that others can reach, and so may the name as they resolve it.
std::vector<std::string> reachableNames() {
  const std::string name = hostName();
  const std::vector<std::string> resolved = awaitAddressesOf(name).numeric;
  std::vector<std::string> names = ownAddresses();
  if (std::ranges::find_first_of(resolved, names) != resolved.end()) return {name};
  if (names.empty()) names.emplace_back("127.0.0.1");
  if (!resolved.empty()) names.push_back(name);
  return names;
}

Duration parseStopTime(const std::string& text, time_t present) {
  constexpr int64_t kMaxSeconds = int64_t{10} * 365 * 86400;
  for (const auto& [format, daily] : {std::pair{"%H:%M", true},
                                      {"%H:%M:%S", true},
                                      {"%FT%H:%M", false},
                                      {"%FT%T", false},
                                      {"%F %H:%M", false},
                                      {"%F %T", false}}) {
    tm parts{};
    localtime_r(&present, &parts);
    parts.tm_sec = 0;
    const char* end = strptime(text.c_str(), format, &parts);
    if (end == nullptr || *end != '\0') continue;
    parts.tm_isdst = -1;
    if (tm today = parts; daily && mktime(&today) <= present) ++parts.tm_mday;
    const int64_t seconds = mktime(&parts) - present;
    if (seconds < 0) fail(Fault::kUsage, "--stop-at {} has passed", text);
    return std::min(seconds, kMaxSeconds) * 1s;
  }
  char* unit = nullptr;
  const double amount = std::strtod(text.c_str(), &unit);
  const std::map<std::string_view, double> units{{"s", 1}, {"m", 60}, {"h", 3600}};
  if (unit == text.c_str() || !units.contains(unit) || !(amount >= 0)) {
    fail(Fault::kUsage, "--stop-at takes HH:MM, YYYY-MM-DDTHH:MM[:SS], or a span such as 8h; not '{}'", text);
  }
  return std::chrono::duration_cast<Duration>(std::min<double>(amount * units.at(unit), kMaxSeconds) * 1s);
}

}  // namespace

std::pair<std::string, unsigned> splitAddress(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos || address.ends_with(']')) return {address, 0};
  uint16_t port = 0;
  if (!boost::conversion::try_lexical_convert(address.substr(colon + 1), port)) {
    fail(Fault::kUsage, "--listen takes HOST or HOST:PORT, not '{}'", address);
  }
  return {address.substr(0, colon), port};
}

std::vector<JobOptions> planJobs(const RunnerOptions& options, const std::string& ledger, unsigned cores) {
  if (cores == 0) cores = usableCores();
  const unsigned each = options.walkers != 0 ? options.walkers : kWalkersPerJob;
  const unsigned jobs = options.jobs != 0 ? options.jobs : (cores + each - 1) / each;
  auto [host, port] = splitAddress(options.listen);
  if (host.empty()) host = isShared(ledger) ? "0.0.0.0" : "127.0.0.1";

  const std::vector<std::string> advertised =
      host == "0.0.0.0" || host == "[::]" ? reachableNames() : std::vector{host};

  std::vector<JobOptions> planned;
  planned.reserve(jobs);
  for (unsigned i = 0; i < jobs; ++i) {
    planned.push_back({.name = hostName(),
                       .walkers = options.walkers != 0 ? options.walkers : std::max(cores / jobs, 1U),
                       .listen = fmt::format("{}:{}", host, port == 0 ? 0 : port + i),
                       .advertised_hosts = advertised,
                       .watches = i < kWatchers,
                       .checkpoint_interval_ms = static_cast<uint64_t>(options.checkpoint_seconds * 1000)});
  }
  return planned;
}

NightStart& nightStart() {
  static NightStart start;
  return start;
}

Duration lengthOfNight(const std::string& text) { return parseStopTime(text, nightStart().wall_seconds); }

bool isTimeOfDay(const std::string& text) {
  static const std::regex kForm("([01]?[0-9]|2[0-3])(:[0-5][0-9]){1,2}");
  return std::regex_match(text, kForm);
}

Duration timeUntil(const std::string& text) {
  const Duration length = lengthOfNight(text);
  return std::max(Duration(), length - (now().time_since_epoch() - nightStart().steady_ns * 1ns));
}

}  // namespace sheaf
