#include "base/buffer.h"

namespace sheaf {

void Buffer::resize(size_t size) {
  if (!room_.empty() && size > room_.size()) *this = Bytes(room_.data(), size_);
  if (room_.empty()) return resizeUninitialized(heap_, size);
  size_ = size;
}

void Buffer::swap(Buffer& other) noexcept {
  heap_.swap(other.heap_);
  std::swap(room_, other.room_);
  std::swap(size_, other.size_);
  release_.swap(other.release_);
}

void resizeUninitialized(Bytes& bytes, size_t size) {
  bytes.resize_and_overwrite(size, [size](char*, size_t) { return size; });
}

}  // namespace sheaf
