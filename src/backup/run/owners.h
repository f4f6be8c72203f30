#pragma once

// A server's mount may show one user as another, and no call tells that. So a joining machine believes an owner only
// once the machine of the run's command has seen the same on one file. Question and answer go through the ledger.

#include <set>

#include "backup/run/parameters.h"
#include "base/budget.h"
#include "repository/repository.h"
#include "source/source.h"

namespace sheaf {

// The side of one process of a joining machine.
class OwnerDoubts {
 public:
  OwnerDoubts(Repository& repository, const BackupParameters& parameters);

  // `last` is what the catalog has of the same object, or null.
  bool doubts(const Attributes& shown, const Attributes* last) const;
  // Waits for the command's word on this object. Unless that agrees, the capture `lacks` its owner, and gets the true
  // one if that is known.
  void ask(const Handle& handle, Capture& capture);

 private:
  struct Batch;
  void exchange(Batch& batch);

  Repository& repository_;
  const std::string source_;
  const std::string folder_;
  const bool has_doubts_;
  std::set<Ownership> sure_;
  std::set<Ownership> refuted_;  // each of their objects is asked about
  std::shared_ptr<Batch> next_;
  Budget turn_{1};
  Instant unanswered_until_;
};

// The command's side. Answers until it is cancelled.
void answerOwnerDoubts(Repository& repository, const BackupParameters& parameters);

}  // namespace sheaf
