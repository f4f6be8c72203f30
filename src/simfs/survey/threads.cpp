#include "simfs/survey/threads.h"

#include <future>
#include <vector>

#include "base/fiber.h"

namespace sheaf::simfs {

void runOnThreads(unsigned count, const std::function<void(unsigned)>& body) {
  std::vector<std::future<void>> threads;
  threads.reserve(count);
  for (unsigned index = 0; index < count; ++index) {
    threads.push_back(std::async(std::launch::async, [&body, index] { runFibers([&] { body(index); }); }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace sheaf::simfs
