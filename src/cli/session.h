#pragma once

#include <set>

#include "cli/password.h"
#include "runner/caller.h"

namespace sheaf {

// The options that every command takes, and the repository that they name.
class Session : public Caller {
 public:
  std::string location;
  std::string password_file;
  std::string ledger;  // in place of the one that the repository names
  std::string config_file;
  bool json = false;
  bool quiet = false;
  // The values of the command's own options, from wherever they came. They hold no secret.
  std::map<std::string, std::vector<Bytes>> options;
  std::map<std::string, std::vector<Bytes>> typed_options;  // those from the command line
  // The configuration's source, whatever the command: the one whose turn it is, or its only one.
  std::string configured_source;
  std::string configured_name;
  size_t configured_sources = 0;  // its [[source]] tables

  // From --password-file or SHEAF_PASSWORD; empty without either.
  Bytes givenPassword();
  // That, or else from a prompt, which asks twice for a new one.
  Bytes password(bool is_new = false);
  // Throws Error(kUsage) if none was given.
  const std::string& requireLocation() const;
  // These unlock the repository on first use.
  const RepositoryAccess& access() override;
  Repository& repository() override;
  ShowNotice watchRun(const Run& run) override;
  // The name of the source that `text` names, by its name or its location; empty if `text` is. Throws if there
  // is no snapshot of it.
  std::string sourceNamed(const std::string& text);
  std::set<std::string> sourceNames();
  // An id, a prefix of one, or "latest"; `source` is as for sourceNamed(). Without one, "latest" is the configured
  // source's, and if there is none and the repository has several, the user is told whose it is.
  SnapshotInfo findSnapshot(const std::string& name, const std::string& source);
  // Whether that would take the newest snapshot of several sources.
  bool isAmbiguous(const std::string& name, const std::string& source);
  // Whether the path, which need not exist, lies in the repository's or the ledger's directory.
  bool isInRepository(const std::string& path);

 private:
  std::optional<Bytes> given_password_;  // a pipe can be read only once
  std::optional<RepositoryAccess> access_;
  std::unique_ptr<Repository> repository_;
};

}  // namespace sheaf
