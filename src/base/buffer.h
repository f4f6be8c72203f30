#pragma once

#include <functional>
#include <span>

#include "base/bytes.h"

namespace sheaf {

// Bytes with one owner, on the heap or in borrowed memory of a fixed size. Nothing in it is zeroed or copied.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Bytes bytes) : heap_(std::move(bytes)) {}
  // The first `size` bytes of `room` count. `release` is called when the buffer no longer needs it.
  Buffer(std::span<char> room, size_t size, std::function<void()> release)
      : room_(room), size_(size), release_(std::move(release)) {}
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer other) noexcept {
    swap(other);
    return *this;
  }
  ~Buffer() {
    if (release_) release_();
  }

  char* data() { return room_.empty() ? heap_.data() : room_.data(); }
  size_t size() const { return room_.empty() ? heap_.size() : size_; }
  bool empty() const { return size() == 0; }
  operator ByteView() const { return {room_.empty() ? heap_.data() : room_.data(), size()}; }
  // New bytes hold anything. A buffer that outgrows its room moves to the heap.
  void resize(size_t size);

 private:
  void swap(Buffer& other) noexcept;

  Bytes heap_;
  std::span<char> room_;
  size_t size_ = 0;
  std::function<void()> release_;
};

// Like Bytes::resize(), but new bytes hold anything.
void resizeUninitialized(Bytes& bytes, size_t size);

}  // namespace sheaf
