#pragma once

// Where files are made before they get their names (target/target.h). Calls block, throw Refusal, and
// may come from any thread.

#include <fmt/core.h>

#include <atomic>

#include "posix/volume.h"
#include "target/target.h"

namespace sheaf::posix {

class Workshops {
 public:
  // The arguments must outlive it. `width`: how many threads may make files at once.
  Workshops(const TargetOptions& options, const Node& root, const Traits& traits, size_t width);

  // A directory to make things in, which only this user can enter.
  struct Bench {
    Node node;
    Bytes path;  // from the root
  };

  void make() const;
  void keepOnly(const std::string& attempt) const;
  void clear(Workshop workshop) const;
  bool cleared(Workshop workshop) const;
  void refuseIfCleared(Workshop workshop) const;

  // One of this process's own: making a file locks its directory.
  std::shared_ptr<const Bench> bench(Workshop workshop);
  // A bench inside `directory`. One that was there before the restore may be on another mount, or under
  // another quota or key than the root, and then no file can be moved to it from a workshop.
  std::shared_ptr<const Bench> annex(Workshop workshop, const Node& directory, ByteView path) const;
  void removeAnnex(Workshop workshop, const Node& directory) const;
  void removeAnnexes(const Node& directory) const;
  // Likewise, of the directory that holds `path`.
  void removeAnnexBeside(Workshop workshop, ByteView path) const;

  // One that nobody else will use.
  Bytes freshName() { return fmt::format("{}-{}", process_, next_name_++); }

 private:
  Bytes pathOf(Workshop workshop) const { return joinPath(yard_, workshopName(options_, workshop)); }
  Bytes annexName(Workshop workshop) const { return yard_ + (workshop == Workshop::kFiles ? "-here" : "-links"); }
  Node openOwn(const Node& parent, ByteView path) const;
  void removeEmptyYard() const;
  template <typename Change>
  void changeRoot(const Change& change) const;

  const TargetOptions& options_;
  const Node& root_;
  const Traits& traits_;
  size_t width_;
  Bytes yard_;
  std::string process_;
  std::atomic<uint64_t> next_name_ = 0;
  std::mutex mutex_;
  std::map<Bytes, std::shared_ptr<const Bench>> benches_;
  uint64_t turn_ = 0;
};

}  // namespace sheaf::posix
