#include "restore/limbo.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <charconv>

#include "base/codec.h"
#include "base/fiber.h"
#include "base/warnings.h"
#include "browse/snapshot_reader.h"
#include "restore/staging.h"

namespace sheaf::restoring {
namespace {

using IfTaken = TargetObject::IfTaken;

// It is followed by four numbers, a sign for whether the name is cut, and the name.
constexpr ByteView kInfix = ".sheaf-was-";
constexpr size_t kDigits = 16;
constexpr size_t kLongestName = 150;

// Between two characters, for a target that takes only UTF-8.
ByteView cutShort(ByteView name) {
  size_t end = std::min(name.size(), kLongestName);
  while (end > 0 && end < name.size() && (static_cast<uint8_t>(name[end]) & 0xc0U) == 0x80U) --end;
  return name.substr(0, end);
}

// A link is in limbo, and the rename has not followed.
bool isSameFile(TargetObject& one, TargetObject& other) {
  return one.hasLastingId() ? one.handle().id == other.handle().id : one.look().isLike(other.look());
}

}  // namespace

LimboName::LimboName(const Destination& place, const TargetObject& file, const LastLook& seen, TargetObject& heir)
    : file_(looksOf(file, seen)),
      heir_(looksOf(heir, heir.look())),
      directory_(place.directory->handle().id),
      is_cut_(place.name.size() > kLongestName),
      name_(cutShort(place.name)) {}

uint64_t LimboName::looksOf(const TargetObject& object, const LastLook& look) {
  const Attributes& is = look.status;
  const Bytes looks = encode(object.hasLastingId() ? object.handle().id : ObjectId{}) + encode(is.mode) +
                      encode(is.uid) + encode(is.gid) + encode(is.size) + encode(is.mtime) + encode(is.xattrs) +
                      encode(look.data_version);
  return XXH3_64bits(looks.data(), looks.size());
}

bool LimboName::mayBeOne(ByteView name) { return name.find(kInfix) != ByteView::npos; }

Bytes LimboName::freshName() const {
  return fmt::format("{}{}{:016x}{:016x}{:016x}{:016x}{}{}", randomName(), kInfix, file_, heir_, directory_.high,
                     directory_.low, is_cut_ ? '+' : '-', name_);
}

std::optional<LimboName> LimboName::named(ByteView name) {
  if (!mayBeOne(name)) return std::nullopt;
  name.remove_prefix(name.find(kInfix) + kInfix.size());
  LimboName limbo;
  for (uint64_t* number : {&limbo.file_, &limbo.heir_, &limbo.directory_.high, &limbo.directory_.low}) {
    if (name.size() <= kDigits) return std::nullopt;
    std::from_chars(name.begin(), name.begin() + kDigits, *number, 16);
    name.remove_prefix(kDigits);
  }
  limbo.is_cut_ = name.front() == '+';
  limbo.name_ = name.substr(1);
  return limbo;
}

bool LimboName::settle(Target& target, TargetObject& staging, ByteView name, TargetObject* home) const {
  std::unique_ptr<TargetObject> found;
  if (home == nullptr) found = target.open({directory_, {}}, FileType::kDirectory);
  if (found && found->handle().id == directory_) home = found.get();
  return settleOne(target, staging, name, home, /*may_go_back=*/!is_cut_);
}

// NOLINTNEXTLINE(misc-no-recursion): once
bool LimboName::settleOne(Target& target, TargetObject& staging, ByteView name, TargetObject* home,
                          bool may_go_back) const {
  // Under the name that a late walker knows, another file could come between the look and the removal.
  const Bytes own = staging.prefixNear({&staging, name}) + freshName();
  bool is_work = false;
  unlessGone([&] {
    requireSuccess(staging.move(name, staging, own, IfTaken::kReplace));
    const std::unique_ptr<TargetObject> found = staging.lookUp(own);
    if (!found) return;
    const uint64_t looks = looksOf(*found, found->look());
    is_work = looks != file_ && looks != heir_;
    if (!is_work) return requireSuccess(staging.remove(own, found->type()));
    if (home == nullptr || !may_go_back || !goBack(target, staging, own, *found, *home))
      goBeside(target, staging, own, home);
  });
  return is_work;
}

// NOLINTNEXTLINE(misc-no-recursion): once
bool LimboName::goBack(Target& target, TargetObject& staging, ByteView name, TargetObject& work,
                       TargetObject& home) const try {
  const std::unique_ptr<TargetObject> holder = home.lookUp(name_);
  if (holder && isSameFile(*holder, work)) return staging.remove(name, work.type()) == 0;
  if (holder && !isHeir(*holder)) return false;
  // The heir may be written just now too.
  const Bytes heirs = freshName();
  if (holder) requireSuccess(home.move(name_, staging, heirs, IfTaken::kReplace));
  const int error = staging.move(name, home, name_, IfTaken::kFail);
  if (holder) settleOne(target, staging, heirs, &home, /*may_go_back=*/false);
  return error == 0;
} catch (const TargetError&) {
  return false;
}

void LimboName::goBeside(Target& target, TargetObject& staging, ByteView name, TargetObject* home) const {
  const Bytes suffix = "sheaf-kept-" + randomName();
  Bytes kept = name_ + '.' + suffix;
  if (home == nullptr || staging.move(name, *home, kept, IfTaken::kFail) != 0) {
    // Only its own directory is known to keep out whoever must not read it.
    const std::unique_ptr<TargetObject> root = target.open(target.root(), FileType::kDirectory);
    requireSuccess(root && staging.lookUp(name) ? 0 : ENOENT);
    const auto closed = root->create(suffix, {.type = FileType::kDirectory, .mode = S_IRWXU}, {});
    requireSuccess(closed && closed->mayBeOwn() ? staging.move(name, *closed, kept, IfTaken::kFail) : EPERM);
    kept = joinPath(suffix, kept);
  } else {
    kept = joinPath(home->handle().hint, kept);
  }
  warnUser("a file was written just as it was replaced, and cannot have its name back. It is kept as " + kept);
}

}  // namespace sheaf::restoring
