// Replaces the key of a repository that a command has made by one that opens at once, like that of cheap_init.

#include <cstdlib>

#include "base/fiber.h"
#include "repository/keys.h"

int main() {
  using namespace sheaf;
  const char* location = std::getenv("SHEAF_REPOSITORY");
  const char* password = std::getenv("SHEAF_PASSWORD");
  SHEAF_ASSERT(location != nullptr && password != nullptr);
  runFibers([&] {
    Repository repository(unlockRepository(location, [&] { return Bytes(password); }));
    Store& store = repository.store();
    const std::string first = listPasswordKeys(store).at(0).id;
    removeReplacedKey(store, first, addKey(store, repository.access(), password, {.n = 2, .r = 1, .p = 1}));
  });
}
