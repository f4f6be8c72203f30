#pragma once

// Making objects on a mount, with what cannot be given to them later. Calls block, and throw Refusal.

#include "posix/volume.h"
#include "target/target.h"

namespace sheaf::posix {

constexpr int kNewFileFlags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;

// Returns 0 or an errno.
int makeDirectory(const Node& parent, const Volume& volume, const Bytes& name, const Attributes& attributes,
                  const TargetOptions& options);
// What making it could not do.
void completeDirectory(const Node& made, const Attributes& attributes);

// Nobody else can reach a new file yet, and the right mode at once saves a request.
inline mode_t modeToMake(uint32_t saved) { return (saved & ACCESSPERMS) | S_IRUSR | S_IWUSR; }
// Whether such an object has the project of the directory that it was made in, which no call reads or changes.
bool onlyInheritsProject(const Traits& traits, FileType type);

// The default layout that this process has given a directory, for its next file to inherit.
struct DirectoryDefault {
  Layout layout;
  std::optional<bool> passes_on_nothing;
};

struct NewFile {
  Node node;  // a regular one is open for writing
  int layout_error = 0;
  // See Before, in attributes.h.
  bool bare = false;
  std::optional<uint32_t> project;
};

// Makes anything but directories in one directory. The arguments must outlive it.
class FileMaker {
 public:
  // `offered` is null if others may make files in the directory too.
  FileMaker(const Node& directory, const Volume& volume, const TargetOptions& options, DirectoryDefault* offered)
      : directory_(directory), volume_(volume), options_(options), offered_(offered) {}

  // The node is empty if the name is taken.
  NewFile make(const Bytes& name, const Attributes& attributes) const;

 private:
  bool offerDefault(const Layout& saved) const;
  bool passesOnNothing() const;
  Layout layoutOf(const Node& file) const;
  bool makeInProject(const Bytes& name, const Attributes& attributes) const;

  const Node& directory_;
  const Volume& volume_;
  const TargetOptions& options_;
  DirectoryDefault* offered_;
};

}  // namespace sheaf::posix
