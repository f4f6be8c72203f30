#include "backup/resumption.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "backup/source_match.h"
#include "source/view.h"

namespace sheaf {
namespace {

constexpr size_t kMaxPatternsNamed = 3;

// Those of `patterns` that `others` lacks, as a phrase; empty if there are none.
std::string patternsNotIn(const std::vector<Bytes>& patterns, const std::vector<Bytes>& others) {
  const std::set<ByteView> known(others.begin(), others.end());
  std::vector<ByteView> extra;
  std::ranges::copy_if(patterns, std::back_inserter(extra), [&](ByteView one) { return !known.contains(one); });
  if (extra.empty()) return "";
  const size_t named = std::min(extra.size(), kMaxPatternsNamed);
  return fmt::format("--exclude '{}'{}", fmt::join(std::span(extra).first(named), "', '"),
                     named < extra.size() ? fmt::format(" and {} more patterns", extra.size() - named) : "");
}

// The same date, or the same age.
bool isSameTimeOption(const BackupParameters& begun, const BackupParameters& wanted) {
  constexpr int64_t kSlackSeconds = 60;
  const auto age = [](const BackupParameters& run) { return run.started.seconds - run.date->seconds; };
  return begun.date == wanted.date || std::abs(age(begun) - age(wanted)) <= kSlackSeconds;
}

// Each completes "the run began".
std::vector<std::string> differences(const BackupParameters& begun, const BackupParameters& wanted) {
  std::vector<std::string> found;
  const auto compareFlag = [&](const char* option, bool was_given, bool is_given) {
    if (was_given != is_given) found.push_back(fmt::format("{} {}", was_given ? "with" : "without", option));
  };
  if (begun.location != wanted.location) found.push_back("on the source " + begun.location);
  const std::string dropped = patternsNotIn(begun.typed_excludes, wanted.excludes);
  const std::string added = patternsNotIn(wanted.typed_excludes, begun.excludes);
  if (!dropped.empty()) found.push_back("with " + dropped);
  if (!added.empty()) found.push_back("without " + added);
  for (const Bytes& place : wanted.own_directories) {
    if (std::ranges::count(begun.own_directories, place) == 0)
      found.push_back("before the repository was moved to " + place);
  }
  compareFlag("--exclude-caches", begun.exclude_caches, wanted.exclude_caches);
  if (begun.markers != wanted.markers) found.emplace_back("with other names for --exclude-if-present");
  compareFlag("--cross-mounts", begun.cross_mounts, wanted.cross_mounts);
  compareFlag("--accept-missing", begun.accept_missing, wanted.accept_missing);
  compareFlag("--recall", begun.recall, wanted.recall);
  compareFlag("--make-view", !begun.view.path.empty(), !wanted.view.path.empty());
  compareFlag("--time", begun.date.has_value(), wanted.date.has_value());
  if (begun.date && wanted.date && !isSameTimeOption(begun, wanted))
    found.push_back(fmt::format("with --time {:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(begun.date->seconds))));
  // A run that reads more than is asked for will do.
  if (wanted.full) compareFlag("--full", begun.full, wanted.full);
  if (wanted.rescan) compareFlag("--rescan", begun.rescan || begun.full, wanted.rescan);
  return found;
}

// A first run can take weeks, and an edit to the site's standing rules must not stop the nights meanwhile.
std::string remarkOnOptionsNotTaken(const BackupParameters& begun, const BackupParameters& wanted) {
  std::vector<std::string_view> changed;
  if (begun.excludes != wanted.excludes) changed.emplace_back("the exclude patterns");
  if (begun.first != wanted.first && !wanted.first.empty()) changed.emplace_back("the paths of --first");
  if (begun.projects != wanted.projects) changed.emplace_back("the patterns of --projects");
  if (begun.rescan_seconds != wanted.rescan_seconds) changed.emplace_back("the days of --rescan-every");
  if (begun.keep_lost_seconds != wanted.keep_lost_seconds) changed.emplace_back("the days of --keep-lost");
  if (begun.reader != wanted.reader && wanted.reader.starts_with("cl"))
    changed.emplace_back("the ids of --changelog-user");
  if (changed.empty()) return "";
  return fmt::format(
      "{} have changed since the open run began. It keeps its own, and the new ones apply from the next run",
      fmt::join(changed, " and "));
}

}  // namespace

Resumption mayResumeBackup(const BackupParameters& begun, const BackupParameters& wanted) {
  const bool has_other_view = !begun.view.path.empty() && !wanted.view.path.empty() && begun.view != wanted.view;
  if (has_other_view || (begun.identity != wanted.identity && areSnapshotsOfOneTree(begun.identity, wanted.identity))) {
    return {Resumption::kReplace, "it was reading another snapshot of the source"};
  }
  if (begun.identity != wanted.identity || wereBornApart(begun.birth, wanted.birth)) {
    return {Resumption::kRefuse,
            fmt::format("{} is not the filesystem that the open run began on: is it mounted?", wanted.location),
            Fault::kFailed};
  }
  const std::vector<std::string> found = differences(begun, wanted);
  if (found.empty()) return {Resumption::kResume, remarkOnOptionsNotTaken(begun, wanted)};
  return {Resumption::kRefuse,
          fmt::format("the open run of {} began with other options: {}. Repeat those to resume it.", begun.location,
                      fmt::join(found, "; "))};
}

}  // namespace sheaf
