#pragma once

// The processes that a command starts, and what it says to them. Each talks to its parent over parentStream().

#include "engine/job.h"
#include "engine/walker_messages.h"
#include "runner/site.h"

namespace sheaf {

struct JobLaunch {
  SiteAddress site;
  Run run;
  JobOptions options;
};

// Follows the reason why a job or a walker could not be started.
constexpr const char* kCarryingOn = "; carrying on with fewer";

struct JobStop {
  bool all = false;
};

constexpr Duration kJobHeartbeat = 1s;

struct JobMessage {
  std::optional<Notice> notice;
  std::optional<Run> ended;
  std::optional<Failure> failure;
  bool goes_on = false;  // it is not the last, but only a sign of life
  bool starved = false;  // the failure is that it could start no walker

  bool isLast() const { return !notice && !goes_on; }
};

// The bodies of `sheaf job` and `sheaf walker`.
void runJobProcess();
void runWalkerProcess();

}  // namespace sheaf
