#pragma once

// Members of a pax archive (POSIX.1-2001), with the records for xattrs, ACLs and holes that GNU tar and bsdtar read.
// libarchive writes some of these wrongly, and must be fed every hole (journal/dump-and-mount.md).

#include "model/attributes.h"

namespace sheaf {

// Appends one member to a string, which the caller may empty between calls.
class PaxMember {
 public:
  // `data` are the parts of a regular file that are not holes, in order. With `first_name` it is a hard link to that.
  PaxMember(Bytes& out, ByteView path, const Attributes& attributes, const std::vector<Span>& data,
            ByteView first_name = {});

  // The bytes of `data`, in order.
  void write(uint64_t offset, ByteView bytes);
  // The same for bytes that the caller writes itself, after what the string holds.
  void pass(uint64_t offset, uint64_t size);
  void finish();

 private:
  void skipTo(uint64_t offset);

  Bytes& out_;
  std::vector<Span> stored_;  // the data, widened to whole blocks
  size_t next_ = 0;           // of those
  uint64_t at_ = 0;           // in the file
};

// The file-type bits of st_mode.
uint32_t typeBits(FileType type);

}  // namespace sheaf
