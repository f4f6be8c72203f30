#pragma once

#include <set>

#include "runner/caller.h"

namespace sheaf {

// The first line that is not blank, without a byte-order mark or a line end.
Bytes readPasswordFile(const std::string& path);
// Asks twice on the terminal.
Bytes promptNewPassword();

// The options that every command takes, and the repository that they name.
class Session : public Caller {
 public:
  std::string location;
  std::string password_file;
  std::string ledger;  // in place of the one that the repository names
  std::string config_file;
  bool json = false;
  bool quiet = false;
  // From the configuration's [backup], whatever the command.
  std::string configured_source;
  std::string configured_name;

  // From --password-file or SHEAF_PASSWORD; empty without either.
  Bytes givenPassword() const;
  // That, or else from a prompt, which asks twice for a new one.
  Bytes password(bool is_new = false) const;
  // Throws Error(kUsage) if none was given.
  const std::string& requireLocation() const;
  // These unlock the repository on first use.
  const RepositoryAccess& access() override;
  Repository& repository() override;
  std::function<void(const Notice&)> watchRun() override;
  void tell(const std::string& message) override;
  // The name of the source that `text` names, by its name or its location; empty if `text` is. Throws if there
  // is no snapshot of it.
  std::string sourceNamed(const std::string& text);
  std::set<std::string> sourceNames();
  // Whether the path, which need not exist, lies in the repository's or the ledger's directory.
  bool isInRepository(const std::string& path);

 private:
  std::optional<RepositoryAccess> access_;
  std::unique_ptr<Repository> repository_;
};

}  // namespace sheaf
