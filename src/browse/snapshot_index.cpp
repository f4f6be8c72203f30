#include "browse/snapshot_index.h"

namespace sheaf {

const SnapshotIndex::Listing& SnapshotIndex::list(const Bytes& path) {
  if (!refreshed_ || now() - *refreshed_ > kFreshFor) refresh();
  return directories_[path];
}

void SnapshotIndex::refresh() {
  const std::vector<SnapshotInfo> snapshots =
      repository_.snapshots([](const Error& error) { fmt::print(stderr, "{}\n", error.what()); });
  refreshed_ = now();
  directories_ = {{"", {{"ids", {}}, {"sources", {}}}}};
  for (const SnapshotInfo& info : snapshots) {
    const Entry link{FileType::kSymlink, "../../ids/" + info.id, {}, info.time()};
    Listing& source = directories_["sources/" + info.source];
    const std::string time = format_time_(info.time());
    source[source.contains(time) ? time + '-' + info.id : time] = link;
    source["latest"] = link;
    directories_["ids"][info.id] = {.snapshot = info};
    directories_["sources"][info.source] = {.time = info.time()};
    directories_[""]["latest"] = {FileType::kSymlink, "ids/" + info.id, {}, info.time()};
  }
}

}  // namespace sheaf
