#include <fcntl.h>
#include <unistd.h>

#include <clocale>

#include "base/descriptor.h"
#include "base/error.h"
#include "browse/file_reader.h"
#include "browse/tar.h"
#include "cli/browsing.h"

namespace sheaf {
namespace {

struct DumpOptions {
  SnapshotChoice snapshot;
  std::string path;
  std::string target;
  bool tar = false;
};

void dumpFile(SnapshotReader& snapshot, ContentReader& contents, const SnapshotEntry& file, const Write& write) {
  DenseWriter dense(write);
  streamFile(snapshot, contents, file.id, file.record, std::ref(dense));
  dense(file.record.attributes.size, {});
}

void dumpTo(Session& session, OpenSnapshot& open, const SnapshotEntry& top, const DumpOptions& options,
            const Write& write) {
  ContentReader contents(session.repository().store(), session.repository().sealer());
  if (top.record.old) warn("this is an earlier version: the snapshot's run could not read the file");
  if (!options.tar) return dumpFile(open.reader, contents, top, write);
  // libarchive takes names to be in the locale's encoding, and the format wants UTF-8.
  std::setlocale(LC_CTYPE, "C.UTF-8");
  Readers readers{open.reader, contents};
  writeTar(open.origin(session), readers, normalPath(options.path), write,
           [](const Bytes& path) { warn(shownPath(path) + " is left out: an archive cannot hold a socket"); });
}

// A file that was cut short does not stay.
uint64_t dumpToFile(const std::string& target, const std::function<void(const Write&)>& dump) {
  const Descriptor file(::open(target.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) failSystem("cannot create " + shownPath(target));
  uint64_t size = 0;
  try {
    dump([&](ByteView bytes) {
      for (size += bytes.size(); !bytes.empty();) {
        const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
        if (written < 0) failSystem("cannot write " + shownPath(target));
        bytes.remove_prefix(written);
      }
    });
    if (::fsync(file.get()) != 0) failSystem("cannot write " + shownPath(target));
  } catch (...) {
    ::unlink(target.c_str());
    throw;
  }
  return size;
}

Exit dump(Session& session, DumpOptions options) {
  if (session.json && options.target.empty()) fail(Fault::kUsage, "with --json, give --target for the bytes");
  OpenSnapshot open(session.repository(), options.snapshot.find(session));
  const SnapshotEntry top = open.reader.resolve(options.path);
  const FileType type = top.record.attributes.type;
  options.tar |= type == FileType::kDirectory;
  if (!options.tar && type != FileType::kRegular) {
    fail(Fault::kUsage, "{} is a {}, which has no contents; --tar archives it", shownPath(options.path),
         kindName(type));
  }
  const auto dump_with = [&](const Write& write) { dumpTo(session, open, top, options, write); };
  if (options.target.empty()) {
    if (options.tar && ::isatty(STDOUT_FILENO) != 0)
      fail(Fault::kUsage, "an archive is not for a terminal: redirect it");
    // If it is a pipe, a wider one saves most of the switches between its two ends.
    ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kMiB);
    dump_with(writeOutput);
    return Exit::kComplete;
  }
  const uint64_t size = dumpToFile(options.target, dump_with);
  if (session.json) printJson({{"type", "summary"}, {"format", options.tar ? "tar" : "file"}, {"bytes", size}});
  return Exit::kComplete;
}

const Command kCommand("dump", "Write a file, or a directory as a tar archive", [](CLI::App& app) -> Action {
  auto options = std::make_shared<DumpOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("PATH", options->path, "Relative to the snapshot's root");
  app.add_flag("--tar", options->tar, "Write an archive even of a single file");
  app.add_option("-t,--target", options->target, "Write to this new file, in place of standard output");
  return [options](Session& session) { return dump(session, *options); };
});

}  // namespace
}  // namespace sheaf
