#pragma once

#include "target/posix/mounts.h"

namespace sheaf::posix {

// Others number an object anew whenever the kernel has forgotten it.
inline bool keepsIds(const Traits& traits) { return traits.known && traits.handles != Traits::kOverlay; }

// It blocks. The handle's hint is `path`, which leads to it from the root.
std::unique_ptr<TargetObject> makeObject(TargetMounts& mounts, Node node, Bytes path);
// Of such an object, as it was opened.
const Status& statusWhenOpened(const TargetObject& object);
// One of the two must be open, which keeps its number where ids do not last.
inline bool isSameObject(const Status& one, const Status& other) {
  return one.stx_ino == other.stx_ino && one.stx_dev_major == other.stx_dev_major &&
         one.stx_dev_minor == other.stx_dev_minor;
}

}  // namespace sheaf::posix
