#pragma once

#include <deque>

#include "base/fiber.h"
#include "base/repeat_filter.h"
#include "cli/output/output.h"
#include "cli/session.h"
#include "engine/host.h"

namespace sheaf {

// What a run of this kind does to files: "saved", "restored" or "done".
const char* doneWord(std::string_view kind);
// Such as "; 41% done, ends about 05:40 (in 2 h 10 min)". Empty if nothing is known.
std::string outlookText(const Outlook& outlook);
// The summary's line, if the run has had to push harder for its deadline.
std::string hasteText(const Counters& counters);
Json outlookJson(const Outlook& outlook);

// Shows a run's notices: as JSON Lines, as one live line on a terminal, or now and then in a log.
class ProgressDisplay {
 public:
  ProgressDisplay(const Session& session, std::string_view kind);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay();

  void show(const Notice& notice, const Outlook& outlook);

 private:
  struct Reading {
    Instant time;
    uint64_t files = 0;
    uint64_t bytes = 0;
  };

  void showProgress(const Notice& notice, const Outlook& outlook);

  const char* done_word_;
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
