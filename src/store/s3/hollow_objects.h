#pragma once

// A balancer may send a part twice without a sign of it, and on a MinIO cluster the first sending can then remove what
// the second has stored, even after the completion has looked. The completion moves the parts out of that reach. So an
// object that serves a byte of each part afterwards stays whole.

#include <optional>
#include <span>

#include "base/budget.h"
#include "store/s3/client.h"

namespace sheaf {

class HollowObjects {
 public:
  explicit HollowObjects(S3Client& client) : client_(client) {}

  // Of an upload that has just been completed, with parts that begin at `part_offsets`. It costs a read for every two
  // parts, and only on a MinIO of several drives. Throws Error(kUnavailable) if the store does not answer.
  bool lacksPart(const std::string& key, std::string_view upload_id, std::span<const uint64_t> part_offsets);

 private:
  bool hasOneDrive();
  bool serves(const std::string& key, uint64_t first, uint64_t last);

  S3Client& client_;
  Budget asking_{1};
  std::optional<bool> has_one_drive_;
};

}  // namespace sheaf
