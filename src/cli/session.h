#pragma once

#include "repository/repository.h"

namespace sheaf {

// The first line that is not blank, without a byte-order mark or a line end.
Bytes readPasswordFile(const std::string& path);
// Asks twice on the terminal.
Bytes promptNewPassword();

// The options that every command takes, and the repository that they name.
class Session {
 public:
  std::string location;
  std::string password_file;
  std::string ledger;  // in place of the one that the repository names
  std::string config_file;
  bool json = false;
  bool quiet = false;

  // From --password-file or SHEAF_PASSWORD; empty without either.
  Bytes givenPassword() const;
  // That, or else from a prompt, which asks twice for a new one.
  Bytes password(bool is_new = false) const;
  // Throws Error(kUsage) if none was given.
  const std::string& requireLocation() const;
  // These unlock the repository on first use.
  const RepositoryAccess& access();
  Repository& repository();

 private:
  std::optional<RepositoryAccess> access_;
  std::unique_ptr<Repository> repository_;
};

}  // namespace sheaf
