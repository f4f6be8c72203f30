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

// These two apply runner/slots.h to a shift.
std::vector<const ConfiguredSource*> quickOnesFirst(Session& session,
                                                    const std::vector<const ConfiguredSource*>& sources);
void timeSlot(Session& session, const Shift& shift, const ConfiguredSource& source, const std::function<void()>& turn);

}  // namespace sheaf
