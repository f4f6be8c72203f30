#include "backup/catchup/kept_opens.h"

#include <xxhash.h>

#include <algorithm>

#include "base/retry.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

// An object's key has this in hexadecimal digits.
struct Label {
  uint64_t log = 0;  // a hash of its name and its filesystem's identity
  uint64_t from = 0;
  uint64_t to = 0;
  uint64_t unique = 0;
};

std::string folderOf(const BackupContext& context) {
  return stored::kParameters.folder("opens-" + context.parameters.name);
}

// Null unless it has a use for kept opens.
ChangeLog* logOf(BackupContext& context) {
  ChangeLog* log = context.source.changeLog();
  return log != nullptr && log->persistent() && !log->tellsOpenFiles() ? log : nullptr;
}

uint64_t hashOfLog(const BackupContext& context, const Bytes& name) {
  const Bytes both = context.parameters.identity + name;
  return XXH3_64bits(both.data(), both.size());
}

std::map<std::string, Label> listLabels(BackupContext& context) {
  const std::string folder = folderOf(context);
  std::map<std::string, Label> labels;
  for (const std::string& key : listKeys(context.repository.store(), folder)) {
    const auto parse = [&] { labels.emplace(key, decode<Label>(fromHex(key.substr(folder.size())))); };
    tolerate(Fault::kUsage, [&] { tolerate(Fault::kDamaged, parse); });
  }
  return labels;
}

}  // namespace

void keepOpens(BackupContext& context, const Stretch& stretch, std::vector<Change> changes) {
  std::erase_if(changes, [](const Change& change) {
    return change.kind != Change::kOpenedForWriting && change.kind != Change::kClosedAfterWriting;
  });
  ChangeLog* log = logOf(context);
  if (log == nullptr || changes.empty() || stretch.log >= log->logs().size()) return;
  const Label label{hashOfLog(context, log->logs().at(stretch.log)), stretch.from, stretch.to, randomNumber()};
  const std::string key = folderOf(context) + toHex(encode(label));
  context.repository.store().put(key, context.repository.sealer().seal(key, encode(changes)));
}

std::vector<Stretch> keptOpensIn(BackupContext& context, const Stretch& whole) {
  ChangeLog* log = logOf(context);
  if (log == nullptr || whole.log >= log->logs().size()) return {};
  const uint64_t wanted = hashOfLog(context, log->logs().at(whole.log));
  std::vector<Stretch> found;
  for (const auto& [key, label] : listLabels(context)) {
    if (label.log == wanted && label.from >= whole.from) found.push_back({whole.log, label.from, label.to, key});
  }
  std::ranges::sort(found, {}, [](const Stretch& each) { return std::pair(~each.to, each.from); });
  std::vector<Stretch> chain;
  for (Stretch& each : found) {
    if (each.to <= (chain.empty() ? whole.to : chain.back().from)) chain.push_back(std::move(each));
  }
  return chain;
}

void removeKeptOpens(BackupContext& context, const LogsResume& counted) {
  if (logOf(context) == nullptr) return;
  std::map<uint64_t, uint64_t> places;
  for (size_t log = 0; log < counted.logs.size(); ++log)
    places[hashOfLog(context, counted.logs[log])] = counted.position[log].index;
  std::vector<std::string> keys;
  for (const auto& [key, label] : listLabels(context)) {
    if (!places.contains(label.log) || label.from < places[label.log]) keys.push_back(key);
  }
  if (!keys.empty()) context.repository.store().remove(keys);
}

}  // namespace sheaf
