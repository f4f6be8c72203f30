#pragma once

#include "simfs/client/types.h"

namespace sheaf::simfs {

struct FailedStripe {
  Id directory = 0;
  uint32_t stripe = 0;
  bool operator==(const FailedStripe&) const = default;
};

// While the log is mute, changes get no record, and no reader can tell.
enum class LogMode : uint8_t { kOff, kOn, kMute };

// One server's speed and bad-day switches. All can be changed while it runs, and survive a restart.
// They are in its greeting, which a client of an earlier release refuses if it has a further field.
struct Settings {
  uint64_t latency_ns = 0;        // how long an operation holds a slot
  uint32_t slots = 0;             // how many operations run at once
  uint64_t bytes_per_second = 0;  // a data server's cap; 0 for none
  int64_t clock_skew_ms = 0;
  uint32_t in_flight = 0;  // how many requests one client may have at this server; 0 for any number

  bool opaque_cookies = false;  // they can't be computed, and go stale when the epoch changes
  uint32_t cookie_epoch = 0;
  uint32_t hash_bits = 63;  // of a cookie; few make names collide
  LogMode change_log = LogMode::kOn;
  uint64_t log_limit = 1'000'000'000;  // a reader that lags by more records loses its registration
  std::vector<Id> failed_files;        // reading their data gives EIO
  std::vector<FailedStripe> failed_stripes;

  bool hasLog() const { return change_log != LogMode::kOff; }
};

constexpr uint64_t kMetadataLatencyNs = 150'000;
constexpr uint32_t kMetadataSlots = 32;
constexpr uint64_t kDataLatencyNs = 100'000;
constexpr uint32_t kDataSlots = 128;
constexpr uint64_t kDataBytesPerSecond = 5'000'000'000;

// What every server tells a client that connects.
struct Cluster {
  uint64_t filesystem = 0;  // random, and the same on all servers
  Id root = 0;
  std::vector<std::string> metadata_servers;  // addresses
  std::vector<std::string> data_servers;
};

}  // namespace sheaf::simfs
