#include "cli/upkeep_run.h"

#include "cli/output.h"

namespace sheaf {

bool isSmallRepository(Repository& repository) {
  // A listing can be stopped only by an exception.
  struct Large {};
  uint64_t objects = 0;
  uint64_t bytes = 0;
  try {
    for (const char* folder : {"packs/", "moved/", "segments/"}) {
      repository.store().list(folder, [&](const Store::Entry& entry) {
        // Rows take far longer to go through than contents of the same size.
        bytes += entry.key.starts_with("segments/") ? 32 * entry.size : entry.size;
        if (!ScratchRun::isSmall(++objects, bytes)) throw Large();
      });
    }
    return true;
  } catch (const Large&) {
    return false;
  }
}

Exit reportUnfinished(Session& session, const RunReport& report) {
  if (session.json) {
    Json line = {{"type", "summary"}, {"verdict", "incomplete"}, {"seconds", report.seconds}};
    setBytes(line, "failure", report.failure);
    printJson(line);
  }
  warn(report.failure + (report.run.live() ? "; the same command resumes the work" : ""));
  return report.exit;
}

}  // namespace sheaf
