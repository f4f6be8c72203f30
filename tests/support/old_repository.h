#pragma once

#include <filesystem>

#include "base/fiber.h"
#include "repository/repository.h"
#include "repository/sealed_object.h"

namespace sheaf {

// A fixture's objects and ledger keys, in memory. Make it outside any fiber.
struct OldRepository {
  explicit OldRepository(const std::string& name) {
    runFibers([&] {
      const RepositoryAccess access =
          unlockRepository(std::filesystem::path(SHEAF_FIXTURES) / name / "repository", [] { return "correct horse"; });
      key = access.key;
      Repository fixture(access);
      for (const std::string& object : listKeys(fixture.store(), "")) objects[object] = fixture.store().get(object);
      values = fixture.ledger().list("");
    });
  }

  void copyTo(Store& store, Ledger& ledger) const {
    for (const auto& [object, bytes] : objects) store.put(object, bytes);
    for (const auto& [name, value] : values) ledger.swap(name, Ledger::kAbsent, value.bytes);
  }

  MasterKey key;
  std::map<std::string, Bytes> objects;
  std::map<std::string, Ledger::Value> values;
};

}  // namespace sheaf
