#pragma once

#include <functional>

#include "model/listing.h"
#include "posix/node.h"
#include "posix/traits.h"

namespace sheaf::posix {

// The entries of one open directory. Calls block, throw Refusal, and must not overlap.
class Listing {
 public:
  Listing(const Node& directory, const Status& status, const Traits& traits);

  const Cookies& cookies() const { return cookies_; }
  void list(uint64_t cookie, size_t most, DirectoryPage& page);

 private:
  bool readSome(size_t wanted, DirectoryPage& page);
  uint64_t safeCookie(uint64_t cookie) const;

  const Node& directory_;
  const Traits& traits_;
  Cookies cookies_;
  std::optional<uint64_t> resume_ = 0;  // the cookie that goes on from where the descriptor stands
  uint64_t position_ = 0;
};

// Before a listing's first page. A union reads all of a directory before it gives any of it.
void expectWholeListing(const Status& directory, const Traits& traits);

// Lists a directory on a descriptor of its own, until `take` returns false.
void listAll(const Node& directory, const std::function<bool(DirectoryEntry&)>& take);
bool isEmpty(const Node& directory);

// The inode number that a directory, which has just been opened, lists for itself.
uint64_t listedNumberOf(const Node& directory);

// Whether a local directory that is still open has been removed.
bool isRemoved(const Node& directory);

// Returns once no change to the directory's entries is under way. The kernel tells fanotify of a change
// before it unlocks the directory, but a lookup takes no lock and may see the change sooner.
void awaitChanges(const Node& directory);

}  // namespace sheaf::posix
