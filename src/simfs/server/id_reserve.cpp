#include "simfs/server/id_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"

namespace sheaf::simfs {

IdReserve::IdReserve(const State& state)
    : state_(state), file_(open((state.path() / "ids").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644)) {
  if (!file_ || pread(file_.get(), &end_, sizeof end_, 0) < 0) failSystem("cannot read in " + state.path().string());
}

void IdReserve::extendTo(uint64_t needed) {
  constexpr uint64_t kStep = uint64_t{1} << 20;
  if (needed <= end_) return;
  const uint64_t end = needed + kStep;
  if (pwrite(file_.get(), &end, sizeof end, 0) != sizeof end || fdatasync(file_.get()) != 0)
    failSystem("cannot write in " + state_.path().string());
  if (end_ == 0) state_.sync();
  end_ = end;
}

}  // namespace sheaf::simfs
