#pragma once

// The origin as a pull reads it: at the run's pace, and with the catalogs that the run has sifted (sifting.h). Those
// lie in the copy until the run ends, and are copied like any other. Nothing is written to the origin.

#include "repository/repository.h"
#include "store/paced.h"

namespace sheaf::copy {

class Offer {
 public:
  // Both must outlive it.
  Offer(Repository& origin, Repository& copy, const std::string& run);

  Repository& repository() { return repository_; }
  Throttle& throttle() { return paced_.throttle(); }

 private:
  PacedStore paced_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Ledger> no_ledger_ = makeMemoryLedger();
  Repository repository_;
};

// Without the kept pages of a listing. They only save the next backup time, and may have any name that was erased.
Snapshot loadForPull(Repository& origin, const SnapshotInfo& info);

}  // namespace sheaf::copy
