#pragma once

// How far a run has come, and when it will end.
//
// Most of a run's time goes into one phase, whose work is known from an earlier snapshot and is measured by the
// run's counters. What follows that phase is taken to last as long as it did in the last run of the same kind.

#include "engine/run.h"
#include "repository/repository.h"

namespace sheaf {

// What is known of a run beforehand.
struct Forecast {
  std::string main_phase;  // empty if it has none, as a backup from a change log
  uint64_t files = 0;      // the work of that phase; both 0 if it is unknown
  uint64_t bytes = 0;
  std::optional<Duration> rest;  // of the run, after that phase
  bool operator==(const Forecast&) const = default;
};

// Reads the repository. `stage` is the one that the run is in.
Forecast forecastRun(Repository& repository, const Run& run, const Stage& stage);

struct Outlook {
  std::optional<uint32_t> permille;  // done, of the time that the whole run takes
  std::optional<uint64_t> seconds_left;
};

class Estimator {
 public:
  void expect(Forecast forecast) { forecast_ = std::move(forecast); }
  // Call it about once a second.
  void observe(const std::string& phase, const Counters& counters);
  Outlook outlook() const;

 private:
  struct Reading {
    Instant time;
    uint64_t files = 0;
    uint64_t bytes = 0;
  };

  double shareAt(const Reading& reading) const;

  Forecast forecast_;
  Instant began_ = now();
  std::string phase_;
  // The phases that this command has seen, with the readings at their start and at their counters' last change.
  std::map<std::string, std::pair<Reading, Reading>> phases_;
  Reading latest_;
};

// The driving command leaves its outlook in the ledger, for `sheaf status`.
void shareOutlook(Workspace& workspace, const Run& run, const Outlook& outlook);
// Empty if there is none of this run. What is left counts from now.
Outlook readOutlook(Workspace& workspace, const Run& run);

}  // namespace sheaf
