#include "source/changes/lustre.h"

#include <absl/strings/str_split.h>

#include <map>

#include "base/error.h"
#include "base/fiber.h"
#include "source/changes/lustre_records.h"

namespace sheaf::posix {
namespace {

// It decides only between waiting and rescanning.
constexpr Duration kHolePatience = 30s;
constexpr Duration kFirstPause = 20ms;
// A new reader passes over holes that are older than this.
constexpr int64_t kLastingHoleSeconds = 3600;
// Rule 3 needs a record before the one that rule 1 keeps.
constexpr uint64_t kLeastPosition = 2;
constexpr size_t kRecordsPerRead = 4096;
// A cut reads so many, to wait for the holes among them.
constexpr uint64_t kTailRecords = 16;
// A large job may close that many files in a row.
constexpr uint64_t kMostRecordsWithoutOpen = uint64_t{1} << 20;
// Most streams are opened for one record, so a stream asks for little at first.
constexpr size_t kLeastReadBytes = 512;
constexpr size_t kMostReadBytes = 512 * kKiB;
// Users are numbered from 1.
constexpr const char* kNoUser = "cl0";
constexpr uint64_t kFarAhead = uint64_t{1} << 40;

// The records of one log, one at a time.
class Records {
 public:
  Records(LustreDevices& devices, const Bytes& target, uint64_t index) : stream_(devices.open(target, index)) {}

  std::optional<LustreRecord> next() {
    if (taken_ == buffer_.size()) {
      buffer_ = stream_->read(room_);
      if (buffer_.empty() && room_ < kMostReadBytes) buffer_ = stream_->read(kMostReadBytes);
      room_ = std::min(2 * room_, kMostReadBytes);
      taken_ = 0;
    }
    if (buffer_.empty()) return std::nullopt;
    ByteView rest = ByteView(buffer_).substr(taken_);
    LustreRecord record = takeLustreRecord(rest);
    taken_ = buffer_.size() - rest.size();
    return record;
  }

 private:
  std::unique_ptr<LustreDevices::Stream> stream_;
  Bytes buffer_;
  size_t taken_ = 0;
  size_t room_ = kLeastReadBytes;
};

// What one pass to a log's end saw.
struct Scan {
  LogPosition end;
  std::optional<uint64_t> hole;  // the first
};

class LustreLog : public ChangeLog {
 public:
  LustreLog(std::unique_ptr<LustreDevices> devices, std::unique_ptr<LustreNames> names, uint64_t most_unread)
      : devices_(std::move(devices)), names_(std::move(names)), most_unread_(most_unread) {}

  std::vector<Bytes> logs() override { return devices_->targets(); }
  bool persistent() const override { return true; }
  LogTraits traits() const override {
    return {.logs_opens = false, .seeks_cheaply = false, .ids_migrate = true, .most_unread = most_unread_};
  }

  std::optional<std::string> enroll(const std::string& reader) override {
    const std::vector<Bytes> targets = logs();
    if (!userOf(reader, 0)) {
      return fmt::format("--changelog-user does not name a user of each of Lustre's {} change logs. {}", targets.size(),
                         howToRegister(targets.front(), "each metadata server, for each of its targets,"));
    }
    for (size_t log = 0; log < targets.size(); ++log) {
      const Bytes& target = targets[log];
      const Scan scan = scanLastHour(target);
      if (!hasReader(reader, log, scan.end.index)) {
        return fmt::format("{} is no user of the change log of {}. {}", *userOf(reader, log), target,
                           howToRegister(target, "its server"));
      }
      if (scan.end.index < kLeastPosition) {
        return fmt::format(
            "the change log of {} has no records, so Sheaf cannot tell that it works. Make two, on a client: `lfs "
            "mkdir "
            "-i {} DIR && rmdir DIR`",
            target, std::stoul(target.substr(target.rfind('T') + 1), nullptr, 16));
      }
      if (const std::optional<uint64_t> lost = awaitHoles(target, scan))
        return fmt::format("the change log of {} has lately lost record {}", target, *lost);
    }
    return std::nullopt;
  }

  void withdraw(const std::string& /*reader*/) override {
    fail(Fault::kUsage,
         "only an administrator can remove a user of Lustre's change logs. On each metadata server, run `lctl --device "
         "{} changelog_deregister USER` for each of its targets",
         logs().front());
  }

  std::optional<LogPosition> end(const std::string& /*reader*/, size_t log) override {
    return endOf(log, scanLastHour(logs().at(log)));
  }

  std::optional<LogPosition> endAfter(const std::string& /*reader*/, size_t log, LogPosition known) override {
    const Bytes target = logs().at(log);
    Records records(*devices_, target, known.index);
    if (!isAt(records.next(), known)) return std::nullopt;
    const uint64_t last = lastNumbered(target, known.index).value_or(0);
    if (last <= known.index + kTailRecords) return endOf(log, scanOn(records, {known}, INT64_MIN));
    // A scan must begin at a record, and not in a hole.
    for (uint64_t back = kTailRecords;; back *= 2) {
      const LogPosition before{std::max(known.index, last - std::min(back, last))};
      Records tail(*devices_, target, before.index + 1);
      const Scan scan = scanOn(tail, {before.index == known.index ? known : before}, INT64_MIN);
      if (scan.end != before || before.index == known.index) return endOf(log, scan);
    }
  }

  std::optional<uint64_t> length(const std::string& reader, size_t log, uint64_t least) override {
    const std::optional<uint64_t> last = lastNumbered(logs().at(log), least - (least > 0));
    if (!last) return ChangeLog::length(reader, log, least);
    return *last >= least ? last : std::nullopt;
  }

  std::optional<LogPosition> positionAt(size_t log, uint64_t index) override {
    if (const auto found = parked_.find(log); found != parked_.end() && found->second.first.index == index)
      return found->second.first;
    const std::optional<LustreRecord> record = Records(*devices_, logs().at(log), index).next();
    return record && record->index == index ? std::optional(LogPosition{index, record->hash}) : std::nullopt;
  }

  // From 2.18 on, a clear below the user's own index is answered like one for no user. That index is above the oldest
  // record while another reader lags. It is then just before `consumed`, or at it for a user who has never cleared.
  bool hasReader(const std::string& reader, size_t log, uint64_t consumed) override {
    const std::optional<std::string> user = userOf(reader, log);
    if (!user) return false;
    const Bytes target = logs().at(log);
    const auto accepts = [&](uint64_t index) {
      return devices_->clear(target, *user, index) && (accepted_[{target, *user}] = index) > 0;
    };
    if (const uint64_t last = accepted_[{target, *user}]; last > 0 && accepts(last)) return true;
    const std::optional<LustreRecord> first = Records(*devices_, target, 0).next();
    const uint64_t gone = first && first->index > 1 ? first->index - 1 : 1;
    return accepts(gone) || (first && consumed > gone && (accepts(consumed - 1) || accepts(consumed)));
  }

  std::optional<uint64_t> read(const std::string& /*reader*/, size_t log, uint64_t from, uint64_t to,
                               std::vector<Change>& changes) override {
    std::vector<Change> found;
    std::optional<uint64_t> reached = readAsLogged(log, from, to, found);
    if (!reached && fillsSoon(logs().at(log), from + 1)) reached = readAsLogged(log, from, to, found);
    if (!reached || (names_ && !names_->translate(found))) return std::nullopt;
    std::ranges::move(found, std::back_inserter(changes));
    return reached;
  }

  std::optional<uint64_t> firstKept(const std::string& /*reader*/, size_t log, uint64_t from) override {
    const std::optional<LustreRecord> first = Records(*devices_, logs().at(log), from + 1).next();
    return first ? std::optional(first->index - 1) : std::nullopt;
  }

  // No client can ask for the mask. But with OPEN in it, even a backup's own reading is logged.
  std::optional<bool> showsOpens(size_t log, uint64_t from) override {
    Records records(*devices_, logs().at(log), from + 1);
    std::optional<bool> shown;
    std::optional<LustreRecord> record;
    for (uint64_t left = kMostRecordsWithoutOpen; left > 0 && (record = records.next()); --left) {
      if (record->handling == LustreRecord::kOpen) return true;
      if (record->handling == LustreRecord::kClose) shown = false;
    }
    return shown;
  }

  // Whoever takes the next cut learns whether the user is still registered.
  bool continues(const std::string& /*reader*/, size_t log, LogPosition position) override {
    return isAt(Records(*devices_, logs().at(log), position.index).next(), position);
  }

  uint64_t life(size_t log) override { return devices_->instance(logs().at(log)); }

  void clear(const std::string& reader, size_t log, uint64_t index) override {
    const std::optional<std::string> user = userOf(reader, log);
    if (user && index >= kLeastPosition) devices_->clear(logs().at(log), *user, index - 1);
  }

 private:
  std::optional<uint64_t> readAsLogged(size_t log, uint64_t from, uint64_t to, std::vector<Change>& changes) {
    auto parked = parked_.extract(log);
    const bool goes_on = parked && parked.mapped().first.index == from;
    Records records = goes_on ? std::move(parked.mapped().second) : Records(*devices_, logs().at(log), from + 1);
    LogPosition reached{from};
    while (reached.index < std::min(to, from + kRecordsPerRead)) {
      std::optional<LustreRecord> record = records.next();
      if (!record || record->index != reached.index + 1) {
        if (reached.index > from) return reached.index;
        // A stream that is older than the cut may not have them all.
        return goes_on ? readAsLogged(log, from, to, changes) : std::nullopt;
      }
      std::ranges::move(record->changes, std::back_inserter(changes));
      reached = {record->index, record->hash};
    }
    parked_.insert_or_assign(log, std::pair(reached, std::move(records)));
    return reached.index;
  }

  // For a record that cannot be read. It does not wait if that has been cleared, or has been missing for long.
  bool fillsSoon(const Bytes& target, uint64_t index) {
    Records records(*devices_, target, index - 1);
    const std::optional<LustreRecord> before = records.next();
    const std::optional<LustreRecord> after = before && before->index < index ? records.next() : std::nullopt;
    return after && (after->index == index || (isRecent(*after) && !awaitRecords(target, index, index)));
  }

  static std::string howToRegister(const Bytes& target, std::string_view where) {
    return fmt::format(
        "On {} run `lctl --device {} changelog_register`, and give the users that this prints, in the order of the "
        "targets: --changelog-user cl1,cl1",
        where, target);
  }

  static bool isAt(const std::optional<LustreRecord>& record, LogPosition position) {
    return record && LogPosition{record->index, record->hash} == position;
  }

  std::optional<std::string> userOf(const std::string& reader, size_t log) {
    const std::vector<std::string> users = absl::StrSplit(reader, ',');
    if (!reader.starts_with("cl") || (users.size() != 1 && users.size() != logs().size())) return std::nullopt;
    return users[users.size() == 1 ? 0 : log];
  }

  // Holes before a record that is older than `since` do not count.
  static Scan scanOn(Records& records, Scan scan, int64_t since) {
    while (const std::optional<LustreRecord> record = records.next()) {
      const bool after_hole = scan.end.index > 0 && record->index != scan.end.index + 1;
      if (after_hole && !scan.hole && record->time.seconds >= since) scan.hole = scan.end.index + 1;
      scan.end = {record->index, record->hash};
    }
    return scan;
  }

  static bool isRecent(const LustreRecord& record) {
    return record.time.seconds >= wallClock().seconds - kLastingHoleSeconds;
  }

  // It may begin up to twice as many records back.
  Scan scanLastHour(const Bytes& target) {
    const uint64_t last = lastNumbered(target, 0).value_or(0);
    uint64_t start = 0;
    for (uint64_t back = kRecordsPerRead; back < last && start == 0; back *= 2) {
      const std::optional<LustreRecord> record = Records(*devices_, target, last - back).next();
      if (record && !isRecent(*record)) start = record->index;
    }
    Records records(*devices_, target, start);
    return scanOn(records, {}, wallClock().seconds - kLastingHoleSeconds);
  }

  // At least the highest index that had been given out when this was called, and at least `known`. A server checks the
  // index of a clear before its user, so one for no user tells that, and lets go of nothing. Nothing if the server
  // checks the user first.
  std::optional<uint64_t> lastNumbered(const Bytes& target, uint64_t known) {
    const auto numbered = [&](uint64_t index) { return !devices_->clear(target, kNoUser, index); };
    if (!numbered(known + 1)) return known;
    if (numbered(known + kFarAhead)) return std::nullopt;
    uint64_t step = 1;
    for (++known; numbered(known + step); step *= 2) known += step;
    while ((step /= 2) > 0) known += numbered(known + step) ? step : 0;
    return known;
  }

  // Waits for every record that has its number by now, and for no later one: a busy log always has a newer hole.
  std::optional<uint64_t> awaitHoles(const Bytes& target, const Scan& scan) {
    const uint64_t last = lastNumbered(target, scan.end.index).value_or(scan.end.index);
    return awaitRecords(target, scan.hole.value_or(scan.end.index + 1), last);
  }

  // Returns the first that does not come.
  std::optional<uint64_t> awaitRecords(const Bytes& target, uint64_t next, uint64_t last) {
    for (Duration pause = kFirstPause, waited{}; next <= last; waited += pause, pause *= 2) {
      if (waited >= kHolePatience) return next;
      sleepFor(pause);
      Records records(*devices_, target, next);
      for (std::optional<LustreRecord> record; next <= last && (record = records.next()) && record->index == next;)
        ++next;
    }
    return std::nullopt;
  }

  std::optional<LogPosition> endOf(size_t log, const Scan& scan) {
    const bool whole = scan.end.index >= kLeastPosition && !awaitHoles(logs().at(log), scan);
    return whole ? std::optional(scan.end) : std::nullopt;
  }

  std::unique_ptr<LustreDevices> devices_;
  std::unique_ptr<LustreNames> names_;
  uint64_t most_unread_;
  // The last clear that has shown each user. To repeat it takes no seek.
  std::map<std::pair<Bytes, std::string>, uint64_t> accepted_;
  // Where each log was last read to. A seek would scan what lies before.
  std::map<size_t, std::pair<LogPosition, Records>> parked_;
};

}  // namespace

std::unique_ptr<ChangeLog> makeLustreLog(std::unique_ptr<LustreDevices> devices, std::unique_ptr<LustreNames> names,
                                         uint64_t most_unread) {
  return std::make_unique<LustreLog>(std::move(devices), std::move(names), most_unread);
}

}  // namespace sheaf::posix
