#include <fcntl.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/error.h"
#include "browse/file_parts.h"
#include "browse/file_reader.h"
#include "browse/skipped.h"
#include "browse/tar.h"
#include "cli/output/browsing.h"
#include "repository/contents.h"
#include "store/unserved.h"
#include "target/posix/path.h"
#include "upkeep/check/damage_met.h"

namespace sheaf {
namespace {

struct DumpOptions {
  SnapshotChoice snapshot;
  std::string path;
  std::string target;
  bool tar = false;
  bool with_lost = false;
};

// A new file that gets its name only once it is whole.
class OutputFile {
 public:
  explicit OutputFile(const std::string& typed) : shown_(shownPath(typed)) {
    posix::FollowedPath way = posix::followPath(typed);
    if (way.missing.size() != 1) failSystem("cannot create " + shown_, way.missing.empty() ? EEXIST : ENOENT);
    directory_ = std::move(way.reached);
    name_ = way.missing.front();
    file_ = Descriptor(::openat(directory_.fd(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
    if (file_) return;
    // Where a file cannot be without a name, a kill leaves this one behind.
    temporary_ = ".sheaf-" + randomName();
    file_ = Descriptor(::openat(directory_.fd(), temporary_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600));
    if (!file_) failSystem("cannot create " + shown_);
  }
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile() {
    if (!temporary_.empty()) ::unlinkat(directory_.fd(), temporary_.c_str(), 0);
  }

  void write(uint64_t offset, ByteView bytes) {
    size_ = offset + bytes.size();
    while (!bytes.empty()) {
      const ssize_t written =
          ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(size_ - bytes.size()));
      if (written < 0) failSystem("cannot write " + shown_);
      bytes.remove_prefix(written);
    }
  }
  uint64_t size() const { return size_; }

  void finish() const {
    if (::ftruncate(file_.get(), static_cast<off_t>(size_)) != 0 || ::fsync(file_.get()) != 0) {
      failSystem("cannot write " + shown_);
    }
    const std::string self = fmt::format("/proc/self/fd/{}", file_.get());
    if (::linkat(AT_FDCWD, self.c_str(), directory_.fd(), name_.c_str(), AT_SYMLINK_FOLLOW) == 0) return;
    // Some filesystems have no links.
    if (errno == EEXIST || ::renameat(directory_.fd(), temporary_.c_str(), directory_.fd(), name_.c_str()) != 0) {
      failSystem("cannot create " + shown_);
    }
  }

 private:
  std::string shown_;
  posix::Node directory_;
  Bytes name_;
  Bytes temporary_;
  Descriptor file_;
  uint64_t size_ = 0;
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
    top.isDirectory() ? damage.addUntraced() : damage.add(open.reader, [&] { return options.path; });
    damage.tell(session.repository());
    throw;
  }
}

bool differsFromSource(const SkippedName& skipped) {
  const Lack lack = lackOf(skipped.note);
  return skipped.leaves_gap || skipped.kept == "old" || lack.leaves_tree_stale || lack.copy != Lack::kFaithful;
}

// As a restore would remark on them.
Exit warnOfGaps(SnapshotReader& snapshot, const SnapshotEntry& top, const Bytes& path) {
  constexpr uint64_t kShown = 20;
  const size_t slash = path.rfind('/');
  const Place place{snapshot.resolve(slash == path.npos ? "" : path.substr(0, slash)).id, path.substr(slash + 1)};
  const bool pending = isPending(snapshot, top.id, place) || staleNoteAbove(snapshot, place.parent);
  if (pending) warn("this is what was last saved: the backup did not get there. `sheaf explain` tells why");
  if (!top.isDirectory()) {
    const std::optional<SkippedName> note = firstNoteOn(snapshot, top.id, {});
    const bool differs = note && differsFromSource(*note);
    if (differs && !pending) {
      warn(fmt::format("this is {}: the file {}", top.record.old ? "an earlier version" : "not as it was in the source",
                       note->meaning));
    }
    return pending || differs ? Exit::kPartial : Exit::kComplete;
  }
  uint64_t gaps = 0;
  forEachSkipped(snapshot, [&](const SkippedName& skipped) {
    if (differsFromSource(skipped) && pathWithin(skipped.path, path) && ++gaps <= kShown) {
      warn(fmt::format("{} is not in the archive, or not as it is in the source: it {}", shownPath(skipped.path),
                       skipped.meaning));
    }
    return true;
  });
  if (gaps > kShown) warn(fmt::format("{} more: `sheaf skipped` lists them", gaps - kShown));
  const bool unproved = snapshot.snapshot().info.unproved > 0;
  if (unproved) warn("files that moved during the backup may be missing from the archive (the snapshot is unproved)");
  return gaps == 0 && !pending && !unproved ? Exit::kComplete : Exit::kPartial;
}

Exit dump(Session& session, DumpOptions options) {
  if (session.json && options.target.empty()) fail(Fault::kUsage, "with --json, give --target for the bytes");
  const ChosenPath chosen = options.snapshot.find(session, options.path);
  options.path = chosen.path;
  OpenSnapshot open(session.repository(), chosen.snapshot, options.with_lost);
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
