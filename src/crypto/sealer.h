#pragma once

#include <memory>

#include "base/buffer.h"

namespace sheaf {

// A repository's secret. Without encryption it still authenticates.
struct MasterKey {
  Bytes secret;  // 32 random bytes
  bool encrypt = true;
};

// Compresses, encrypts and authenticates blocks. For one thread; no call waits.
class Sealer {
 public:
  explicit Sealer(const MasterKey& key);
  Sealer(const Sealer&) = delete;
  Sealer& operator=(const Sealer&) = delete;
  ~Sealer();

  // Appends the sealed block, which names its format version, to `out`. `context` says where the
  // block belongs, such as its object's key and its number: it opens under no other.
  void seal(ByteView context, ByteView plain, Bytes& out);
  Bytes seal(ByteView context, ByteView plain);
  // Likewise for the contents of files. While the CPU is the limit, those that hardly shrink are left as they are.
  void sealContents(ByteView context, ByteView plain, Buffer& out);
  // Throws Error(kDamaged), or kNewer for a newer format.
  Bytes open(ByteView context, ByteView sealed);
  Buffer openContents(ByteView context, ByteView sealed);

  // Keyed cryptographic hashes: HMAC-SHA-256, and for bulk data BLAKE3 of the parts, end to end.
  Bytes digest(ByteView bytes);
  Bytes digestContents(std::initializer_list<ByteView> parts);
  // A key for another use, such as one connection between jobs. It always encrypts.
  MasterKey derive(ByteView purpose) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
