#pragma once

// The filesystem that is restored to. Calls wait as fibers, and many run at once. Any call may be
// repeated after a crash, by any process. Nothing is ever written outside the root.
//
// A process whose work was taken over may go on with it at any later time, and no filesystem lets one
// client evict another. So files are made in a workshop, a private directory below the root, and moved
// from there. Once it is cleared, the filesystem itself refuses whatever comes late (docs/restore.md).

#include <algorithm>
#include <memory>
#include <string>

#include "model/attributes.h"

namespace sheaf {

// What to do where a name is taken. A directory is never replaced, only entered.
enum class Overwrite : uint8_t { kNever, kIfNewer, kIfChanged, kAlways };

struct Rivalry {
  Time saved;  // the two mtimes
  Time found;
  bool alike = false;  // as far as was looked
};
// Whether the rule lets a saved object take the name of one that is no directory.
bool replaces(Overwrite rule, const Rivalry& rivalry);

// Links have their own, since a file must not be made anew once it has further names.
enum class Workshop : uint8_t { kFiles, kLinks };

// A name that is taken and stays gives kExists, unless it is what the call would have made.
// A layout is set before the first byte, then read back; a difference gives kInexact.
class TargetDirectory {
 public:
  virtual ~TargetDirectory() = default;

  // Makes or enters a directory that the restore can write to. Its attributes come last, in finish().
  virtual Outcome makeDirectory(ByteView name, const Attributes& attributes, Handle& made) = 0;
  // Anything but a directory, whole. The name appears only with all contents and attributes.
  virtual Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) = 0;
  // A new regular file of the right size and layout, in the workshop. Target::write() fills it.
  // If the name already is that file, `staged.id` is zero.
  virtual Outcome stage(ByteView name, const Attributes& attributes, Handle& staged) = 0;
  // With a zero `staged.id` it only finds the file that has the name.
  virtual Outcome publish(ByteView name, const Attributes& attributes, const Handle& staged, Handle& made) = 0;
  virtual Outcome link(ByteView name, const Handle& existing, const Attributes& attributes) = 0;
  // Gives this directory its own attributes, once the workshops are cleared. With `only_if_made`, one
  // that no restore made keeps its own, and gives kExists if they differ.
  virtual Outcome finish(const Attributes& attributes, bool only_if_made) = 0;
};

class Target {
 public:
  virtual ~Target() = default;
  virtual Handle root() const = 0;
  // How many calls one process should have in flight.
  virtual size_t width() const = 0;

  // Once, before anything is restored: durably makes the workshops of a new attempt. Nothing else makes
  // one. Returns what TargetOptions::attempt is from now on.
  virtual std::string begin() = 0;
  // Removes those of every attempt but this one.
  virtual void keepOnly(const std::string& attempt) = 0;
  // Whether it is gone.
  virtual bool cleared(Workshop workshop) = 0;
  // Removes it, with all that it holds. kFiles goes first.
  virtual void clear(Workshop workshop) = 0;

  virtual Outcome openDirectory(const Handle& handle, Workshop workshop,
                                std::unique_ptr<TargetDirectory>& directory) = 0;
  // `mtime` is the saved one, which a write that was overtaken by publish() must leave behind.
  virtual Outcome write(const Handle& staged, const Contents& contents, Time mtime) = 0;
  // Makes durable whatever this process has done so far.
  virtual void sync() = 0;
  // How many files so far have their stripes on other servers than the saved ones.
  virtual uint64_t filesPlacedAnew() const = 0;
};

struct TargetOptions {
  std::string location;  // an absolute path, or simfs://host:port/path; made if it is missing
  std::string restore;   // a name for this restore, the same when it resumes or starts anew
  Overwrite overwrite = Overwrite::kNever;
  bool any_servers = false;
  Layout root_layout;   // for the directory, if it is made: its own striping cannot be set later
  std::string attempt;  // from Target::begin(); empty where the root has no room for workshops
};

// A directory that a restore made has this mode until it is finished. It keeps other users out, and
// tells a resumed restore which directories are its own.
constexpr uint32_t kUnfinishedMode = 01700;

// The workshops are `<yardName>/<workshopName>` below the root.
constexpr ByteView kYardPrefix = ".sheaf-";
Bytes yardName(const TargetOptions& options);
Bytes workshopName(const TargetOptions& options, Workshop workshop);
bool isWorkshopOf(const std::string& attempt, ByteView name);
// Whether the yard's coming and going must be hidden from the root's mtime, which finish() will not set.
bool keepsOwnTime(const TargetOptions& options, uint32_t root_mode);

// Whether a root holds nothing but what a new filesystem does, and yards. It takes its first entries.
constexpr size_t kEntriesToTellEmpty = 16;
template <typename Entries>
bool countsAsEmpty(const Entries& entries) {
  return entries.size() < kEntriesToTellEmpty &&
         std::ranges::all_of(
             entries,
             [](const auto& entry) { return entry.name == "lost+found" || entry.name.starts_with(kYardPrefix); });
}

std::unique_ptr<Target> openTarget(const TargetOptions& options);

}  // namespace sheaf
