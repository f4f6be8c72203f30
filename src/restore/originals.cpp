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

Bytes noteOnPlace(const TargetObject& parent, ByteView name, const TargetObject& directory) {
  return "place of " + encode(directory.handle().id) + encode(parent.handle().id) + Bytes(name);
}

}  // namespace

bool Originals::isLater(Time time) const {
  const Time now{wallClock().seconds + parameters_.clock_ahead};
  return parameters_.began && hasChangedSince(*parameters_.began, time, now);
}

void Originals::addNote(Bytes note) {
  if (!parameters_.staging.attempt.empty()) return staging_.addNote(note);
  unwritten_.insert(std::move(note));
}

bool Originals::has(TargetObject& object, const Attributes& status) {
  return isUnchanged(status) || hasNote(noteOn(object, object.attributes()));
}

bool Originals::mayHaveCome(TargetObject& parent, ByteView name, const TargetObject& directory,
                            const Attributes& status) {
  if (isUnchanged(status)) return false;
  const Attributes above = parent.status();
  return isLater(above.mtime) && above.mtime <= above.ctime && !hasNote(noteOnPlace(parent, name, directory));
}

void Originals::notePlace(const TargetObject& parent, ByteView name, const TargetObject& directory) {
  addNote(noteOnPlace(parent, name, directory));
}

void Originals::note(const TargetObject& object, const Attributes& attributes) { addNote(noteOn(object, attributes)); }

void Originals::noteBeforeUnlinking(TargetObject& file, const Attributes& status) {
  if (status.links < 2 || status.type == FileType::kDirectory) return;
  // It may have changed just now.
  if (const Attributes attributes = file.attributes(); isUnchanged(attributes)) note(file, attributes);
}

}  // namespace sheaf::restoring
