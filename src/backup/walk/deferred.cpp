#include "backup/walk/deferred.h"

#include <xxhash.h>

#include "backup/walk/scans.h"
#include "backup/walk/unseen.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// Keys are id, kind, attempt. A doubt has the hash of its directory's Node for the attempt, and then its name.
enum class Deferred : uint8_t { kFile, kAttempt, kSpoiled, kGrew, kOutdated, kStream, kCompare, kDoubt };
constexpr size_t kKeyBytes = kIdBytes + 1 + sizeof(uint64_t);

struct UnfoundRow {
  Node directory;
  UnfoundEntry doubt;
};

constexpr uint64_t kRowsPerTask = 512;

Partitioning partitioning(uint32_t weight) { return {BackupTask::kDeferred, kRowsPerTask, kIdBytes, weight}; }

template <typename Value>
void defer(ObjectId id, Deferred kind, uint64_t attempt, const Value& value, Step& step, ByteView name = {}) {
  Bytes key = idKey(id);
  Encoder out(key);
  out.byte(static_cast<uint8_t>(kind));
  out.fixed64(attempt);
  out.raw(name);
  step.put(kDeferredTable, key, encode(value));
}

// The files that were deferred with their records, and have got other records since.
std::set<ObjectId> findRewritten(Walk& walk, TableReader& deferred, const KeyRange& range) {
  std::vector<Bytes> keys;
  uint64_t first_stamp = UINT64_MAX;
  for (Cursor rows = deferred.scan(range); rows.row(); rows.next()) {
    const Row& row = *rows.row();
    if (static_cast<Deferred>(row.key[kIdBytes]) != Deferred::kFile || !decode<FileTask>(row.value).known) continue;
    keys.push_back(recordKey(keyId(row.key)));
    first_stamp = std::min(first_stamp, row.stamp);
  }
  std::set<ObjectId> rewritten;
  if (keys.empty()) return rewritten;
  TableReader recent(walk.cache, newerThan(tableOf(walk.tables, kObjectsTable), first_stamp - 1));
  Cursor rows = recent.scanKeys(keys, Deletions::kShow);
  for (const Bytes& key : keys) {
    rows.seek(key);
    if (rows.row() && rows.row()->key == key && rows.row()->stamp >= first_stamp) rewritten.insert(keyId(key));
  }
  return rewritten;
}

void takeUpObject(Walk& walk, Cursor& rows, const std::set<ObjectId>& rewritten, Step& step) {
  const ObjectId id = keyId(rows.row()->key);
  DeferredFile open;
  while (rows.row() && keyId(rows.row()->key) == id) {
    Decoder key(rows.row()->key.substr(kIdBytes));
    const auto kind = static_cast<Deferred>(key.byte());
    const ByteView value = rows.row()->value;
    if (kind == Deferred::kDoubt) {
      const NamesTask all{decode<UnfoundRow>(value).directory, prefixRange(rows.row()->key.substr(0, kKeyBytes))};
      step.spawn(makeTask(BackupTask::kDoubts, all));
      rows.seek(all.range.to);
      continue;
    }
    if (kind == Deferred::kFile) {
      open.file = decode<FileTask>(value);
      if (rewritten.contains(id)) open.file->known.reset();
    } else if (kind == Deferred::kAttempt) {
      open.attempts[key.fixed64()] = decode<Attempt>(value);
    } else if (kind == Deferred::kSpoiled) {
      open.findings[key.fixed64()].spoiled = decode<Outcome>(value);
    } else if (kind == Deferred::kGrew) {
      open.findings[key.fixed64()].grew = true;
    } else if (kind == Deferred::kOutdated) {
      open.findings[key.fixed64()].outdated = true;
    } else if (kind == Deferred::kStream) {
      spawnListing(walk, {decode<Node>(value), ListTask::kStream}, step);
    } else {
      const NamesTask all{decode<Node>(value), prefixRange(idKey(id)), walk.catalog.fullyListed(id)};
      if (all.complete) forgetUnseen(walk, id, all.directory.policy, step);
      step.spawn(makeTask(BackupTask::kCompare, all));
    }
    rows.next();
  }
  takeUpFile(walk, id, open, step);
}

}  // namespace

void deferFile(const FileTask& file, Step& step) { defer(file.node.handle.id, Deferred::kFile, 0, file, step); }

void deferAttempt(const Attempt& attempt, Step& step) {
  defer(attempt.file.node.handle.id, Deferred::kAttempt, attempt.record.attempt, attempt, step);
}

void spoilAttempt(const ChunkRows& attempt, Outcome outcome, Step& step) {
  defer(attempt.id, Deferred::kSpoiled, attempt.attempt, outcome, step);
}

void reportGrowth(const ChunkRows& attempt, Step& step) {
  defer(attempt.id, Deferred::kGrew, attempt.attempt, true, step);
}

void reportOutdatedDigest(const ChunkRows& attempt, Step& step) {
  defer(attempt.id, Deferred::kOutdated, attempt.attempt, true, step);
}

void deferStream(const Node& directory, Step& step) {
  defer(directory.handle.id, Deferred::kStream, 0, directory, step);
}

void deferCompare(const Node& directory, Step& step) {
  defer(directory.handle.id, Deferred::kCompare, 0, directory, step);
}

void deferDoubt(const Node& directory, const UnfoundEntry& doubt, Step& step) {
  const Bytes node = encode(directory);
  defer(directory.handle.id, Deferred::kDoubt, XXH3_64bits(node.data(), node.size()), UnfoundRow{directory, doubt},
        step, doubt.entry.listed.name);
}

std::vector<UnfoundEntry> deferredDoubts(Walk& walk, const NamesTask& task) {
  const ObjectId id = task.directory.handle.id;
  std::vector<UnfoundEntry> doubts;
  Cursor names = walk.catalog.names.scan(prefixRange(idKey(id)));
  for (Cursor rows = walk.table(inputOf(kDeferredTable)).scan(task.range); rows.row(); rows.next()) {
    Entry& entry = doubts.emplace_back(decode<UnfoundRow>(rows.row()->value).doubt).entry;
    if (task.directory.policy.catalog_empty) continue;
    const Bytes key = nameKey(id, entry.listed.name);
    names.seek(key);
    entry.held = names.row() && names.row()->key == key ? std::optional(decodeName(names.row()->value)) : std::nullopt;
  }
  return doubts;
}

void planDeferred(Planner& run) { run.partition(inputOf(kDeferredTable), partitioning(shareOf(run.width, 8))); }

void runDeferred(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(inputOf(kDeferredTable));
  const Partitioning how = partitioning(shareOf(walk.source.info().width, 8));
  if (spawnPartitions(table, range, how, step)) return;
  const auto spawn = [&](const KeyRange& rest) { step.spawn(makeTask(BackupTask::kDeferred, rest, how.weight)); };
  const KeyRange some = takeSomeBytes(table, range, kIdBytes, spawn);
  const std::set<ObjectId> rewritten = findRewritten(walk, table, some);
  for (Cursor rows = table.scan(some); rows.row();) takeUpObject(walk, rows, rewritten, step);
}

}  // namespace sheaf
