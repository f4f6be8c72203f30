#include "backup/log_lag.h"

#include "backup/catchup/logs.h"
#include "backup/run/handover.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

// An open run may have cleared past `last`, and checks its registration itself.
std::vector<LogLag> lagSince(const std::string& location, ByteView identity, const std::string& reader,
                             const LogsResume& last, bool is_open_run) {
  const std::unique_ptr<Source> source = openSource({location});
  ChangeLog* log = source->changeLog();
  const SourceMatch source_match = source->source_match(identity);
  if (source_match == SourceMatch::kOther) {
    fail(Fault::kUnavailable, "{} is not the filesystem that was backed up; is it mounted?", location);
  }
  const bool same = log != nullptr && source_match == SourceMatch::kSame && log->logs() == last.logs;
  std::vector<LogLag> lags;
  for (size_t index = 0; index < last.logs.size(); ++index) {
    LogLag& lag = lags.emplace_back(LogLag{last.logs[index]});
    const uint64_t consumed = last.position[index].index;
    const std::optional<uint64_t> length = same ? log->length(reader, index, consumed) : std::nullopt;
    if (length && (is_open_run || log->hasReader(reader, index, consumed))) lag.records = *length - consumed;
  }
  return lags;
}

}  // namespace

std::string logReader(const std::string& repository_id, const std::string& source) {
  return fmt::format("sheaf-{}-{}", repository_id, source);
}

bool releaseLog(const std::string& location, const std::string& reader) {
  const std::unique_ptr<Source> source = openSource({location});
  ChangeLog* log = source->changeLog();
  if (log == nullptr || !log->persistent()) return false;
  log->withdraw(reader);
  return true;
}

void removeLeftLogs(Repository& repository, const std::string& source) {
  const std::vector<std::string> keys = listKeys(repository.store(), LogCopies::lastingFolder(source));
  if (!keys.empty()) repository.store().remove(keys);
}

std::vector<LogLag> logLag(Repository& repository, const std::string& repository_id, const SnapshotInfo& head) {
  // A copy has no reader there, and only its origin says which server that is.
  if (head.arrival) return {};
  const Handover handover = readHandover(repository.load(head));
  if (!handover.logs) return {};
  const LogsResume& last = *handover.logs;
  return lagSince(head.location, handover.identity,
                  last.reader.empty() ? logReader(repository_id, head.source) : last.reader, last,
                  /*is_open_run=*/false);
}

std::vector<LogLag> logLag(const BackupParameters& parameters, ByteView stage_state) {
  const auto state = decode<BackupState>(stage_state);
  const CatchUpState& own = state.catch_up;
  if (!state.logged || !own.persistent) return {};
  return lagSince(parameters.location, parameters.identity, own.reader, {own.logs, own.opened}, /*is_open_run=*/true);
}

}  // namespace sheaf
