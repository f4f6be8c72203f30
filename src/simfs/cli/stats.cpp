// simfs stats

#include <nlohmann/json.hpp>

#include "base/retry.h"
#include "simfs/cli/command.h"
#include "simfs/client/channel.h"
#include "simfs/server/config.h"

namespace sheaf::simfs {
namespace {

using Json = nlohmann::ordered_json;

// From Op::kLookUp on.
constexpr auto kOpNames = std::to_array<const char*>(
    {"lookup", "getattr",      "open",         "close",       "getxattrs",    "readlink", "readdir",
     "log",    "peer_inspect", "peer_prepare", "peer_finish", "peer_outcome", "getdata",  "seekdata",
     "read",   "write",        "open_write",   "close_write", "create",       "link",     "unlink",
     "rename", "setattr",      "setxattr",     "changetime"});
static_assert(static_cast<size_t>(Op::kLookUp) + kOpNames.size() == kOpCount);

double inSeconds(uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

Json describe(const Stats& stats) {
  Json requests = Json::object();
  for (size_t i = 0; i < kOpNames.size(); ++i) {
    if (const uint64_t count = stats.requests.at(static_cast<size_t>(Op::kLookUp) + i)) requests[kOpNames[i]] = count;
  }
  return {{"operations", stats.operations},
          {"receives", stats.receives},
          {"busy_seconds", inSeconds(stats.busy_ns) / stats.settings.slots},
          {"uptime_seconds", inSeconds(stats.uptime_ns)},
          {"cpu_seconds", inSeconds(stats.cpu_ns)},
          {"bytes_read", stats.bytes_read},
          {"bytes_written", stats.bytes_written},
          {"journal_bytes", stats.journal_bytes},
          {"log_records", stats.log_records},
          {"log_held", stats.log_held},
          {"log_readers", stats.log_readers},
          {"latency_us", inSeconds(stats.settings.latency_ns) * 1e6},
          {"slots", stats.settings.slots},
          {"bytes_per_second", stats.settings.bytes_per_second},
          {"requests", requests}};
}

void printTable(const Json& servers) {
  fmt::print("{:<7}{:<22}{:>13}{:>10}{:>9}{:>15}{:>15}{:>11}\n", "server", "address", "operations", "busy s", "cpu s",
             "bytes read", "bytes written", "log held");
  for (const Json& server : servers) {
    fmt::print("{:<7}{:<22}", server["name"].get<std::string>(), server["address"].get<std::string>());
    if (!server["up"]) {
      fmt::print("{:>13}\n", "down");
      continue;
    }
    const auto count = [&server](const char* key) { return server[key].get<uint64_t>(); };
    fmt::print("{:>13}{:>10.2f}{:>9.2f}{:>15}{:>15}{:>11}\n", count("operations"), server["busy_seconds"].get<double>(),
               server["cpu_seconds"].get<double>(), count("bytes_read"), count("bytes_written"), count("log_held"));
  }
}

int stats(const std::string& url, bool json) {
  Client client(parseUrl(url).address);
  std::vector<Json> servers(client.serverCount());
  bool all_up = true;
  parallelFor(servers.size(), servers.size(), [&](size_t i) {
    const std::string name = serverName(client.cluster(), i);
    Stats stats;
    const bool up =
        tolerate(Fault::kUnavailable, [&] { stats = client.channel(i).ask<Stats>(Plain<Op::kGetStats>{}); });
    servers[i] = {{"name", name}, {"kind", name.substr(0, 3)}, {"address", client.channel(i).address()}, {"up", up}};
    if (up) servers[i].update(describe(stats));
    all_up = all_up && up;
  });
  if (json) {
    fmt::print("{}\n", Json{{"type", "summary"}, {"servers", servers}}.dump());
  } else {
    printTable(servers);
  }
  return all_up ? 0 : 1;
}

const Command kCommand("stats", "Operations and busy time by server, since it started", [](CLI::App& app) -> Action {
  auto url = std::make_shared<std::string>();
  auto json = std::make_shared<bool>();
  app.add_option("url", *url, "simfs://host:port")->required();
  app.add_flag("--json", *json, "Print one JSON object");
  return [url, json] { return stats(*url, *json); };
});

}  // namespace
}  // namespace sheaf::simfs
