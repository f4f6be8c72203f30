#pragma once

// Comparing a snapshot with a live tree, path by path, as a program for the engine. The tree may be
// the snapshot's source, or a restored copy.

#include "browse/difference.h"
#include "engine/program.h"
#include "repository/contents.h"
#include "repository/repository.h"
#include "source/source.h"

namespace sheaf {

// Of the files whose size and time agree, and whose bytes nothing vouches for.
constexpr std::string_view kUnreadCounter = "files_unread";

struct SourceDiffParameters {
  SnapshotInfo snapshot;
  SourceOptions source;
  bool read_data = false;   // also of files whose size, time and version agree
  Bytes vantage;            // what the opening command saw (runner/vantage.h)
  std::vector<Bytes> tags;  // the names of the files for which the backup left a directory's others out
};

std::unique_ptr<Program> makeSourceDiffProgram(Repository& repository, const SourceDiffParameters& parameters,
                                               std::unique_ptr<Source> source, SegmentCache& scratch,
                                               DamageListener on_damage = {});

// What a comparison that has ended with `result` found, in path order. `cache` is the workspace's.
void forEachDifference(SegmentCache& cache, ByteView result, const std::function<void(const Difference&)>& visit);

}  // namespace sheaf
