#pragma once

// Where files are made before they get their names.
//
// A process whose work was taken over may go on with it at any later time, and no filesystem lets one client evict
// another. So files are made in a staging area, a private directory below the root, and moved from there. Only the
// command makes areas. Once one is cleared, the filesystem itself refuses whatever comes late.
//
// A directory that was there before may lie beyond a border that no file can be moved across. It, and each one below
// it, stages locally, in a subdirectory that counts only while the area of the same use stands.
//
// A new directory of the root is built in the veil, a private directory beside the areas, where files can have their
// names from the start. It is moved to the root once all of them are durable (journal/veiled-trees.md). A restore in
// order does the same below the directories that lead to its paths. Each of those has a stand-in in the veil.

#include <map>

#include "restore/clocks.h"
#include "target/target.h"

namespace sheaf::restoring {

// The areas lie in ROOT/<prefix><16 digits>, and the names of local ones start the same.
constexpr ByteView kStagingPrefix = ".sheaf-";

// The end of a large file's temporary name, before its id.
constexpr ByteView kFilledInfix = ".sheaf-for-";

// The start of a note that is soon removed. These share one directory, so they leave no room taken.
constexpr ByteView kPassingNote = "passing ";

// The name below which the areas of that restore lie.
Bytes topNameOf(ByteView restore);

struct StagingNames {
  std::string restore;  // the same when a restore resumes or starts anew
  std::string attempt;  // new when it starts anew; empty where the root has no room for areas

  // For the directories that the restore makes. It is short, so that it fits into the inode.
  Bytes mark() const { return '1' + restore.substr(restore.size() - std::min<size_t>(restore.size(), 7)); }
};

// What a restore that starts anew must know of the attempts before it. It is part of a name beside the areas.
struct RestoreRecord {
  std::string snapshot;
  uint64_t series = 0;        // of its receipts
  std::optional<Time> since;  // when the first attempt began, by the target's clock
  bool marks = false;         // the directories made since then have kUnfinishedMark
  Bytes holder;               // tells its hold from that of the same command elsewhere
  bool came_later = false;    // the restore began in another directory, which had the target's path then

  bool isRecent(const Attributes& found) const { return since && found.ctime >= *since; }
};

struct Area {
  // Links have their own, since a file must not be made anew once it has further names.
  enum Use : uint8_t { kFiles, kLinks };
  uint32_t pass = 0;
  Use use = kFiles;
  auto operator<=>(const Area&) const = default;
};

inline bool isGone(int error) { return error == ENOENT || error == ESTALE; }
// Runs `call`. False if what it works on has been removed, as another process may do at any time.
bool unlessGone(const std::function<void()>& call);

// Calls throw TargetError.
class Staging {
 public:
  enum class RootTime : uint8_t { kSetLater, kKept };

  Staging(Target& target, const StagingNames& names, RootTime root_time);

  // Makes the areas of so many passes, and returns the owner that the target shows for them. Nothing if this user
  // cannot write to the root. It completes `record`, and leaves it there. `measure` is given a place for that.
  // `note_root` is called before the root gets a ctime that is later than the beginning.
  using MeasureClocks = std::function<Clocks(const Handle& directory, ByteView name, Instant start)>;
  std::optional<uint32_t> make(uint32_t passes, RestoreRecord& record, const MeasureClocks& measure,
                               const std::function<void()>& note_root);
  // In the root, and the start of this restore's names elsewhere.
  const Bytes& topName() const { return top_name_; }
  // Nothing if no attempt has left anything. Of one of release 0.3.0 it tells only the time.
  std::optional<RestoreRecord> earlierRecord();
  // A note is any fact, in bytes. It lasts through all attempts. One that comes after the restore's end is dropped.
  void addNote(ByteView note);
  // Between notes and the changes that they explain, lest a loss of power take only the notes.
  void secureNotes();
  bool hasNote(ByteView note);
  void removeNote(ByteView note);
  // The directory of this attempt's census (census.h), which lasts as the notes do; and those of all attempts.
  std::unique_ptr<TargetObject> makeCensus(Area area, uint32_t bits);
  void forEachCensus(const std::function<void(std::unique_ptr<TargetObject>, uint32_t bits)>& visit);
  void removeCensus();
  // Whether the root's mount is seen to keep a ctime apart from the mtime.
  bool showsCtime();
  // The time by the target's clock, once make() has succeeded.
  Time readClock(const Clocks& clocks);
  // By that of any directory, whose times this moves.
  Time readClockIn(TargetObject& directory, const Clocks& clocks);
  // Once make() has succeeded.
  // `tree` names the snapshot and its edition.
  Handle makeVeil(ByteView tree);
  // By its name, since another attempt's may have taken its place. With `way`, the stand-in for that directory.
  std::unique_ptr<TargetObject> openVeil(ByteView tree, ByteView way = {});
  // It first takes over what one of them has built of that tree in its veil, unless `tree` is empty.
  void removeOtherAttempts(ByteView tree);
  // Only their temporary files, for a target that has no room to begin another.
  void removeAreasOfOtherAttempts();
  // As TargetObject::createBelow() and removeBelow(), for a directory in the veil.
  std::unique_ptr<TargetObject> createVeiled(Area area, const Attributes& attributes, Destination destination);
  void removeVeiled(Area area, const Handle& directory, ByteView name);
  // Removes a whole tree that cannot be moved out, once `rescue` has had it to itself.
  void discardVeiled(TargetObject& veil, ByteView name, const std::function<void(TargetObject&)>& rescue);
  bool isCleared(Area area);
  void requireUncleared(Area area) { requireSuccess(isCleared(area) ? ENOENT : 0); }
  // The same, but a look that has only just been made is not repeated.
  void requireLatelyUncleared(Area area);
  // For Destination::fence. Where the target checks none, this is requireLatelyUncleared().
  ObjectId fence(Area area);
  void clear(Area area);
  // Leaves nothing of this attempt in the root.
  void clearAll();
  void clearAllButRecord();

  // A name that nobody else will use, in a directory that only this user can enter.
  class Slot {
   public:
    Slot(std::shared_ptr<TargetObject> directory, Bytes name, std::vector<std::shared_ptr<TargetObject>>* pool)
        : directory_(std::move(directory)), name_(std::move(name)), pool_(pool) {}
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() {
      if (pool_ != nullptr) pool_->push_back(std::move(directory_));
    }

    TargetObject& directory() const { return *directory_; }
    const Bytes& name() const { return name_; }
    bool isAlone() const { return pool_ != nullptr; }
    // What a failure leaves behind goes with the area.
    void discard() const { directory_->remove(name_, FileType::kRegular); }

   private:
    std::shared_ptr<TargetObject> directory_;
    Bytes name_;
    std::vector<std::shared_ptr<TargetObject>>* pool_;
  };

  // A task says in which directories it is about to stage locally, so that its files are found if it dies there. A
  // claim that cannot be written has an empty name.
  Bytes claim(Area area, const std::vector<Handle>& directories);
  void dropClaim(Area area, const Bytes& name);
  // For a full target. It waits for the tasks that hold temporary files, and removes the files of those that make no
  // progress. False if there were none. `directories` are looked at besides those that are claimed.
  bool makeRoom(Area area, const std::vector<Handle>& directories);

  // What a slot is used for by other tasks, which may come late, must have a name that is never used again.
  enum class Tenure : uint8_t { kThisCall, kLasting };
  // `filled` is the saved file that those tasks will write, if any.
  Slot take(Area area, const Destination& destination, Tenure tenure, ObjectId filled);
  Slot takeIn(std::shared_ptr<TargetObject> local, ObjectId filled) {
    return {std::move(local), freshName(filled), nullptr};
  }
  std::shared_ptr<TargetObject> makeLocal(Area area, TargetObject& directory);
  void removeLocal(Area::Use use, TargetObject& directory);

 private:
  struct OpenArea {
    std::shared_ptr<TargetObject> directory;
    std::unique_ptr<TargetObject> home;                                // of this process
    std::map<Bytes, std::vector<std::shared_ptr<TargetObject>>> idle;  // subdirectories of that, by layout
  };

  Bytes nameOf(Area area) const;
  Bytes localName(Area::Use use) const { return top_name_ + (use == Area::kFiles ? "-here" : "-links"); }
  Bytes freshName(ObjectId filled = {});
  struct Temporary {
    Handle directory;
    Bytes name;
    std::optional<Handle> home;  // if the directory is a local one
  };
  std::vector<Handle> claimedIn(TargetObject& area);
  // By their names. Of a large file's, the newest is in use, and so is left out.
  std::map<Bytes, Temporary> temporaries(Area area, std::vector<Handle> directories);
  std::unique_ptr<TargetObject> openRoot();
  TargetObject& top();
  std::unique_ptr<TargetObject> find(Area area);
  OpenArea& opened(Area area);
  TargetObject& homeIn(OpenArea& area);
  std::unique_ptr<TargetObject> findNotes();
  struct Removal {
    bool has_limbo = false;             // (limbo.h) Elsewhere such a name is a user's.
    TargetObject* home = nullptr;       // of what is in limbo, if the tree is a local staging directory
    TargetObject* outermost = nullptr;  // takes what lies too deep
    int depth = 1;
  };
  // False if it stays, since it holds a name without an object, which only a repair of the filesystem can remove.
  bool removeTree(TargetObject& parent, ByteView name, Removal removal);
  void removeAreas(const std::function<bool(ByteView)>& doomed);
  void restoreTime(TargetObject& root, Time mtime) const;

  Target& target_;
  Bytes top_name_;
  std::string attempt_;
  RootTime root_time_;
  std::string process_ = randomName();
  uint64_t next_name_ = 0;
  std::unique_ptr<TargetObject> top_;
  std::map<Area, OpenArea> open_;
  Budget opening_{1};
  Budget looking_{1};
  Budget securing_{1};
  uint64_t notes_added_ = 0;
  uint64_t notes_secured_ = 0;
  std::map<Area, Instant> believed_until_;
};

}  // namespace sheaf::restoring
