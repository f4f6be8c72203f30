#include "upkeep/copy/catalogs.h"

#include <xxhash.h>

#include <algorithm>

#include "engine/partition.h"
#include "table/buffered_sink.h"
#include "table/lists.h"
#include "table/writer.h"
#include "upkeep/copy/offer.h"
#include "upkeep/scratch.h"

namespace sheaf::copy {
namespace {

// Names its segments "segments/<run>/<origin>.<writer>-<number>".
class SegmentCopySink final : public BufferedSink {
 public:
  SegmentCopySink(const std::string& run, std::string origin) : BufferedSink(run), origin_(std::move(origin)) {}
  std::string newKey(const ObjectKind& kind) override {
    std::string key = BufferedSink::newKey(kind);
    return key.insert(key.rfind('/') + 1, origin_ + '.');
  }

 private:
  std::string origin_;
};

// Empty if it is no copy.
std::string copiedFrom(const std::string& key) {
  const std::string name = key.substr(key.rfind('/') + 1);
  return name.find('.') != std::string::npos ? name.substr(0, name.find('.')) : std::string();
}

}  // namespace

std::string originOf(const Segment& segment) {
  const XXH128_hash_t hash = XXH3_128bits(segment.object.data(), segment.object.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::map<std::string, Table> copiesIn(const Table& entries) {
  std::map<std::string, Table> copies;
  for (const Segment& entry : entries) {
    if (const std::string origin = copiedFrom(entry.object); !origin.empty()) copies[origin].push_back(entry);
  }
  return copies;
}

void removeScratch(Repository& copy, const std::string& run, const Tables& last) {
  std::set<std::string> needed;
  forEachObject(copy.store(), copy.sealer(), allEntries(last),
                [&](const Segment& each) { needed.insert(each.object); });
  std::vector<std::string> keys;
  copy.store().list(stored::kSegments.folder(run), [&](const Store::Entry& entry) {
    if (copiedFrom(entry.key).empty() && !needed.contains(entry.key)) keys.push_back(entry.key);
  });
  copy.store().remove(keys);
}

// A copy may have ended in an inlined part, which has no key to be known by.
Task copyingTask(const Segment& segment, const Table& copies) {
  if (rowCount(copies) != segment.rows) return makeTask(kCopySegment, segment, kPackWeight);
  return makeTask(kKeepSegment, std::pair(segment, copies), kPackWeight);
}

CatalogCopier::CatalogCopier(Repository& origin, SegmentCache& origin_cache, Repository& destination,
                             const Stage& stage, Services& services)
    : origin_(origin),
      origin_cache_(origin_cache),
      destination_(destination),
      services_(services),
      segments_(services.cache, tableOf(stage.tables, kSegments)) {}

// A copy that has rotted would spoil each new snapshot that shares it.
void CatalogCopier::keepSegment(const Segment& segment, const Table& copies, Step& step) {
  const auto verify = [&] {
    for (const Segment& part : copies) verifySegment(destination_.store(), destination_.sealer(), part);
  };
  if (damageIn(verify)) return copySegment(segment, step);
  step.put(kSegments, originOf(segment), encode(copies));
}

// Its blocks are sealed to its key, so its rows are written anew. So are inlined ones, since prune goes by what the
// manifest says of a segment's keys.
Table CatalogCopier::rewrite(const Segment& segment) {
  SegmentCopySink sink(services_.run, originOf(segment));
  SegmentWriter writer(destination_.sealer(), sink);
  TableReader reader(origin_cache_, {segment});
  std::optional<Bytes> last;
  for (Cursor rows = reader.scanWhole({}, Deletions::kShow); rows.row() != nullptr; rows.next()) {
    if (last && rows.row()->key <= *last) fail(Fault::kDamaged, "the rows of a segment are out of order");
    last = rows.row()->key;
    writer.add(*rows.row());
  }
  Table copies = writer.finish();
  sink.storeIn(destination_.store());
  return copies;
}

void CatalogCopier::copySegment(const Segment& segment, Step& step) {
  const Table copies = rewrite(segment);
  step.put(kSegments, originOf(segment), encode(copies));
  step.count(kSegmentsCopied);
  step.count("bytes_read", segment.size);
  step.count("bytes_stored", storedBytes(copies));
}

Table CatalogCopier::segmentsOf(const Segment& entry) {
  return entry.isList() ? readList(origin_.store(), origin_.sealer(), entry) : Table{entry};
}

void CatalogCopier::measureListed(const ListCopy& copy, Step& step) {
  visitListed(copy, [&](const Segment& segment, const Table& copies) {
    if (rowCount(copies) != segment.rows) step.count(kNewBytes, segment.size);
  });
}

void CatalogCopier::planListed(const ListCopy& copy, Step& step) {
  visitListed(copy, [&](const Segment& segment, const Table& copies) { step.spawn(copyingTask(segment, copies)); });
}

void CatalogCopier::visitListed(const ListCopy& copy, const std::function<void(const Segment&, const Table&)>& visit) {
  const Table segments = segmentsOf(copy.entry);
  std::map<std::string, Table> copies;
  for (const Segment& segment : segments) copies[originOf(segment)];
  const auto add = [&](Segment known) {
    if (const auto found = copies.find(copiedFrom(known.object)); found != copies.end())
      found->second.push_back(std::move(known));
  };
  damageIn([&] { forEachSegment(destination_.store(), destination_.sealer(), copy.known, add); });
  for (const Segment& segment : segments) {
    if (!segment.object.empty()) visit(segment, copies[originOf(segment)]);
  }
}

// The destination's entries for those of the origin, once kSegments has them.
Table CatalogCopier::translated(const Table& entries) {
  Table table;
  for (const Segment& entry : entries) {
    Table parts = entry.object.empty() ? rewrite(entry) : decode<Table>(segments_.get(originOf(entry)).value());
    for (Segment& part : parts) {
      part.layer = entry.layer;
      if (part.isList()) part.newer_than = entry.newer_than;
    }
    append(table, parts);
  }
  return table;
}

// Snapshots share the lists of a copy as they do those of its origin.
void CatalogCopier::copyList(const ListCopy& copy, Step& step) {
  const Table segments = translated(segmentsOf(copy.entry));
  Table lists = copiesIn(copy.known)[originOf(copy.entry)];
  std::ranges::sort(lists, {}, &Segment::object);
  Table held;
  const auto read = [&] {
    for (const Segment& list : lists) append(held, readList(destination_.store(), destination_.sealer(), list));
  };
  if (damageIn(read) || held != segments) {
    SegmentCopySink sink(services_.run, originOf(copy.entry));
    lists = writeLists(segments, 0, destination_.sealer(), sink);
    sink.storeIn(destination_.store());
  }
  step.put(kSegments, originOf(copy.entry), encode(lists));
}

void CatalogCopier::translate(const SnapshotInfo& info, Step& step) {
  Snapshot snapshot = loadForPull(origin_, info);
  snapshot.info.manifest.clear();
  for (auto& [id, table] : snapshot.tables) table = translated(table);
  step.put(kManifests, info.id, encode(snapshot));
}

}  // namespace sheaf::copy
