#pragma once

// A few entries near the top of a server's mount. Where two machines see one of them differently, though it has not
// changed, their mounts map owners or rights differently. No option of a mount tells that. Both calls block.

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
};
using Witnesses = std::map<Bytes, Witness>;  // by their paths from the top

// Those with an owner, or a lack of rights for others, that none before them had. It crosses no mount.
Witnesses pickWitnesses(const std::string& top);
// The same entries, as far as this process finds them.
Witnesses lookAgain(const std::string& top, const Witnesses& picked);

}  // namespace sheaf
