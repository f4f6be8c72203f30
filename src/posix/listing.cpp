#include "posix/listing.h"

#include <dirent.h>

#include <algorithm>

namespace sheaf::posix {
namespace {

constexpr uint64_t kHashEnd = INT64_MAX;
// A CephFS cookie is a tag, 24 bits of the name's hash, and 28 of rank among equal hashes.
constexpr uint64_t kCephStart = uint64_t{0xff} << 52;
constexpr uint64_t kCephEnd = uint64_t{1} << 60;
constexpr uint64_t kCephRank = (uint64_t{1} << 28) - 1;
constexpr size_t kUsualEntryBytes = 32;
constexpr size_t kBufferBytes = 32 * kKiB;

}  // namespace

Listing::Listing(const Node& directory, const Status& status, const Traits& traits)
    : directory_(directory), traits_(traits) {
  // btrfs fixes the end of a listing when it is opened or sought, which must come after its status was taken.
  if (traits.local) resume_.reset();
  switch (traits.listing) {
    case Traits::kStream:
      break;
    case Traits::kSaved:
      cookies_.kind = Cookies::kSaved;
      break;
    case Traits::kHashed:
      // Without dir_index, or with a hash of 31 bits, the end is elsewhere.
      cookies_.kind = Cookies::kSaved;
      if (static_cast<uint64_t>(::lseek(directory.fd(), 0, SEEK_END)) == kHashEnd)
        cookies_ = {Cookies::kComputed, 0, kHashEnd};
      resume_.reset();
      break;
    case Traits::kOffsets:
      cookies_ = {Cookies::kComputed, 0, std::max<uint64_t>(status.stx_size, 4 * kKiB) / 8};
      break;
    case Traits::kCephHash:
      cookies_ = {Cookies::kComputed, kCephStart, kCephEnd};
      break;
  }
}

// A rank shifts when an earlier name of the same hash is deleted, and then a name would be missed.
uint64_t Listing::safeCookie(uint64_t cookie) const {
  if (traits_.listing != Traits::kCephHash) return cookie;
  return cookie < kCephStart + kCephRank ? 0 : cookie & ~kCephRank;
}

void Listing::list(uint64_t cookie, size_t most, DirectoryPage& page) {
  page.entries.clear();
  page.resume.reset();
  if (std::exchange(resume_, std::nullopt) != cookie) {
    if (cookies_.kind == Cookies::kStream && cookie != 0) refuse(Outcome::kStaleCookie);
    position_ = safeCookie(cookie);
    checked(::lseek(directory_.fd(), static_cast<off_t>(position_), SEEK_SET));
  }
  const auto advanced = [&] { return cookies_.kind != Cookies::kComputed || safeCookie(position_) > cookie; };
  bool more = true;
  while (more && (page.entries.size() < std::max<size_t>(most, 1) || !advanced())) {
    more = readSome(most - std::min(most, page.entries.size()), page);
  }
  // Lustre ends the listing of a failed stripe quietly, and tells only when a descriptor is closed.
  if (!traits_.local) checked(::close(checked(::fcntl(directory_.fd(), F_DUPFD_CLOEXEC, 0))));
  // Some filesystems give no positions at all, and 0 would mean the start.
  if (more) page.resume = resume_ = cookies_.kind == Cookies::kStream ? cookie + 1 : safeCookie(position_);
}

bool Listing::readSome(size_t wanted, DirectoryPage& page) {
  alignas(dirent64) char buffer[kBufferBytes];
  const size_t room = std::min(kBufferBytes, std::min(wanted, kBufferBytes) * kUsualEntryBytes + 2 * sizeof(dirent64));
  const ssize_t size = ::getdents64(directory_.fd(), buffer, room);
  if (size < 0 && errno == ENOENT) refuse(Outcome::kAbsent);
  // A foreign directory, whose entries are not Lustre's.
  if (size < 0 && errno == ENODATA && traits_.handles == Traits::kLustre) return false;
  if (size < 0 && errno == ESTALE && position_ != 0) refuse(Outcome::kStaleCookie);
  for (ssize_t at = 0; at < checked(size);) {
    const auto* entry = reinterpret_cast<const dirent64*>(buffer + at);
    at += entry->d_reclen;
    position_ = entry->d_off;
    const ByteView name = buffer + (at - entry->d_reclen) + offsetof(dirent64, d_name);
    if (name == "." || name == "..") continue;
    page.entries.push_back(
        {.name = Bytes(name), .type = typeOf(DTTOIF(entry->d_type)), .next_cookie = position_, .number = entry->d_ino});
  }
  return size > 0 && !(traits_.handles == Traits::kExt4 && position_ == kHashEnd);
}

void expectWholeListing(const Status& directory, const Traits& traits) {
  // About 2,000 names, from a disk that has none of them in its cache.
  constexpr uint64_t kBytesInASecond = 64 * kKiB;
  constexpr uint64_t kMostSeconds = 3600;
  if (traits.times.miss_names)
    expectAnswerWithin(static_cast<int64_t>(std::min<uint64_t>(directory.stx_size / kBytesInASecond, kMostSeconds)) *
                       1s);
}

void listAll(const Node& directory, const std::function<bool(DirectoryEntry&)>& take) {
  const Node own = checked(openQuietly(O_RDONLY | O_DIRECTORY, [&](int flags) { return directory.open(".", flags); }));
  Listing listing(own, {}, traitsOf(""));
  for (DirectoryPage page{.resume = 0}; page.resume;) {
    listing.list(*page.resume, kBufferBytes / kUsualEntryBytes, page);
    if (!std::ranges::all_of(page.entries, take)) return;
  }
}

bool isEmpty(const Node& directory) {
  bool empty = true;
  listAll(directory, [&](DirectoryEntry&) { return empty = false; });
  return empty;
}

uint64_t listedNumberOf(const Node& directory) {
  alignas(dirent64) char buffer[kBufferBytes];
  while (const ssize_t size = checked(::getdents64(directory.fd(), buffer, sizeof buffer))) {
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer + at);
      if (ByteView(buffer + at + offsetof(dirent64, d_name)) == ".") return entry->d_ino;
      at += entry->d_reclen;
    }
  }
  return 0;
}

bool isRemoved(const Node& directory) {
  // On a descriptor of its own, so that no listing loses its place.
  const Node own = openQuietly(O_RDONLY | O_DIRECTORY, [&](int flags) { return directory.open(".", flags); });
  char too_small = 0;
  return (!own || ::getdents64(own.fd(), &too_small, 1) < 0) && errno == ENOENT;
}

// A listing takes the directory's lock.
void awaitChanges(const Node& directory) { isRemoved(directory); }

}  // namespace sheaf::posix
