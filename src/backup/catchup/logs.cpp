#include "backup/catchup/logs.h"

#include <algorithm>

#include "backup/catchup/kept_opens.h"
#include "base/retry.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr size_t kGetsAtOnce = 32;
constexpr size_t kCopiesAtOnce = 16;
constexpr size_t kChangesPerCopy = 32768;
constexpr std::string_view kLastingEpoch = "night-";
constexpr Duration kCopyInterval = 10s;

std::string runFolder(const BackupContext& context) { return stored::kLogCopies.folder(context.services.run); }

Bytes getSealed(BackupContext& context, const std::string& key) {
  return context.repository.sealer().open(key, context.repository.store().get(key));
}

}  // namespace

std::vector<Stretch> stretchesBetween(const Cut& from, const Cut& to) {
  std::vector<Stretch> stretches;
  for (uint32_t log = 0; log < from.size(); ++log) {
    if (from[log].index < to[log].index) stretches.push_back({log, from[log].index, to[log].index});
  }
  return stretches;
}

bool areSameLives(const std::vector<uint64_t>& one, const std::vector<uint64_t>& other) {
  for (size_t log = 0; log < std::min(one.size(), other.size()); ++log) {
    if (one[log] != other[log] && one[log] != 0 && other[log] != 0) return false;
  }
  return true;
}

void fillInLives(std::vector<uint64_t>& lives, const std::vector<uint64_t>& from) {
  for (size_t log = 0; log < std::min(lives.size(), from.size()); ++log) {
    if (lives[log] == 0) lives[log] = from[log];
  }
}

Logs::Logs(BackupContext& context, const CatchUpState& state)
    : context_(context),
      log_(context.source.changeLog()),
      reader_(state.reader),
      names_(state.logs),
      epoch_(state.epoch),
      opened_(state.opened),
      silent_(state.silent),
      behind_(state.behind) {}

Logs Logs::noting(BackupContext& context, CatchUpState& state) {
  Logs logs(context, state);
  logs.noted_ = &state;
  return logs;
}

template <typename Result, typename Body>
Result Logs::ask(size_t log, Result if_silent, const Body& body) {
  if (isSilent(log)) return if_silent;
  if (noted_ == nullptr) return body(*log_, reader_);
  const auto run = [body, logs = log_](Result& own, const std::string& reader) { own = body(*logs, reader); };
  Result result{};
  if (context_.source.outages()->call(Outages::Wait::kHere, run, result, reader_)) return result;
  silent_.insert(log);
  noted_->silent.insert(log);
  return if_silent;
}

std::optional<LogPosition> Logs::end(size_t log, std::optional<LogPosition> known) {
  return ask(log, known, [=](ChangeLog& logs, const std::string& reader) {
    return known ? logs.endAfter(reader, log, *known) : logs.end(reader, log);
  });
}

bool Logs::hasReader(size_t log, LogPosition consumed) {
  return ask(log, true,
             [=](ChangeLog& logs, const std::string& reader) { return logs.hasReader(reader, log, consumed.index); });
}

bool Logs::haveReader(const Cut& consumed) {
  bool all = true;
  parallelFor(consumed.size(), kLogsAtOnce, [&](size_t log) {
    if (!hasReader(log, consumed[log])) all = false;
  });
  return all;
}

bool Logs::continues(size_t log, LogPosition position) {
  return ask(log, true,
             [=](ChangeLog& logs, const std::string& reader) { return logs.continues(reader, log, position); });
}

std::optional<uint64_t> Logs::firstKept(size_t log, uint64_t from) {
  return ask(log, std::optional<uint64_t>(),
             [=](ChangeLog& logs, const std::string& reader) { return logs.firstKept(reader, log, from); });
}

std::optional<LogPosition> Logs::positionAt(size_t log, uint64_t index) {
  return ask(log, std::optional<LogPosition>(),
             [=](ChangeLog& logs, const std::string& /*reader*/) { return logs.positionAt(log, index); });
}

std::vector<uint64_t> Logs::unreadAfter(const Cut& known) {
  std::vector<uint64_t> unread(known.size());
  parallelFor(log_ != nullptr && log_->logs() == names_ ? known.size() : 0, kLogsAtOnce, [&](size_t log) {
    unread[log] = ask(log, uint64_t{0}, [log, from = known[log].index](ChangeLog& logs, const std::string& reader) {
      return logs.length(reader, log, from).value_or(from) - from;
    });
  });
  return unread;
}

void Logs::clear(size_t log, LogPosition position) {
  ask(log, true,
      [=](ChangeLog& logs, const std::string& reader) { return logs.clear(reader, log, position.index), true; });
}

std::optional<Cut> Logs::cut(const Cut& known) {
  bool whole = log_ != nullptr && log_->logs() == names_;
  if (!whole) return std::nullopt;
  Cut cut(names_.size());
  parallelFor(cut.size(), kLogsAtOnce, [&](size_t log) {
    const std::optional<LogPosition> position = end(log, known.empty() ? std::nullopt : std::optional(known[log]));
    whole = whole && position;
    cut[log] = position.value_or(LogPosition{});
    if (known.empty() || !behind_.contains(log)) return;
    if (noted_ != nullptr && !isSilent(log)) noted_->last_seen.at(log) = cut[log];
    cut[log] = known[log];
  });
  whole = whole && (haveReader(opened_) || haveReader(LogCopies(context_, *this, epoch_, opened_).load().end));
  return whole ? std::optional(std::move(cut)) : std::nullopt;
}

bool Logs::continues(const Cut& cut) {
  if (log_ == nullptr || log_->logs() != names_) return false;
  bool whole = true;
  parallelFor(cut.size(), kLogsAtOnce, [&](size_t log) {
    if (!continues(log, cut[log])) whole = false;
  });
  return whole;
}

std::vector<uint64_t> Logs::lives() {
  std::vector<uint64_t> lives(names_.size());
  parallelFor(log_ != nullptr ? lives.size() : 0, kLogsAtOnce, [&](size_t log) {
    lives[log] =
        ask(log, uint64_t{0}, [log](ChangeLog& logs, const std::string& /*reader*/) { return logs.life(log); });
  });
  return lives;
}

bool Logs::read(const Stretch& stretch, const std::function<void(const std::vector<Change>&)>& take) {
  if (!stretch.copy.empty()) {
    // The source no longer has these records, but a rescan can do without them.
    std::vector<Change> changes;
    bool found = false;
    const auto get = [&] { changes = decode<std::vector<Change>>(getSealed(context_, stretch.copy)); };
    if (!tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, get); }) || !found) return false;
    take(changes);
    return true;
  }
  return log_ != nullptr && readToGap(stretch, take) == stretch.to;
}

void Logs::readWhatIsLeft(const Stretch& stretch, const std::function<void(const std::vector<Change>&)>& take) {
  for (Stretch rest = stretch; log_ != nullptr && rest.from < rest.to;) {
    const uint64_t gap = readToGap(rest, take);
    std::optional<uint64_t> next;
    const auto seek = [logs = log_, log = stretch.log, gap](auto& own, const std::string& reader) {
      own = logs->firstKept(reader, log, gap);
    };
    if (gap == rest.to || !context_.source.outages()->call(Outages::Wait::kElsewhere, seek, next, reader_)) return;
    rest.from = next > gap ? *next : rest.to;
  }
}

uint64_t Logs::readToGap(const Stretch& stretch, const std::function<void(const std::vector<Change>&)>& take) {
  for (uint64_t at = stretch.from; at < stretch.to;) {
    std::pair<std::optional<uint64_t>, std::vector<Change>> got;
    const auto read = [logs = log_, log = stretch.log, at, to = stretch.to](auto& own, const std::string& reader) {
      own.first = logs->read(reader, log, at, to, own.second);
    };
    if (!context_.source.outages()->call(Outages::Wait::kElsewhere, read, got, reader_)) return at;
    const auto& [reached, changes] = got;
    if (!reached || *reached <= at || *reached > stretch.to) return at;
    take(changes);
    at = *reached;
  }
  return stretch.to;
}

std::vector<std::optional<bool>> Logs::opensShown(const Cut& since) {
  std::vector<std::optional<bool>> shown(since.size());
  parallelFor(log_ != nullptr && log_->logs() == names_ ? since.size() : 0, kLogsAtOnce, [&](size_t log) {
    shown[log] = ask(log, std::optional<bool>(), [log, from = since[log].index](ChangeLog& logs, const std::string&) {
      return logs.showsOpens(log, from);
    });
  });
  return shown;
}

void Logs::logOpenFiles() {
  parallelFor(names_.size(), kLogsAtOnce, [&](size_t log) {
    ask(log, true, [log](ChangeLog& logs, const std::string& reader) { return logs.logOpenFiles(reader, log), true; });
  });
}

void Logs::clear(const Cut& cut) {
  parallelFor(cut.size(), kLogsAtOnce, [&](size_t log) { clear(log, cut[log]); });
}

LogCopies::LogCopies(BackupContext& context, Logs& logs, const std::string& epoch, Cut opened)
    : context_(context),
      logs_(logs),
      folder_((epoch.starts_with(kLastingEpoch) ? lastingFolder(context.parameters.name) : runFolder(context)) + epoch +
              "/"),
      stop_folder_(runFolder(context) + epoch + "/stop/"),
      opened_(std::move(opened)) {}

// These sort as their sequences do.
std::string LogCopies::lastingEpoch(uint64_t sequence) { return fmt::format("{}{:020}", kLastingEpoch, sequence); }

std::string LogCopies::lastingFolder(const std::string& source) { return stored::kParameters.folder("log-" + source); }

std::string LogCopies::put(const std::string& folder, ByteView bytes) {
  std::string key = folder + randomName();
  context_.repository.store().put(key, context_.repository.sealer().seal(key, bytes));
  return key;
}

// Each batch starts where an earlier one ended, but two copiers make the chain fork. Where one is missing, reading on
// from the source will show the gap.
LogCopies::Copied LogCopies::load() {
  const std::vector<std::string> keys = listKeys(context_.repository.store(), folder_ + "batches/");
  std::vector<Batch> batches(keys.size());
  parallelFor(keys.size(), kGetsAtOnce, [&](size_t i) {
    const auto get = [&] { batches[i] = decode<Batch>(getSealed(context_, keys[i])); };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, get); });
  });
  std::erase_if(batches, [&](const Batch& batch) { return batch.to.size() != opened_.size(); });
  Copied copied{opened_};
  const auto keyOf = [](LogPosition position) { return std::pair(position.index, position.hash); };
  for (uint32_t log = 0; log < opened_.size(); ++log) {
    std::ranges::sort(batches, {}, [&](const Batch& batch) { return batch.from[log].index; });
    std::map<std::pair<uint64_t, uint64_t>, const Batch*> reached_by{{keyOf(opened_[log]), nullptr}};
    for (const Batch& batch : batches) {
      if (reached_by.contains(keyOf(batch.from[log]))) reached_by.emplace(keyOf(batch.to[log]), &batch);
    }
    const Batch* batch = reached_by.rbegin()->second;
    if (batch != nullptr) copied.end[log] = batch->to[log];
    for (; batch != nullptr; batch = reached_by.at(keyOf(batch->from[log]))) {
      std::ranges::copy_if(batch->stretches, std::back_inserter(copied.stretches),
                           [&](const Stretch& stretch) { return stretch.log == log; });
    }
  }
  return copied;
}

std::optional<LogPosition> LogCopies::copyLog(const Stretch& whole, LogPosition goal,
                                              const std::function<bool()>& is_enough, std::vector<Stretch>& copies) {
  const uint64_t step = logs_.seekCheaply() ? kChangesPerCopy : logs_.mostUnread() / 8 + 1;
  std::vector<Change> changes;
  const auto keep = [&](const std::vector<Change>& more) { changes.insert(changes.end(), more.begin(), more.end()); };
  Stretch stretch{whole.log, whole.from, whole.from};
  for (bool ends = false; !ends;) {
    const Stretch piece{whole.log, stretch.to, std::min(whole.to, stretch.to + step)};
    if (!logs_.read(piece, keep)) return std::nullopt;
    stretch.to = piece.to;
    ends = piece.to == whole.to || (!logs_.seekCheaply() && is_enough());
    if (!ends && changes.size() < kChangesPerCopy) continue;
    stretch.copy = put(folder_ + "records/", encode(changes));
    keepOpens(context_, stretch, std::exchange(changes, {}));
    copies.push_back(std::exchange(stretch, {whole.log, piece.to, piece.to}));
  }
  const std::optional<LogPosition> reached = stretch.to < whole.to ? logs_.positionAt(whole.log, stretch.to) : goal;
  return logs_.continues(whole.log, goal) ? reached : std::nullopt;
}

std::optional<LogCopies::Batch> LogCopies::copy(const Cut& from, const Cut& goal, const Cut& seen,
                                                const std::function<bool()>& is_enough) {
  // The log has lost its tail, or has another.
  const auto leadsOn = [](LogPosition one, LogPosition other) { return one.index < other.index || one == other; };
  if (!std::ranges::equal(from, goal, leadsOn)) return std::nullopt;
  Batch batch{from, from};
  const std::vector<Stretch> due = stretchesBetween(from, goal);
  if (due.empty()) return batch;
  bool whole = true;
  parallelFor(due.size(), kCopiesAtOnce, [&](size_t i) {
    const uint32_t log = due[i].log;
    const std::optional<LogPosition> reached = copyLog(due[i], goal[log], is_enough, batch.stretches);
    // Once that is cleared, no later run can tell that a crash has undone what the last snapshot holds.
    const bool may_pass_seen = log < seen.size() && seen[log].index > from[log].index;
    if (!reached || (may_pass_seen && !logs_.continues(log, seen[log]))) whole = false;
    batch.to[log] = reached.value_or(LogPosition{});
  });
  if (!whole || !logs_.continues(from)) return std::nullopt;
  put(folder_ + "batches/", encode(batch));
  return batch;
}

std::optional<Cut> LogCopies::advance(const Cut& from, const Cut& goal, uint64_t sequence, const Cut& seen,
                                      const std::function<bool()>& is_enough) {
  const std::optional<Batch> batch = copy(from, goal, seen, is_enough);
  if (!batch) return std::nullopt;
  if (batch->to == from) return from;
  // The batch is durable, so if there is no mark yet, stop() will find it.
  is_stopped_ = !listKeys(context_.repository.store(), stop_folder_).empty();
  // The mark is removed with the copies, but only after the snapshot has become the head.
  const std::vector<SnapshotInfo> heads = context_.repository.headsOf(context_.parameters.name);
  is_stopped_ = is_stopped_ || (!heads.empty() && heads[0].sequence >= sequence);
  if (is_stopped_) return std::nullopt;
  logs_.clear(batch->to);
  return batch->to;
}

std::vector<Stretch> LogCopies::copyRest(Duration patience, const Cut& seen) {
  Copied copied = load();
  std::optional<Batch> rest;
  const auto copyAll = [&] {
    if (const std::optional<Cut> goal = logs_.cut(copied.end))
      rest = copy(copied.end, *goal, seen, [] { return false; });
  };
  within(patience, [&] { tolerate(Fault::kUnavailable, copyAll); });
  if (rest) std::ranges::move(rest->stretches, std::back_inserter(copied.stretches));
  return std::move(copied.stretches);
}

void LogCopies::follow(uint64_t sequence, const Cut& seen) {
  std::optional<Cut> copied;
  while (!is_stopped_) {
    sleepFor(kCopyInterval);
    // A gap is left for the catch-up to find, since this may only be another copier's clearing.
    tolerate(Fault::kUnavailable, [&] {
      if (!copied) copied = load().end;
      const std::optional<Cut> goal = logs_.cut(*copied);
      if (!goal) copied.reset();
      while (copied && copied != goal)
        copied = advance(*copied, *goal, sequence, seen, [end = now() + kCopyInterval] { return now() >= end; });
    });
  }
}

LogCopies::Copied LogCopies::stop() {
  put(stop_folder_, {});
  return load();
}

void LogCopies::removeAll(BackupContext& context, uint64_t sequence) {
  Store& store = context.repository.store();
  std::vector<std::string> keys = listKeys(store, runFolder(context));
  if (const ChangeLog* log = context.source.changeLog(); log != nullptr && !log->traits().seeks_cheaply) {
    const std::string folder = lastingFolder(context.parameters.name);
    std::ranges::copy_if(listKeys(store, folder), std::back_inserter(keys),
                         [next = folder + lastingEpoch(sequence + 1)](const std::string& key) { return key < next; });
  }
  store.remove(keys);
}

bool logsHaveGrown(BackupContext& context, const BackupState& state) {
  CatchUpState own = state.catch_up;
  return Logs::noting(context, own).cut(own.opened) != own.opened || !own.silent.empty();
}

}  // namespace sheaf
