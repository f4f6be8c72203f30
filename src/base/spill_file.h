#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace sheaf {

// A file without a name in $TMPDIR or /var/tmp. Empty if there can be none.
Descriptor openTemporaryFile();
// Of the filesystem that holds the file; 0 if that is unknown.
uint64_t freeBytesBeside(const Descriptor& file);

// Room on a local disk for what can be fetched again. Calls wait as fibers, and throw no Error.
class SpillFile {
 public:
  virtual ~SpillFile() = default;
  // False if there is no room at that place. One call at a time.
  virtual bool write(uint64_t position, std::shared_ptr<const Bytes> bytes) = 0;
  virtual std::optional<Bytes> read(uint64_t position, uint64_t size) = 0;
};

// A temporary file, which is made by the first write. It grows only while three quarters of the space that was free
// then are still free.
std::unique_ptr<SpillFile> makeSpillFile();

}  // namespace sheaf
