#pragma once

#include <set>

#include "cli/arguments/configuration.h"
#include "cli/arguments/password.h"
#include "monitor/standing.h"
#include "runner/caller.h"

namespace sheaf {

// That store is from now on reached with this AWS profile, which `option` has named. Nothing if it is empty.
void chooseProfile(const std::string& location, const std::string& profile, std::string_view option);

// The options that every command takes, and the repository that they name.
class Session : public Caller {
 public:
  std::string location;
  std::string password_file;
  std::string ledger;     // in place of the one that the repository names
  std::string profile;    // of AWS, for the repository alone
  std::string inventory;  // through which the repository is read
  std::string config_file;
  bool no_encryption = false;
  bool json = false;
  bool quiet = false;
  bool detailed_exit = false;  // of `backup`
  bool has_started_jobs = false;
  // The values of the command's own options, from wherever they came. They hold no secret.
  std::map<std::string, std::vector<Bytes>> options;
  std::map<std::string, std::vector<Bytes>> typed_options;  // those from the command line
  // The configuration's source, whatever the command: the one that it is run for, or its only one.
  std::string configured_source;
  std::string configured_name;
  size_t configured_sources = 0;                        // its [[source]] tables
  std::map<std::string, std::string> configured_paths;  // of those, by their names
  // `forget` is run for each source of the configuration, and then once more for what concerns them all.
  enum class Slot : uint8_t { kOnly, kOneOfSeveral, kAfterAll } slot = Slot::kOnly;
  // The names of all heads, once one of the slots has passed beginDeleting().
  std::optional<std::set<std::string>> sources_of_slots;
  std::vector<std::string> arguments;
  Configuration configuration;
  std::string only_source;  // in the process of one source among several (cli/side_by_side.h)

  // What may have come from a pipe or a prompt, for such a process.
  struct Unlocked {
    std::optional<RepositoryAccess> access;
    std::map<std::string, std::vector<std::string>> exclude_files;
    LedgerLogins logins;
  };
  Unlocked unlocked() const { return {access_, exclude_files_, ledgerLogins()}; }
  void adopt(const Unlocked& unlocked);

  // From --password-file or SHEAF_PASSWORD; empty without either.
  Bytes givenPassword();
  // That, or else from a prompt, which asks twice for a new one.
  Bytes password(bool is_new = false);
  // Throws Error(kUsage) if none was given.
  const std::string& requireLocation() const;
  // As unlockRepository(), but it refuses an unencrypted one unless the user has said to expect that.
  RepositoryAccess unlock(const std::string& place, const std::function<Bytes()>& ask) const;
  // These unlock the repository on first use.
  const RepositoryAccess& access() override;
  Repository& repository() override;
  // For a command that must end, so that an alarm can ring. Most others can do without a ledger, or wait for it.
  void requireLedgerAnswers();
  // Whether access() and repository() are likely to succeed, and will show no prompt.
  bool unlocksUnasked();
  // In this machine's cache (cli/used_places.h).
  void noteReached(const std::string& place) const;
  ShowNotice watchRun(const Run& run) override;
  // The name of the source that `text` names; empty if `text` is. A name, in the repository or in the configuration,
  // comes before a location. Throws if there is no snapshot of it.
  std::string sourceNamed(const std::string& text);
  // The same for a command that removes snapshots: what could be a name is never a location, so that the working
  // directory cannot change what is removed. The source need not have a snapshot.
  std::string sourceToRemoveFrom(const std::string& text);
  // Without those of extracts, which count only where they are named.
  std::set<std::string> sourceNames();
  // Whether that is one of either. It lists no other source.
  bool hasSnapshotsOf(const std::string& name);
  // The configuration file, as HOST:PATH.
  std::string configurationPlace() const;
  // The name under which `backup` saves the configuration's source; empty without one.
  std::string configuredSourceName() const;
  // All of its sources.
  ExpectedSources expectedSources() const;
  // The patterns in it. It is read once for all sources, since it may be a pipe.
  const std::vector<std::string>& excludeFile(const std::string& path);
  // An id, a prefix of one, or "latest"; `source` is as for sourceNamed(). Without one, "latest" is the configured
  // source's, and if there is none and the repository has several, the user is told whose it is.
  SnapshotInfo findSnapshot(const std::string& name, const std::string& source);
  // Whether that would take the newest snapshot of several sources.
  bool isAmbiguous(const std::string& name, const std::string& source);

 private:
  std::set<std::string> known_sources_;
  std::string sourceAt(const std::string& location);
  [[noreturn]] void failForUnknownSource(const std::string& text);

  std::map<std::string, std::vector<std::string>> exclude_files_;
  std::optional<Bytes> given_password_;  // a pipe can be read only once
  bool tried_unlocking_ = false;
  std::optional<RepositoryAccess> access_;
  std::unique_ptr<Repository> repository_;
};

}  // namespace sheaf
