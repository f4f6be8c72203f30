#include "base/buffer.h"

#include "base/buffer_pool.h"

namespace sheaf {

void Buffer::reserve(size_t size) {
  if (size <= (loan_ ? loan_->room.size() : heap_.capacity())) return;
  if (!loan_ && !isPooledSize(size)) return heap_.reserve(size);
  Buffer larger = isPooledSize(size) ? takePooledBuffer(size) : Buffer();
  if (!larger.loan_) larger.heap_.reserve(size);
  *this = std::move(larger += view());
}

void Buffer::resize(size_t size) {
  reserve(size);
  if (!loan_) return resizeUninitialized(heap_, size);
  loan_->size = size;
}

Buffer& Buffer::operator+=(ByteView more) {
  const size_t start = size();
  resize(start + more.size());
  more.copy(data() + start, more.size());
  return *this;
}

void resizeUninitialized(Bytes& bytes, size_t size) {
  bytes.resize_and_overwrite(size, [size](char*, size_t) { return size; });
}

}  // namespace sheaf
