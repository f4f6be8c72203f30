#pragma once

// Output that is made on many threads and written in order, in bounded memory.

#include "browse/parallel_scan.h"
#include "repository/contents.h"

namespace sheaf {

using Write = std::function<void(ByteView)>;

// What one thread reads with.
struct Readers {
  SnapshotReader& snapshot;
  ContentReader& contents;
};

// A part of the output: text, or work that turns into more parts, or a stream that is too long to hold.
// A stream runs only once all before it has been written.
struct Part {
  Bytes text;
  std::function<std::vector<Part>(Readers&)> work;
  std::function<void(Readers&, const Write&)> stream;
  size_t held_bytes = 0;  // by `work`, or by the text that it will make
};

// The calling fiber does the first work, so small output starts no thread. `write` is called on any
// thread, but on one at a time.
void writeInOrder(const Origin& origin, Readers& readers, std::vector<Part> parts, const Write& write);

}  // namespace sheaf
