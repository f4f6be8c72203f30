#include "cli/output/progress.h"

#include <unistd.h>

#include "backup/run/parameters.h"
#include "cli/output/output.h"
#include "restore/restore.h"

namespace sheaf {
namespace {

// Counts move with checkpoints, so rates are taken over several.
constexpr Duration kRateWindow = 8s;
constexpr Duration kLogInterval = 60s;

}  // namespace

const char* doneWord(std::string_view kind) {
  if (kind == kBackupKind) return "saved";
  return kind == kRestoreKind ? "restored" : "done";
}

std::string outlookText(const Outlook& outlook) {
  if (!outlook.permille) return "";
  std::string text = fmt::format("; {}% done", *outlook.permille / 10);
  if (!outlook.seconds_left) return text;
  const auto left = static_cast<int64_t>(*outlook.seconds_left);
  const std::string end = formatLocalTime({wallClock().seconds + left});
  const size_t clock = end.find('T') + 1;
  return text + fmt::format(", ends about {}{} (in {})", left < 20h / 1s ? "" : end.substr(0, clock - 1) + ' ',
                            end.substr(clock, 5), formatDuration(left * 1s));
}

std::string hasteText(const Counters& counters) {
  const uint64_t steps = counter(counters, kHasteCounter);
  if (steps == 0) return "";
  return fmt::format("to end by --stop-at, the run pushed harder (step {} of 3), so other users have waited {}\n",
                     steps, steps < 3 ? "somewhat longer" : "much longer");
}

Json outlookJson(const Outlook& outlook) {
  return {{"share_done", outlook.permille ? Json(*outlook.permille / 1000.0) : Json()},
          {"seconds_left", outlook.seconds_left ? Json(*outlook.seconds_left) : Json()}};
}

ProgressDisplay::ProgressDisplay(const Session& session, std::string_view kind)
    : done_word_(doneWord(kind)),
      json_(session.json),
      quiet_(session.quiet),
      terminal_(session.only_source.empty() && isatty(STDERR_FILENO) != 0) {}

ProgressDisplay::~ProgressDisplay() {
  if (terminal_ && !json_ && !quiet_) std::fputs("\r\x1b[K", stderr);
}

void ProgressDisplay::show(const Notice& notice, const Outlook& outlook) {
  if (notice.kind == Notice::kWarning) {
    if (warnings_.passes(notice.message)) warn(notice.message);
    if (json_) printJson({{"type", "warning"}, {"message", notice.message}});
    return;
  }
  if (notice.number <= seen_[notice.lead]) return;
  seen_[notice.lead] = notice.number;
  if (notice.kind == Notice::kProgress) {
    if (!quiet_) showProgress(notice, outlook);
  } else if (json_) {
    constexpr std::array kTypes{"progress", "checkpoint", "steal", "takeover", "slow"};
    printJson({{"type", kTypes.at(notice.kind)},
               {"phase", notice.phase},
               {"shard", notice.shard},
               {"job", notice.job},
               {"saved", counter(notice.counters, "files")},
               {"seconds", toSeconds(now() - started_)}});
  } else if (notice.kind == Notice::kSlow && !quiet_) {
    warn(fmt::format("job {} has kept the others waiting; they take its work for a while", notice.job));
  }
}

void ProgressDisplay::showProgress(const Notice& notice, const Outlook& outlook) {
  readings_.push_back({now(), counter(notice.counters, "files"), counter(notice.counters, "bytes_read")});
  while (now() - readings_.front().time > kRateWindow) readings_.pop_front();
  const Reading& first = readings_.front();
  const Reading& last = readings_.back();
  const auto rate = [&](uint64_t Reading::* count) {
    if (last.*count <= first.*count || last.time <= first.time) return uint64_t{0};
    return static_cast<uint64_t>(static_cast<double>(last.*count - first.*count) / toSeconds(last.time - first.time));
  };
  if (json_) {
    Json line{{"type", "progress"},
              {"phase", notice.phase},
              {"seconds", toSeconds(now() - started_)},
              {"saved", last.files},
              {"bytes_read", last.bytes},
              {"files_per_second", rate(&Reading::files)},
              {"bytes_per_second", rate(&Reading::bytes)},
              {"jobs", notice.jobs},
              {"walkers", notice.walkers},
              {"busy_walkers", notice.busy_walkers}};
    line.update(outlookJson(outlook));
    return printJson(line);
  }
  if (!terminal_ && now() - logged_ < kLogInterval) return;
  logged_ = now();
  const auto seconds = (now() - started_) / 1s;
  const std::string line =
      fmt::format("[{}:{:02}] {}: {} {}{}; {} files/s, {}/s, {}/{} walkers", seconds / 60, seconds % 60, notice.phase,
                  last.files, done_word_, outlookText(outlook), rate(&Reading::files),
                  formatBytes(rate(&Reading::bytes)), notice.busy_walkers, notice.walkers);
  // Line wrapping is off meanwhile, so that a narrow terminal keeps it to one line.
  writeOrLose(stderr, terminal_ ? "\r\x1b[K\x1b[?7l" + line + "\x1b[?7h" : line + "\n");
}

}  // namespace sheaf
