#pragma once

// One source's night: its view, its run or two, and the release of the view.

#include "runner/backup_run.h"
#include "runner/backup_view.h"

namespace sheaf {

struct BackupRequest {
  BackupParameters parameters;
  ListOrigin changes;
  ViewCommands view;
  RunnerOptions runner;
  LimitOptions limits;
  bool follows_outage = false;  // the command has had to wait for a server to begin
};

// Is told what the user may want to hear of.
class NightObserver {
 public:
  virtual ~NightObserver() = default;

  virtual void resuming(const Run& run, bool keeps_other_caps) = 0;
  virtual void viewIsOfUnknownAge() = 0;
  // A snapshot is published, and there is time for a newer one.
  virtual void goingOnAfter(const SnapshotInfo& made) = 0;
  virtual void viewStays() = 0;
  // The night's last run has finished or stopped.
  virtual void driven(const Run& opened, const RunReport& report) = 0;
  // Comes before the view is released. Returns the command's exit code.
  virtual Exit summarize(const RunReport& report, const std::string& source, const BackupResult& result,
                         Trust trust) = 0;
};

// A source does not answer at an address from which no snapshot was made, and which may so be mistyped.
class UnknownSource : public Error {
 public:
  explicit UnknownSource(const std::string& message) : Error(Fault::kUnavailable, message) {}
};

// Also notes the source's identity in the parameters.
std::unique_ptr<Source> openSourceOf(BackupParameters& parameters);

Exit runNight(Caller& caller, BackupRequest& request, NightObserver& observer);

// Lets go of the change log of a source that is no longer backed up. False if it has no lasting one.
bool releaseSource(Caller& caller, const BackupParameters& parameters);

}  // namespace sheaf
