#include "posix/lustre_mirrors.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <memory>

namespace sheaf::posix::lustre {
namespace {

// A request for a lease is three numbers, and then ids of components. The one that starts a resync has three
// more in their place, of which the first would choose one mirror.
constexpr unsigned long kSetLease = _IOWR('f', 243, uint32_t[3]);
constexpr uint32_t kWriteLease = 2;
constexpr uint32_t kEndLease = 4;
constexpr uint32_t kResync = 1;
constexpr uint32_t kResyncDone = 2;
constexpr unsigned long kChooseMirror = _IOW('f', 177, long);

// One mirror is reached only by direct I/O.
constexpr uint64_t kAlignment = 64 * kKiB;
constexpr uint64_t kCopiedAtOnce = 4 * kMiB;

void choose(const Node& file, long mirror) { checked(::ioctl(file.fd(), kChooseMirror, mirror)); }
long mirrorOf(const StaleComponent& component) { return component.id >> 16 & 0x7fff; }
uint64_t roundUp(uint64_t size) { return (size + kAlignment - 1) / kAlignment * kAlignment; }

// With no mirror chosen, a read goes to one that is not stale.
void copyInto(const Node& file, const StaleComponent& component, uint64_t size, char* buffer) {
  const uint64_t end = std::min(component.end, size);
  for (uint64_t at = component.start; at < end;) {
    choose(file, 0);
    at = std::min(nextData(file, at), end);
    if (at == end) return;
    at -= at % kAlignment;
    const uint64_t wanted = std::min(kCopiedAtOnce, roundUp(end - at));
    const ssize_t got = checked(::pread(file.fd(), buffer, wanted, static_cast<off_t>(at)));
    if (static_cast<uint64_t>(got) < std::min(wanted, end - at)) refuseErrno(EIO);
    std::fill(buffer + got, buffer + wanted, '\0');
    choose(file, mirrorOf(component));
    if (checked(::pwrite(file.fd(), buffer, wanted, static_cast<off_t>(at))) != static_cast<ssize_t>(wanted)) {
      refuseErrno(EIO);
    }
    at += wanted;
  }
}

}  // namespace

void resyncMirrors(const Node& path, const std::vector<StaleComponent>& stale) {
  const Node file = checked(path.reopen(O_RDWR | O_DIRECT));
  const uint64_t size = file.status().stx_size;
  std::vector<uint32_t> lease{kWriteLease, kResync, 0, 0, 0, 0};
  checked(::ioctl(file.fd(), kSetLease, lease.data()));
  const std::unique_ptr<char, void (*)(void*)> buffer(static_cast<char*>(std::aligned_alloc(kAlignment, kCopiedAtOnce)),
                                                      std::free);
  if (!buffer) refuseErrno(ENOMEM);
  lease = {kEndLease, kResyncDone, static_cast<uint32_t>(stale.size())};
  for (const StaleComponent& component : stale) {
    copyInto(file, component, size, buffer.get());
    lease.push_back(component.id);
  }
  for (const StaleComponent& component : stale) {
    choose(file, mirrorOf(component));
    checked(::ftruncate(file.fd(), static_cast<off_t>(size)));
    checked(::fdatasync(file.fd()));
  }
  choose(file, 0);
  // It answers with the lease that it has ended, or with none if that was lost.
  if (checked(::ioctl(file.fd(), kSetLease, lease.data())) == 0) refuseErrno(EBUSY);
}

}  // namespace sheaf::posix::lustre
