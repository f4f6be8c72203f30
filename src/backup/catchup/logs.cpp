#include "backup/catchup/logs.h"

#include <algorithm>

#include "backup/catchup/kept_opens.h"
#include "base/retry.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr size_t kGetsAtOnce = 32;
constexpr size_t kCopiesAtOnce = 4;
constexpr uint64_t kRecordsPerCopy = 32768;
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

Logs::Logs(BackupContext& context, const CatchUpState& state)
    : context_(context),
      log_(context.source.changeLog()),
      reader_(state.reader),
      names_(state.logs),
      epoch_(state.epoch),
      opened_(state.opened),
      silent_(state.silent) {}

Logs Logs::noting(BackupContext& context, CatchUpState& state) {
  Logs logs(context, state);
  logs.noted_ = &state.silent;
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
  noted_->insert(log);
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

bool Logs::haveLivedSince(const std::vector<uint64_t>& lives) {
  return std::ranges::equal(lives, this->lives(),
                            [](uint64_t then, uint64_t now) { return then == now || then == 0 || now == 0; });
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

bool Logs::showOpens(const Cut& since) {
  std::vector<std::optional<bool>> shown(since.size());
  parallelFor(log_ != nullptr && log_->logs() == names_ ? since.size() : 0, kLogsAtOnce, [&](size_t log) {
    shown[log] = ask(log, std::optional<bool>(), [log, from = since[log].index](ChangeLog& logs, const std::string&) {
      return logs.showsOpens(log, from);
    });
  });
  return std::ranges::count(shown, std::optional(true)) > 0 && std::ranges::count(shown, std::optional(false)) == 0;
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
    : context_(context), logs_(logs), folder_(runFolder(context) + epoch + "/"), opened_(std::move(opened)) {}

std::vector<std::string> LogCopies::keysIn(const std::string& folder) {
  return listKeys(context_.repository.store(), folder_ + folder);
}

std::string LogCopies::put(const std::string& folder, ByteView bytes) {
  std::string key = folder_ + folder + randomName();
  context_.repository.store().put(key, context_.repository.sealer().seal(key, bytes));
  return key;
}

// Each batch starts where an earlier one ended, but two copiers make the chain fork.
LogCopies::Copied LogCopies::load() {
  const std::vector<std::string> keys = keysIn("batches/");
  std::vector<Batch> batches(keys.size());
  parallelFor(keys.size(), kGetsAtOnce, [&](size_t i) { batches[i] = decode<Batch>(getSealed(context_, keys[i])); });
  Copied copied{opened_};
  for (uint32_t log = 0; log < opened_.size(); ++log) {
    std::map<std::pair<uint64_t, uint64_t>, const Batch*> by_end;
    for (const Batch& batch : batches) {
      if (batch.from[log] != batch.to[log]) by_end[{batch.to[log].index, batch.to[log].hash}] = &batch;
    }
    if (by_end.empty()) continue;
    copied.end[log] = by_end.rbegin()->second->to[log];
    for (LogPosition at = copied.end[log]; at != opened_[log];) {
      const auto found = by_end.find({at.index, at.hash});
      if (found == by_end.end()) return {opened_};  // reading from the source will show the gap
      for (const Stretch& stretch : found->second->stretches) {
        if (stretch.log == log) copied.stretches.push_back(stretch);
      }
      at = found->second->from[log];
    }
  }
  return copied;
}

std::optional<LogCopies::Batch> LogCopies::copyFrom(const Cut& from) {
  std::optional<Cut> to = logs_.cut(from);
  if (!to) return std::nullopt;
  Batch batch{from, *to};
  if (*to == from) return batch;
  for (const Stretch& whole : stretchesBetween(from, *to)) {
    for (uint64_t at = whole.from; at < whole.to; at += kRecordsPerCopy) {
      batch.stretches.push_back({whole.log, at, std::min(whole.to, at + kRecordsPerCopy)});
    }
  }
  bool whole = true;
  parallelFor(batch.stretches.size(), logs_.seekCheaply() ? kCopiesAtOnce : 1, [&](size_t i) {
    std::vector<Change> changes;
    const auto keep = [&](const std::vector<Change>& more) { changes.insert(changes.end(), more.begin(), more.end()); };
    if (whole && logs_.read(batch.stretches[i], keep)) {
      batch.stretches[i].copy = put("records/", encode(changes));
      keepOpens(context_, batch.stretches[i], std::move(changes));
    } else {
      whole = false;
    }
  });
  if (!whole || !logs_.continues(from) || !logs_.continues(*to)) return std::nullopt;
  put("batches/", encode(batch));
  return batch;
}

std::vector<Stretch> LogCopies::copyRest(Duration patience) {
  Copied copied = load();
  std::optional<Batch> rest;
  within(patience, [&] { tolerate(Fault::kUnavailable, [&] { rest = copyFrom(copied.end); }); });
  if (rest) std::ranges::move(rest->stretches, std::back_inserter(copied.stretches));
  return std::move(copied.stretches);
}

void LogCopies::follow(uint64_t sequence) {
  std::optional<Cut> copied;
  for (bool stopped = false; !stopped;) {
    sleepFor(kCopyInterval);
    // A gap is left for the catch-up to find, since this may only be another copier's clearing.
    tolerate(Fault::kUnavailable, [&] {
      const Cut from = copied ? *copied : load().end;
      const std::optional<Batch> batch = copyFrom(from);
      copied = batch ? std::optional(batch->to) : std::nullopt;
      if (!copied || *copied == from) return;
      // The batch is durable, so if there is no mark yet, stop() will find it.
      stopped = !keysIn("stop/").empty();
      // The mark is removed with the copies, but only after the snapshot has become the head.
      const std::vector<SnapshotInfo> heads = context_.repository.headsOf(context_.parameters.name);
      stopped = stopped || (!heads.empty() && heads[0].sequence >= sequence);
      if (!stopped) logs_.clear(*copied);
    });
  }
}

LogCopies::Copied LogCopies::stop() {
  put("stop/", {});
  return load();
}

void LogCopies::removeAll(BackupContext& context) {
  std::vector<std::string> keys;
  Store& store = context.repository.store();
  store.list(runFolder(context), [&](const Store::Entry& entry) { keys.push_back(entry.key); });
  store.remove(keys);
}

bool logsHaveGrown(BackupContext& context, const BackupState& state) {
  CatchUpState own = state.catch_up;
  return Logs::noting(context, own).cut(own.opened) != own.opened || !own.silent.empty();
}

}  // namespace sheaf
