#include "restore/recall.h"

#include <set>

#include "base/retry.h"
#include "base/site_command.h"
#include "base/warnings.h"
#include "restore/awaiting.h"

namespace sheaf {
namespace {

using restoring::AwaitedBundle;

constexpr uint64_t kLargestDefaultWindow = 50 * kKiB * kGiB;
constexpr size_t kRequestsAtOnce = 16;
constexpr Duration kRunPoll = 200ms;
constexpr Duration kLongestRest = 1min;
// Some HSMs' commands return only once all is back.
constexpr Duration kCommandLimit = 14 * 24h;

class Recaller {
 public:
  Recaller(Store& store, Workspace& workspace, const std::string& name, const RecallOptions& options)
      : store_(store), workspace_(workspace), name_(name), options_(options) {}

  void poll() {
    if (!followRun() || now() < next_look_) return;
    askForWindow();
    next_look_ = now() + std::min(kLongestRest, options_.patience);
  }

 private:
  // Whether the window is that of its present stage. One that has gone meanwhile is followed by the next.
  bool followRun() try {
    const std::optional<Run> run = findRun(workspace_, name_);
    if (!run || run->state != Run::kOpen) return false;
    if (run->stage_object == stage_object_) return window_.has_value();
    SegmentCache cache(workspace_.store, workspace_.sealer);
    window_ = restoring::recallWindow(cache, loadStage(workspace_, *run), options_.window_bytes);
    stage_object_ = run->stage_object;
    next_look_ = now();
    return window_.has_value();
  } catch (const Error& error) {
    const Fault fault = error.fault();
    if (fault != Fault::kUnavailable && fault != Fault::kNotFound && fault != Fault::kDamaged) throw;
    return false;
  }

  void askForWindow() {
    std::map<Bytes, Instant> standing;
    std::set<std::string_view> named;
    std::vector<const AwaitedBundle*> due;
    for (const AwaitedBundle& bundle : window_.value()) {
      const auto asked = asked_.find(bundle.row);
      const bool stands = asked != asked_.end() && now() < asked->second + options_.patience;
      if (stands) standing.insert(*asked);
      if (named.insert(bundle.object.key).second && !stands) due.push_back(&bundle);
    }
    asked_ = std::move(standing);
    parallelFor(due.size(), kRequestsAtOnce, [&](size_t i) {
      if (!restoring::isOnTape(store_, due[i]->object.key)) due[i] = nullptr;
    });
    std::erase(due, nullptr);
    if (!due.empty()) ask(due);
    for (const AwaitedBundle* bundle : due) asked_[bundle->row] = now();
  }

  // All at once, so that the library can sort them by tape.
  void ask(const std::vector<const AwaitedBundle*>& bundles) {
    if (!options_.command.empty()) {
      Bytes names;
      for (const AwaitedBundle* bundle : bundles) names += store_.outsideName(bundle->object.key) + '\n';
      runSiteCommand({.what = "the recall command", .text = options_.command, .limit = kCommandLimit, .input = names});
      return;
    }
    const auto warnOnce = [&](const Error& error) {
      if (!std::exchange(has_warned_, true)) warnUser(fmt::format("a recall is tried again: {}", error.what()));
    };
    parallelFor(bundles.size(), kRequestsAtOnce,
                [&](size_t i) { persist([&] { store_.recall(bundles[i]->object.key, options_.tier); }, warnOnce); });
  }

  Store& store_;
  Workspace& workspace_;
  const std::string& name_;
  const RecallOptions& options_;
  std::string stage_object_;
  std::optional<std::vector<AwaitedBundle>> window_;
  std::map<Bytes, Instant> asked_;  // by their rows
  Instant next_look_;
  bool has_warned_ = false;
};

}  // namespace

// The other half stays free for the HSM's other users.
uint64_t defaultRecallWindow(Store& store) {
  return std::clamp<uint64_t>(store.freeBytes().value_or(UINT64_MAX) / 2, 1, kLargestDefaultWindow);
}

void keepRecalling(Store& store, Workspace& workspace, const std::string& name, const RecallOptions& options) {
  for (Recaller recaller(store, workspace, name, options);; sleepFor(kRunPoll)) recaller.poll();
}

void noteWhetherRecalling(Workspace& workspace, const Run& run, bool recalls) {
  const std::string key = restoring::noRecallKey(run.id);
  recalls ? workspace.store.remove({key}) : workspace.store.put(key, {});
}

}  // namespace sheaf
