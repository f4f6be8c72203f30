// cheap_init [LEDGER]: `sheaf init`, with a key that opens at once. Else the tests would spend much of their time
// in scrypt. No command of the product can make such a key.

#include <cstdlib>

#include "base/fiber.h"
#include "repository/keys.h"

int main(int count, char** words) {
  using namespace sheaf;
  const char* location = std::getenv("SHEAF_REPOSITORY");
  const char* password = std::getenv("SHEAF_PASSWORD");
  SHEAF_ASSERT(location != nullptr && password != nullptr);
  runFibers([&] { initRepository(location, count > 1 ? words[1] : "", true, password, {.n = 2, .r = 1, .p = 1}); });
}
