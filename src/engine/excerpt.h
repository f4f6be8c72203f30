#pragma once

// Scattered lookups touch most pages of a table, and so read it once more. Where their keys are known before a merge
// that passes all of its rows, the merge copies those rows to an *excerpt*, and the lookups go there. An excerpt only
// saves requests: whatever it does not cover is looked up in the table. No later merge may drop a deletion.

#include "engine/partition.h"

namespace sheaf {

struct ExcerptTables {
  TableId of = 0;
  uint64_t key_bytes = 0;  // a wanted key stands for all that share so many first bytes with it; 0: only for itself
  TableId wanted = 0;      // keys -> (empty)
  // For each key that is covered, `rows` has its rows, or else the next row of the table.
  TableId covered = 0;
  TableId rows = 0;
};

// Has the stage's merges make the excerpt, if they merge all of the table into one layer.
void addExcerpt(std::vector<Task>& tasks, const ExcerptTables& tables, const Table& wanted);

// For one task of such a merge. It covers only keys that lie between two of its rows.
class ExcerptWriter {
 public:
  ExcerptWriter(SegmentCache& cache, const ExcerptTables& tables, const Table& wanted, const KeyRange& range,
                Step& step);

  // Each row, in key order. It may wait for the store.
  void pass(const Row& row);

 private:
  ExcerptTables tables_;
  TableReader reader_;
  Cursor wanted_;
  Step& step_;
  bool is_first_ = true;
  // Of the key that `wanted_` stands on.
  bool is_whole_ = true;
  size_t rows_ = 0;
};

// The table as it is now, for the keys that are covered.
class Excerpt {
 public:
  Excerpt(SegmentCache& cache, const Tables& stage, const ExcerptTables& tables);

  TableReader covered;
  TableReader rows;
};

// For one fiber, which asks for these ascending keys in turn. Their reads are planned.
class ExcerptJoin {
 public:
  ExcerptJoin(TableReader& table, Excerpt& excerpt, std::vector<Bytes> keys);

  // A cursor that stands on the key's first row, if it has any, and is good for that key alone. Otherwise it stands on
  // some later row, or at its end.
  Cursor& seek(ByteView key);

 private:
  std::vector<Bytes> covered_;
  Cursor in_excerpt_;
  Cursor in_table_;
};

}  // namespace sheaf
