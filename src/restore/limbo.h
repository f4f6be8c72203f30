#pragma once

// No rename has a condition, so a file may be written in the instant before it loses its name. It therefore goes into
// *limbo*: to a staging directory, under a name that says how it looked and where it belongs. Nobody removes such a
// name without comparing its file, so no kill and no later attempt can lose that write.

#include "target/target.h"

namespace sheaf::restoring {

// Calls throw TargetError.
class LimboName {
 public:
  // For a file that is about to give way to `heir`. Either may come to have this name.
  LimboName(const Destination& place, const TargetObject& file, const LastLook& seen, TargetObject& heir);
  // Nothing if that name of a staging directory is another kind.
  static std::optional<LimboName> named(ByteView name);
  static bool mayBeOne(ByteView name);

  // Another one each time.
  Bytes freshName() const;
  bool isHeir(TargetObject& found) const { return looksOf(found, found.look()) == heir_; }

  // Removes it if it is either of the two, as that was. Anything else is somebody's work. That gets its name back
  // unless this holds other work, and then goes beside it. Returns whether it was work. `home` is the directory that
  // it came from, or null to look for that.
  bool settle(Target& target, TargetObject& staging, ByteView name, TargetObject* home) const;

 private:
  LimboName() = default;
  static uint64_t looksOf(const TargetObject& object, const LastLook& look);
  bool settleOne(Target& target, TargetObject& staging, ByteView name, TargetObject* home, bool may_go_back) const;
  bool goBack(Target& target, TargetObject& staging, ByteView name, TargetObject& work, TargetObject& home) const;
  void goBeside(Target& target, TargetObject& staging, ByteView name, TargetObject* home) const;

  uint64_t file_ = 0;
  uint64_t heir_ = 0;
  ObjectId directory_;
  bool is_cut_ = false;  // `name_` is only the start of a long one
  Bytes name_;
};

}  // namespace sheaf::restoring
