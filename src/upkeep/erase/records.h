#pragma once

// What a repository keeps of its erasures. None of it holds an erased name.

#include <algorithm>
#include <set>

#include "repository/repository.h"

namespace sheaf {

// The receipt. These are stored for good.
struct Erasure {
  // What it has found in one snapshot. Fields may only be appended.
  struct Share {
    std::string snapshot;
    std::string source;
    uint64_t files = 0;
    uint64_t directories = 0;
    uint64_t bytes = 0;
    uint64_t elsewhere = 0;  // names that the same objects have outside the selection
    uint64_t spared = 0;     // directories of the owner, which hold what others own
    uint64_t lost = 0;       // files in `~lost`
    bool is_left = false;    // as it was, for a hold

    bool hasFiles() const { return files + directories + lost > 0; }
    bool operator==(const Share&) const = default;
  };

  std::string id;  // its run's
  std::string source;
  std::string subject;  // a keyed digest of the path or the owner
  std::string reason;
  std::string by;  // USER@HOST
  Time time;
  bool everywhere = false;
  std::vector<Share> shares;          // of the snapshots in which it has found something, or that it has left
  uint64_t snapshots = 0;             // that it has searched
  bool was_in_newest = false;         // so it may still be in the source
  uint64_t cold_objects = 0;          // that may hold some of it, and that prune does not rewrite
  std::vector<std::string> cold;      // the keys of the first of those
  bool is_finished = false;           // one is also stored before the first snapshot changes
  uint64_t last_sequence = 0;         // of the source's newest snapshot then; release 0.5.0 did not note it
  std::vector<std::string> followed;  // the runs from whose trails it has started
  // The first files that may have the bytes of an erased one, which was damaged or on tape, or they were. Each is given
  // by the last snapshot that has those bytes, and its id there.
  std::vector<std::pair<std::string, ObjectId>> uncompared;

  bool leavesNothing() const { return is_finished && std::ranges::none_of(shares, &Share::is_left); }
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// Bears repeating.
void storeErasure(Repository& repository, const Erasure& erasure);
// Oldest first. An empty `source` means all.
std::vector<Erasure> listErasures(Repository& repository, const std::string& source = {});

// An empty object, from before an erasure changes a snapshot until a prune has left no unused byte of its source.
std::string unprunedKey(const Erasure& erasure);
std::string sourceOfUnpruned(std::string_view key);
// Whether the last with that subject was given up while it published, or has left a held snapshot.
bool hasUnfinishedErasure(Repository& repository, const std::string& source, const std::string& subject);

// How the keys of that run's trail begin (upkeep/filter/trail.h).
std::string trailPrefix(const std::string& source, const std::string& subject, const std::string& run);
std::string runOfTrail(std::string_view key);
// The keys of those that no erasure here has followed to its end.
std::vector<std::string> openTrails(Repository& repository, const std::string& source, const std::string& subject);
std::vector<std::string> trailOf(Repository& repository, const Erasure& erasure);

// One that a pull can repeat (upkeep/filter/erased.h), with the keys of what it has stored for that.
struct RememberedErasure {
  Erasure receipt;
  std::string selection;
  std::vector<std::string> parts;       // for Mode::kEraseAgain
  std::vector<std::string> left_parts;  // for Mode::kLeaveAgain
  std::set<std::string> guesses;        // those of either that nobody has accepted
};
std::string erasedPrefix(const std::string& source, const std::string& run);
std::vector<RememberedErasure> rememberedErasures(Repository& copy, const std::string& source);
// Of all erasures with that subject. Returns whether there were any.
bool acceptGuesses(Repository& copy, const std::string& source, const std::string& subject,
                   const std::function<void()>& before_writing);
// The others: those of release 0.5.0, and those from before the source's first pull.
std::vector<Erasure> unrememberedErasures(Repository& copy, const std::string& source);
// The keys of the parts with tops, of the erasures with that subject. An empty one means all.
std::vector<std::string> topsOf(Repository& repository, const std::string& source, const std::string& subject);

// Tells the origin where it has a copy, if it can be written to.
void noteCopy(Repository& origin, const RepositoryAccess& copy);
// Their locations.
std::set<std::string> knownCopies(Repository& repository);

}  // namespace sheaf
