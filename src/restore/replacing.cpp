#include "restore/replacing.h"

namespace sheaf::restoring {
namespace {

// No name can be given to a file that has lost its last, so it is copied.
void putBack(Context& context, OpenDirectory& directory, ByteView name, TargetObject& replaced) {
  const Attributes attributes = replaced.attributes();
  const Staging::Slot slot = directory.stage(name, Staging::Tenure::kLasting);
  const std::unique_ptr<TargetObject> copy =
      slot.directory().create(slot.name(), attributes, directory.destination(name));
  requireSuccess(copy ? 0 : EEXIST);
  for (uint64_t at = replaced.nextData(0); at < attributes.size; at = replaced.nextData(at + kMiB)) {
    const Span span{at, std::min<uint64_t>(kMiB, attributes.size - at)};
    copy->write({{span}, replaced.read(span)}, 0);
  }
  copy->write({}, attributes.size);
  copy->setAttributes(attributes);
  copy->close();
  context.target.sync();
  requireSuccess(slot.directory().move(slot.name(), directory.object(), name, TargetObject::IfTaken::kReplace));
}

}  // namespace

int replaceUnlessWritten(Context& context, OpenDirectory& directory, ByteView name, TargetObject& holder,
                         const LastLook& seen, TargetObject& staging, ByteView temporary) {
  const bool is_open = seen.status.type == FileType::kRegular && holder.keepBeyondItsName();
  const int error = staging.moveOver(temporary, directory.object(), name, holder, seen);
  bool was_written = false;
  if (error == 0 && is_open) unlessGone([&] { was_written = !holder.look().isLike(seen); });
  if (!was_written) return error;
  putBack(context, directory, name, holder);
  return EEXIST;
}

}  // namespace sheaf::restoring
