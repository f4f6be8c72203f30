#pragma once

#include <deque>

#include "base/fiber.h"
#include "base/repeat_filter.h"
#include "cli/session.h"
#include "engine/host.h"

namespace sheaf {

// Shows a run's notices: as JSON Lines, as one live line on a terminal, or now and then in a log.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const Session& session);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay();

  void show(const Notice& notice);

 private:
  struct Reading {
    Instant time;
    uint64_t files = 0;
    uint64_t bytes = 0;
  };

  void showProgress(const Notice& notice);

  bool json_;
  bool quiet_;
  bool terminal_;
  Instant started_ = now();
  Instant logged_ = now();
  std::deque<Reading> readings_;
  std::map<uint64_t, uint64_t> seen_;  // the last notice of each lead
  RepeatFilter warnings_;
};

}  // namespace sheaf
