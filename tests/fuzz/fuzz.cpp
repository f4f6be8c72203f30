#include "fuzz/fuzz.h"

#include <fstream>

#include "base/driver.h"

namespace sheaf::fuzz {
namespace {

// Always the same randomness, so that an input means the same in every process.
void onFibers(const std::function<void()>& body) { runFibers(*makeVirtualDriver(0), body); }

void readInput(ByteView input) {
  if (!input.empty()) onFibers([&] { read(static_cast<uint8_t>(input[0]), input.substr(1)); });
}

}  // namespace
}  // namespace sheaf::fuzz

// Writes the seeds into the folder that SHEAF_FUZZ_CORPUS names.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  using namespace sheaf;
  std::vector<Bytes> seeds;
  fuzz::onFibers([&] { seeds = fuzz::seeds(); });
  const char* corpus = std::getenv("SHEAF_FUZZ_CORPUS");
  for (size_t i = 0; i < seeds.size(); ++i) {
    fuzz::readInput(seeds[i]);
    if (corpus != nullptr) std::ofstream(fmt::format("{}/seed-{}", corpus, i), std::ios::binary) << seeds[i];
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sheaf;
  const auto read = [&] { fuzz::readInput({reinterpret_cast<const char*>(data), size}); };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNewer, read); });
  return 0;
}
