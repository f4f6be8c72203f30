#pragma once

// Merging segments is a kind of task that every walker can run, whatever the program.

#include "engine/program.h"

namespace sheaf {

constexpr uint8_t kMergeKind = kFirstEngineKind;

// The most overlapping segments that a merge reads, but for a large table's last pass. A step asks the store for its
// part of each, so with more the parts would be too small to be worth their requests. Where requests are cheap, one
// pass takes the place of two.
constexpr size_t kLeastFanIn = 64;
size_t mergeFanIn(const Store& store);
// For a stage's merges. Through the run's cache, neighbouring steps share the requests for their small parts.
size_t mergeFanIn(SegmentCache& cache);
// Such requests limit a run sooner than its cores do.
inline bool requestsAreDear(const Store& store) { return store.requestCostBytes() >= 256 * kKiB; }

// For advance(): if the table is deeper than `depth`, moves segments of it into merge tasks of
// `stage`, keeping deletions, and returns true. Ask again after that stage. Large flat parts stay.
// The smallest layers go first, so with a depth of 6 to 8 a night pays only for its changes.
// `if_whole` is for a merge that takes every segment: kHide if no older rows exist elsewhere.
// Deletions with a stamp above `hidden_stamp` stay even then.
// A table that is shallow enough may still need a stage, which puts its segments into lists. It reads no list itself.
bool planMerge(Stage& stage, TableId table, size_t depth, Deletions if_whole = Deletions::kShow,
               uint64_t hidden_stamp = UINT64_MAX);

// Whether planMerge() down to one layer would be done after one stage.
bool flattensInOnePass(const Stage& stage, TableId table);

// For a table that lasts, once in a run: if its upper layers have grown to a good part of its largest, merges one key
// range of all layers into that, and returns true. So no run rewrites the whole, and keys that never change are never
// rewritten. Deletions up to `hidden_stamp` go. It reads indexes. Ask planMerge() afterwards.
bool planFold(Stage& stage, SegmentCache& cache, TableId table, uint64_t hidden_stamp);

// For a shard: takes small segments out of `tables` once there are many of one size, and returns
// the tasks that merge them.
std::vector<Task> takeTierMerges(Tables& tables, size_t fan_in = kLeastFanIn);

// The entries that the merges among `tasks` read or pass on.
Table mergedSegments(const std::vector<Task>& tasks);

// The share of a walker that a merge task takes while it runs, as 1 / kMergesAtOnce of its width.
constexpr size_t kMergesAtOnce = 2;

void runMerge(const Task& task, Step& step, Services& services, ObjectSink& sink);

}  // namespace sheaf
