#include "simfs/mount/counters.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/descriptor.h"

namespace sheaf::simfs {

static_assert(serverOf(Id{1} << SimfsCounters::kServerShift) == 1 && kMaxServers <= SimfsCounters::kMostServers);

CountersFile::CountersFile(const std::string& mount_point, const Cluster& cluster) {
  // Nobody serves the mount yet, and this asks nothing of it.
  struct statx status{};
  if (::statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return;
  path_ = SimfsCounters::pathOf(makedev(status.stx_dev_major, status.stx_dev_minor));
  // A mount that was killed has left its file.
  ::unlink(path_.c_str());
  const Descriptor file(::open(path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file || ::posix_fallocate(file.get(), 0, sizeof(SimfsCounters)) != 0) return;
  void* memory = ::mmap(nullptr, sizeof(SimfsCounters), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return;
  counters_ = new (memory) SimfsCounters{cluster.metadata_servers.size(), cluster.data_servers.size()};
}

CountersFile::~CountersFile() {
  if (counters_ != nullptr) ::munmap(counters_, sizeof(SimfsCounters));
}

void CountersFile::note(uint32_t server, Duration round_trip) const {
  if (counters_ == nullptr) return;
  SimfsCounters::Server& counters = counters_->servers.at(server);
  __atomic_fetch_add(&counters.microseconds, std::max<Duration>(round_trip, 0s) / 1us, __ATOMIC_RELAXED);
  __atomic_fetch_add(&counters.count, 1, __ATOMIC_RELAXED);
}

}  // namespace sheaf::simfs
