#include "simfs/client/split_read.h"

#include <algorithm>

#include "base/buffer.h"
#include "simfs/client/layout.h"

namespace sheaf::simfs {

void Batch::SplitRead::receive(ByteView reply, void* result) {
  SplitRead& read = *static_cast<SplitRead*>(result);
  for (Decoder in(reply); !in.done();) {
    const uint64_t offset = in.varint();
    const ByteView bytes = in.sized();
    bytes.copy(read.place({offset, bytes.size()}), bytes.size());
    read.noteFilled({offset, bytes.size()});
  }
}

char* Batch::SplitRead::place(Span run) {
  const uint64_t start = run.offset - range_.offset;
  if (run.offset < range_.offset || start > range_.size || run.size > range_.size - start) Decoder::malformed();
  if (bytes_.empty()) resizeUninitialized(bytes_, range_.size);
  return bytes_.data() + start;
}

void Batch::SplitRead::finish() {
  std::ranges::sort(runs_, {}, &Span::offset);
  size_t size = 0;
  for (const Span& run : runs_) {
    if (size > run.offset - range_.offset) Decoder::malformed();
    if (size < run.offset - range_.offset) std::memmove(bytes_.data() + size, place(run), run.size);
    appendSpan(whole_.spans, run);
    size += run.size;
  }
  bytes_.resize(size);
  if (size < range_.size / 2) bytes_.shrink_to_fit();
  whole_.bytes = std::move(bytes_);
}

}  // namespace sheaf::simfs
