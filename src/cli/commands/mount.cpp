#include "browse/mount.h"

#include <filesystem>

#include "backup/run/handover.h"
#include "backup/saved_rules.h"
#include "cli/arguments/source_name.h"
#include "cli/output/browsing.h"
#include "runner/own_directories.h"
#include "source/identity/identity.h"
#include "source/view.h"
#include "upkeep/check/damage_met.h"

namespace sheaf {
namespace {

class RunsOfBackups final : public SavedRuns {
 public:
  bool haveSameRoot(const Snapshot& one, const Snapshot& other) override {
    const Bytes first = savedIdentity(one);
    const Bytes second = savedIdentity(other);
    return first == second || areSnapshotsOfOneTree(first, second);
  }

  bool crossesMounts(const Snapshot& snapshot) override { return rulesOf(snapshot).cross_mounts; }

  bool haveSameFilesystem(const Snapshot& one, const Snapshot& other) override {
    return posix::filesystemIn(savedIdentity(one), one.root) == posix::filesystemIn(savedIdentity(other), other.root);
  }
};

Exit mount(Session& session, MountOptions options) {
  Repository& repository = session.repository();
  std::error_code ignored;
  if (!std::filesystem::is_directory(options.directory, ignored)) {
    fail(Fault::kNotFound, "there is no directory {} to mount on", shownPath(options.directory));
  }
  // It would wait for its own answers, and no signal could end it.
  if (!ownDirectoriesIn(resolvedLocation(options.directory), {session.access().location, session.access().ledger})
           .empty()) {
    fail(Fault::kUsage, "{} holds the repository or lies in it: mount elsewhere", shownPath(options.directory));
  }
  options.source = session.sourceNamed(options.source);
  options.format_time = [](Time time) { return formatTime(time); };
  DamagedReads damage;
  options.on_damage = damage.listener();
  Group reporter;
  // Not at each file, since every backup reads all reports.
  reporter.spawn([&] {
    for (;; sleepFor(1s)) damage.report(repository);
  });
  RunsOfBackups runs;
  serveSnapshots(repository, options, runs, [&] {
    if (session.json) {
      Json line{{"type", "mounted"}, {"shared", options.shared}};
      setBytes(line, "directory", options.directory);
      printJson(line);
    } else if (!session.quiet) {
      writeOutput(
          fmt::format("The snapshots are in {}. To end, press Ctrl-C or unmount it.\n", shownPath(options.directory)));
    }
  });
  damage.report(repository);
  return Exit::kComplete;
}

const Command kCommand("mount", "Show all snapshots as a read-only filesystem", [](CLI::App& app) -> Action {
  auto options = std::make_shared<MountOptions>();
  app.add_option("DIRECTORY", options->directory, "Where to mount it")->required();
  app.add_flag("--allow-other", options->shared, "Let every user see what the saved permissions allow them");
  app.add_option("--source", options->source, "Show only this source, by its name or location");
  return [options](Session& session) { return mount(session, *options); };
});

}  // namespace
}  // namespace sheaf
