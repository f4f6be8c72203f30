// A report, "damage/<source>/<writer>", is a table whose segments are under "damage-rows/".

#include "repository/damage.h"

#include <algorithm>

#include "base/fiber.h"
#include "base/retry.h"
#include "format/catalog.h"
#include "format/lost.h"
#include "repository/contents.h"
#include "repository/sealed_object.h"
#include "table/buffered_sink.h"
#include "table/reader.h"
#include "table/writer.h"

namespace sheaf {
namespace {

constexpr size_t kIdsInReport = 1 << 20;

// Keeps the segments out of "segments/", which prune sweeps.
class ReportSink : public BufferedSink {
 public:
  std::string newKey(const ObjectKind& /*kind*/) override { return BufferedSink::newKey(stored::kDamageRows); }
};

void forEachReport(Repository& repository, const std::string& source,
                   const std::function<void(const std::string& key, const Table& rows)>& visit) {
  for (const std::string& key : listKeys(repository.store(), stored::kDamageReports.folder(source))) {
    Table rows;
    try {
      rows = loadDamageReport(repository, key);
    } catch (const Error& error) {
      // A report that is lost with its twin must not stop backups. The next check writes it again.
      if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
    }
    visit(key, rows);
  }
}

// Or none at all, as a file does that the run could not read, or did not get to.
bool keepsOlderContents(TableReader& objects, ObjectId id, const std::string& run) {
  const auto isOlder = [&](const ContentRef& content) { return content.size > 0 && runOfPack(content.pack) != run; };
  for (Cursor rows = objects.scan(prefixRange(idKey(id))); rows.row() != nullptr; rows.next()) {
    const ObjectPart part = parseObjectKey(rows.row()->key).part;
    if (part == ObjectPart::kRecord) {
      const ObjectRecord record = decodeRecord(rows.row()->value);
      if (record.data == ObjectRecord::kMissing || isOlder(record.content)) return true;
    }
    if (part == ObjectPart::kChunk && isOlder(decode<Chunk>(rows.row()->value).content)) return true;
  }
  return false;
}

// What a run that knew of the damage has done about a file. It reads back any older chunk that it goes on from.
enum class Mending : uint8_t { kNone, kBegun, kDone };

Mending mendingOf(TableReader& objects, ObjectId id, const std::string& run, bool was_begun) {
  const std::optional<Bytes> stored = objects.get(recordKey(id));
  const ObjectRecord record = stored ? decodeRecord(*stored) : ObjectRecord{};
  if (!record.unfinished && (record.old || record.data != ObjectRecord::kChunked)) return Mending::kNone;
  const uint64_t attempt = record.unfinished ? record.unfinished->attempt : record.attempt;
  bool has_own = false;
  bool has_older = false;
  for (Cursor rows = objects.scan({chunkKey(id, attempt, 0), chunkKey(id, attempt, UINT64_MAX)}); rows.row();
       rows.next()) {
    const ContentRef content = decode<Chunk>(rows.row()->value).content;
    if (content.size > 0) (runOfPack(content.pack) == run ? has_own : has_older) = true;
  }
  if (record.unfinished) return was_begun || !has_older ? Mending::kBegun : Mending::kNone;
  return has_own ? Mending::kDone : Mending::kNone;
}

using Reported = std::pair<ObjectId, ByteView>;

void writeReports(Repository& repository, const std::string& source,
                  const std::function<std::optional<Reported>()>& next) {
  ReportSink sink;
  SegmentWriter writer(repository.sealer(), sink);
  for (std::optional<Reported> row = next(); row;) {
    for (size_t count = 0; row && count < kIdsInReport; ++count, row = next())
      writer.add({idKey(row->first), row->second});
    Table rows = writer.finish();
    // Sets the report apart from an earlier one with the same ids, which a backup may be clearing.
    for (Segment& segment : rows) segment.layer = randomNumber();
    sink.storeIn(repository.store());
    for (const Segment& segment : rows) {
      if (!segment.object.empty()) completePair(repository.store(), segment.object);
    }
    putSealed(repository.store(), repository.sealer(), stored::kDamageReports.folder(source) + randomName(), rows);
  }
}

}  // namespace

Table loadDamageReport(Repository& repository, const std::string& key) {
  auto rows = getSealed<Table>(repository.store(), repository.sealer(), key);
  for (const Segment& segment : rows) verifySegment(repository.store(), repository.sealer(), segment);
  return rows;
}

void reportDamage(Repository& repository, const std::string& source,
                  const std::function<std::optional<ObjectId>()>& next) {
  writeReports(repository, source, [&]() -> std::optional<Reported> {
    const std::optional<ObjectId> id = next();
    return id ? std::optional(Reported{*id, kNewlyDamaged}) : std::nullopt;
  });
}

Table Repository::damagedFiles(const std::string& source) {
  Table all;
  forEachReport(*this, source,
                [&](const std::string&, const Table& rows) { all.insert(all.end(), rows.begin(), rows.end()); });
  return all;
}

void carryReports(Repository& repository, SegmentCache& cache, const Snapshot& snapshot, const Table& damaged) {
  TableReader objects(cache, withLost(snapshot).tables.at(kObjectsTable));
  TableReader reported(cache, damaged);
  Cursor ids = reported.scan({});
  writeReports(repository, snapshot.info.source, [&]() -> std::optional<Reported> {
    while (ids.row() != nullptr) {
      const ObjectId id = keyId(ids.row()->key);
      const Mending mending = mendingOf(objects, id, snapshot.info.id, ids.row()->value == kBeingMended);
      ids.next();
      if (mending != Mending::kDone && keepsOlderContents(objects, id, snapshot.info.id))
        return Reported{id, mending == Mending::kBegun ? kBeingMended : kNewlyDamaged};
    }
    return std::nullopt;
  });
}

void Repository::clearDamage(const Snapshot& published, const Table& seen) {
  const std::string& source = published.info.source;
  SegmentCache cache(store_, sealer_);
  // A repeated call has reported them already, before it removed the first of these rows.
  tolerate(Fault::kDamaged, [&] { carryReports(*this, cache, published, seen); });
  forEachReport(*this, source, [&](const std::string& key, const Table& rows) {
    std::vector<std::string> keys;
    for (const Segment& segment : rows) {
      if (std::ranges::count(seen, segment) == 0) return;
      if (!segment.object.empty()) keys.push_back(segment.object);
    }
    removeWithTwins(store_, {key});
    removeWithTwins(store_, keys);
  });
}

}  // namespace sheaf
