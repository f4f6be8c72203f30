#pragma once

// The lasting records of upkeep. format/schema.cpp gives each field its tag.

#include <map>
#include <set>

#include "format/content_ref.h"
#include "format/snapshot.h"

namespace sheaf {

// No policy or command forgets a snapshot while it has one.
struct Hold {
  SnapshotInfo snapshot;  // so that a hold outlasts a forget that did not see it
  std::string reason;
  Time since;
  std::string host;
  bool of_a_run = false;  // a restore or a copy, which releases it
  Time lapses;            // unless zero: from then on, forget removes it
  Bytes restore;          // an OpenRestore, if a restore has placed it
  bool is_alarm = false;  // a vault has placed it (upkeep/copy/alarm.h)

  bool operator==(const Hold&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// The snapshots of a source, by their sequence, in all of which one file is damaged, or the catalog.
struct DamagedStretch {
  std::string source;
  uint64_t first = 0;  // zero if only a reader has met it
  uint64_t last = 0;

  bool has(const std::string& of, uint64_t sequence) const {
    return first <= sequence && sequence <= last && of == source;
  }
  auto operator<=>(const DamagedStretch&) const = default;
};

// What the last check found.
struct CheckRecord {
  Time started;  // releases before 0.5.0 noted the end
  uint64_t problems = 0;
  uint64_t damaged_files = 0;
  std::vector<PackId> damaged_packs;        // every check reads them again
  bool is_cut = false;                      // there are more of those, which only a reading of all finds
  std::map<std::string, uint64_t> checked;  // by source: the sequence of the newest snapshot that it saw
  std::set<DamagedStretch> stretches;
  std::map<std::string, uint64_t> sequences;  // of the snapshots in those, by id
  std::set<PackId> untraced_packs;            // of the damaged ones, those that the stretches do not account for

  bool operator==(const CheckRecord&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// What a source's last restore drill found.
struct DrillRecord {
  Time started;  // releases before 0.5.0 noted the end
  std::string snapshot;
  uint64_t pieces = 0;
  uint64_t pieces_compared = 0;
  uint64_t failures = 0;

  bool operator==(const DrillRecord&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

}  // namespace sheaf
