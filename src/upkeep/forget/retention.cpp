#include "upkeep/forget/retention.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <ctime>
#include <set>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr int kMostAgeUnits = 1000000;
constexpr int64_t kNightSeconds = int64_t{12} * 3600;

std::tm localTime(int64_t seconds) {
  const std::time_t time = seconds;
  std::tm parts{};
  localtime_r(&time, &parts);
  return parts;
}

Time timeOf(const SnapshotInfo& info) { return info.arrival ? info.arrival->dated : info.nightTime(); }

// Its age, and which of a rule's periods it uses up. So a copy's snapshots age no faster than its clock runs.
Time countedTime(const SnapshotInfo& info) { return info.arrival ? info.arrival->counted : info.nightTime(); }

std::string periodOf(Period period, Time time) {
  constexpr std::array kFormats = {"", "%Y %j %H %z", "%Y %j", "%G %V", "%Y %m", "%Y"};
  const std::tm parts = localTime(time.seconds);
  std::array<char, 64> text{};
  return {text.data(), std::strftime(text.data(), text.size(), kFormats.at(static_cast<size_t>(period)), &parts)};
}

// Equal for the snapshots of one period.
std::string periodOf(Period period, const SnapshotInfo& info) {
  return period == Period::kEach ? info.id : periodOf(period, timeOf(info));
}

// A month before 31 March is the last of February.
Time before(Time time, const Age& age) {
  if (age.years > 0 || age.months > 0 || age.days > 0) {
    std::tm parts = localTime(time.seconds);
    const int months = (parts.tm_year + 1900 - age.years) * 12 + parts.tm_mon - age.months;
    if (months < 0) return {INT64_MIN, 0};
    const auto last = std::chrono::year(months / 12) / (months % 12 + 1) / std::chrono::last;
    parts.tm_year = months / 12 - 1900;
    parts.tm_mon = months % 12;
    parts.tm_mday = std::min(parts.tm_mday, static_cast<int>(static_cast<unsigned>(last.day()))) - age.days;
    parts.tm_isdst = -1;
    time.seconds = std::mktime(&parts);
  }
  return {time.seconds - int64_t{age.hours} * 3600, time.nanoseconds};
}

bool tookOneNight(const SnapshotInfo& info) { return info.finished.seconds - timeOf(info).seconds <= kNightSeconds; }

bool endedWithin(Period period, const SnapshotInfo& info) {
  return periodOf(period, info.finished) == periodOf(period, info);
}

// Applies the rules to one series of snapshots after another.
class Keeper {
 public:
  Keeper(const RetentionPolicy& policy, const std::vector<SnapshotInfo>& snapshots, Time now)
      : policy_(policy), snapshots_(snapshots), now_(now), reasons_(snapshots.size()) {}

  // The newest first.
  std::vector<size_t> series(const std::function<bool(size_t)>& belongs) const {
    std::vector<size_t> places;
    for (size_t place = 0; place < snapshots_.size(); ++place) {
      if (belongs(place)) places.push_back(place);
    }
    std::ranges::sort(places, std::greater(), [&](size_t place) {
      return std::tuple(countedTime(snapshots_[place]), timeOf(snapshots_[place]), place);
    });
    return places;
  }

  // Returns those that it keeps.
  std::set<size_t> apply(Period period, const std::vector<size_t>& series) {
    std::set<size_t> kept;
    const Age& age = policy_.within.at(static_cast<size_t>(period));
    const Time oldest_within = before(newestPast(series), age);
    uint64_t left = policy_.counts.at(static_cast<size_t>(period));
    std::string last;
    std::string last_counted;
    bool has_room = false;
    for (const size_t place : series) {
      const SnapshotInfo& info = snapshots_[place];
      std::string current = periodOf(period, info);
      // The oldest stays too while the rule has room, so that a young repository reaches far back.
      const bool oldest = current == last;
      if (oldest && place != series.back()) continue;
      std::string counted = period == Period::kEach ? current : periodOf(period, countedTime(info));
      if (oldest || counted != last_counted) {
        has_room = left > 0;
        if (has_room) --left;
      }
      last = std::move(current);
      last_counted = std::move(counted);
      const std::string name = fmt::format("{}{}", oldest ? "oldest " : "", periodName(period));
      const bool young = age != Age{} && countedTime(info) > oldest_within;
      if (!has_room && !young) continue;
      kept.insert(place);
      if (has_room) keep(place, name);
      if (young) keep(place, period == Period::kEach ? "within" : name + " within");
    }
    return kept;
  }

  // Each that is kept for a period, and is none of the `better` ones, keeps the newest of those before it in that
  // period.
  void keepAlso(const char* kind, Period period, const std::set<size_t>& kept, const std::vector<size_t>& better) {
    std::set<size_t> worse = kept;
    for (const size_t place : better) worse.erase(place);
    std::map<std::string, Time> ends;
    for (const size_t place : worse) {
      Time& end = ends[periodOf(period, snapshots_[place])];
      end = std::max(end, timeOf(snapshots_[place]));
    }
    for (const size_t place : better) {
      const auto end = ends.find(periodOf(period, snapshots_[place]));
      if (end == ends.end() || timeOf(snapshots_[place]) > end->second) continue;
      ends.erase(end);
      if (!kept.contains(place)) keep(place, fmt::format("{} {}", kind, periodName(period)));
    }
  }

  // In a copy, what has come after a period's end takes it from nothing that came before.
  void keepEarlierArrivals(Period period, const std::set<size_t>& kept) {
    for (size_t place : kept) {
      const std::string own = periodOf(period, snapshots_[place]);
      for (; place > 0 && periodOf(period, snapshots_[place - 1]) == own; --place) {
        const Time came = countedTime(snapshots_[place]);
        if (periodOf(period, came) == own) break;
        if (came > countedTime(snapshots_[place - 1]) && !kept.contains(place - 1))
          keep(place - 1, fmt::format("earlier {}", periodName(period)));
      }
    }
  }

  void keep(size_t place, const std::string& reason) { reasons_[place].push_back(reason); }
  std::vector<std::vector<std::string>> reasons() && { return std::move(reasons_); }

 private:
  // A snapshot from a clock that ran ahead must not age the others.
  Time newestPast(const std::vector<size_t>& series) const {
    const auto past =
        std::ranges::find_if(series, [&](size_t place) { return countedTime(snapshots_[place]) <= now_; });
    return past == series.end() ? now_ : countedTime(snapshots_[*past]);
  }

  const RetentionPolicy& policy_;
  const std::vector<SnapshotInfo>& snapshots_;
  Time now_;
  std::vector<std::vector<std::string>> reasons_;
};

std::vector<std::vector<std::string>> applyByTime(const RetentionPolicy& policy,
                                                  const std::vector<SnapshotInfo>& snapshots, Time now) {
  if (snapshots.empty()) return {};
  Keeper keeper(policy, snapshots, now);
  const auto those = [&](const auto& ended_in_time) {
    return keeper.series(
        [&](size_t place) { return snapshots[place].proof == Proof::kFrozen || ended_in_time(snapshots[place]); });
  };
  for (size_t i = 0; i < kPeriods; ++i) {
    const auto period = static_cast<Period>(i);
    const std::set<size_t> kept = keeper.apply(period, keeper.series([](size_t) { return true; }));
    keeper.keepEarlierArrivals(period, kept);
    // One that was resumed days later has later contents.
    keeper.keepAlso("prompt", period, kept, those(tookOneNight));
    // So has one that read on after the period's last midnight.
    keeper.keepAlso("finished", period, kept, those(std::bind_front(endedWithin, std::max(period, Period::kDay))));
    // No later extract makes up for what a short night has left.
    if (!snapshots.back().extract_of.empty()) {
      keeper.keepAlso("whole", period, kept,
                      keeper.series([&](size_t place) { return snapshots[place].verdict != Verdict::kIncomplete; }));
    }
  }
  return std::move(keeper).reasons();
}

// A night that was cut short cannot tell a move from a removal. What it has dropped may have no other copy until a look
// at the whole tree has ended. The night itself stays too, or the next `forget` would not know.
void keepWhatShortNightsLack(const std::vector<SnapshotInfo>& snapshots, Settled settled,
                             std::vector<std::vector<std::string>>& reasons) {
  // A look that is unproved may have missed what moved behind it, which the next one finds.
  for (size_t i = snapshots.size(), looks = 0; i-- > 1;) {
    if (snapshots[i].verdict != Verdict::kIncomplete && (snapshots[i].unproved == 0 || ++looks == 2)) break;
    if (snapshots[i].supersedes || (snapshots[i].finished < settled.time && snapshots[i].sequence <= settled.sequence))
      continue;
    if (reasons[i - 1].empty()) reasons[i - 1] = {"has what the next may lack"};
    if (reasons[i].empty()) reasons[i] = {"may lack what the last has"};
  }
}

// In a copy, one flood would fill the last N. So they are counted again, with only the newest of each later pull.
void keepLastPulls(uint64_t left, const std::vector<SnapshotInfo>& snapshots,
                   std::vector<std::vector<std::string>>& reasons) {
  std::set<Time> pulls;
  for (size_t i = snapshots.size(); i-- > 0 && left > 0;) {
    const std::optional<PullDates>& arrival = snapshots[i].arrival;
    if (arrival && !arrival->is_first && !pulls.insert(arrival->pulled).second) continue;
    if (reasons[i].empty() && !pulls.empty()) reasons[i] = {"last, by pulls"};
    --left;
  }
}

// Applies the rules that go by time to just those places.
void applyToSome(RetentionPolicy policy, const std::vector<SnapshotInfo>& snapshots, const std::set<size_t>& places,
                 Time now, const char* why, std::vector<std::vector<std::string>>& reasons) {
  policy.counts.at(static_cast<size_t>(Period::kEach)) = 0;
  std::vector<SnapshotInfo> some;
  some.reserve(places.size());
  for (const size_t place : places) some.push_back(snapshots[place]);
  const auto found = applyByTime(policy, some, now);
  for (size_t i = 0; const size_t place : places) {
    if (reasons[place].empty() && !found[i].empty()) reasons[place] = {found[i].front() + why};
    ++i;
  }
}

// Where a time is before that of an earlier snapshot, either of the two clocks may have been right.
void keepByEitherClock(const RetentionPolicy& policy, const std::vector<SnapshotInfo>& snapshots, Time now,
                       std::vector<std::vector<std::string>>& reasons) {
  constexpr const char* kSince = " since the clock fell back";
  constexpr const char* kBefore = " before the clock fell back";
  const auto at = [&](size_t place) { return timeOf(snapshots[place]); };
  std::set<size_t> not_behind{0};
  std::set<size_t> not_ahead{snapshots.size() - 1};
  for (size_t i = 0; i < snapshots.size(); ++i) {
    if (at(i) >= at(*not_behind.rbegin())) not_behind.insert(i);
    if (const size_t back = snapshots.size() - 1 - i; at(back) <= at(*not_ahead.begin())) not_ahead.insert(back);
  }
  if (not_behind.size() == snapshots.size()) return;
  uint64_t left = policy.counts.at(static_cast<size_t>(Period::kEach));
  for (size_t i = snapshots.size(); i-- > 0 && left > 0; --left) {
    if (reasons[i].empty()) reasons[i] = {"last made"};
  }
  applyToSome(policy, snapshots, not_ahead, now, kSince, reasons);
  applyToSome(policy, snapshots, not_behind, now, kBefore, reasons);
  std::set<size_t> since;
  for (size_t i = snapshots.size(); i-- > 1;) {
    since.insert(i);
    if (at(i) < at(i - 1)) applyToSome(policy, snapshots, since, now, kSince, reasons);
  }
  // The next `forget` must still see that the one which has taken such a period is dated before its predecessor.
  for (const size_t displaced : not_behind) {
    if (reasons[displaced].empty() || !reasons[displaced].front().ends_with(kBefore)) continue;
    Time newest_kept = at(displaced);
    for (size_t i = displaced + 1; i < snapshots.size(); ++i) {
      if (reasons[i].empty()) continue;
      const size_t ahead = *std::prev(not_behind.upper_bound(i));
      if (at(i) < newest_kept) continue;
      if (reasons[ahead].empty()) reasons[ahead] = {"shows that the clock fell back"};
      newest_kept = at(ahead);
    }
  }
}

}  // namespace

Age parseAge(const std::string& text) {
  Age age;
  std::map<char, int*> units = {{'y', &age.years}, {'m', &age.months}, {'d', &age.days}, {'h', &age.hours}};
  const char* next = text.data();
  const char* const end = next + text.size();
  do {
    int number = -1;
    next = std::from_chars(next, end, number).ptr;
    if (number < 0 || number > kMostAgeUnits || next == end || !units.contains(*next)) {
      fail(Fault::kUsage, "\"{}\" is no age: give years, months, days and hours, such as 1y6m or 36h", text);
    }
    *units.extract(*next++).mapped() = number;
  } while (next != end);
  return age;
}

const char* periodName(Period period) {
  return std::array{"last", "hourly", "daily", "weekly", "monthly", "yearly"}.at(static_cast<size_t>(period));
}

bool sharePeriod(Period period, const SnapshotInfo& one, const SnapshotInfo& other) {
  return periodOf(period, one) == periodOf(period, other);
}

std::vector<std::vector<std::string>> applyPolicy(const RetentionPolicy& policy,
                                                  const std::vector<SnapshotInfo>& snapshots, Time now,
                                                  Settled settled) {
  std::vector<std::vector<std::string>> reasons = applyByTime(policy, snapshots, now);
  if (!reasons.empty() && reasons.back().empty()) reasons.back() = {"newest"};
  keepWhatShortNightsLack(snapshots, settled, reasons);
  keepLastPulls(policy.counts.at(static_cast<size_t>(Period::kEach)), snapshots, reasons);
  if (!snapshots.empty()) keepByEitherClock(policy, snapshots, now, reasons);
  return reasons;
}

}  // namespace sheaf
