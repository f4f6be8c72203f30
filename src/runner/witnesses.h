#pragma once

// A sample of the entries near the top of a server's mount. Where two machines see one of them differently, though it
// has not changed, their mounts map owners or rights differently. No option of a mount tells that. Both calls block.

#include <map>

#include "base/bytes.h"
#include "base/time.h"

namespace sheaf {

struct Witness {
  Time ctime;
  uint32_t user = 0;
  uint32_t group = 0;
  uint32_t mode = 0;
  bool readable = false;       // though it is closed to others
  bool has_own_ctime = false;  // it differs from the mtime
  bool is_young = false;       // it is whole seconds, and a further change may fall into the same one
};
using Witnesses = std::map<Bytes, Witness>;  // by their paths from the top

// One for each user and each group that it meets in the first few directories, level by level, among `most_looks`
// names. A user may have two: one that is open to others, and one that is not. It crosses no mount.
Witnesses pickWitnesses(const std::string& top, size_t most_looks);
// The same entries, as far as this process finds them in good time.
Witnesses lookAgain(const std::string& top, const Witnesses& picked);

}  // namespace sheaf
