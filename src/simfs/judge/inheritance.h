#pragma once

// What cannot be read may be given the copy that its path had in the snapshot before: a file, or all that lay in a
// directory. No history is true of such an entry, so it is compared with that snapshot.

#include <map>
#include <set>

#include "simfs/judge/trial.h"

namespace sheaf::simfs {

class Inheritance {
 public:
  // Answers for the names of `objects`. It lists both snapshots, and holds the names of their directories.
  Inheritance(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts,
              const std::vector<Listed>& objects);

  // Whether the path could not be read, and the snapshot before had this object there, or the one that it stands for.
  bool hasName(const Listed& object, const Place& place) const;
  // Whether one of its paths could not be read, and the snapshot before had these attributes and contents there.
  bool hasCopy(const Listed& object) const;
  // Whether a stand-in has the name.
  bool isStoodIn(const Place& place) const { return stood_in_.contains(place); }

 private:
  // Nothing if the root does not reach it.
  std::optional<std::vector<Place>> wayUp(Place place) const;
  std::optional<Place> formerPlace(const Place& place) const;
  const Listed* formerAt(const Place& place) const;

  const Trial& trial_;
  ObjectId root_;
  std::map<ObjectId, Place> directories_;
  std::set<Place> stood_in_;
  std::set<ObjectId> former_ids_;
  std::map<Place, ObjectId> former_directories_;
  std::map<Place, std::optional<Listed>> former_entries_;
};

}  // namespace sheaf::simfs
