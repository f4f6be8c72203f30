#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "posix/mounts.h"

namespace sheaf::posix {

// What a Lustre client can do with the change logs of one filesystem. Calls wait as fibers, and throw
// Error(kUnavailable) if a server does not answer.
class LustreDevices {
 public:
  // Goes through one log, and cannot go back.
  class Stream {
   public:
    virtual ~Stream() = default;
    // Whole records in ascending order, which may have holes. Empty at the end, or if the next one does not fit.
    virtual Bytes read(size_t room) = 0;
  };

  virtual ~LustreDevices() = default;
  // The metadata targets, such as "scratch-MDT0000", in order.
  virtual std::vector<Bytes> targets() = 0;
  // From the record `index`, or the first after it that can be read. That may cost a scan of many before it.
  virtual std::unique_ptr<Stream> open(const Bytes& target, uint64_t index) = 0;
  // Lets go of the records up to `index`, inclusive, unless the user has done so. False if there is no such user,
  // unless the server has yet to give that index out.
  virtual bool clear(const Bytes& target, const std::string& user, uint64_t index) = 0;
  // A number that rises each time that the target is mounted, as of this client's last request to it. Zero if unknown.
  virtual uint64_t instance(const Bytes& target) = 0;
};

// Null if this process may not use the devices of the mount's filesystem, or cannot read its instances.
std::unique_ptr<LustreDevices> openLustreDevices(const Mount& mount);

}  // namespace sheaf::posix
