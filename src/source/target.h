#pragma once

// The filesystem that is restored to. Calls wait as fibers, and many run at once. Any call may be
// repeated after a crash, by any process. Nothing is ever written outside the root.

#include <memory>
#include <string>

#include "source/attributes.h"

namespace sheaf {

// What to do where a name is taken. A directory is never replaced, only entered.
enum class Overwrite : uint8_t { kNever, kIfNewer, kIfChanged, kAlways };

// A name that is taken and stays gives kExists, unless it is what the call would have made.
// A layout is set before the first byte, then read back; a difference gives kInexact.
class TargetDirectory {
 public:
  virtual ~TargetDirectory() = default;

  // Makes or enters a directory that the restore can write to. Its attributes come last, in finish().
  virtual Outcome makeDirectory(ByteView name, const Attributes& attributes, Handle& made) = 0;
  // Anything but a directory, whole. The name appears only with all contents and attributes.
  virtual Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) = 0;
  // An empty regular file of the right size and layout, under a temporary name that depends on
  // `name` and the restore alone. Target::write() fills it, and publish() or discard() ends it.
  // A repeated call keeps what was written. If the name already is that file, `staged.id` is zero.
  virtual Outcome stage(ByteView name, const Attributes& attributes, Handle& staged) = 0;
  virtual Outcome publish(ByteView name, const Attributes& attributes, Handle& made) = 0;
  virtual void discard(ByteView name) = 0;
  virtual Outcome link(ByteView name, const Handle& existing, const Attributes& attributes) = 0;
  // Gives this directory its own attributes, once nothing more will be made in it. With
  // `only_if_made`, one that no restore made keeps its own, and gives kExists if they differ.
  virtual Outcome finish(const Attributes& attributes, bool only_if_made) = 0;
};

class Target {
 public:
  virtual ~Target() = default;
  virtual Handle root() const = 0;
  // How many calls one process should have in flight.
  virtual size_t width() const = 0;

  virtual Outcome openDirectory(const Handle& handle, std::unique_ptr<TargetDirectory>& directory) = 0;
  virtual Outcome write(const Handle& staged, const Contents& contents) = 0;
  // Makes durable whatever this process has done so far.
  virtual void sync() = 0;
  // How many files so far have their stripes on other servers than the saved ones.
  virtual uint64_t filesPlacedAnew() const = 0;
};

struct TargetOptions {
  std::string location;  // an absolute path, or simfs://host:port/path; made if it is missing
  std::string restore;   // a name for this restore, the same when it resumes
  Overwrite overwrite = Overwrite::kNever;
  bool any_servers = false;
  Layout root_layout;  // for the directory, if it is made: its own striping cannot be set later
};

std::unique_ptr<Target> openTarget(const TargetOptions& options);

}  // namespace sheaf
