#pragma once

// Which run a command is about, for the commands that act on one that is open.

#include "cli/arguments/runner_options.h"
#include "cli/command.h"
#include "runner/runner.h"

namespace sheaf {

struct RunChoice {
  RunnerOptions runner;
  std::string name;  // with or without "backup-", or an id, or a source's location; empty for any

  // Where runs may be open: at --scratch, or else in the repository and in this account's own scratch directory.
  std::vector<std::unique_ptr<Runner>> places(Session& session) const;
  bool names(const Run& run) const;
  bool namesSourceAt(const std::string& location) const;
  // The live runs that it names.
  std::vector<Run> all(Workspace& workspace) const;
  // The only one, or nothing. Throws Error(kUsage) if there are several.
  std::optional<Run> find(Workspace& workspace) const;
  // Passes the gate of upkeep/writing.h if the store knows more of such a run than the ledger does.
  void findAgain(Session& session, Workspace& workspace) const;
  // As find(), but none throws Error(kNotFound), whose message ends with `advice`.
  Run require(Workspace& workspace, std::string_view advice = {}) const;
  // That it names no open run, and which others are open.
  std::string describeNone(Workspace& workspace) const;
};

// The positional RUN, and --scratch.
void addRunChoice(CLI::App& app, RunChoice& choice);
// Adds those. The action calls `act` with the workspace open that holds the run.
Action onChosenRun(CLI::App& app, const std::function<Exit(Session&, Runner&, const RunChoice&)>& act,
                   void (*add_options)(CLI::App&, RunnerOptions&) = nullptr);

}  // namespace sheaf
