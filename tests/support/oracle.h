#pragma once

#include "exclude/exclude.h"
#include "format/catalog.h"
#include "repository/repository.h"
#include "support/memory_filesystem.h"

namespace sheaf {

// A snapshot's tables, read whole.
struct SnapshotRows {
  struct LostFile {
    Bytes night;
    std::set<Bytes> paths;      // below that
    std::set<ObjectId> was_in;  // the originals of the directories on those
    Contents contents;
    bool operator==(const LostFile&) const = default;
  };

  // Throws if `~lost` is no tree.
  SnapshotRows(Repository& repository, const SnapshotInfo& info);
  SnapshotRows(Repository& repository, Snapshot snapshot);
  // The object at a path from the root, or zero.
  ObjectId at(const std::vector<Bytes>& path) const;
  std::set<Bytes> pathsOf(ObjectId id) const;
  // The directories on all its paths, but for the root.
  std::set<ObjectId> above(ObjectId id) const;
  ObjectId originalOf(ObjectId id) const { return originals.contains(id) ? originals.at(id) : id; }
  // The contents, with those in `~lost`.
  std::map<ObjectId, Contents> copies() const;
  std::set<Bytes> lostPaths() const;

  ObjectId root;
  Time started;
  std::map<Place, NameRow> names;  // without the stubs
  std::set<Place> stubs;
  std::map<ObjectId, ObjectRecord> records;
  std::map<ObjectId, std::set<Place>> backlinks;
  std::map<ObjectId, Contents> contents;
  std::map<ObjectId, std::vector<ContentRef>> pieces;  // where those are stored
  std::vector<Note> notes;
  std::set<ObjectId> with_rows;  // every id that a key of the names or objects starts with
  std::set<ObjectId> with_unused_chunks;
  std::map<ObjectId, LostFile> lost;       // none of the above has these
  std::map<ObjectId, ObjectId> originals;  // of the ids that only `~lost` has
};

// Describes an entry with an owner, a mode or an ACL that it never had. Empty if there is none.
std::string findInventedRights(const MemoryFilesystem& filesystem, const SnapshotRows& rows);
// Describes a saved version that others can read, though the filesystem never let them. Empty if there is none.
std::string findShownSecret(const MemoryFilesystem& filesystem, const SnapshotRows& rows);
// The files of which a user in support/readers.h may read a version that the source always kept from that user.
std::vector<ObjectId> secretsShown(const MemoryFilesystem& filesystem, const SnapshotRows& rows);

// Watches a filesystem through one run, and then checks the snapshot against the promises. Make it
// before the run opens. A filesystem has one at a time.
class Oracle {
 public:
  explicit Oracle(MemoryFilesystem& filesystem, const std::vector<std::string>& excludes = {});
  Oracle(const Oracle&) = delete;
  Oracle& operator=(const Oracle&) = delete;
  ~Oracle();

  // The first broken promise, or an empty string. A partial snapshot may lack things and hold stale
  // ones, so the caller must know whether to accept that verdict. If nothing changed during the run,
  // a complete one must equal the filesystem.
  std::string check(Repository& repository, const SnapshotInfo& info) const;

  uint64_t changes() const { return changes_; }
  bool stayedInside(ObjectId id) const { return always_.contains(id); }

 private:
  struct Revisions {
    uint64_t version = 0;
    uint32_t gid = 0;
    Time mtime;
  };

  void observe(const Change& change);
  void forgetLeavers(ObjectId moved);
  // By the rules, or by a cache tag.
  bool excluded(const Bytes& state, const Place& place, bool directory) const;
  // The exclude rules' state in a directory, if the root reaches it and the rules let it in.
  std::optional<Bytes> stateOf(ObjectId directory) const;
  std::set<Place> placesInside(ObjectId id) const;
  void noteIfGuarded(ObjectId id, const MemoryFilesystem::Object& file);
  std::string checkLinks(const SnapshotRows& rows, ObjectId id) const;
  std::string checkNames(const SnapshotRows& rows) const;
  std::string checkObject(const SnapshotRows& rows, ObjectId id, bool complete, bool opens_by_id) const;
  std::string checkSecrets(const SnapshotRows& rows) const;
  std::string checkEqual(const SnapshotRows& rows) const;

  MemoryFilesystem& filesystem_;
  ExcludeRules rules_;
  Time began_;
  uint64_t changes_ = 0;
  uint64_t failures_before_ = filesystem_.failures;
  size_t tags_closed_before_ = filesystem_.tags_closed.size();
  // What was inside at every moment, each with those of its names that were.
  std::map<ObjectId, std::set<Place>> always_;
  // The same, with the present name of each link that was inside at every moment, renamed or not.
  std::map<ObjectId, std::set<Place>> lasting_;
  std::set<std::pair<Place, ObjectId>> had_;       // names at any moment, anywhere
  std::set<std::pair<Place, ObjectId>> replaced_;  // those that a rename gave to another
  std::set<ObjectId> touched_;
  std::set<ObjectId> carried_;                              // that have lost a name, or lay below what has
  std::set<Place> filled_;                                  // names inside that have held a file at every moment
  std::map<ObjectId, std::set<std::set<Place>>> together_;  // the names of each moment at which it had several
  // Of each version that was written after the cuts, by a new handle: the closed directories that were above it.
  std::map<std::pair<ObjectId, uint64_t>, std::set<ObjectId>> guards_;
  std::map<std::pair<ObjectId, uint64_t>, std::set<ObjectId>> old_homes_;  // the directories that had held it by then
  std::map<ObjectId, Revisions> oldest_;
  std::map<ObjectId, Revisions> newest_;
};

}  // namespace sheaf
