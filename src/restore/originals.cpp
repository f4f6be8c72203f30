#include "restore/originals.h"

#include "base/codec.h"
#include "base/fiber.h"

namespace sheaf::restoring {
namespace {

Bytes noteOn(const TargetObject& object, const Attributes& is) {
  const Bytes rights = encode(is.mode) + encode(is.uid) + encode(is.gid) + encode(is.project) + encode(is.xattrs);
  // How a directory that is taken over will look must be known beforehand, and only its mode is.
  if (is.type == FileType::kDirectory) return encode(object.handle().id) + (hasUnfinishedMode(is) ? "" : rights);
  return encode(object.hasLastingId() ? object.handle().id : ObjectId{}) + rights + encode(is.size) + encode(is.mtime);
}

}  // namespace

bool Originals::isUnchanged(const Attributes& status) const {
  const Time now{wallClock().seconds + parameters_.clock_ahead};
  return !parameters_.began || !hasChangedSince(*parameters_.began, status.ctime, now);
}

bool Originals::has(TargetObject& object, const Attributes& status) {
  if (isUnchanged(status)) return true;
  const Bytes note = noteOn(object, object.attributes());
  return unwritten_.contains(note) || staging_.hasNote(note);
}

void Originals::note(const TargetObject& object, const Attributes& attributes) {
  if (!parameters_.staging.attempt.empty()) return staging_.addNote(noteOn(object, attributes));
  unwritten_.insert(noteOn(object, attributes));
}

void Originals::noteBeforeUnlinking(TargetObject& file, const Attributes& status) {
  if (status.links < 2 || status.type == FileType::kDirectory) return;
  // It may have changed just now.
  if (const Attributes attributes = file.attributes(); isUnchanged(attributes)) note(file, attributes);
}

}  // namespace sheaf::restoring
