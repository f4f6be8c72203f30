#pragma once

#include "engine/run.h"
#include "repository/repository.h"
#include "store/approach.h"

namespace sheaf {

// All that a process needs to open a Site.
struct SiteAddress {
  RepositoryAccess access;
  std::string scratch;  // empty: the workspace is the repository
  std::string scratch_ledger;
  bool joins = false;  // the process works for a run that another command drives
  LedgerLogins logins;
  StoreApproaches approaches;
};

// A repository and a workspace, open.
class Site {
 public:
  explicit Site(const SiteAddress& address);

  Workspace& workspace() { return workspace_; }
  const ProgramFactory& factory() const { return factory_; }

 private:
  Repository repository_;
  std::unique_ptr<Store> scratch_store_;
  std::unique_ptr<Ledger> scratch_ledger_;
  Workspace workspace_;
  ProgramFactory factory_;
};

}  // namespace sheaf
