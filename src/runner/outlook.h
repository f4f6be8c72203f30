#pragma once

// How far a run has come, and when it will end.
//
// Most of a run's time goes into one phase, whose work is known from an earlier snapshot and is measured by the
// run's counters. What follows that phase is taken to be the same part of the whole as in the last run of the same
// kind: what makes a walk slow makes the rest slow too, and leaves more changes to catch up with.

#include <deque>

#include "engine/run.h"
#include "repository/repository.h"

namespace sheaf {

// What is known of a run beforehand.
struct Forecast {
  std::string main_phase;  // empty if it has none, as a backup from a change log
  uint64_t files = 0;      // the work of that phase; both 0 if it is unknown
  uint64_t bytes = 0;
  Duration last_main{};  // how long the last such run took until that phase ended; 0 if unknown
  Duration last_rest{};  // and after it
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
  // For each phase that this command has seen. Counters lag behind the work, most of all at first, so a rate is taken
  // between readings that showed a change, and without the phase's first quarter.
  struct Phase {
    Instant began;
    std::deque<Reading> readings;
  };
  std::map<std::string, Phase> phases_;
  Reading latest_;
};

// The driving command leaves its outlook in the ledger, for `sheaf status`.
void shareOutlook(Workspace& workspace, const Run& run, const Outlook& outlook);
// Empty if there is none of this run. What is left counts from now.
Outlook readOutlook(Workspace& workspace, const Run& run);

}  // namespace sheaf
