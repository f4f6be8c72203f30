#include <unistd.h>

#include "base/error.h"
#include "base/retry.h"
#include "browse/file_parts.h"
#include "browse/file_reader.h"
#include "browse/gaps.h"
#include "browse/lost.h"
#include "browse/tar.h"
#include "cli/output/browsing.h"
#include "cli/output/output_file.h"
#include "repository/contents.h"
#include "store/unserved.h"
#include "upkeep/check/damage_met.h"

namespace sheaf {
namespace {

constexpr uint64_t kShown = 20;

struct DumpOptions {
  SnapshotChoice snapshot;
  std::string path;
  std::string target;
  bool tar = false;
  bool with_lost = false;
};

using Write = std::function<void(uint64_t offset, ByteView bytes)>;

// Gives `write` the data in order, and at last nothing at the end.
void stream(Session& session, OpenSnapshot& open, const SnapshotEntry& top, const DumpOptions& options,
            const Write& write) {
  ContentReader contents(session.repository().store(), session.repository().sealer());
  Readers readers{open.reader, contents};
  if (!options.tar) {
    const auto visit = [&](uint64_t offset, ByteView bytes, const auto& /*unused*/) { write(offset, bytes); };
    writeInOrder(open.origin(session), readers, {fileWork(top.id, top.record, visit)}, {});
    return write(top.record.attributes.size, {});
  }
  uint64_t offset = 0;
  const auto append = [&](ByteView bytes) {
    write(offset, bytes);
    offset += bytes.size();
  };
  const uint64_t with_layouts = writeTar(open.origin(session), readers, options.path, append, [](const Bytes& path) {
    warn(shownPath(path) + " is left out: an archive cannot hold a socket");
  });
  if (with_layouts == 0) return;
  warn(fmt::format("the layouts or project ids of {} entries are left out: only `sheaf restore` brings those back",
                   with_layouts));
}

void dumpTo(Session& session, OpenSnapshot& open, const SnapshotEntry& top, const DumpOptions& options,
            const Write& write) {
  try {
    stream(session, open, top, options, write);
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged || isUnserved(error)) throw;
    DamageMet damage;
    uint64_t count = 0;
    const auto name = [&](const Bytes& path) {
      if (++count <= kShown) warn(shownPath(path) + " is damaged");
    };
    top.isDirectory() ? damage.addBelow(session.repository(), open.reader, options.path, name)
                      : damage.add(open.reader, [&] { return options.path; });
    if (count > kShown) warn(fmt::format("so are {} more", count - kShown));
    damage.tell(session.repository());
    throw;
  }
}

// As a restore would remark on them.
Exit warnOfGaps(SnapshotReader& snapshot, const SnapshotEntry& top, const Bytes& path) {
  constexpr std::array kLeads{"this is an earlier version", "this is what was last saved: the backup did not get there",
                              "this is not whole, and lacks", "this is not as it was in the source"};
  const std::vector<Gap> own = gapsAt(snapshot, path);
  for (const auto& [kind, cause, meaning] : own) {
    const std::string why = meaning.empty() ? cause : fmt::format("it {}", meaning);
    // A file that could be dumped lacks nothing itself.
    const bool is_above = kind == Gap::kMissing && !top.isDirectory();
    const char* lead =
        is_above ? "this may be an earlier version, since it lies where the backup has missed" : kLeads.at(kind);
    warn(fmt::format("{}{}{}. `sheaf explain` tells more", lead, why.empty() ? "" : ": ", why));
  }
  if (!top.isDirectory()) return own.empty() ? Exit::kComplete : Exit::kPartial;
  uint64_t gaps = 0;
  forEachSkipped(snapshot, [&](const SkippedName& skipped) {
    if (skipped.path != path && pathWithin(skipped.path, path) && isGap(snapshot, skipped) && ++gaps <= kShown) {
      warn(fmt::format("{} is not in the archive, or not as it is in the source: it {}", shownPath(skipped.path),
                       skipped.meaning));
    }
    return true;
  });
  if (gaps > kShown) warn(fmt::format("{} more: `sheaf skipped` lists them", gaps - kShown));
  return gaps == 0 && own.empty() ? Exit::kComplete : Exit::kPartial;
}

// Only an archive of the whole snapshot has a place for `~lost`.
void tellOfLost(Session& session, SnapshotReader& snapshot, const DumpOptions& options) {
  if (options.with_lost && options.path.empty()) return;
  const std::optional<SnapshotEntry> top = snapshot.find(options.path);
  std::optional<Bytes> lost;
  if (!top || top->isDirectory())
    tolerate(Fault::kDamaged, [&] { lost = findInLost(session.repository(), snapshot.snapshot().info, options.path); });
  if (!lost) return;
  const std::string advice = fmt::format("`sheaf dump --with-lost` gives them by the path {:?}", *lost);
  if (!top)
    fail(Fault::kNotFound, "the snapshot has those files only in ~lost, since they were deleted or moved: {}", advice);
  if (options.with_lost)
    fail(Fault::kUsage, "an archive of one directory has no place for its files in ~lost: {}", advice);
  warn("files are left out that the backup did not find any more, and that may only have moved: " + advice);
}

Exit dump(Session& session, DumpOptions options) {
  if (session.json && options.target.empty()) fail(Fault::kUsage, "with --json, give --target for the bytes");
  const ChosenPath chosen = options.snapshot.find(session, options.path);
  options.path = chosen.path;
  OpenSnapshot open(session.repository(), chosen.snapshot, options.with_lost);
  tellOfLost(session, open.reader, options);
  const SnapshotEntry top = open.reader.resolve(options.path);
  const FileType type = top.record.attributes.type;
  options.tar |= type == FileType::kDirectory;
  if (!options.tar && type != FileType::kRegular) {
    fail(Fault::kUsage, "{} is a {}, which has no contents; --tar archives it", shownPath(options.path),
         kindName(type));
  }
  if (options.target.empty()) {
    if (options.tar && ::isatty(STDOUT_FILENO) != 0)
      fail(Fault::kUsage, "an archive is not for a terminal: redirect it");
    // If it is a pipe, a wider one saves most of the switches between its two ends.
    ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kMiB);
    dumpTo(session, open, top, options, DenseWriter(writeOutput));
  } else {
    OutputFile file(options.target);
    dumpTo(session, open, top, options, [&](uint64_t offset, ByteView bytes) { file.write(offset, bytes); });
    file.finish();
    if (session.json) {
      printJson({{"type", "summary"}, {"format", options.tar ? "tar" : "file"}, {"bytes", file.size()}});
    }
  }
  return warnOfGaps(open.reader, top, options.path);
}

const Command kCommand("dump", "Write a file, or a directory as a tar archive", [](CLI::App& app) -> Action {
  auto options = std::make_shared<DumpOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("PATH", options->path, "Absolute, or from the snapshot's root");
  app.add_flag("--tar", options->tar, "Write an archive even of a single file");
  app.add_option("-t,--target", options->target, "Write to this new file, in place of standard output");
  addWithLost(app, options->with_lost);
  return [options](Session& session) { return dump(session, *options); };
});

}  // namespace
}  // namespace sheaf
