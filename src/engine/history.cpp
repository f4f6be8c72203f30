#include "engine/history.h"

#include <algorithm>

#include "base/fiber.h"
#include "store/write_blocked.h"

namespace sheaf {
namespace {

constexpr size_t kMaxSamples = 128;
constexpr size_t kMaxPeriods = 20'000;

}  // namespace

void addSample(WorkPeriod& period, const WorkPeriod::Sample& sample) {
  auto& samples = period.samples;
  if (samples.size() >= kMaxSamples) {
    size_t narrowest = 1;
    const auto gap = [&](size_t i) { return samples[i + 1].time.seconds - samples[i - 1].time.seconds; };
    for (size_t i = 2; i + 1 < samples.size(); ++i) {
      if (gap(i) < gap(narrowest)) narrowest = i;
    }
    samples.erase(samples.begin() + static_cast<ptrdiff_t>(narrowest));
  }
  samples.push_back(sample);
}

void addHistory(History& history, const History& more) {
  history.insert(history.end(), more.begin(), more.end());
  if (history.size() <= kMaxPeriods) return;
  std::ranges::sort(history, std::greater(), [](const WorkPeriod& period) { return period.samples.size(); });
  history.resize(kMaxPeriods / 2);
}

void saveHistory(Store& store, Sealer& sealer, const std::string& run, const RunHistory& history) {
  underNewKeys([&] {
    const std::string key = stored::kHistories.folder(run) + randomName();
    store.put(key, sealer.seal(key, encode(history.periods) + encode(history.costs)));
  });
}

RunHistory loadHistory(Store& store, Sealer& sealer, const std::string& run) {
  std::string key;
  store.list(stored::kHistories.folder(run), [&](const Store::Entry& entry) { key = entry.key; });
  if (key.empty()) return {};
  const Bytes bytes = sealer.open(key, store.get(key));
  Decoder in(bytes);
  RunHistory history{in.get<History>()};
  if (!in.done()) history.costs = decode<Costs>(in.rest());
  return history;
}

}  // namespace sheaf
