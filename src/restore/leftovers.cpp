// The temporary files of tasks that have died. They go with their area, unless the target needs their room before.
//
// Nothing tells a dead task from a slow one. So one that finds its file gone makes it again, and no wait here decides
// more than when that is tried.

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/retry.h"
#include "restore/limbo.h"
#include "restore/staging.h"

namespace sheaf::restoring {
namespace {

constexpr ByteView kClaims = "claims";
constexpr size_t kMostNames = 100'000;
constexpr Duration kPatience = 1s;

// Whatever is looked at here may go at any time, and what cannot be looked at only keeps its room.
void asFarAsItGoes(const std::function<void()>& call) {
  try {
    call();
  } catch (const TargetError&) {  // NOLINT(bugprone-empty-catch): as said above
  }
}

std::vector<Bytes> namesIn(TargetObject* directory) {
  std::vector<Bytes> names;
  if (directory == nullptr || directory->type() != FileType::kDirectory || !directory->mayBeOwn()) return names;
  directory->list([&](ByteView name) {
    names.emplace_back(name);
    return names.size() < kMostNames;
  });
  return names;
}

}  // namespace

Bytes Staging::claim(Area area, const std::vector<Handle>& directories) {
  Bytes name;
  asFarAsItGoes([&] {
    const std::unique_ptr<TargetObject> home = directories.empty() || attempt_.empty() ? nullptr : find(area);
    if (!home) return;
    home->create(kClaims, {.type = FileType::kDirectory, .mode = S_IRWXU}, {});
    const std::unique_ptr<TargetObject> claims = home->lookUp(kClaims);
    name = freshName();
    const Attributes attributes{.type = FileType::kRegular, .mode = S_IRUSR | S_IWUSR};
    const std::unique_ptr<TargetObject> file =
        claims ? claims->create(name, attributes, {claims.get(), name}) : nullptr;
    if (!file) return;
    const Bytes text = encode(directories);
    file->write({{{0, text.size()}}, text}, text.size());
    file->close();
  });
  return name;
}

void Staging::dropClaim(Area area, const Bytes& name) {
  asFarAsItGoes([&] {
    const std::unique_ptr<TargetObject> home = name.empty() ? nullptr : find(area);
    if (const auto claims = home ? home->lookUp(kClaims) : nullptr) claims->remove(name, FileType::kRegular);
  });
}

std::vector<Handle> Staging::claimedIn(TargetObject& area) {
  std::vector<Handle> directories;
  const std::unique_ptr<TargetObject> claims = area.lookUp(kClaims);
  for (const Bytes& name : namesIn(claims.get())) {
    const auto read = [&] {
      const std::unique_ptr<TargetObject> file = directories.size() < kMostNames ? claims->lookUp(name) : nullptr;
      if (!file) return;
      std::ranges::move(decode<std::vector<Handle>>(file->read({0, file->status().size})),
                        std::back_inserter(directories));
    };
    tolerate(Fault::kDamaged, [&] { asFarAsItGoes(read); });
  }
  return directories;
}

std::map<Bytes, Staging::Temporary> Staging::temporaries(Area area, std::vector<Handle> directories) {
  std::map<Bytes, Temporary> found;
  std::map<Bytes, std::pair<Time, Temporary>> newest;  // by the saved file
  const auto add = [&](TargetObject& directory, const Bytes& name, const Attributes& status,
                       const std::optional<Handle>& home) {
    std::pair<Time, Temporary> file{status.ctime, {directory.handle(), name, home}};
    if (const size_t infix = name.find(kFilledInfix); infix != Bytes::npos) {
      if (newest.size() == kMostNames) return;
      const auto [other, is_first] = newest.try_emplace(name.substr(infix), file);
      if (is_first) return;
      if (other->second.first < file.first) std::swap(other->second, file);
    }
    if (found.size() < kMostNames) found.emplace(file.second.name, file.second);
  };
  const auto add_all = [&](TargetObject* directory, const std::optional<Handle>& home = {}) {
    for (const Bytes& name : namesIn(directory)) {
      const std::optional<Attributes> status = directory->statusOf(name);
      if (status && status->type != FileType::kDirectory) add(*directory, name, *status, home);
    }
  };
  asFarAsItGoes([&] {
    const std::unique_ptr<TargetObject> home = attempt_.empty() ? nullptr : find(area);
    if (!home) return;
    std::ranges::move(claimedIn(*home), std::back_inserter(directories));
    add_all(home.get());
    for (const Bytes& name : namesIn(home.get())) {
      asFarAsItGoes([&] {
        const std::unique_ptr<TargetObject> process = name != kClaims ? home->lookUp(name) : nullptr;
        // Up to release 0.6.0 the files lay directly in it.
        add_all(process.get());
        for (const Bytes& slot : namesIn(process.get())) asFarAsItGoes([&] { add_all(process->lookUp(slot).get()); });
      });
    }
  });
  std::set<ObjectId> seen;
  for (const Handle& handle : directories) {
    asFarAsItGoes([&] {
      const auto directory = seen.insert(handle.id).second ? target_.open(handle, FileType::kDirectory) : nullptr;
      if (directory) add_all(directory->lookUp(localName(area.use)).get(), handle);
    });
  }
  return found;
}

bool Staging::makeRoom(Area area, const std::vector<Handle>& directories) {
  const std::map<Bytes, Temporary> before = temporaries(area, directories);
  if (before.empty()) return false;
  // Those who wait must not all come back at once.
  sleepFor(kPatience + Duration(randomNumber() % kPatience.count()));
  const std::map<Bytes, Temporary> after = temporaries(area, directories);
  if (!std::ranges::equal(before | std::views::keys, after | std::views::keys)) return true;
  bool removed = false;
  for (const Temporary& file : after | std::views::values) {
    asFarAsItGoes([&] {
      const std::unique_ptr<TargetObject> directory = target_.open(file.directory, FileType::kDirectory);
      if (const std::optional<LimboName> limbo = directory ? LimboName::named(file.name) : std::nullopt) {
        const auto home = file.home ? target_.open(*file.home, FileType::kDirectory) : nullptr;
        limbo->settle(target_, *directory, file.name, home.get());
        removed = true;
        return;
      }
      const int error = directory ? directory->remove(file.name, FileType::kRegular) : ENOENT;
      removed |= error == 0 || error == ENOENT;
    });
  }
  return removed;
}

}  // namespace sheaf::restoring
