#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "posix/volume.h"
#include "source/changes/change_log.h"

namespace sheaf::posix {

// Watches the whole filesystem of `root`. Empty, with errno set, if it can't.
Descriptor watchFilesystem(const Node& root);
// Whether watchFilesystem() would work, at a fraction of its cost.
bool canWatchFilesystem(const Node& root);

// Turns the events of watchFilesystem() into changes. The kernel leaves two things to be inferred:
// whether a name was created or linked, and what a rename replaced.
class EventTranslator {
 public:
  // What one read(2) should have room for.
  static constexpr size_t kReadBytes = 256 * kKiB;
  // The kernel ends a read only at the end of its queue, or at an event that does not fit.
  static bool hasEmptiedQueue(size_t bytes_read) { return bytes_read < kReadBytes / 2; }

  EventTranslator(const Node& root, const Volume& volume) : root_(root), volume_(volume) {}

  // `events` is what one read(2) gave. False if the kernel has dropped events, or they cannot be told apart
  // with bounded work.
  bool translate(ByteView events, Time time, std::vector<Change>& changes);

 private:
  struct Event {
    uint64_t mask = 0;
    int32_t thread = 0;
    ObjectId id;
    ByteView handle;  // its struct file_handle
    std::optional<Place> place, from, to;
  };
  // A rename is three events of one thread: itself, the victim's link count if any, and the renamed object's own.
  struct Rename {
    ObjectId moved;
    Place to;
    ObjectId victim;
    bool may_lack_own = false;  // that event may have been merged into an earlier one
  };
  // A directory with events in the queue. The kernel merges a thread's later ones into those, a victim's too.
  struct Queued {
    std::set<int32_t> threads;
    std::set<Place> places;  // that it has come to
    Bytes handle;
  };
  // The indexes only narrow a search, and may hold more than `directories` bears out.
  struct Queue {
    std::map<ObjectId, Queued> directories;
    std::map<Place, std::set<ObjectId>> by_place;
    std::map<int32_t, std::set<ObjectId>> placeless_by_thread;
  };

  Event parse(ByteView records) const;
  void findVictim(const Event& event, Time time, std::vector<Change>& changes);
  // False if the rename may have replaced a directory, and there is no telling.
  bool findMergedVictim(const Event& event, Time time, std::vector<Change>& changes);
  // False also once this read has used up its probes.
  bool isSurelyAlive(Bytes handle);
  void rememberLinked(ObjectId id);

  const Node& root_;
  const Volume& volume_;
  Queue queue_;
  size_t probes_left_ = 0;
  std::unordered_map<int32_t, Rename> renames_;
  // The files whose link counts changed lately, in two generations.
  std::unordered_set<uint64_t> linked_[2];
};

}  // namespace sheaf::posix
