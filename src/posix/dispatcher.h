#pragma once

#include <sys/resource.h>

#include "base/fiber.h"
#include "posix/node.h"

namespace sheaf::posix {

// A call that moves megabytes may go past the page cache, and then always waits. So does a read of what is not cached.
enum class Load : uint8_t { kLight, kUncached, kBulk };
inline Load loadOf(uint64_t bytes) { return bytes > kMiB ? Load::kBulk : Load::kLight; }

// Decides where blocking calls run. While a local filesystem answers from memory they run in place,
// which costs no thread switch. Once they wait for a disk or a server, many run at once on the pool.
class Dispatcher {
 public:
  explicit Dispatcher(bool local) : local_(local), pooled_(!local) {}

  // The most calls that one process has in flight, whatever the windows of a mount's servers allow.
  size_t width() const { return local_ ? kLocalWidth : kRemoteWidth; }

  // A local filesystem has no server whose users a window could spare.
  bool local() const { return local_; }

  // Whether calls have lately had to wait.
  bool pooled() const { return pooled_; }

  // For a call that has done the work of so many more.
  void count(size_t calls) { calls_ += calls; }

  // For a call with Load::kUncached, which says nothing of how the others fare.
  void discountRead(uint64_t bytes) {
    constexpr uint64_t kPage = 4 * kKiB;
    if (pooled_) sectors_ += static_cast<long>((bytes + kPage - 1) / kPage * (kPage / 512));
  }

  // From now on no call runs in place, where it would stop the whole process if it hung.
  void expectHangs() { pooled_ = may_hang_ = true; }
  bool mayHang() const { return may_hang_; }

  // Returns what `call` refuses with, if it does.
  template <typename Call>
  Outcome run(Call&& call, Load load = Load::kLight) {
    if (load != Load::kLight) return runOnPool(call);
    if (!may_hang_ && ++calls_ >= kCallsPerLook) look();
    if (pooled_) return runOnPool(call);
    yieldIfBusy();
    return guarded(call);
  }

  template <typename Call>
  static Outcome runOnPool(Call&& call) {
    Outcome outcome;
    offload([&] { outcome = guarded(call); });
    return outcome;
  }

  template <typename Call>
  static Outcome guarded(Call&& call) {
    try {
      call();
      return {};
    } catch (const Refusal& refusal) {
      return refusal.outcome;
    }
  }

 private:
  static constexpr size_t kLocalWidth = 16;
  static constexpr size_t kRemoteWidth = 128;
  static constexpr uint64_t kCallsPerLook = 256;
  // An inode takes half a sector.
  static constexpr uint64_t kCallsPerColdSector = 4;

  // Sectors read are a surer sign than time taken, which also grows on a crowded machine. While calls run in
  // place only this thread's count: the others read the repository.
  void look() {
    const long sectors = sectorsRead();
    const bool cold =
        static_cast<uint64_t>(std::max(sectors - sectors_, 0L)) * kCallsPerColdSector >= std::exchange(calls_, 0);
    sectors_ = std::exchange(pooled_, cold) == cold ? sectors : sectorsRead();
  }

  long sectorsRead() const {
    rusage usage{};
    ::getrusage(pooled_ ? RUSAGE_SELF : RUSAGE_THREAD, &usage);
    return usage.ru_inblock;
  }

  bool local_;
  bool pooled_;
  bool may_hang_ = !local_;
  uint64_t calls_ = kCallsPerLook - 16;  // since the last look, which comes early at first
  long sectors_ = 0;
};

}  // namespace sheaf::posix
