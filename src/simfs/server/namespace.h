#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "simfs/generator/generator.h"
#include "simfs/truth/event.h"

namespace sheaf::simfs {

// One metadata server's names and inodes: the computed ones, under an overlay of what has changed.
// Every server that has a stripe of a directory has its own copy of the directory's inode.
class Namespace {
 public:
  Namespace(const Generator& generator, uint32_t server) : generator_(generator), server_(server) {}

  void apply(const NameEvent& event);
  void apply(const InodeEvent& event, ByteView encoded);

  // These are false for an object that is not here.
  bool get(Id id, InodeEvent& inode) const;
  bool describe(Id id, Bytes& out);
  // ENOENT or ENOTDIR unless it is a directory with a stripe here. The calls below need that.
  Errno checkDirectory(Id id) const;

  uint32_t stripeOf(Id directory) const;
  // Id 0 if there is none.
  Entry find(Id directory, ByteView name) const;
  bool empty(Id directory) const;
  // Appends what follows the ListHead. Only the top `hash_bits` of a cookie are shown.
  void list(Id directory, uint64_t cookie, uint64_t most, uint32_t hash_bits, Bytes& out,
            const std::function<void(ByteView name)>& listed) const;

 private:
  using Key = std::pair<uint64_t, Bytes>;  // the cookie and the name
  struct KeyOrder {
    using is_transparent = void;
    bool operator()(const auto& a, const auto& b) const {
      return a.first != b.first ? a.first < b.first : ByteView(a.second) < ByteView(b.second);
    }
  };
  struct Directory {
    absl::btree_map<Key, Entry, KeyOrder> names;  // id 0 hides a computed name
    int64_t growth = 0;                           // entries beyond the computed count
    std::optional<int64_t> touched;
  };
  class Cursor;

  bool computed(Id id) const { return stripeOf(id) < stripesOf(id) && generator_.holds(id); }
  uint64_t cookieOf(Id directory, ByteView name, std::optional<uint64_t> index) const;
  void addTouch(Id id, Attributes& attributes) const;

  const Generator& generator_;
  uint32_t server_;
  absl::flat_hash_map<Id, Bytes> inodes_;  // encoded InodeEvents; empty hides a computed inode
  absl::flat_hash_map<Id, Directory> directories_;
  Inode computed_reply_;  // keeps its memory from one reply to the next
};

// Cuts whole attributes down to what one reply tells.
void summarize(Inode& inode);

}  // namespace sheaf::simfs
