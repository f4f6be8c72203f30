#pragma once

#include "cli/arguments/configuration.h"
#include "cli/session.h"

namespace sheaf {

// The sources that have one time to stop.
struct Shift {
  std::string stop_at;  // empty if they have none
  std::vector<const ConfiguredSource*> sources;
  bool is_ordered = false;  // by quickOnesFirst()

  bool hasTime() const;
};

// The time for what must be done after `last`. It has no sources.
Shift overtimeAfter(const Shift& last);

// The shifts of a night, the earliest to stop first. `session` must be configured.
std::vector<Shift> shiftsOf(const Session& session, const Configuration& configuration,
                            const std::vector<const ConfiguredSource*>& sources);

// The order of a shift. A source that has no whole snapshot yet, owes work or has an open run may take all of it, as
// may one that did last time. So the others go before it, and those of its kind go first in turn.
std::vector<const ConfiguredSource*> quickOnesFirst(Session& session,
                                                    const std::vector<const ConfiguredSource*>& sources);

// Calls `turn`, and notes for the next night's order whether it has taken all the time that was left.
void timeSlot(Session& session, const Shift& shift, const ConfiguredSource& source, const std::function<void()>& turn);

}  // namespace sheaf
