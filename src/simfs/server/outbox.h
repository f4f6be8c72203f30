#pragma once

#include <deque>
#include <functional>

#include "base/fiber.h"
#include "base/network.h"

namespace sheaf::simfs {

// One connection's replies, held back until they are due. Replies to requests that came together
// go together, when the last of them is due: that costs fewer system calls, and is never early.
class Outbox {
 public:
  // Where the next reply is appended. Each is followed by added().
  Bytes& open() { return open_.bytes; }
  void added(Instant due);
  // Lets the replies so far go once they are due.
  void seal();
  size_t unsealed() const { return replies_; }

  // Waits while the client is slow to take its replies.
  void awaitRoom();
  // Sends for ever, calling `before_sending` each time.
  void drain(Stream& stream, const std::function<void()>& before_sending);

 private:
  struct Parcel {
    Bytes bytes;
    Instant due;
  };

  Parcel open_;
  size_t replies_ = 0;
  std::deque<Parcel> sealed_;
  size_t sealed_bytes_ = 0;
  std::vector<Bytes> spare_;
  Signal filled_;
  Signal emptied_;
};

}  // namespace sheaf::simfs
