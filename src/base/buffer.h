#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/bytes.h"

namespace sheaf {

// Bytes with one owner, on the heap or in borrowed memory of a fixed size. Nothing in it is zeroed.
//
// One that has to grow to the size of a chunk borrows from the process's pool (base/buffer_pool.h). So it starts at a
// huge page, and direct I/O can use it.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Bytes bytes) : heap_(std::move(bytes)) {}
  Buffer(const char* text) : heap_(text) {}
  // The first `size` bytes of `room` count. `release` is called when the buffer no longer needs it.
  Buffer(std::span<char> room, size_t size, std::function<void()> release)
      : loan_(new Loan{room, size, std::move(release)}) {}
  Buffer(const Buffer& other) { *this += other; }
  Buffer(Buffer&&) noexcept = default;
  Buffer& operator=(const Buffer& other) { return *this = Buffer(other); }
  Buffer& operator=(Buffer&&) noexcept = default;

  char* data() { return loan_ ? loan_->room.data() : heap_.data(); }
  const char* data() const { return loan_ ? loan_->room.data() : heap_.data(); }
  size_t size() const { return loan_ ? loan_->size : heap_.size(); }
  bool empty() const { return size() == 0; }
  ByteView view() const { return {data(), size()}; }
  operator ByteView() const { return view(); }
  bool operator==(const Buffer& other) const { return view() == other.view(); }

  // These move the bytes if they outgrow their room. New bytes hold anything.
  void reserve(size_t size);
  void resize(size_t size);
  Buffer& operator+=(ByteView more);
  void clear() { resize(0); }

 private:
  struct Loan {
    ~Loan() {
      if (release) release();
    }

    std::span<char> room;
    size_t size = 0;
    std::function<void()> release;
  };

  Bytes heap_;
  std::unique_ptr<Loan> loan_;
};

// Like Bytes::resize(), but new bytes hold anything.
void resizeUninitialized(Bytes& bytes, size_t size);

}  // namespace sheaf
