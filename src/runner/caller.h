#pragma once

#include "engine/host.h"
#include "repository/repository.h"
#include "runner/outlook.h"

namespace sheaf {

// How a command ends; also its exit code.
enum class Exit : uint8_t {
  kComplete = 0,
  kFailed = 1,
  kUsage = 2,
  kPartial = 3,
  kIncomplete = 4,
  kPartialWithoutErrors = 5
};

using ShowNotice = std::function<void(const Notice&, const Outlook&)>;

// The command on whose behalf runs are opened and driven.
class Caller {
 public:
  virtual ~Caller() = default;

  virtual const RepositoryAccess& access() = 0;
  virtual Repository& repository() = 0;
  // Returns what shows the notices of one run. It is destroyed when they have ended.
  virtual ShowNotice watchRun(const Run& run) = 0;

  // Set once an interrupt or --stop-at has stopped a run: start no other.
  bool stop_requested = false;
  // Its share of the machine beside other sources, which only grows. 0 is all of it.
  unsigned cores = 0;
};

}  // namespace sheaf
