#pragma once

// One entry of a directory, from its listing to its rows.

#include "backup/walk/walk.h"

namespace sheaf {

class EntryVisit {
 public:
  // `stored` is the record of `entry.guess()` if that has been looked up, and empty if there is none.
  EntryVisit(Walk& walk, Directory& directory, const Node& parent, const Entry& entry,
             const std::optional<Bytes>& stored, Step& step);

  // Returns the bytes of rows and contents that it cost. `ahead` stands for the first try at a capture.
  size_t run(EntryCapture* ahead = nullptr);

 private:
  size_t takeForWalk();
  size_t takeForPass();
  // Each is true if it has dealt with the entry.
  bool identify();
  bool leaveOut(FileType type, ObjectId id);
  bool isUnchanged();
  bool capture();
  bool dealWithFailure();

  void recall(ObjectId id);
  void name(const NameRow& row);
  void nameKnown(FileType type);
  Node node() const;
  size_t takeCaptured();

  Walk& walk_;
  Directory& directory_;
  const Node& parent_;
  const Entry& entry_;
  const std::optional<Bytes>& stored_;
  Step& step_;
  Place place_;
  ObjectId id_;
  FileType type_;
  std::optional<Previous> previous_;
  EntryCapture* ahead_ = nullptr;
  Capture capture_;
  Outcome outcome_;
};

}  // namespace sheaf
