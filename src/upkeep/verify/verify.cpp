#include "upkeep/verify/verify.h"

#include <xxhash.h>

#include <algorithm>

#include "base/retry.h"
#include "browse/file_reader.h"
#include "engine/partition.h"
#include "format/lost.h"
#include "repository/damage.h"
#include "store/offline.h"
#include "table/lists.h"
#include "table/loading_cache.h"
#include "upkeep/check/notes.h"
#include "upkeep/check/reports.h"
#include "upkeep/scratch.h"
#include "upkeep/superseded.h"
#include "upkeep/verify/ways.h"

namespace sheaf {
namespace {

constexpr TableId kFailures = kFirstScratchTable;            // path -> why
constexpr TableId kFailedFiles = kFirstScratchTable + 1;     // id -> (empty)
constexpr TableId kFailedSegments = kFirstScratchTable + 2;  // key -> (empty)
constexpr TableId kFailedPacks = kFirstScratchTable + 3;     // encoded id -> (empty)
constexpr uint64_t kPiecesInDraw = 16384;
constexpr uint64_t kMostRowsInDraw = 1 << 19;
constexpr size_t kPiecesInTask = 256;
constexpr size_t kPiecesAtOnce = 8;

enum TaskKind : uint8_t { kDraw, kRead };

struct Piece {
  ObjectId id;
  Span range;
};

struct DrawnPiece {
  ContentRef content;
  Piece piece;
};

// The millionths that a stage draws.
struct Share {
  uint64_t from = 0;
  uint64_t to = 0;
};

Partitioning drawing(Share share) {
  return {kDraw, std::min(kPiecesInDraw * kWholeSample / (share.to - share.from), kMostRowsInDraw), 0, kPackWeight};
}

// In the order of the store. A block holds thousands of tiny files, and each task that meets it fetches all of it.
void spawnReads(std::vector<DrawnPiece> drawn, Step& step) {
  std::ranges::sort(drawn, {}, [](const DrawnPiece& each) { return std::pair(each.content, each.piece.id); });
  std::vector<Piece> pieces;
  uint64_t bytes = 0;
  for (const DrawnPiece& each : drawn) {
    pieces.push_back(each.piece);
    bytes += each.piece.range.size;
    if (pieces.size() < kPiecesInTask && bytes < 2 * kChunkBytes && &each != &drawn.back()) continue;
    step.spawn(makeTask(kRead, std::exchange(pieces, {}), kPackWeight));
    bytes = 0;
  }
}

// A hole that fooled the backup would fool the drill too.
std::unique_ptr<Source> openReadingHoles(SourceOptions options) {
  options.reads_holes = true;
  return openSource(options);
}

// A hole may have any length, so one chunk's worth of it is drawn.
Span partOfHole(Span hole, uint64_t lot) {
  const uint64_t skipped = lot % ((hole.size - 1) / kChunkBytes + 1) * kChunkBytes;
  return {hole.offset + skipped, std::min<uint64_t>(kChunkBytes, hole.size - skipped)};
}

bool haveSameBytes(const Contents& one, const Contents& other, Span range) {
  const auto withZeros = [&](const Contents& contents) {
    Bytes bytes(range.size, '\0');
    overlay(contents, range.offset, bytes);
    return bytes;
  };
  return one.spans == other.spans ? one.bytes == other.bytes : withZeros(one) == withZeros(other);
}

struct LiveFile {
  static size_t memoryBytes() { return 16 * kKiB; }

  std::optional<Capture> capture;
};

class VerifyWorker final : public Worker {
 public:
  VerifyWorker(Repository& repository, const VerifyParameters& parameters, Share share)
      : parameters_(parameters),
        share_(share),
        catalog_(repository.store(), repository.sealer()),
        snapshot_(catalog_, withLost(repository.load(parameters.snapshot))),
        contents_(repository.store(), repository.sealer()),
        source_(parameters.source ? openReadingHoles(*parameters.source) : nullptr) {
    repository.store().readFromDisk(true);
  }

  size_t width() const override { return kUpkeepWidth; }
  Throttle* throttle() override { return source_ ? &source_->throttle() : nullptr; }

  void run(const Task& task, Step& step) override {
    if (task.kind == kDraw) {
      std::vector<DrawnPiece> drawn;
      if (const auto damage = damageIn([&] { draw(decode<KeyRange>(task.state), drawn, step); }))
        noteFailure({}, *damage, step);
      return spawnReads(std::move(drawn), step);
    }
    const auto pieces = decode<std::vector<Piece>>(task.state);
    parallelFor(pieces.size(), kPiecesAtOnce, [&](size_t i) {
      Bytes path;
      const auto read = [&] {
        path = snapshot_.pathOf(pieces[i].id);
        verify(pieces[i], path, step);
      };
      if (const auto damage = damageIn(read)) noteFailure(pieces[i], path, *damage, step);
    });
  }

 private:
  static void noteFailure(ByteView path, ByteView why, Step& step) {
    step.put(kFailures, path, why);
    if (const ByteView object = segmentNamedBy(why); stored::kSegments.has(object))
      step.put(kFailedSegments, object, {});
  }

  static void noteFailure(const Piece& piece, ByteView path, ByteView why, Step& step) {
    noteFailure(path, why, step);
    step.put(kFailedFiles, idKey(piece.id), {});
  }

  void draw(const KeyRange& range, std::vector<DrawnPiece>& drawn, Step& step) {
    if (spawnPartitions(snapshot_.objects(), range, drawing(share_), step)) return;
    for (Cursor rows = snapshot_.objects().scan(range); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
      const Row& row = *rows.row();
      const uint64_t hash = XXH3_64bits_withSeed(row.key.data(), row.key.size(), parameters_.seed);
      const uint64_t lot = hash % kWholeSample;
      if (lot < share_.from || lot >= share_.to) continue;
      const ObjectKey key = parseObjectKey(row.key);
      if (key.part == ObjectPart::kRecord) {
        const ObjectRecord record = decodeRecord(row.value);
        if (record.data != ObjectRecord::kWhole) continue;
        drawn.push_back({record.content, {key.id, {0, record.attributes.size}}});
      } else if (key.part == ObjectPart::kChunk) {
        const auto chunk = decode<Chunk>(row.value);
        // Those of another attempt belong to a file that is still pending.
        const ObjectRecord record = snapshot_.record(key.id).value_or(ObjectRecord{});
        const bool is_hole = chunk.content.size == 0;
        if ((is_hole && !source_) || record.data != ObjectRecord::kChunked || record.attempt != key.first) continue;
        const Span whole{key.second, chunk.size};
        drawn.push_back({chunk.content, {key.id, is_hole ? partOfHole(whole, hash / kWholeSample) : whole}});
      }
    }
  }

  Contents readStored(const FilePiece& stored, Step& step) {
    try {
      return readPieceUnnoted(contents_, stored);
    } catch (const Error& error) {
      if (error.fault() == Fault::kDamaged) step.put(kFailedPacks, encode(stored.chunk.content.pack), {});
      throw;
    }
  }

  // The range is one stored piece, or lies in a hole.
  Contents readSaved(const Piece& piece, const ObjectRecord& record, Step& step) {
    Contents saved;
    forEachPiece(snapshot_, piece.id, record, piece.range, [&](const FilePiece& stored) {
      saved = readStored(stored, step);
      return false;
    });
    return saved;
  }

  // A capture may go through the whole file. One serves all chunks, since each read checks the version again.
  std::shared_ptr<const LiveFile> liveFile(ObjectId id, const ObjectRecord& record) {
    const auto capture = [&] { return std::make_shared<const LiveFile>(ways_.captureLive(*source_, id)); };
    return record.data == ObjectRecord::kChunked ? live_files_.get(idKey(id), capture) : capture();
  }

  void verify(const Piece& piece, const Bytes& path, Step& step) {
    ways_.requireNamed(piece.id);
    const ObjectRecord record = snapshot_.requireRecord(piece.id);
    Contents saved;
    try {
      saved = readSaved(piece, record, step);
    } catch (const Offline&) {
      return step.count(kPiecesOffline);
    }
    step.count(kPiecesRead);
    step.count("bytes_read", piece.range.size);

    if (!source_ || piece.range.size == 0) return;
    const std::shared_ptr<const LiveFile> file = liveFile(piece.id, record);
    const std::optional<Capture>& live = file->capture;
    if (!live || !isUnchanged(record, piece.id, *live)) return;
    Contents contents;
    uint64_t next_data = 0;
    if (!source_->read(live->handle, live->version, piece.range, contents, next_data).ok()) return;
    const bool differs = !haveSameBytes(contents, saved, piece.range);
    // A file that was young when it was saved may have changed since, with no new time.
    if (differs && !record.settled) return;
    step.count(kPiecesCompared);
    if (differs) noteFailure(piece, path, "it differs from the source, which shows no change", step);
  }

  bool isUnchanged(const ObjectRecord& record, ObjectId id, const Capture& live) const {
    const Attributes& saved = record.attributes;
    if (record.old || live.attributes.size != saved.size) return false;
    if (parameters_.by_times) return live.attributes.ctime == saved.ctime && live.attributes.mtime == saved.mtime;
    return live.handle.id == id && live.version == record.version;
  }

  VerifyParameters parameters_;
  Share share_;
  SegmentCache catalog_;
  SnapshotReader snapshot_;
  ContentReader contents_;
  std::unique_ptr<Source> source_;
  DrillWays ways_{snapshot_};
  LoadingCache<LiveFile> live_files_{kMiB};
};

class Verify final : public Program {
 public:
  Verify(Repository& repository, ByteView parameters, Services& services)
      : repository_(repository), services_(services), parameters_(decode<VerifyParameters>(parameters)) {}

  Resumption mayResume(ByteView begun, const Stage& /*stage*/) override {
    auto other = decode<VerifyParameters>(begun);
    other.seed = parameters_.seed;
    other.started = parameters_.started;
    return {encode(other) == encode(parameters_) ? Resumption::kResume : Resumption::kReplace};
  }

  void advance(Stage& stage) override {
    uint64_t& drawn = stage.counters[std::string(kSampleDrawn)];
    const uint64_t pieces = counter(stage.counters, kPiecesRead);
    // The snapshot counts names, of which a file may have many, and not all are files.
    const bool too_few = 2 * pieces < parameters_.least_pieces && !hasRows(stage.tables, kFailures);
    if (drawn == 0 || (too_few && drawn < kWholeSample)) {
      const uint64_t wanted = drawn == 0 ? parameters_.sample : drawn * parameters_.least_pieces / (pieces + 1);
      const Share share{drawn, std::clamp(wanted, drawn + 1, kWholeSample)};
      drawn = share.to;
      stage.name = "verify";
      stage.state = encode(share);
      stage.tasks.push_back(makeTask(kDraw, KeyRange(), kPackWeight));
    } else if (!planMerges(stage, {kFailures, kFailedFiles, kFailedSegments, kFailedPacks}, kMostScratchDepth)) {
      const std::string& id = parameters_.snapshot.id;
      if (hasRows(stage.tables, kFailures) && Superseded(repository_).hasLaterEdition(parameters_.snapshot))
        fail(Fault::kNotFound, "`sheaf erase` has written snapshot {} anew during the drill: repeat the command", id);
      if (hasRows(stage.tables, kFailures) && isForgotten(repository_.store(), id) &&
          forgottenIds(repository_).contains(id))
        fail(Fault::kNotFound, "snapshot {} has been forgotten during the drill", id);
      stage.state = encode(tableOf(stage.tables, kFailures));
      stage.last = true;
    }
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    return std::make_unique<VerifyWorker>(repository_, parameters_, decode<Share>(stage.state));
  }

  void conclude(const Stage& last) override {
    if (hasRows(last.tables, kFailedPacks)) tryWriting("the damaged packs", [&] { tellChecks(last); });
    if (hasRows(last.tables, kFailures)) tryWriting("the damage", [&] { tellBackups(last); });
    const std::optional<DrillRecord> drill = drillRecordOf(parameters_, services_.cache, last.state, last.counters);
    if (drill) tryWriting("the drill", [&] { saveDrillRecord(repository_, parameters_.snapshot.source, *drill); });
  }

 private:
  // The next backup builds on the newest, which need not be the one that was drilled.
  bool newestHasFailedSegment(const Stage& last) {
    if (!hasRows(last.tables, kFailedSegments)) return false;
    Snapshot newest;
    // A backup notices by itself that it cannot read its base's manifest.
    const auto load = [&] {
      newest = repository_.load(repository_.findSnapshot("latest", parameters_.snapshot.source));
    };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
    TableReader failed(services_.cache, tableOf(last.tables, kFailedSegments));
    bool has_failed = false;
    const auto look = [&] {
      forEachObject(repository_.store(), repository_.sealer(), allEntries(newest.tables),
                    [&](const Segment& segment) { has_failed = failed.get(segment.object) || has_failed; });
    };
    return damageIn(look) || has_failed;
  }

  void tellChecks(const Stage& last) {
    TableReader failed(services_.cache, tableOf(last.tables, kFailedPacks));
    std::vector<PackId> packs;
    for (Cursor rows = failed.scan({}); rows.row() != nullptr; rows.next()) {
      packs.push_back(decode<PackId>(rows.row()->key));
    }
    addSuspects(repository_, parameters_.snapshot, std::move(packs));
  }

  void tellBackups(const Stage& last) {
    bool catalog = newestHasFailedSegment(last);
    TableReader failed(services_.cache, tableOf(last.tables, kFailedFiles));
    Cursor rows = failed.scan({});
    reportDamage(repository_, parameters_.snapshot.source, [&]() -> std::optional<ObjectId> {
      // The zero id stands for the catalog.
      return std::exchange(catalog, false) ? std::optional(ObjectId{}) : std::nullopt;
    });
    if (rows.row() == nullptr) return;
    TableReader packs(services_.cache, tableOf(last.tables, kFailedPacks));
    const auto has_failed = [&](const PackId& pack) { return packs.get(encode(pack)).has_value(); };
    reportHeirs(repository_, repository_.load(parameters_.snapshot), has_failed, [&]() -> std::optional<ObjectId> {
      if (rows.row() == nullptr) return std::nullopt;
      const ObjectId id = keyId(rows.row()->key);
      rows.next();
      return id;
    });
  }

  Repository& repository_;
  Services& services_;
  VerifyParameters parameters_;
};

}  // namespace

std::optional<DrillRecord> drillRecordOf(const VerifyParameters& parameters, SegmentCache& cache, ByteView result,
                                         const Counters& counters) {
  const SnapshotInfo& snapshot = parameters.snapshot;
  DrillRecord drill{parameters.started, snapshot.id, counter(counters, kPiecesRead),
                    counter(counters, kPiecesCompared)};
  forEachFailure(cache, result, [&](ByteView, ByteView) { ++drill.failures; });
  return drill.pieces + drill.failures == 0 ? std::nullopt : std::optional(drill);
}

std::unique_ptr<Program> makeVerify(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Verify>(repository, parameters, services);
}

void forEachFailure(SegmentCache& cache, ByteView result,
                    const std::function<void(ByteView path, ByteView why)>& visit) {
  TableReader failures(cache, decode<Table>(result));
  for (Cursor rows = failures.scan({}); rows.row() != nullptr; rows.next()) visit(rows.row()->key, rows.row()->value);
}

}  // namespace sheaf
