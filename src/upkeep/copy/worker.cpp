#include <xxhash.h>

#include <algorithm>

#include "base/retry.h"
#include "engine/partition.h"
#include "repository/pack_finder.h"
#include "store/unserved.h"
#include "table/buffered_sink.h"
#include "table/lists.h"
#include "upkeep/check/notes.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/state.h"
#include "upkeep/prune/compact.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"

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
std::string copiedFrom(const Segment& entry) {
  const std::string name = entry.object.substr(entry.object.rfind('/') + 1);
  return name.find('.') != std::string::npos ? name.substr(0, name.find('.')) : std::string();
}

std::optional<std::pair<TableId, Bytes>> rowOfCopy(const std::string& key) {
  const std::optional<PackId> pack = parsePackKey(key);
  if (!pack) return std::nullopt;
  return {{kListed, copyKey(*pack, key)}};
}

class CopyWorker final : public Worker {
 public:
  CopyWorker(Repository& origin, Repository& destination, const Stage& stage, Services& services, ObjectSink& sink)
      : destination_(destination),
        origin_(origin),
        services_(services),
        sink_(sink),
        origin_cache_(origin_.store(), origin_.sealer(), kCatalogCacheBytes),
        finder_(origin_.store(), origin_.sealer()),
        copies_(destination_.store(), destination_.sealer()),
        wanted_(services.cache, tableOf(stage.tables, kWanted)),
        present_(services.cache, tableOf(stage.tables, kPresent)),
        segments_(services.cache, tableOf(stage.tables, kSegments)),
        listed_(services.cache, tableOf(stage.tables, kListed)),
        all_read_(counter(stage.counters, kCatalogsUnread) == 0) {
    if (decode<State>(stage.state).phase != Phase::kSeal) return;
    const CheckRecord last_check = loadCheckRecord(destination_).value_or(CheckRecord{});
    suspects_.insert(last_check.damaged_packs.begin(), last_check.damaged_packs.end());
  }

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    try {
      dispatch(task, step);
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged) throw;
      if (isUnserved(error)) fail(Fault::kUnreadable, "cannot copy: {}", error.what());
      fail(Fault::kDamaged,
           "cannot copy: {}. If `sheaf check --read-data` finds a snapshot damaged, mend or forget it, and copy again",
           error.what());
    }
  }

 private:
  void dispatch(const Task& task, Step& step) {
    switch (task.kind) {
      case kMarkWanted:
        return markUses(origin_cache_, task, step, kWanted);
      case kMarkPresent:
        if (damageIn([&] { markUses(services_.cache, task, step, kPresent); })) step.count(kCatalogsUnread);
        return;
      case kCopySegment:
        return copySegment(decode<Segment>(task.state), step);
      case kKeepSegment: {
        const auto [segment, copies] = decode<std::pair<Segment, Table>>(task.state);
        return keepSegment(segment, copies, step);
      }
      case kCopyListed:
        return planListed(decode<ListCopy>(task.state), step);
      case kCopyList:
        return copyList(decode<ListCopy>(task.state), step);
      case kPlanPacks:
        return visitPacks(wanted_, task, step, [&](const PackUse& use) { planPack(use, step); });
      case kCopyPack:
        return copyPack(readPackUse(wanted_, decode<PackId>(task.state)), step);
      case kTranslate:
        return translate(decode<SnapshotInfo>(task.state), step);
      case kListPacks:
        return listIntoTables(destination_.store(), task, rowOfCopy, services_.sealer, sink_, step);
      case kSealPacks:
        return visitPacks(wanted_, task, step, [&](const PackUse& use) {
          if (suspects_.contains(use.pack) || !isListedWhole(use))
            step.spawn(makeTask(kMendPack, use.pack, kPackWeight));
        });
      case kMendPack:
        return mendPack(readPackUse(wanted_, decode<PackId>(task.state)), step);
      default:
        Decoder::malformed();
    }
  }

  // A copy that has rotted would spoil each new snapshot that shares it.
  void keepSegment(const Segment& segment, const Table& copies, Step& step) {
    const auto verify = [&] {
      for (const Segment& part : copies) verifySegment(destination_.store(), destination_.sealer(), part);
    };
    if (damageIn(verify)) return copySegment(segment, step);
    step.put(kSegments, originOf(segment), encode(copies));
  }

  // Its blocks are sealed to its key, so its rows are written anew. So are inlined ones, since prune goes by what the
  // manifest says of a segment's keys.
  Table rewrite(const Segment& segment) {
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

  void copySegment(const Segment& segment, Step& step) {
    const Table copies = rewrite(segment);
    step.put(kSegments, originOf(segment), encode(copies));
    step.count(kSegmentsCopied);
    step.count("bytes_read", segment.size);
    step.count("bytes_stored", storedBytes(copies));
  }

  Table segmentsOf(const Segment& entry) {
    return entry.isList() ? readList(origin_.store(), origin_.sealer(), entry) : Table{entry};
  }

  void planListed(const ListCopy& copy, Step& step) {
    const Table segments = segmentsOf(copy.entry);
    std::map<std::string, Table> copies;
    for (const Segment& segment : segments) copies[originOf(segment)];
    const auto add = [&](Segment known) {
      if (const auto found = copies.find(copiedFrom(known)); found != copies.end())
        found->second.push_back(std::move(known));
    };
    damageIn([&] { forEachSegment(destination_.store(), destination_.sealer(), copy.known, add); });
    for (const Segment& segment : segments) {
      if (!segment.object.empty()) step.spawn(copyingTask(segment, copies[originOf(segment)]));
    }
  }

  // The destination's entries for those of the origin, once kSegments has them.
  Table translated(const Table& entries) {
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
  void copyList(const ListCopy& copy, Step& step) {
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

  PackAdmission admit(const PackUse& use) { return admitPack(use, readPackUse(present_, use.pack), all_read_); }

  void planPack(const PackUse& use, Step& step) {
    const PackAdmission admission = admit(use);
    if (admission == PackAdmission::kRefuse) {
      fail(Fault::kFailed,
           "a new snapshot would add to {}, which the copy's snapshots read. No backup does that, so the origin has "
           "been tampered with",
           packKey(use.pack));
    }
    if (admission != PackAdmission::kPresent) step.spawn(makeTask(kCopyPack, use.pack, kPackWeight));
  }

  [[noreturn]] void failForOwnDamage(const std::string& damage) const {
    fail(Fault::kFailed,
         "the copy has lost contents that its snapshots share with the new ones: {}. `copy` replaces none of those. If "
         "the origin can be trusted, run `sheaf -r {} check --repair --from {}`",
         damage, destination_.access().location, origin_.access().location);
  }

  // All of it, since it is unknown what is in use.
  Bytes readOwnPack(const PackUse& use) {
    Bytes whole;
    const auto read = [&](const PackCopy& copy) {
      whole = destination_.store().getRange(copy.key, copy.offset, copy.header.copySize());
      compactCopy(destination_.sealer(), use, PackHeader(destination_.sealer(), use.pack, whole), whole);
    };
    if (const auto damage = damageIn([&] { copies_.reading(use.pack, read); })) failForOwnDamage(*damage);
    return whole;
  }

  // An object that is there already may be an earlier attempt's, which a prune is about to delete.
  void copyPack(const PackUse& use, Step& step) {
    const std::string latest = copies_.latestKey(use.pack);
    const bool own = latest != packKey(use.pack) && admit(use) == PackAdmission::kOwnFirst;
    const Bytes copy = own ? readOwnPack(use) : readCompacted(origin_, finder_, use);
    destination_.store().put(successorKey(latest), copy);
    step.count(kPacksCopied);
    step.count("bytes_read", copy.size());
    step.count("bytes_stored", copy.size());
  }

  bool isListedWhole(const PackUse& use) {
    const std::vector<Store::Entry> copies = readPackUse(listed_, use.pack).copies;
    bool whole = false;
    const auto look = [&] {
      const Store::Entry& latest = copies.back();
      const PackHeader header(destination_.sealer(), use.pack,
                              destination_.store().getRange(latest.key, 0, kPackHeaderBytes));
      requireSlots(header, use);
      whole = header.copySize() <= latest.size;
    };
    if (!copies.empty()) damageIn([&] { tolerate(Fault::kNotFound, look); });
    return whole;
  }

  // The listing may have missed it, or an earlier seal mended it.
  void mendPack(const PackUse& use, Step& step) {
    const auto damage = damageIn([&] { readCompacted(destination_, copies_, use); });
    if (!damage) return;
    if (admit(use) == PackAdmission::kPresent) failForOwnDamage(*damage);
    copyPack(use, step);
    step.count(kPacksMended);
  }

  void translate(const SnapshotInfo& info, Step& step) {
    Snapshot snapshot = origin_.load(info);
    snapshot.info.manifest.clear();
    for (auto& [id, table] : snapshot.tables) table = translated(table);
    step.put(kManifests, info.id, encode(snapshot));
  }

  Repository& destination_;
  Repository& origin_;
  Services& services_;
  ObjectSink& sink_;
  SegmentCache origin_cache_;
  PackFinder finder_;
  PackFinder copies_;  // in the destination
  TableReader wanted_;
  TableReader present_;
  TableReader segments_;
  TableReader listed_;
  bool all_read_;
  std::set<PackId> suspects_;
};

}  // namespace

std::string originOf(const Segment& segment) {
  const XXH128_hash_t hash = XXH3_128bits(segment.object.data(), segment.object.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::map<std::string, Table> copiesIn(const Table& entries) {
  std::map<std::string, Table> copies;
  for (const Segment& entry : entries) {
    if (const std::string origin = copiedFrom(entry); !origin.empty()) copies[origin].push_back(entry);
  }
  return copies;
}

// A copy may have ended in an inlined part, which has no key to be known by.
Task copyingTask(const Segment& segment, const Table& copies) {
  if (rowCount(copies) != segment.rows) return makeTask(kCopySegment, segment, kPackWeight);
  return makeTask(kKeepSegment, std::pair(segment, copies), kPackWeight);
}

std::unique_ptr<Worker> makeWorker(Repository& origin, Repository& destination, const Stage& stage, Services& services,
                                   ObjectSink& sink) {
  return std::make_unique<CopyWorker>(origin, destination, stage, services, sink);
}

}  // namespace sheaf::copy
