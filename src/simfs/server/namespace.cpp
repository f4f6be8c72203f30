#include "simfs/server/namespace.h"

#include <xxhash.h>

#include "simfs/client/client.h"

namespace sheaf::simfs {

// Merges a stripe's computed names with its overlay, in the order of cookies.
class Namespace::Cursor {
 public:
  Cursor(const Generator::Listing& listing, const Directory* changes, uint64_t from)
      : listing_(listing), rank_(listing.firstRankFrom(from)) {
    if (changes != nullptr) {
      next_ = changes->names.lower_bound(std::pair(from, ByteView()));
      last_ = changes->names.end();
    }
    advance();
  }

  // At the end the cookie is kEndCookie.
  void advance() {
    do {
      cookie = rank_ < listing_.size() ? listing_.cookie(rank_) : kEndCookie;
      if (cookie != kEndCookie) entry = listing_.at(rank_, spelt_);
      name = spelt_;
      const auto computed = std::pair(cookie, name);
      if (next_ == last_ || KeyOrder()(computed, next_->first)) {
        if (cookie != kEndCookie) ++rank_;
        return;
      }
      if (!KeyOrder()(next_->first, computed)) ++rank_;
      std::tie(cookie, name) = next_->first;
      entry = next_->second;
      ++next_;
    } while (entry.id == 0);
  }

  uint64_t cookie = 0;
  ByteView name;
  Entry entry;

 private:
  using Iterator = decltype(Directory::names)::const_iterator;

  const Generator::Listing& listing_;
  uint64_t rank_;
  Iterator next_;
  Iterator last_;
  Bytes spelt_;
};

void summarize(Inode& inode) {
  Attributes& attributes = inode.attributes;
  attributes.link_target.clear();
  inode.more_xattrs = std::erase_if(attributes.xattrs, [](const Xattr& xattr) { return xattr.name != kAccessAcl; }) > 0;
}

uint32_t Namespace::stripeOf(Id directory) const {
  const uint32_t first = serverOf(directory);
  return server_ >= first ? server_ - first : server_ + generator_.shape().metadata_servers - first;
}

// Clients can't compute either kind of hash.
uint64_t Namespace::cookieOf(Id directory, ByteView name, std::optional<uint64_t> index) const {
  if (!index) return XXH3_64bits_withSeed(name.data(), name.size(), directory) >> 1;
  const Generator::Listing listing(generator_, directory, stripeOf(directory));
  return listing.cookie(listing.rankOf(*index));
}

void Namespace::apply(const NameEvent& event) {
  Directory& directory = directories_[event.parent];
  directory.touched = event.time;
  directory.growth += (event.entry.id != 0 ? 1 : 0) - (event.previous != 0 ? 1 : 0);
  const std::optional<uint64_t> index = generator_.childIndex(event.parent, event.name);
  const uint64_t cookie = cookieOf(event.parent, event.name, index);
  if (event.entry.id != 0 || index) {
    directory.names.insert_or_assign(Key(cookie, event.name), event.entry);
  } else {
    directory.names.erase(std::pair(cookie, ByteView(event.name)));
  }
}

void Namespace::apply(const InodeEvent& event, ByteView encoded) {
  if (event.attributes.links > 0) {
    inodes_[event.id] = encoded;
    if (event.attributes.type == FileType::kDirectory) directories_[event.id].touched.reset();
    return;
  }
  directories_.erase(event.id);
  inodes_.erase(event.id);
  if (!wasCreated(event.id)) inodes_.emplace(event.id, Bytes());
}

void Namespace::addTouch(Id id, Attributes& attributes) const {
  if (attributes.type != FileType::kDirectory) return;
  const auto directory = directories_.find(id);
  if (directory == directories_.end() || !directory->second.touched) return;
  attributes.mtime = attributes.ctime = Time{*directory->second.touched};
}

bool Namespace::get(Id id, InodeEvent& inode) const {
  if (const auto stored = inodes_.find(id); stored != inodes_.end()) {
    if (stored->second.empty()) return false;
    Decoder(stored->second).get(inode);
  } else {
    if (!computed(id)) return false;
    inode = {id, generator_.attributes(id)};
    inode.attributes.size = 0;
    if (inode.attributes.type == FileType::kDirectory) inode.parent = generator_.name(serialOf(id)).parent;
  }
  addTouch(id, inode.attributes);
  return true;
}

bool Namespace::describe(Id id, Bytes& out) {
  if (inodes_.contains(id)) {
    InodeEvent whole;
    if (!get(id, whole)) return false;
    Inode reply{id, std::move(whole.attributes)};
    summarize(reply);
    Encoder(out).put(reply);
    return true;
  }
  if (!computed(id)) return false;
  generator_.describe(id, computed_reply_);
  addTouch(id, computed_reply_.attributes);
  Encoder(out).put(computed_reply_);
  return true;
}

Errno Namespace::checkDirectory(Id id) const {
  if (directories_.contains(id)) return 0;
  if (const auto stored = inodes_.find(id); stored != inodes_.end()) return stored->second.empty() ? ENOENT : ENOTDIR;
  if (!computed(id)) return ENOENT;
  return serialOf(id) < generator_.directories() ? 0 : ENOTDIR;
}

Entry Namespace::find(Id directory, ByteView name) const {
  if (name == "..") {
    InodeEvent inode;
    get(directory, inode);
    return {inode.parent == 0 ? directory : inode.parent, FileType::kDirectory};
  }
  const std::optional<uint64_t> index = generator_.childIndex(directory, name);
  if (const auto changes = directories_.find(directory); changes != directories_.end()) {
    const auto& names = changes->second.names;
    const auto changed = names.find(std::pair(cookieOf(directory, name, index), name));
    if (changed != names.end()) return changed->second;
  }
  return index ? generator_.entry(generator_.child(directory, *index)) : Entry{};
}

bool Namespace::empty(Id directory) const {
  const auto changes = directories_.find(directory);
  const int64_t growth = changes == directories_.end() ? 0 : changes->second.growth;
  return Generator::Listing(generator_, directory, stripeOf(directory)).size() + growth == 0;
}

void Namespace::list(Id directory, uint64_t cookie, uint64_t most, uint32_t hash_bits, Bytes& out,
                     const std::function<void(ByteView name)>& listed) const {
  const uint64_t hidden = (uint64_t{1} << (63 - hash_bits)) - 1;
  const Generator::Listing listing(generator_, directory, stripeOf(directory));
  const auto changes = directories_.find(directory);
  Cursor cursor(listing, changes == directories_.end() ? nullptr : &changes->second, (cookie + hidden) & ~hidden);
  Encoder reply(out);
  const size_t start = out.size();
  uint64_t previous = 0;
  for (uint64_t count = 0;; ++count, cursor.advance()) {
    const uint64_t shown = cursor.cookie & ~hidden;
    reply.fixed64(shown);
    const bool full = count > 0 && (count >= most || out.size() - start >= kMaxTransferBytes);
    if (shown == kEndCookie || (full && shown != previous)) return;
    reply.fixed64(cursor.entry.id);
    reply.byte(static_cast<uint8_t>(cursor.entry.type));
    reply.sized(cursor.name);
    listed(cursor.name);
    previous = shown;
  }
}

}  // namespace sheaf::simfs
