#include "support/lost_oracle.h"

#include <algorithm>
#include <ranges>

#include "browse/snapshot_reader.h"
#include "format/lack.h"

namespace sheaf {
namespace {

constexpr int64_t kMonthSeconds = 31 * (24h / 1s);
constexpr int64_t kLeastSecondsHeld = 30 * (24h / 1s);

bool excludesFile(const ExcludeRules& rules, ByteView path) {
  Bytes state = rules.rootState();
  for (const auto names = splitPath(path); const auto& name : names) {
    if (rules.match(state, name, /*is_directory=*/&name != &names.back())) return true;
    state = rules.descend(state, name);
  }
  return false;
}

}  // namespace

// Three whole rescans that began later have passed without a blind place, and so has a month.
bool LostOracle::isGivenUp(size_t night) const {
  const auto isLater = [&](Time began) { return began > nights_[night].nightTime(); };
  return secondsSince(night) >= kLeastSecondsHeld && std::ranges::count_if(clear_rescans_, isLater) >= 3;
}

std::set<ObjectId> LostOracle::directoriesOf(const SnapshotRows::LostFile& file) {
  std::set<ObjectId> all;
  for (const Bytes& path : file.paths) {
    std::vector<Bytes> way;
    for (const ByteView name : splitPath(path)) {
      if (!way.empty()) all.insert(directories_.try_emplace({file.night, way}, last_->at(way)).first->second);
      way.emplace_back(name);
    }
  }
  return all;
}

std::string LostOracle::checkOrigins(const SnapshotRows& rows) {
  for (const auto& [id, file] : rows.lost) {
    ++files_seen;
    if (!last_) return "a first snapshot has lost files";
    if (last_->lost.contains(id)) {
      if (rows.originalOf(id) != last_->originalOf(id)) return fmt::format("stand-in {} has changed", id.low);
      const SnapshotRows::LostFile& was = last_->lost.at(id);
      if (file.night != was.night || file.contents != was.contents || !std::ranges::includes(was.paths, file.paths))
        return fmt::format("lost object {} has changed", id.low);
      if (isGivenUp(lost_in_.at(id)) && secondsSeenTwice(lost_in_.at(id)) > kMonthSeconds)
        return fmt::format("lost object {} stays after a month and three rescans", id.low);
      const bool rescans_end = !clear_rescans_.empty() &&
                               (clear_rescans_.back() == nights_.back().time() ||
                                nights_.back().nightTime().seconds - clear_rescans_.back().seconds <= kMonthSeconds);
      if (!rescans_end && secondsSeenTwice(lost_in_.at(id)) > 2 * kMonthSeconds)
        return fmt::format("lost object {} stays after two months", id.low);
      continue;
    }
    lost_in_[id] = nights_.size() - 1;
    if (isStandIn(id) && last_->lost.contains(rows.originalOf(id))) continue;
    if (!last_->contents.contains(id) || file.contents != last_->contents.at(id) ||
        !std::ranges::includes(last_->pathsOf(id), file.paths) || !file.night.ends_with(nights_.end()[-2].id))
      return fmt::format("lost object {} is not as the last snapshot had it", id.low);
  }
  for (const auto& [id, file] : rows.lost) {
    if (file.was_in != directoriesOf(file)) return fmt::format("lost object {} names other directories", id.low);
  }
  return {};
}

std::string LostOracle::checkCopies(const SnapshotRows& rows, const Oracle& night, const ExcludeRules& new_rules,
                                    bool last_stays) {
  for (const auto& [id, contents] : last_ ? last_->copies() : std::map<ObjectId, Contents>{}) {
    if (rows.contents.contains(id) || rows.lost.contains(id) || !night.stayedInside(id) || excused_.contains(id))
      continue;
    const bool was_lost = last_->lost.contains(id);
    if (was_lost && isGivenUp(lost_in_.at(id))) continue;
    // The old path of a lost file tells nothing, unless the night has seen the whole tree.
    const std::set<Bytes> paths = was_lost ? last_->lost.at(id).paths : last_->pathsOf(id);
    const bool is_excluded =
        !paths.empty() && std::ranges::all_of(paths, [&](const Bytes& path) { return excludesFile(new_rules, path); });
    if (is_excluded && (!was_lost || nights_.back().pending + nights_.back().unproved == 0)) continue;
    if (was_lost && last_stays && (is_excluded || secondsSince(lost_in_.at(id)) > kLeastSecondsHeld)) {
      let_go_[id] = nights_.end()[-2].id;
      continue;
    }
    const auto stands_in = [&](const auto& file) { return isStandIn(file.first) && file.second.contents == contents; };
    if (rows.records.contains(id) && std::ranges::any_of(rows.lost, stands_in)) continue;
    // It is of an earlier evening, and then the file lay outside. The oracle of that time sees to that.
    const SnapshotInfo& info = nights_.back();
    if (info.newest_time && info.pending + info.unproved == 0) continue;
    return fmt::format("object {} lives, and has lost its copy", id.low);
  }
  return {};
}

std::string LostOracle::checkLetGo(const SnapshotRows& rows, const Oracle& night, const std::vector<Doubt>& doubts) {
  std::erase_if(let_go_, [&](const auto& file) {
    return rows.contents.contains(file.first) || !night.stayedInside(file.first) || isGivenUp(lost_in_.at(file.first));
  });
  // A night that has seen all has found it, unless it is really excluded. The night's own oracle sees to that.
  if (nights_.back().verdict == Verdict::kComplete) let_go_.clear();
  for (const auto& [id, snapshot] : let_go_) {
    const auto keeps = [&](const Doubt& each) {
      return each.snapshot == snapshot && (each.is_unproved || each.hasPlaces());
    };
    if (std::ranges::none_of(doubts, keeps))
      return fmt::format("object {} lives, and nothing keeps the last snapshot that has it", id.low);
  }
  return {};
}

std::string LostOracle::check(Repository& repository, const SnapshotInfo& info, const SnapshotRows& rows,
                              const Oracle& night, const ExcludeRules& new_rules) {
  const auto keepsLast = [&](const Doubt& doubt) { return doubt.is_unproved && doubt.snapshot == nights_.back().id; };
  const std::vector<Doubt> doubts = repository.load(info).facts.doubts;
  const bool last_stays = last_ && std::ranges::any_of(doubts, keepsLast);
  nights_.push_back(info);
  const auto hidesNames = [](const Note& note) {
    const Lack lack = lackOf(note);
    return lack.extent == Lack::kBelow && (lack.why == Lack::kError || lack.why == Lack::kOutOfReach);
  };
  const bool walks_all = info.mode == BackupMode::kRescan || info.mode == BackupMode::kFull;
  if (walks_all && info.pending == 0 && std::ranges::none_of(rows.notes, hidesNames))
    clear_rescans_.push_back(info.time());
  // Origins come first: they note when each file was lost.
  std::string flaw = checkOrigins(rows);
  if (flaw.empty()) flaw = checkCopies(rows, night, new_rules, last_stays);
  if (flaw.empty()) flaw = checkLetGo(rows, night, doubts);
  last_ = rows;
  return flaw;
}

}  // namespace sheaf
