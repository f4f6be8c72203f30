#pragma once

// What the commands that read a snapshot share.

#include "browse/lost.h"
#include "browse/parallel_scan.h"
#include "cli/arguments/snapshot_choice.h"
#include "cli/command.h"
#include "cli/output/output.h"

namespace sheaf {

struct OpenSnapshot {
  OpenSnapshot(Repository& repository, const SnapshotInfo& info, bool with_lost = false)
      : store(copy.over(repository.store())),
        cache(*store, repository.sealer()),
        reader(cache, loadTree(repository, info, with_lost)) {
    copy.add(reader.snapshot());
  }

  Origin origin(Session& session) { return {session.access(), copy}; }

  LocalCopy copy;
  std::unique_ptr<Store> store;
  SegmentCache cache;
  SnapshotReader reader;
};

// Writes all of it to standard output, in one piece among threads.
void writeOutput(ByteView bytes);

struct EntryStyle {
  bool detailed = false;
  bool zero = false;
  bool json = false;

  bool needsRecords() const { return detailed || json; }
};

void addWithLost(CLI::App& app, bool& with_lost);
// -l and -0.
void addEntryStyle(CLI::App& app, EntryStyle& style);
// Appends the entry's line.
void formatEntry(const EntryStyle& style, const Bytes& path, const SnapshotEntry& entry, Bytes& out);

// Gathers one thread's lines into large writes. Call flush() at the end.
class LinePrinter {
 public:
  void print(ByteView line, char end = '\n');
  void print(const Json& line) { print(ByteView(line.dump(-1, ' ', false, Json::error_handler_t::replace))); }
  void print(const std::string& line, char end = '\n') { print(ByteView(line), end); }
  void print(const EntryStyle& style, const Bytes& path, const SnapshotEntry& entry);
  void flush();

 private:
  Bytes held_;
};

// "file", "directory", "symlink", "fifo", "socket", "character" or "block".
std::string_view kindName(FileType type);
// "-rw-r--r--  1000  1000  4096 2026-01-31T12:00:00Z"
std::string formatDetails(const Attributes& attributes);
// For people: quoted where need be, and "." for the root.
std::string shownPath(ByteView path);

}  // namespace sheaf
