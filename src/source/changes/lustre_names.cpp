#include "source/changes/lustre_names.h"

#include <algorithm>
#include <set>
#include <span>
#include <system_error>

#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "posix/lustre_directories.h"

namespace sheaf::posix {
namespace {

constexpr size_t kAtOnce = 32;
constexpr size_t kMostRemembered = 65536;
// A rename can come between asking for a path and following it.
constexpr int kPathTries = 3;

// A server that does not answer is waited for. Any other failure is a gap.
bool succeeds(Outcome outcome) {
  const int error = outcome.error;
  if (error == EIO || error == ESHUTDOWN || error == ENOTCONN || error == ETIMEDOUT) {
    fail(Fault::kUnavailable, "cannot look at a directory that Lustre's change log names: {}",
         std::generic_category().message(error));
  }
  return outcome.ok();
}

}  // namespace

LustreNames::Parent LustreNames::describe(const Node& directory) const {
  const Status status = directory.status(AT_STATX_DONT_SYNC);
  FileHandle unused;
  return {volume_.identify(directory, status, unused), (status.stx_attributes & STATX_ATTR_ENCRYPTED) != 0};
}

// One that is gone, or lies outside the mount, stays as it is.
LustreNames::Parent LustreNames::resolve(ObjectId logged) const {
  const Node opened = identity_.openDetached(logged, O_PATH);
  if (opened && !lustre::isStripe(opened)) return describe(opened);
  const Node top = checked(Node(::open(volume_.mount().point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY));
  for (int tries = 0; tries < kPathTries; ++tries) {
    const std::optional<Bytes> path = lustre::pathOf(top, logged);
    if (!path) return {logged};
    const Node directory = top.openBeneath(*path, O_PATH | O_DIRECTORY);
    if (!directory) continue;
    const Parent parent = describe(directory);
    if (parent.id == logged || std::ranges::count(lustre::stripesOf(directory), logged) != 0) return parent;
  }
  refuseErrno(ESTALE);
}

// What took a name there gets those that a listing shows for it now. If it has none, a later record tells where it
// went. What lost a name has its old ones looked up in any case.
void LustreNames::decrypt(ObjectId directory, std::vector<Change>& changes) const {
  std::map<uint64_t, std::vector<Bytes>> names;
  for (const Change& change : changes) {
    if (change.to && change.to->parent == directory) names[identity_.numberOf(change.id)];
  }
  const Node opened = identity_.openDetached(directory, O_PATH);
  if (!opened && (errno == ESTALE || errno == ENOENT)) return;
  if (!opened) refuseErrno();
  listAll(opened, [&](DirectoryEntry& entry) {
    if (const auto wanted = names.find(entry.number); wanted != names.end())
      wanted->second.push_back(std::move(entry.name));
    return true;
  });
  std::vector<Change> translated;
  for (Change& change : changes) {
    const bool arrives = change.to && change.to->parent == directory;
    const std::vector<Bytes>* shown = arrives ? &names[identity_.numberOf(change.id)] : nullptr;
    // Most encrypted directories have plain names.
    if (shown != nullptr && !shown->empty() && std::ranges::count(*shown, change.to->name) == 0) {
      for (const Bytes& link : std::span(*shown).subspan(1)) {
        translated.push_back({.id = change.id, .to = Place{directory, link}, .time = change.time});
      }
      change.to->name = shown->front();
    }
    translated.push_back(std::move(change));
  }
  changes = std::move(translated);
}

bool LustreNames::translate(std::vector<Change>& changes) {
  std::map<ObjectId, Parent> parents;
  std::vector<ObjectId> unknown;
  for (const Change& change : changes) {
    for (const std::optional<Place>* place : {&change.from, &change.to}) {
      if (!*place || !parents.try_emplace((*place)->parent).second) continue;
      const auto known = parents_.find((*place)->parent);
      if (known == parents_.end()) {
        unknown.push_back((*place)->parent);
      } else {
        parents[known->first] = known->second;
      }
    }
  }
  bool told = true;
  parallelFor(unknown.size(), kAtOnce, [&](size_t i) {
    Parent& parent = parents.at(unknown[i]);
    if (!succeeds(Dispatcher::runOnPool([&] { parent = resolve(unknown[i]); }))) told = false;
  });
  if (!told) return false;
  if (parents_.size() > kMostRemembered) parents_.clear();
  parents_.insert(parents.begin(), parents.end());

  std::set<ObjectId> encrypted;
  for (Change& change : changes) {
    if (change.from) change.from->parent = parents.at(change.from->parent).id;
    if (!change.to) continue;
    const Parent& parent = parents.at(change.to->parent);
    change.to->parent = parent.id;
    if (parent.encrypted) encrypted.insert(parent.id);
  }
  return std::ranges::all_of(encrypted, [&](ObjectId directory) {
    return succeeds(Dispatcher::runOnPool([&] { decrypt(directory, changes); }));
  });
}

}  // namespace sheaf::posix
