#pragma once

// What is stored of a snapshot beside its catalog. format/schema.cpp gives each field its tag.

#include <array>
#include <map>

#include "base/codec.h"
#include "model/attributes.h"
#include "model/trust.h"
#include "table/table.h"

namespace sheaf {

// These values are stored: only append.
enum class Verdict : uint8_t { kComplete, kPartial, kIncomplete };
enum class BackupMode : uint8_t { kFull, kLog, kRescan, kList };
enum class Proof : uint8_t { kRelisting, kLog, kFrozen };

inline const char* verdictName(Verdict verdict) {
  return std::array{"complete", "partial", "incomplete"}.at(static_cast<size_t>(verdict));
}
inline const char* modeName(BackupMode mode) {
  return std::array{"full", "log", "rescan", "list"}.at(static_cast<size_t>(mode));
}
inline const char* proofName(Proof proof) {
  return std::array{"relisting", "log", "frozen"}.at(static_cast<size_t>(proof));
}

// How a copy dates a snapshot that it has pulled. Its origin cannot set these times at will.
struct PullDates {
  Time pulled;
  Time dated;              // its own time, but not after its pull, nor before that of what the copy already had
  Time counted;            // likewise, and not before the pull that came before
  bool is_first = false;   // its pull was the first of its source, so those are its own time
  bool is_sifted = false;  // its pull may have left contents out, which a later one may bring
  uint64_t spoilt = 0;     // a digest of the damaged last copies among those

  bool operator==(const PullDates&) const = default;
};

// What a list of snapshots shows. Small.
struct SnapshotInfo {
  std::string id;         // its run's
  std::string source;     // the source's name in this repository: [a-z0-9._-]
  uint64_t sequence = 0;  // counts the source's snapshots from 1
  std::string location;
  Time started;
  Time finished;
  Verdict verdict = Verdict::kComplete;
  BackupMode mode = BackupMode::kFull;
  Proof proof = Proof::kRelisting;
  uint64_t files = 0;        // names that are not directories
  uint64_t directories = 0;  // without the root
  uint64_t bytes = 0;
  uint64_t skipped = 0;
  uint64_t skipped_bytes = 0;
  uint64_t errors = 0;
  std::string manifest;               // the key of the Snapshot
  std::optional<Time> contents_time;  // the first cut, where there is a log
  uint64_t pending = 0;               // notes of work that the run did not get to
  uint64_t pending_bytes = 0;
  std::optional<Time> oldest_pending;
  bool removed = false;                 // only in a head of the ledger: it has been given up
  std::optional<uint64_t> bytes_added;  // as in RunFacts, so that a list need not read manifests
  // Of an incomplete one: nothing that its predecessor had can have moved to where the run did not look.
  bool supersedes = false;
  // The notes that make it partial without being among `errors`.
  uint64_t unproved = 0;
  uint64_t out_of_reach = 0;
  // If it goes on with an earlier night's rescan, time() is that night's, and this is its own.
  std::optional<Time> newest_time;
  std::optional<PullDates> arrival;  // only in a copy
  uint64_t edition = 0;              // how often `erase` has written it anew. Only the highest counts.
  // Only of an extract, which has some projects of another snapshot: that one's source and id.
  std::string extract_of;
  std::string extracted_from;
  // Only in a vault, if its pull was compared and raised no alarm: the threshold in percent (upkeep/copy/alarm.h).
  std::optional<uint32_t> quiet_under;
  // The sequence, in its origin, of the last night up to this one that built on an older snapshot than its predecessor.
  // That night may use more of a pack than the predecessor did.
  uint64_t stepped_back_at = 0;
  // When the last full backup up to this one started. Releases before 0.6.0 noted none.
  Time last_full;

  // The time of its contents, which ages and policies go by.
  Time time() const { return contents_time.value_or(started); }
  // A night that has gone on with an earlier one's look has later contents, so it cannot stand for that one's period.
  Time nightTime() const { return newest_time.value_or(time()); }
  // Its run ended, and nothing failed. A site that is busy or has files on tape may never do better.
  bool isErrorFree() const {
    return verdict == Verdict::kComplete ||
           (verdict == Verdict::kPartial && errors == 0 && unproved + out_of_reach > 0);
  }
  bool operator==(const SnapshotInfo&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// An earlier snapshot that may hold the last copy of what has moved out of sight (backup/seal/blind_places.h).
struct Doubt {
  std::string snapshot;
  Time since;                    // of the night after it
  std::vector<ObjectId> places;  // where that may be now; ascending
  bool anywhere = false;         // there were too many to name
  bool awaits_rescan = false;    // the nights since were cut short, so places may yet turn up
  // A later night has let go of files that it had, unproved (backup/seal/unproved_drops.h). That lasts until a night
  // has seen the whole tree, with all of `awaited` in it: the tops of what was hidden.
  bool is_unproved = false;
  std::vector<ObjectId> awaited;

  bool hasPlaces() const { return anywhere || !places.empty(); }
  bool operator==(const Doubt&) const = default;
};

// How a snapshot is tied to the others of its source. catalog/lineage.h reads it.
struct Lineage {
  std::string label;  // inherited for as long as the filesystem, the root and the way of numbering stay the same
  // The crossed mounts whose ids mean nothing in another snapshot; ascending.
  std::vector<uint32_t> by_path;
  std::vector<uint32_t> images;

  bool operator==(const Lineage&) const = default;
};

// How a snapshot was made. One of format 1 has none of this.
struct RunFacts {
  Trust trust;
  std::string release;                // of Sheaf
  std::string rescan_reason;          // why it did not follow the log or the list
  std::string view;                   // the filesystem's own snapshot that was read
  uint64_t bytes_added = 0;           // to the store
  std::optional<Time> oldest_review;  // no entry has gone without a review for longer
  std::vector<Attributes> parents;    // of the directories above the source's root, the nearest first
  std::map<std::string, std::vector<Bytes>> configuration;  // the values of each option; never a secret
  uint64_t missed_changes = 0;  // that the rolling rescan found, and the log or the list had not shown
  uint64_t revision = 0;        // of the rules that it was made by; a run that has newer ones makes up for it
  Bytes birth;                  // these two are SourceInfo's
  Bytes server;
  // When its last lead took over: the run has had no break since.
  std::optional<Time> unbroken_since;
  std::vector<Doubt> doubts;
  bool rescan_is_late = false;  // the rolling one, by more than its period
  bool is_filtered = false;     // it no longer has all that its run saved
  Lineage lineage;
  std::vector<std::string> caveats;  // SourceInfo's

  // Releases 0.3.0 and 0.4.0 kept this part of the handover here (backup/run/handover.h). It is only read.
  std::string list_token;
  uint64_t rolling_cursor = 0;
  bool late_token = false;
  uint64_t reread_until = 0;
  bool stores_again = false;
  bool lists_objects = false;
  Bytes look;
  Bytes log_seen;
  bool operator==(const RunFacts&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// A manifest.
struct Snapshot {
  SnapshotInfo info;
  ObjectId root;
  // The three of format/catalog.h, and any that the backup carries over to its next run.
  std::map<uint8_t, Table> tables;
  uint64_t stamp = 0;  // no row has a higher one
  Bytes resume;        // the source's identity, and the rules for what is left out
  RunFacts facts;
  Bytes handover;  // what else the next backup needs. Both are for backup/run/handover.h to read.

  bool operator==(const Snapshot&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

}  // namespace sheaf
