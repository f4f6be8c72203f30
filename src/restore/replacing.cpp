#include "restore/replacing.h"

#include "restore/limbo.h"

namespace sheaf::restoring {
namespace {

using IfTaken = TargetObject::IfTaken;

// As little as can be should lie between this and the rename: no look after that shows a write which hides its mtime.
int takeName(Context& context, OpenDirectory& directory, const Holder& old, absl::FunctionRef<int()> call) {
  if (!old.goes_as_original) return call();
  return context.originals.unlink(directory.directory(), old.name, old.object, old.seen.status, call);
}

class Replacement {
 public:
  Replacement(Context& context, OpenDirectory& directory, const Holder& old, const Heir& heir)
      : context_(context), directory_(directory), old_(old), heir_(heir) {}

  int run() {
    if (context_.isVeiled(directory_.directory())) return rename(old_.seen);
    const int error = staging_.mayExchange() ? exchange() : ENOTSUP;
    if (error != ENOTSUP) return error;
    return takeName(context_, directory_, old_, [&] {
      if (old_.seen.status.type != FileType::kRegular) return rename(old_.seen);
      return context_.originals.linkIntoLimbo(directory_.directory(), old_.name, old_.object, old_.seen.status,
                                              [&] { return link(); });
    });
  }

 private:
  int rename(const LastLook& seen) {
    return staging_.moveOver(heir_.temporary, directory_.object(), old_.name, old_.object, seen);
  }

  // The heir goes into limbo first, so that the exchange leaves the old file there.
  int exchange() {
    const LimboName limbo(directory_.destination(old_.name), old_.object, old_.seen, heir_.object);
    const Bytes name = staging_.prefixNear(directory_.destination(old_.name)) + limbo.freshName();
    const auto exchange = [&](ByteView from) {
      try {
        return takeName(context_, directory_, old_, [&] {
          return staging_.exchangeFor(from, directory_.object(), old_.name, old_.object, old_.seen);
        });
      } catch (const TargetError& failure) {
        return failure.error;  // the heir must get its temporary name back
      }
    };
    if (const int refusal = staging_.move(heir_.temporary, staging_, name, IfTaken::kReplace))
      return refusal == ENOENT ? ENOENT : exchange(heir_.temporary);
    const int error = exchange(name);
    const std::unique_ptr<TargetObject> left = error != 0 ? staging_.lookUp(name) : nullptr;
    if (!left) return error;
    // It may have been in sight for a moment. What is written to a link stays under its other names.
    if (limbo.isHeir(*left) || (left->handle().id == heir_.object.handle().id && left->status().links > 1)) {
      staging_.move(name, staging_, heir_.temporary, IfTaken::kReplace);
    } else {
      limbo.settle(context_.target, staging_, name, &directory_.object());
    }
    return error;
  }

  int link() {
    const LimboName limbo(directory_.destination(old_.name), old_.object, old_.seen, heir_.object);
    const Bytes name = limbo.freshName();
    if (staging_.link(old_.object, name) != 0) return ENOTSUP;
    const LastLook linked = old_.object.look();
    const int error = linked.isLike(old_.seen) ? rename(linked) : EEXIST;
    if (error == EEXIST) staging_.remove(name, FileType::kRegular);
    return error == EEXIST || limbo.settle(context_.target, staging_, name, &directory_.object()) ? EEXIST : error;
  }

  Context& context_;
  OpenDirectory& directory_;
  const Holder& old_;
  const Heir& heir_;
  TargetObject& staging_ = heir_.staging;
};

}  // namespace

int replaceUnlessWritten(Context& context, OpenDirectory& directory, const Holder& old, const Heir& heir) {
  return Replacement(context, directory, old, heir).run();
}

// Removing it could come late, and hit the directory that has taken its name. A move onto a file cannot.
int removeUnlessWritten(Context& context, OpenDirectory& directory, const Holder& old) {
  const Staging::Slot slot = directory.stage(old.name);
  TargetObject& staging = slot.directory();
  const Destination place = directory.destination(old.name);
  const std::unique_ptr<TargetObject> blank = staging.create(slot.name(), {.type = FileType::kRegular}, place);
  requireSuccess(blank ? 0 : EEXIST);
  blank->close();
  const LimboName limbo(place, old.object, old.seen, *blank);
  const Bytes name = staging.prefixNear(place) + limbo.freshName();
  if (staging.move(slot.name(), staging, name, IfTaken::kReplace) == ENOENT) return ENOENT;
  int error = takeName(context, directory, old, [&] {
    directory.requireReplaceable();
    return directory.object().holdsAnother(old.name, old.object, old.seen)
               ? ENOENT
               : directory.object().move(old.name, staging, name, IfTaken::kReplace);
  });
  if (error != 0) staging.remove(name, FileType::kRegular);
  if (error == 0 && limbo.settle(context.target, staging, name, &directory.object())) error = ENOENT;
  // Only a mounted target has such borders, and there removing a file leaves a directory alone.
  if (error == EXDEV) return directory.object().remove(old.name, FileType::kRegular);
  if (error != ENOENT && error != ENOTDIR && error != EEXIST) requireSuccess(error);
  return error;
}

}  // namespace sheaf::restoring
