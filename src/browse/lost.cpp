#include "browse/lost.h"

#include "format/lost.h"

namespace sheaf {

Snapshot loadTree(Repository& repository, const SnapshotInfo& info, bool with_lost) {
  return with_lost ? withLost(repository.load(info)) : repository.load(info);
}

std::vector<Bytes> lostNights(SnapshotReader& snapshot) {
  std::vector<Bytes> paths;
  for (Cursor rows = snapshot.names().scan(prefixRange(idKey(kLostId))); rows.row() != nullptr; rows.next())
    paths.push_back(joinPath(snapshot.pathOf(kLostId), rows.row()->key.substr(kIdBytes)));
  return paths;
}

}  // namespace sheaf
