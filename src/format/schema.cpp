// The schema of format 2: the tag of each field of each lasting record, and how those of format 1 are read.
//
// To add a field, give it the next number here, and a value in tests/format/golden_test.cpp. Never reuse a number, and
// never change a field's type or default. Time, ObjectId, Place, Span and ContentRef are values, stored by position.

#include "format/catalog.h"
#include "format/lack.h"
#include "format/pack_place.h"
#include "format/snapshot.h"
#include "format/tagged.h"
#include "format/upkeep.h"
#include "format/v1.h"

namespace sheaf {
namespace tagged {

template <>
constexpr std::optional<Verdict> kLast<Verdict> = Verdict::kIncomplete;
template <>
constexpr std::optional<BackupMode> kLast<BackupMode> = BackupMode::kList;
template <>
constexpr std::optional<Proof> kLast<Proof> = Proof::kFrozen;
template <>
constexpr std::optional<Note::Reason> kLast<Note::Reason> = Note::kLastReason;

// As in a row of the catalog.
template <>
struct Schema<Attributes> {
  static void put(Encoder& out, const Attributes& attributes) { out.sized(encodeRecord({.attributes = attributes})); }
  static void get(Decoder& in, Attributes& attributes) { attributes = decodeRecord(in.sized()).attributes; }
};

template <>
struct Schema<ContentDigest> {
  static void fields(const auto& visit) {
    visit(required(1), &ContentDigest::algorithm);
    visit(required(2), &ContentDigest::bytes);
  }
};

template <>
struct Schema<Chunk> {
  static void fields(const auto& visit) {
    visit(required(1), &Chunk::size);
    visit(required(2), &Chunk::content);
    visit(required(3), &Chunk::spans);
    visit(optional(4), &Chunk::digest);
    visit(optional(5), &Chunk::proved);
  }
};

template <>
struct Schema<Note> {
  static void fields(const auto& visit) {
    visit(required(1), &Note::reason);
    visit(required(2), &Note::id);
    visit(required(3), &Note::place);
    visit(optional(4), &Note::error);
    visit(optional(5), &Note::path);
    visit(required(6), &Note::is_error);
    visit(optional(7), &Note::earlier_nights);
  }
};

template <>
struct Schema<Segment> {
  static void fields(const auto& visit) {
    visit(required(1), &Segment::object);
    visit(required(2), &Segment::inlined);
    visit(required(3), &Segment::first_key);
    visit(required(4), &Segment::last_key);
    visit(required(5), &Segment::rows);
    visit(required(6), &Segment::size);
    visit(required(7), &Segment::plain_size);
    visit(required(8), &Segment::index_size);
    visit(required(9), &Segment::min_stamp);
    visit(required(10), &Segment::max_stamp);
    visit(required(11), &Segment::deletions);
    visit(required(12), &Segment::layer);
    visit(required(13), &Segment::listed);
    visit(required(14), &Segment::depth);
    visit(required(15), &Segment::newer_than);
  }
};

template <>
struct Schema<Trust> {
  static void fields(const auto& visit) {
    visit(optional(1), &Trust::ids);
    visit(optional(2), &Trust::versions);
    visit(optional(3), &Trust::changes);
    visit(optional(4), &Trust::all_xattrs);
  }
};

template <>
struct Schema<Doubt> {
  static void fields(const auto& visit) {
    visit(optional(1), &Doubt::snapshot);
    visit(optional(2), &Doubt::since);
    visit(optional(3), &Doubt::places);
    visit(optional(4), &Doubt::anywhere);
    visit(optional(5), &Doubt::awaits_rescan);
    visit(optional(6), &Doubt::is_unproved);
    visit(optional(7), &Doubt::awaited);
  }
};

template <>
struct Schema<Lineage> {
  static void fields(const auto& visit) {
    visit(optional(1), &Lineage::label);
    visit(optional(2), &Lineage::by_path);
    visit(optional(3), &Lineage::images);
  }
};

template <>
struct Schema<RunFacts> {
  static void fields(const auto& visit) {
    visit(optional(1), &RunFacts::trust);
    visit(optional(2), &RunFacts::release);
    visit(optional(3), &RunFacts::rescan_reason);
    visit(optional(4), &RunFacts::view);
    visit(optional(5), &RunFacts::list_token);
    visit(optional(6), &RunFacts::bytes_added);
    visit(optional(7), &RunFacts::rolling_cursor);
    visit(optional(8), &RunFacts::oldest_review);
    visit(optional(9), &RunFacts::parents);
    visit(optional(10), &RunFacts::configuration);
    visit(optional(11), &RunFacts::missed_changes);
    visit(optional(12), &RunFacts::late_token);
    visit(optional(13), &RunFacts::revision);
    visit(optional(14), &RunFacts::birth);
    visit(optional(15), &RunFacts::server);
    visit(optional(16), &RunFacts::reread_until);
    visit(optional(17), &RunFacts::stores_again);
    visit(optional(18), &RunFacts::lists_objects);
    // Release 0.4.0 wrote 19.
    visit(optional(20), &RunFacts::look);
    visit(optional(21), &RunFacts::log_seen);
    visit(optional(22), &RunFacts::unbroken_since);
    visit(optional(24), &RunFacts::rescan_is_late);
    visit(optional(26), &RunFacts::doubts);
    visit(required(27), &RunFacts::is_filtered);
    visit(optional(28), &RunFacts::lineage);
    visit(optional(35), &RunFacts::caveats);
  }
};

template <>
struct Schema<PullDates> {
  static void fields(const auto& visit) {
    visit(optional(1), &PullDates::pulled);
    visit(optional(2), &PullDates::dated);
    visit(optional(3), &PullDates::counted);
    visit(optional(4), &PullDates::is_first);
    visit(optional(5), &PullDates::is_sifted);
    visit(optional(6), &PullDates::spoilt);
  }
};

template <>
struct Schema<SnapshotInfo> {
  static void fields(const auto& visit) {
    visit(required(1), &SnapshotInfo::id);
    visit(required(2), &SnapshotInfo::source);
    visit(required(3), &SnapshotInfo::sequence);
    visit(required(4), &SnapshotInfo::location);
    visit(required(5), &SnapshotInfo::started);
    visit(required(6), &SnapshotInfo::finished);
    visit(required(7), &SnapshotInfo::verdict);
    visit(required(8), &SnapshotInfo::mode);
    visit(required(9), &SnapshotInfo::proof);
    visit(optional(10), &SnapshotInfo::files);
    visit(optional(11), &SnapshotInfo::directories);
    visit(optional(12), &SnapshotInfo::bytes);
    visit(optional(13), &SnapshotInfo::skipped);
    visit(optional(14), &SnapshotInfo::skipped_bytes);
    visit(optional(15), &SnapshotInfo::errors);
    visit(required(16), &SnapshotInfo::manifest);
    visit(optional(17), &SnapshotInfo::contents_time);
    visit(optional(18), &SnapshotInfo::pending);
    visit(optional(19), &SnapshotInfo::pending_bytes);
    visit(optional(20), &SnapshotInfo::oldest_pending);
    visit(required(21), &SnapshotInfo::removed);
    visit(optional(22), &SnapshotInfo::bytes_added);
    visit(optional(23), &SnapshotInfo::supersedes);
    visit(optional(24), &SnapshotInfo::unproved);
    visit(optional(25), &SnapshotInfo::out_of_reach);
    visit(optional(26), &SnapshotInfo::newest_time);
    visit(optional(27), &SnapshotInfo::arrival);
    visit(required(28), &SnapshotInfo::edition);
    visit(required(29), &SnapshotInfo::extract_of);
    visit(required(30), &SnapshotInfo::extracted_from);
    visit(optional(31), &SnapshotInfo::quiet_under);
    visit(optional(32), &SnapshotInfo::stepped_back_at);
    visit(optional(40), &SnapshotInfo::last_full);
  }
};

template <>
struct Schema<Snapshot> {
  static void fields(const auto& visit) {
    visit(required(1), &Snapshot::info);
    visit(required(2), &Snapshot::root);
    visit(required(3), &Snapshot::tables);
    visit(required(4), &Snapshot::stamp);
    visit(optional(5), &Snapshot::resume);
    visit(optional(6), &Snapshot::facts);
    visit(optional(7), &Snapshot::handover);
  }
};

template <>
struct Schema<Hold> {
  static void fields(const auto& visit) {
    visit(required(1), &Hold::snapshot);
    visit(optional(2), &Hold::reason);
    visit(optional(3), &Hold::since);
    visit(optional(4), &Hold::host);
    visit(optional(5), &Hold::of_a_run);
    visit(optional(6), &Hold::lapses);
    visit(optional(7), &Hold::restore);
    visit(optional(8), &Hold::is_alarm);
  }
};

template <>
struct Schema<CheckRecord> {
  static void fields(const auto& visit) {
    visit(optional(1), &CheckRecord::started);
    visit(optional(2), &CheckRecord::problems);
    visit(optional(3), &CheckRecord::damaged_files);
    visit(optional(4), &CheckRecord::damaged_packs);
    visit(optional(5), &CheckRecord::is_cut);
    visit(optional(6), &CheckRecord::checked);
    visit(optional(7), &CheckRecord::stretches);
    visit(optional(8), &CheckRecord::sequences);
    visit(optional(9), &CheckRecord::untraced_packs);
  }
};

template <>
struct Schema<DrillRecord> {
  static void fields(const auto& visit) {
    visit(optional(1), &DrillRecord::started);
    visit(optional(2), &DrillRecord::snapshot);
    visit(optional(3), &DrillRecord::pieces);
    visit(optional(4), &DrillRecord::pieces_compared);
    visit(optional(5), &DrillRecord::failures);
  }
};

template <>
struct Schema<PackPlace> {
  static void fields(const auto& visit) {
    visit(required(1), &PackPlace::bundle);
    visit(required(2), &PackPlace::bundle_size);
    visit(required(3), &PackPlace::offset);
    visit(required(4), &PackPlace::stored_sizes);
    visit(required(5), &PackPlace::content_sizes);
    visit(required(6), &PackPlace::thinned);
    visit(required(7), &PackPlace::generation);
    visit(optional(8), &PackPlace::packs_size);
  }
};

template <>
struct Schema<BundleIndex> {
  static void fields(const auto& visit) {
    visit(required(1), &BundleIndex::packs);
    visit(required(2), &BundleIndex::places);
  }
};

template <>
struct Schema<Farewell> {
  static void fields(const auto& visit) {
    visit(required(1), &Farewell::seconds);
    visit(required(2), &Farewell::successors);
  }
};

template <>
struct Schema<TableRoot> {
  static void fields(const auto& visit) { visit(required(1), &TableRoot::segments); }
};

}  // namespace tagged

namespace {

Time upgraded(const v1::Time& old) { return {old.seconds, old.nanoseconds}; }
ObjectId upgraded(const v1::ObjectId& old) { return {old.high, old.low}; }

SnapshotInfo upgraded(const v1::SnapshotInfo& old) {
  if (old.mode > static_cast<uint8_t>(BackupMode::kRescan)) Decoder::malformed();
  return {.id = old.id,
          .source = old.source,
          .sequence = old.sequence,
          .location = old.location,
          .started = upgraded(old.started),
          .finished = upgraded(old.finished),
          .verdict = old.partial ? Verdict::kPartial : Verdict::kComplete,
          .mode = static_cast<BackupMode>(old.mode),
          .proof = old.proved_by_log ? Proof::kLog : Proof::kRelisting,
          .files = old.files,
          .directories = old.directories,
          .bytes = old.bytes,
          .skipped = old.skipped,
          .skipped_bytes = old.skipped_bytes,
          .errors = old.errors,
          .manifest = old.manifest};
}

Table upgraded(const std::vector<v1::Segment>& old) {
  Table table;
  for (const v1::Segment& segment : old) {
    table.push_back({.object = segment.object,
                     .inlined = segment.inlined,
                     .first_key = segment.first_key,
                     .last_key = segment.last_key,
                     .rows = segment.rows,
                     .size = segment.size,
                     .plain_size = segment.plain_size,
                     .index_size = segment.index_size,
                     .min_stamp = segment.min_stamp,
                     .max_stamp = segment.max_stamp,
                     .deletions = segment.deletions,
                     .layer = segment.layer});
  }
  return table;
}

Snapshot upgraded(const v1::Snapshot& old) {
  Snapshot snapshot{.info = upgraded(old.info), .root = upgraded(old.root), .stamp = old.stamp, .resume = old.resume};
  for (const auto& [id, table] : old.tables) snapshot.tables[id] = upgraded(table);
  return snapshot;
}

Chunk upgraded(const v1::Chunk& old) {
  const v1::ContentRef& ref = old.content;
  Chunk chunk{.size = old.size,
              .content = {{ref.pack.run, ref.pack.writer, ref.pack.number}, ref.block, ref.offset, ref.size},
              .digest = {ContentDigest::kHmacSha256, old.digest}};
  for (const v1::Span& span : old.spans) chunk.spans.push_back({span.offset, span.size});
  return chunk;
}

Note upgraded(const v1::Note& old) {
  if (old.reason > Note::kLookupFailed) Decoder::malformed();
  return {.reason = static_cast<Note::Reason>(old.reason),
          .id = upgraded(old.id),
          .place = {upgraded(old.place.parent), old.place.name},
          .error = old.error,
          .path = old.path,
          .is_error = old.reason >= Note::kUnreadable};
}

template <typename Old, typename Record>
void getEitherFormat(Decoder& in, Record& record) {
  if (tagged::startsRecord(in)) return tagged::get(in, record);
  record = upgraded(in.get<Old>());
}

}  // namespace

void SnapshotInfo::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void SnapshotInfo::decodeFrom(Decoder& in) { getEitherFormat<v1::SnapshotInfo>(in, *this); }

void RunFacts::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void RunFacts::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void Snapshot::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Snapshot::decodeFrom(Decoder& in) { getEitherFormat<v1::Snapshot>(in, *this); }

void Chunk::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Chunk::decodeFrom(Decoder& in) { getEitherFormat<v1::Chunk>(in, *this); }

void Note::encodeTo(Encoder& out) const {
  Note stored = *this;
  stored.is_error = lackOf(*this).is_error;
  tagged::put(out, stored);
}
void Note::decodeFrom(Decoder& in) {
  getEitherFormat<v1::Note>(in, *this);
  // As release 0.4.0 stored it.
  if (reason == kStillChanging && lackOf(*this).is_error) reason = kUnproved;
}

void PackPlace::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void PackPlace::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void BundleIndex::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void BundleIndex::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void Farewell::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Farewell::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void TableRoot::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void TableRoot::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void DrillRecord::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void DrillRecord::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void Hold::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Hold::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void CheckRecord::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void CheckRecord::decodeFrom(Decoder& in) { tagged::get(in, *this); }

}  // namespace sheaf
