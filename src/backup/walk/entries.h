#pragma once

// The entries of one open directory, from their listing to their rows.

#include <absl/functional/function_ref.h>

#include <set>

#include "backup/walk/deferred.h"
#include "backup/walk/observe.h"
#include "backup/walk/unfound.h"

namespace sheaf {

// Any number of fibers may share it.
class EntryTaker {
 public:
  EntryTaker(Walk& walk, Directory& directory, const Node& parent, Step& step)
      : walk_(walk), directory_(directory), parent_(parent), step_(step) {}

  // Observes until decide() has enough, and writes. Returns the bytes of rows and contents that it cost.
  size_t take(const Entry& entry, const Prefetched& prefetched = {});
  // Takes those of a run of entries that one call of the source finds unchanged, and returns which these are. The
  // others keep its answer in `prefetched`, which must have their records.
  std::vector<bool> takeUnchanged(std::span<const Entry> entries, std::span<Prefetched> prefetched);
  // As take() for each, with one call of the source for the new files. The others are taken `width` at a time.
  void takeRun(std::span<const Entry> entries, std::span<Prefetched> prefetched, size_t width,
               absl::FunctionRef<void(size_t)> spend);
  // After the last entry.
  void finish();
  // Instead of both, for the entries that the batches of a large directory have not found.
  void settle(std::vector<UnfoundEntry> doubts);

 private:
  bool needs(const Facts& facts, Need need) const;
  size_t take(Facts& facts, const Prefetched& prefetched);
  Decision decideOn(Facts& facts, const Prefetched& prefetched);
  size_t carryOut(Facts& facts, const Decision& decision);
  bool isDoubtful(const Facts& facts) const;
  // Defers them if listings of `most` entries do not tell.
  void settleDoubts(size_t most);
  void retry(Names& names);
  void takeAsCaptured(const Entry& entry, EntryCapture& capture);
  // Where there is no log, looks for the subdirectories that had left their names.
  void chase();
  std::set<uint64_t> catchSome(const std::set<uint64_t>& wanted);

  Walk& walk_;
  Directory& directory_;
  const Node& parent_;
  Step& step_;
  std::map<Bytes, UnfoundEntry> doubts_;
  std::set<uint64_t> missed_;  // DirectoryEntry::number
};

}  // namespace sheaf
