// Preloaded into a test's command. The job that comes to the wanted checkpoint stops all of the command's processes,
// before it does anything else. So the run is exactly there, however late the test or the command's output may be.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace {

// The file that CHECKPOINT_GATE names. tests/system/checkpoint_gate.py has the same layout.
struct Gate {
  std::atomic<int64_t> holder;  // the job that has stopped the others; zero while the gate waits for one
  std::atomic<int64_t> files;   // that the command's jobs have committed
  int64_t least_files;
  int64_t is_committed;
  std::array<char, 64> phase;  // empty for any
};

Gate& mapGate() {
  const char* path = std::getenv("CHECKPOINT_GATE");
  const int file = path == nullptr ? -1 : ::open(path, O_RDWR | O_CLOEXEC);
  void* mapped = ::mmap(nullptr, sizeof(Gate), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) std::abort();
  ::close(file);
  return *static_cast<Gate*>(mapped);
}

}  // namespace

extern "C" void sheafAtCheckpoint(const char* phase, int64_t files, bool is_committed) {
  static Gate& gate = mapGate();
  const int64_t total = is_committed ? gate.files += files : gate.files + files;
  const std::string_view wanted = gate.phase.data();
  if (is_committed != (gate.is_committed != 0) || total < gate.least_files || (!wanted.empty() && wanted != phase))
    return;
  if (int64_t nobody = 0; gate.holder.compare_exchange_strong(nobody, ::getpid())) ::kill(0, SIGSTOP);
}
