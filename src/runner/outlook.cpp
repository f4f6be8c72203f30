#include "runner/outlook.h"

#include <algorithm>

#include "backup/result.h"
#include "backup/run/parameters.h"
#include "base/retry.h"
#include "engine/records.h"
#include "restore/restore.h"

namespace sheaf {
namespace {

// A file costs about as much time as reading so many bytes.
constexpr double kBytesPerFile = 64 * kKiB;
constexpr const char* kWalkPhase = "walk";
constexpr const char* kRestoringPhase = "files";
// No end is promised from less of the main phase than this.
constexpr double kLeastMeasuredShare = 0.01;

struct SharedOutlook {
  std::string run;
  Time written;
  Outlook outlook;
};

std::string outlookKey(const Run& run) { return "outlooks/" + run.name; }

Duration sinceEpoch(Time time) { return time.seconds * 1s + std::chrono::nanoseconds(time.nanoseconds); }

// For how long the run worked after the last work of `phase`, or in all if that is empty. A pause in which it was
// stopped does not count.
Duration timeAfter(const History& history, const std::string& phase) {
  constexpr Duration kLongestGap = 1min;
  std::vector<std::pair<Duration, Duration>> spans;
  Duration reached{};
  for (const WorkPeriod& period : history) {
    if (period.samples.empty()) continue;
    spans.emplace_back(sinceEpoch(period.started), sinceEpoch(period.samples.back().time));
    if (period.phase == phase) reached = std::max(reached, spans.back().second);
  }
  std::ranges::sort(spans);
  Duration total{};
  for (const auto& [start, end] : spans) {
    if (end <= reached) continue;
    total += end - (start - reached > kLongestGap ? start : reached);
    reached = end;
  }
  return total;
}

Forecast forecastBackup(Repository& repository, const BackupParameters& parameters, BackupMode mode) {
  const bool walks = mode == BackupMode::kFull || mode == BackupMode::kRescan;
  Forecast forecast{.main_phase = walks ? kWalkPhase : ""};
  const std::vector<Listed> listing = repository.listing(parameters.name);
  std::vector<SnapshotInfo> earlier = repository.describe(listing, [](const Error& /*damage*/) {});
  std::erase_if(earlier, [](const SnapshotInfo& info) { return info.verdict == Verdict::kIncomplete; });
  if (earlier.empty()) return forecast;
  forecast.files = earlier.back().files;
  if (mode == BackupMode::kFull) forecast.bytes = earlier.back().bytes;
  const auto alike = std::ranges::find(earlier.rbegin(), earlier.rend(), mode, &SnapshotInfo::mode);
  if (alike == earlier.rend()) return forecast;
  const History history = loadHistory(repository.store(), repository.sealer(), alike->id).periods;
  forecast.last_rest = timeAfter(history, forecast.main_phase);
  forecast.last_main = timeAfter(history, "") - forecast.last_rest;
  return forecast;
}

}  // namespace

Forecast forecastRun(Repository& repository, const Run& run, const Stage& stage) {
  if (run.kind == kBackupKind && !stage.state.empty()) {
    const auto result = backupResultOf(stage.state);
    // After a gap in its log, a run walks what it has not got yet.
    const BackupMode mode = result.restarted ? BackupMode::kRescan : result.mode;
    return forecastBackup(repository, decode<BackupParameters>(run.parameters), mode);
  }
  if (run.kind != kRestoreKind) return {};
  const auto parameters = decode<RestoreParameters>(run.parameters);
  if (parameters.selective) return {};
  return {kRestoringPhase, parameters.snapshot.files, parameters.snapshot.bytes};
}

void Estimator::observe(const std::string& phase, const Counters& counters) {
  const Reading reading{now(), counter(counters, "files"), counter(counters, "bytes_read")};
  // A run that starts over counts its files again.
  if (reading.files < latest_.files) phases_.clear();
  const bool moved = reading.files != latest_.files || reading.bytes != latest_.bytes;
  const auto note = [&reading](Phase& seen) {
    std::deque<Reading>& readings = seen.readings;
    if (readings.size() > 2 && reading.time - readings[readings.size() - 2].time < 1s) readings.pop_back();
    readings.push_back(reading);
    while (readings.size() > 2 && readings[1].time - seen.began < (reading.time - seen.began) / 4) readings.pop_front();
  };
  Phase& seen = phases_.try_emplace(phase, Phase{reading.time}).first->second;
  if (moved) note(seen);
  // A phase's last work is acknowledged as it ends.
  if (phase != phase_ && phases_.contains(phase_)) note(phases_.at(phase_));
  phase_ = phase;
  latest_ = reading;
}

double Estimator::shareAt(const Reading& reading) const {
  const auto work = [](uint64_t files, uint64_t bytes) {
    return static_cast<double>(files) + static_cast<double>(bytes) / kBytesPerFile;
  };
  return work(std::min(reading.files, forecast_.files), std::min(reading.bytes, forecast_.bytes)) /
         work(forecast_.files, forecast_.bytes);
}

Outlook Estimator::outlook() const {
  const auto from = [](double left, double whole) {
    return left <= 0 ? Outlook()
                     : Outlook{static_cast<uint32_t>(std::max(0.0, 1000 * (1 - left / whole))),
                               static_cast<uint64_t>(left) + 1};
  };
  const double last_rest = toSeconds(forecast_.last_rest);
  if (forecast_.main_phase.empty()) return from(last_rest - toSeconds(now() - began_), last_rest);
  if (forecast_.files == 0 || !phases_.contains(forecast_.main_phase)) return {};

  const std::deque<Reading>& readings = phases_.at(forecast_.main_phase).readings;
  if (readings.empty()) return {};
  const Reading& first = readings.front();
  const Reading& last = readings.back();
  const double share = shareAt(last);
  const double measured = share - shareAt(first);
  if (measured < kLeastMeasuredShare) return {.permille = static_cast<uint32_t>(std::min(999.0, 1000 * share))};
  const double main = toSeconds(last.time - first.time) / measured;
  const double rest = forecast_.last_main > 0s ? main * last_rest / toSeconds(forecast_.last_main) : 0;
  // The source may have shrunk since the last snapshot, but a phase that is over has nothing left.
  const double main_left = phase_ == forecast_.main_phase ? main * (1 - share) : 0;
  return from(main_left + rest - toSeconds(now() - last.time), main + rest);
}

void shareOutlook(Workspace& workspace, const Run& run, const Outlook& outlook) {
  const std::string key = outlookKey(run);
  prepareSwap(workspace, key, workspace.ledger.get(key).version, SharedOutlook{run.id, wallClock(), outlook})();
}

Outlook readOutlook(Workspace& workspace, const Run& run) {
  SharedOutlook shared;
  tolerate(Fault::kDamaged, [&] { shared = readRecord<SharedOutlook>(workspace, outlookKey(run)).record; });
  if (shared.run != run.id) return {};
  const auto age = static_cast<uint64_t>(std::max<int64_t>(wallClock().seconds - shared.written.seconds, 0));
  std::optional<uint64_t>& left = shared.outlook.seconds_left;
  left = left > age ? std::optional(*left - age) : std::nullopt;
  return shared.outlook;
}

}  // namespace sheaf
