// Client::list(): the stripes of a directory, merged by hash.

#include <algorithm>

#include "simfs/client/channel.h"

namespace sheaf::simfs {
namespace {

// Stripes reach different hashes, and what lies past the least is thrown away, so ask for a few more.
constexpr size_t kSpareEntries = 8;

// Until list() has finished, an entry's `next_cookie` holds its own.
struct Gathered {
  Page& page;
  ListHead head;
};

void readStripePage(ByteView reply, void* result) {
  auto& [page, head] = *static_cast<Gathered*>(result);
  Decoder in(reply);
  in.get(head);
  uint64_t cookie = in.fixed64();
  for (; !in.done(); cookie = in.fixed64()) {
    const Entry entry{in.fixed64(), static_cast<FileType>(in.byte())};
    page.entries.push_back({Bytes(in.sized()), entry, cookie});
  }
  page.resume = std::min(page.resume, cookie);
}

}  // namespace

Errno Client::list(Id directory, uint64_t cookie, size_t most, Page& page) {
  page.entries.clear();
  page.entries.reserve(16);
  page.resume = kEndCookie;
  if (cookie >= kEndCookie) return 0;
  const uint32_t stripes = stripesOf(directory);
  Gathered gathered{page};
  Batch batch;
  for (uint32_t stripe = 0; stripe < stripes; ++stripe) {
    const List request{directory, cookie, stripes == 1 ? most : most / stripes + kSpareEntries};
    batch.send(metadataServer(directory, stripe), request, readStripePage, &gathered);
  }
  const Errno error = batch.wait();
  if (stripes > 1) std::ranges::sort(page.entries, {}, &ListedEntry::next_cookie);
  while (!page.entries.empty() && page.entries.back().next_cookie >= page.resume) page.entries.pop_back();

  const auto hand_out = [&head = gathered.head](uint64_t hash) {
    return head.opaque && hash != kEndCookie ? makeOpaque(hash, head.epoch) : hash;
  };
  for (size_t i = 0; i < page.entries.size(); ++i) {
    page.entries[i].next_cookie = hand_out(i + 1 < page.entries.size() ? page.entries[i + 1].next_cookie : page.resume);
  }
  page.resume = hand_out(page.resume);
  return error;
}

}  // namespace sheaf::simfs
