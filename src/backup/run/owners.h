#pragma once

// A server's mount may show one user as another, and no call tells that. So a joining machine believes an owner only
// once the machine of the run's command has seen the same on one file. Since a mount may also show two owners as one,
// that machine has a second look at all that is new or changed, for as long as it keeps up. Question and answer go
// through the ledger.

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "backup/run/parameters.h"
#include "base/budget.h"
#include "engine/step.h"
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

  // Runs a task, and then waits for the second looks. If one shows another owner, the task is run again, and that
  // object is a suspect, which must be asked about. Without an answer, the owners are believed.
  void runChecked(Step& step, Throttle& throttle, absl::FunctionRef<void()> task);
  void wantSecondLook(const Step& step, const Handle& handle, const Attributes& shown);
  bool isSuspect(const Step& step, ObjectId id) const;

 private:
  struct Batch;
  // Questions go out one batch at a time.
  struct Line {
    const std::string prefix;
    const Duration patience;
    std::shared_ptr<Batch> next;
    Budget turn{1};
    Instant unanswered_until;
  };
  struct Question {
    std::shared_ptr<Batch> batch;
    size_t place = 0;
  };
  struct Checked {
    std::vector<std::pair<Handle, Ownership>> wanted;
    std::set<ObjectId> suspects;
  };

  static Question put(Line& line, const Handle& handle);
  void await(Line& line, Batch& batch);
  void exchange(Line& line, Batch& batch);
  bool findsSuspects(Checked& task, Throttle& throttle);

  Repository& repository_;
  const std::string source_;
  const std::string folder_;
  const bool has_doubts_;
  std::set<Ownership> sure_;
  std::set<Ownership> refuted_;  // each of their objects is asked about
  Line first_looks_;
  Line second_looks_;
  std::map<const Step*, Checked> running_;
};

// The command's side. Answers until it is cancelled.
void answerOwnerDoubts(Repository& repository, const BackupParameters& parameters);

}  // namespace sheaf
