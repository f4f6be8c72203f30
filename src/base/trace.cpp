#include "base/trace.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <array>
#include <cmath>
#include <map>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr Duration kTraceInterval = 250ms;
constexpr auto kNames = std::to_array<std::string_view>(
    {"shard", "task", "source", "metadata", "data", "window", "store_read", "store_write", "ledger", "backlog"});
static_assert(kNames.size() == static_cast<size_t>(Activity::kBacklog) + 1);
// Bucket n holds the times from 2^(n/4) µs on.
constexpr size_t kBucketsInAnOctave = 4;
constexpr size_t kBuckets = 32 * kBucketsInAnOctave;

thread_local Trace::State* tracing = nullptr;

}  // namespace

struct Trace::State {
  Descriptor file;
  std::array<size_t, kNames.size()> under_way{};
  std::array<std::array<uint32_t, kBuckets>, kNames.size()> latencies{};
  std::map<uint32_t, Duration> slept;  // by the set of activities, as bits
  Group writer;

  void write(std::string_view fields) const {
    const Time time = wallClock();
    const std::string line =
        fmt::format("{{\"time\":{}.{:03},{}}}\n", time.seconds, time.nanoseconds / 1'000'000, fields);
    // A full disk costs the trace, and not the run.
    std::ignore = ::write(file.get(), line.data(), line.size());
  }

  void writeSample() {
    std::vector<std::string> sleeps;
    for (const auto& [set, time] : std::exchange(slept, {})) sleeps.push_back(fmt::format("[{},{}]", set, time / 1us));
    std::vector<std::string> counts;
    for (size_t activity = 0; activity < kNames.size(); ++activity) {
      for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
        if (const uint32_t count = std::exchange(latencies[activity][bucket], 0))
          counts.push_back(fmt::format("[{},{},{}]", activity, bucket, count));
      }
    }
    write(fmt::format(R"("under_way":[{}],"slept_us":[{}],"latencies":[{}])", fmt::join(under_way, ","),
                      fmt::join(sleeps, ","), fmt::join(counts, ",")));
  }
};

Trace::Trace(std::string_view role) {
  const char* directory = std::getenv("SHEAF_TRACE");
  if (directory == nullptr || *directory == '\0') return;
  const std::string path = fmt::format("{}/{}-{}.jsonl", directory, role, randomName());
  state_ = std::make_unique<State>();
  state_->file = Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!state_->file) failSystem("cannot make a file in the directory that SHEAF_TRACE names");
  state_->write(fmt::format(R"("role":"{}","activities":["{}"])", role, fmt::join(kNames, R"(",")")));
  tracing = state_.get();
  state_->writer.spawn([this] {
    while (true) {
      sleepFor(kTraceInterval);
      state_->writeSample();
    }
  });
}

Trace::~Trace() {
  if (!state_) return;
  state_->writeSample();
  tracing = nullptr;
}

Traced::Traced(Activity activity) : activity_(activity) {
  if (tracing == nullptr) return;
  ++tracing->under_way[static_cast<size_t>(activity)];
  began_ = now();
}

Traced::~Traced() {
  if (tracing == nullptr || began_ == Instant()) return;
  --tracing->under_way[static_cast<size_t>(activity_)];
  traceLatency(activity_, now() - began_);
}

void traceLatency(Activity activity, Duration took) {
  if (tracing == nullptr) return;
  const auto bucket = static_cast<size_t>(std::log2(std::max(toSeconds(took) * 1e6, 1.0)) * kBucketsInAnOctave);
  ++tracing->latencies[static_cast<size_t>(activity)][std::min(bucket, kBuckets - 1)];
}

void traceSleep(Duration slept) {
  if (tracing == nullptr) return;
  uint32_t set = 0;
  for (size_t activity = 0; activity < kNames.size(); ++activity)
    set |= tracing->under_way[activity] > 0 ? 1U << activity : 0;
  tracing->slept[set] += slept;
}

void traceEvent(std::string_view event, uint64_t stamp, std::string_view name) {
  if (tracing != nullptr) tracing->write(fmt::format(R"("event":"{}","stamp":{},"name":"{}")", event, stamp, name));
}

}  // namespace sheaf
