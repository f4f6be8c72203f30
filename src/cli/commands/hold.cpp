#include "cli/command.h"
#include "cli/output/output.h"
#include "repository/holds.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

constexpr size_t kMostReasonBytes = 1000;

struct Options {
  std::string snapshot;
  std::string source;
  std::string reason;
  bool release = false;
};

void listHolds(Session& session, const std::string& source) {
  for (Listed& listed : session.repository().listing()) {
    if (!source.empty() && listed.source != source) continue;
    takeLapsedHolds(session.repository(), listed);
    for (const Hold& hold : readHolds(session.repository(), listed)) {
      if (!session.json) {
        fmt::print("{}  {}  since {}  {}\n", listed.id, listed.source, formatLocalTime(hold.since),
                   sheaf::quoted(hold.reason));
        continue;
      }
      Json line = {
          {"type", "hold"}, {"snapshot", listed.id}, {"source", listed.source}, {"since", formatTime(hold.since)}};
      setBytes(line, "reason", hold.reason);
      setBytes(line, "host", hold.host);
      printJson(line);
    }
  }
}

Exit hold(Session& session, const Options& options) {
  const std::string source = session.sourceNamed(options.source);
  if (options.snapshot.empty()) {
    listHolds(session, source);
    return Exit::kComplete;
  }
  if (options.reason.size() > kMostReasonBytes) fail(Fault::kUsage, "--reason takes up to {} bytes", kMostReasonBytes);
  if (session.isAmbiguous(options.snapshot, options.source)) {
    fail(Fault::kUsage, "there are several sources: say whose latest with --source");
  }
  Repository& repository = session.repository();
  beginWriting(repository, options.release ? Use::kDelete : Use::kWrite);
  const SnapshotInfo info = session.findSnapshot(options.snapshot, options.source);
  if (options.release) {
    const Listed listed = findListed(repository.listing(), info.id);
    if (listed.holds.empty()) fail(Fault::kNotFound, "snapshot {} is not held", info.id);
    releaseHolds(repository, listed);
  } else {
    placeHold(repository, info, options.reason);
  }
  if (session.json) {
    printJson({{"type", "summary"}, {"snapshot", info.id}, {"held", !options.release}});
  } else if (!session.quiet) {
    fmt::print("Snapshot {} is {}.\n", info.id, options.release ? "no longer held" : "held");
  }
  return Exit::kComplete;
}

const Command kCommand(
    "hold", "Keep a snapshot whatever the policy says, or list the holds", [](CLI::App& app) -> Action {
      auto options = std::make_shared<Options>();
      CLI::Option* snapshot = app.add_option("snapshot", options->snapshot, "An id, a prefix of one, or \"latest\"");
      snapshot->check([](const std::string& name) { return name.empty() ? "its name is empty" : ""; });
      app.add_option("--source", options->source, "Only those of the source with this name or location");
      CLI::Option* reason = app.add_option("--reason", options->reason, "Why it must stay")->needs(snapshot);
      app.add_flag("--release", options->release, "Release all of its holds")->needs(snapshot)->excludes(reason);
      return [options](Session& session) { return hold(session, *options); };
    });

}  // namespace
}  // namespace sheaf
