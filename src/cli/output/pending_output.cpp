#include "cli/output/pending_output.h"

#include <fmt/core.h>

#include "cli/output/output.h"

namespace sheaf {
namespace {

Json sharesJson(const char* field, const std::vector<PendingShare>& shares) {
  Json list = Json::array();
  for (const auto& [name, entries, unlisted, bytes, since] : shares) {
    Json share;
    setBytes(share, field, name);
    share.update({{"entries", entries}, {"unlisted", unlisted}, {"bytes", bytes}, {"since", formatTime(since)}});
    list.push_back(share);
  }
  return list;
}

void printShares(const char* kind, const std::vector<PendingShare>& shares) {
  for (const auto& [name, entries, unlisted, bytes, since] : shares) {
    fmt::print("  {} {}: {} entries, {}{}, since {}\n", kind, sheaf::quoted(name), entries, pendingSize(bytes),
               unlisted > 0 ? fmt::format(", with {} directories not yet listed", unlisted) : "",
               formatLocalTime(since));
  }
}

}  // namespace

std::string pendingSize(uint64_t known_bytes) {
  return known_bytes == 0 ? "of unknown size" : "of at least " + formatBytes(known_bytes);
}

std::string pendingSentence(const SnapshotInfo& info, const PendingWork& work) {
  std::string text =
      fmt::format("{} entries {} are pending, the oldest since {}.", info.pending, pendingSize(info.pending_bytes),
                  formatLocalTime(info.oldest_pending.value_or(info.started)));
  if (!work.main_directory.empty())
    text += fmt::format(" Most of it is in {}.", sheaf::quoted('/' + work.main_directory));
  if (work.nights_left)
    text += fmt::format(" Nights left at the pace of the last backup: at least {}.", *work.nights_left);
  return work.sampled ? text + " The shares are estimated from a sample." : text;
}

void printPending(const SnapshotInfo& info, const PendingWork& work, bool json) {
  if (!json) {
    fmt::print("{}: snapshot {} is incomplete. {}\n", info.source, info.id, pendingSentence(info, work));
    printShares("in", work.top_directories);
    return printShares("of user", work.owners);
  }
  Json line{{"type", "pending"},
            {"source", info.source},
            {"snapshot", info.id},
            {"entries", info.pending},
            {"bytes", info.pending_bytes},
            {"since", formatTime(info.oldest_pending.value_or(info.started))},
            {"nights_left", work.nights_left ? Json(*work.nights_left) : Json()},
            {"sampled", work.sampled},
            {"directories", sharesJson("path", work.top_directories)},
            {"owners", sharesJson("uid", work.owners)}};
  setBytes(line, "main_directory", '/' + work.main_directory);
  printJson(line);
}

}  // namespace sheaf
