#pragma once

// A night is not lost because a server is away as it begins (journal/waiting-at-the-start.md).

#include "cli/session.h"

namespace sheaf {

// Until `stop_at`, or an hour if that is empty.
Duration patienceAtStart(const std::string& stop_at);

// Repeats `start` while a server is away, and warns. It throws the last failure once the patience is over, at an
// interrupt, if `may_repeat` says no, or if an address may be mistyped.
void outwaitServers(
    Session& session, Duration patience, const std::function<void()>& start,
    const std::function<bool()>& may_repeat = [] { return true; });

// If set, it runs each wait between two tries, and may prolong it. A source among many gives up its place meanwhile.
std::function<void(const std::function<void()>& wait)>& aroundWaits();

}  // namespace sheaf
