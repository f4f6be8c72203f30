#pragma once

// What a command tells the jobs that it starts, and they their walkers, and what comes back.

#include "engine/job.h"
#include "engine/lane_messages.h"
#include "repository/repository.h"

namespace sheaf {

struct SiteAddress {
  RepositoryAccess access;
  std::string scratch;  // empty: the workspace is the repository
  std::string scratch_ledger;
};

// A repository and a workspace, open.
class Site {
 public:
  explicit Site(const SiteAddress& address);

  // Takes the warnings of both stores.
  void onWarning(const std::function<void(const std::string&)>& listener);

  Workspace& workspace() { return workspace_; }
  // Makes the programs that ProgramKind knows.
  ProgramFactory factory();

 private:
  Repository repository_;
  std::unique_ptr<Store> scratch_store_;
  std::unique_ptr<Ledger> scratch_ledger_;
  Workspace workspace_;
};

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

// A job's last message has no notice.
struct JobMessage {
  std::optional<Notice> notice;
  std::optional<Run> ended;
  std::optional<Failure> failure;
  bool starved = false;  // the failure is that it could start no walker
};

}  // namespace sheaf
