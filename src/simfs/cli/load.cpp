// simfs load: users who do not wait for each other, and how long they wait for the metadata servers.

#include <sys/prctl.h>

#include <nlohmann/json.hpp>
#include <random>

#include "simfs/cli/command.h"
#include "simfs/client/channel.h"

namespace sheaf::simfs {
namespace {

// A server that is this far behind has shown what it does to users, and more of them would only fill our memory.
constexpr size_t kMostWaitingUsers = 20'000;

struct Options {
  std::string url;
  double load = 0.5;
  double seconds = 10;
};

double quantile(std::vector<float>& values, double share) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size()));
  std::ranges::nth_element(values, at);
  return *at;
}

struct Work {
  double done = 0;      // operations of all metadata servers so far
  double capacity = 0;  // a second
};

Work workOf(Client& client) {
  Work work;
  for (size_t server = 0; server < client.cluster().metadata_servers.size(); ++server) {
    const auto stats = client.channel(server).ask<Stats>(Plain<Op::kGetStats>{});
    work.done += static_cast<double>(stats.operations);
    work.capacity += stats.settings.slots * 1e9 / static_cast<double>(std::max<uint64_t>(stats.settings.latency_ns, 1));
  }
  return work;
}

int load(const Options& options) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  Client client(parseUrl(options.url).address);
  const Work before = workOf(client);
  std::mt19937_64 random(1);
  std::exponential_distribution<double> gap(options.load * before.capacity);
  std::vector<float> delays_us;
  size_t waiting = 0;
  Group users;
  const Instant start = now();
  for (double at = gap(random); at < options.seconds; at += gap(random)) {
    const Instant arrival = start + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(at));
    if (arrival > now()) sleepFor(arrival - now());
    if (waiting == kMostWaitingUsers) continue;
    ++waiting;
    users.spawn([&, server = random() % client.cluster().metadata_servers.size()] {
      const Instant sent = now();
      client.channel(server).call(Plain<Op::kGetAttributes>{client.cluster().root});
      delays_us.push_back(static_cast<float>(toSeconds(now() - sent) * 1e6));
      --waiting;
    });
  }
  users.wait();
  const double possible = before.capacity * toSeconds(now() - start);
  const auto own = static_cast<double>(delays_us.size());
  const nlohmann::ordered_json summary{{"type", "summary"},
                                       {"requests", delays_us.size()},
                                       {"p50", quantile(delays_us, 0.5)},
                                       {"p99", quantile(delays_us, 0.99)},
                                       {"users", own / possible},
                                       {"others", (workOf(client).done - before.done - own) / possible}};
  fmt::print("{}\n", summary.dump());
  return 0;
}

const Command kCommand("load", "Load the metadata servers as users do, and time them", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("url", options->url, "simfs://host:port")->required();
  app.add_option("--load", options->load, "Their share of the servers' capacity")
      ->capture_default_str()
      ->check(CLI::Range(0.0001, 10.0));
  app.add_option("--seconds", options->seconds, "For how long")
      ->capture_default_str()
      ->check(CLI::Range(0.01, 86400.0));
  return [options] { return load(*options); };
});

}  // namespace
}  // namespace sheaf::simfs
