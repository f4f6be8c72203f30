#include "source/simfs/change_log.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf {
namespace {

using simfs::Record;

// False for the ways in which a log says that it has a gap.
bool intact(simfs::Errno error, size_t log) {
  if (error == ENOENT || error == ERANGE || error == ENOTSUP) return false;
  if (error != 0) failSystem(fmt::format("cannot use the change log of metadata server {}", log), error);
  return true;
}

Change::Kind kindOf(Record::Kind kind) {
  switch (kind) {
    case Record::kCreate:
      return Change::kBorn;
    case Record::kOpen:
      return Change::kOpenedForWriting;
    case Record::kClose:
      return Change::kClosedAfterWriting;
    case Record::kStillOpen:
      return Change::kStillOpen;
    default:
      return Change::kOther;
  }
}

class SimfsChangeLog final : public ChangeLog {
 public:
  explicit SimfsChangeLog(SimfsConnection& connection)
      : connection_(connection), id_of_([&connection](simfs::Id id) { return connection.objectId(id); }) {}
  SimfsChangeLog(std::unique_ptr<SimfsConnection> connection, IdMapping id_of)
      : owned_(std::move(connection)), connection_(*owned_), id_of_(std::move(id_of)) {}

  std::vector<Bytes> logs() override {
    std::vector<Bytes> names;
    names.reserve(count());
    for (size_t log = 0; log < count(); ++log) names.push_back(fmt::format("mds{}", log));
    return names;
  }

  bool persistent() const override { return true; }

  std::optional<std::string> enroll(const std::string& reader) override {
    std::optional<std::string> refusal;
    parallelFor(count(), count(), [&](size_t log) {
      if (!intact(connection_.registerReader(log, reader), log)) refusal = "the source's change log is switched off";
    });
    return refusal;
  }

  bool tellsOpenFiles() const override { return true; }
  void logOpenFiles(const std::string& reader, size_t log) override {
    intact(connection_.logOpenFiles(log, reader), log);
  }

  void withdraw(const std::string& reader) override {
    parallelFor(count(), count(), [&](size_t log) { intact(connection_.deregisterReader(log, reader), log); });
  }

  std::optional<LogPosition> end(const std::string& reader, size_t log) override {
    return position(reader, log, std::nullopt);
  }

  std::optional<uint64_t> read(const std::string& reader, size_t log, uint64_t from, uint64_t to,
                               std::vector<Change>& changes) override {
    std::vector<Record> records;
    if (!intact(connection_.readLog(log, reader, from, to, records), log)) return std::nullopt;
    if (std::ranges::count(records, Record::kLost, &Record::kind) > 0) return std::nullopt;
    for (Record& record : records) translate(record, changes);
    return from + records.size();
  }

  bool continues(const std::string& reader, size_t log, LogPosition from) override {
    return position(reader, log, from.index) == from;
  }

  uint64_t life(size_t log) override {
    uint64_t life = 0;
    intact(connection_.logLife(log, life), log);
    return life;
  }

  void clear(const std::string& reader, size_t log, uint64_t index) override {
    intact(connection_.clearLog(log, reader, index), log);
  }

 private:
  size_t count() const { return connection_.cluster().metadata_servers.size(); }

  std::optional<LogPosition> position(const std::string& reader, size_t log, std::optional<uint64_t> index) {
    simfs::LogPoint point;
    if (!intact(connection_.logPoint(log, reader, index, point), log)) return std::nullopt;
    return LogPosition{point.index, point.hash};
  }

  void translate(Record& record, std::vector<Change>& changes) const {
    Change change{.kind = kindOf(record.kind), .id = id_of_(record.id), .time = {record.time}};
    change.handles = record.handles;
    if (record.old_parent != 0) change.from = Place{id_of_(record.old_parent), std::move(record.old_name)};
    if (record.parent != 0) change.to = Place{id_of_(record.parent), std::move(record.name)};
    if (record.victim != 0) {
      changes.push_back({.id = id_of_(record.victim), .from = change.to, .time = change.time});
    }
    changes.push_back(std::move(change));
  }

  std::unique_ptr<SimfsConnection> owned_;
  SimfsConnection& connection_;
  IdMapping id_of_;
};

}  // namespace

std::unique_ptr<ChangeLog> makeSimfsChangeLog(SimfsConnection& connection) {
  return std::make_unique<SimfsChangeLog>(connection);
}

std::unique_ptr<ChangeLog> openSimfsChangeLog(const std::string& url, IdMapping id_of) {
  auto connection =
      std::make_unique<SimfsConnection>(simfs::parseUrl(url).address, simfs::ClientOptions{.remembers_outages = true});
  return std::make_unique<SimfsChangeLog>(std::move(connection), std::move(id_of));
}

}  // namespace sheaf
