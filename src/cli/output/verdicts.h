#pragma once

// Telling how a run has ended, for its own command or for one that has joined it. Each prints
// the findings and the summary of a closed run, and returns the exit code. `scratch` reads the run's workspace.

#include "cli/session.h"
#include "runner/runner.h"

namespace sheaf {

Exit tellOfRun(Session& session, Workspace& workspace, const RunReport& report);

Exit tellOfRestore(Session& session, SegmentCache& scratch, const RunReport& report);
Exit tellOfCheck(Session& session, SegmentCache& scratch, const RunReport& report);
Exit tellOfDrill(Session& session, SegmentCache& scratch, const RunReport& report);
Exit tellOfDiff(Session& session, SegmentCache& scratch, const RunReport& report);
Exit tellOfCopy(Session& session, const RunReport& report);
Exit tellOfErasure(Session& session, const RunReport& report);
Exit tellOfPrune(Session& session, const RunReport& report);

}  // namespace sheaf
