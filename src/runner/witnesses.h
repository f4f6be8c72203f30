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
  bool readable = false;
  bool has_own_ctime = false;  // it differs from the mtime
};
using Witnesses = std::map<Bytes, Witness>;  // by their paths from the top

// One for each user and each group among the first `most_looks` entries, level by level, and one that each user closes
// to others. It crosses no mount.
Witnesses pickWitnesses(const std::string& top, size_t most_looks);
// The same entries, as far as this process finds them in good time.
Witnesses lookAgain(const std::string& top, const Witnesses& picked);

}  // namespace sheaf
