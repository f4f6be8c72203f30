#include "restore/scope.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "base/codec.h"
#include "base/retry.h"
#include "browse/projects.h"
#include "format/lost.h"
#include "model/project_id.h"
#include "target/xattrs.h"

namespace sheaf {

Bytes RestoreWishes::fingerprint() const {
  constexpr size_t kFields = 7;
  return encode(kFields) + encode(top) + encode(only_file) + encode(excludes) + encode(suffix) + encode(users.ids) +
         encode(groups.ids) + encode(order) +
         (projects.empty() && !with_lost ? "" : encode(projects) + encode(with_lost));
}

RestorePlaces findPlaces(SnapshotReader& snapshot, const RestoreWishes& wishes, const std::vector<Bytes>& spared) {
  RestorePlaces places{wishes.top.empty() ? snapshot.root() : snapshot.resolve(wishes.top).id};
  places.saved_less = ::strverscmp(snapshot.snapshot().facts.release.c_str(), "0.7") < 0;
  for (const Bytes& path : wishes.order) {
    RestorePlaces::Ordered& ordered = places.order.emplace_back();
    ordered.place = snapshot.resolve(joinPath(wishes.top, path)).place;
    for (size_t slash = path.find('/'); slash != Bytes::npos; slash = path.find('/', slash + 1)) {
      ordered.above.push_back(snapshot.resolve(joinPath(wishes.top, path.substr(0, slash))).id);
    }
  }
  for (const Bytes& path : spared) {
    // What cannot be read is not restored either.
    tolerate(Fault::kDamaged, [&] {
      if (const auto entry = snapshot.find(joinPath(wishes.top, path))) places.spared.push_back(entry->place);
    });
  }
  return places;
}

bool liesInProvedProjects(SnapshotReader& snapshot, ByteView top,
                          const std::function<void(const std::function<void(ByteView)>&)>& for_each_path) {
  std::optional<bool> all;
  const auto ask = [&](ByteView path) {
    // What `~lost` adds to a selection takes nothing from it.
    if (snapshot.record(kLostId) && pathWithin(path, snapshot.pathOf(kLostId))) return;
    all = all.value_or(true) && isProvedAt(snapshot, joinPath(top, path));
  };
  const bool is_known = tolerate(Fault::kDamaged, [&] {
    if (snapshot.snapshot().info.verdict != Verdict::kComplete) for_each_path(ask);
    if (!all) ask("");
  });
  return is_known && *all;
}

namespace restoring {
Scope::Scope(const RestoreWishes& wishes, const RestorePlaces& places, bool layouts, size_t wave)
    : wishes_(wishes), top_(places.top), layouts_(layouts), saved_less_(places.saved_less), excludes_(wishes.excludes) {
  for (const auto& [place, above] : std::span(places.order).first(wave)) {
    handed_over_.insert(nameKey(place.parent, place.name));
    passed_.insert(above.begin(), above.end());
  }
  for (size_t i = 0; i < places.order.size(); ++i) {
    size_t slash = 0;
    for (const ObjectId above : places.order[i].above)
      ways_.emplace(above, wishes.order[i].substr(0, slash = wishes.order[i].find('/', slash + 1)));
  }
  for (const Place& place : places.spared) spared_.insert(nameKey(place.parent, place.name));
}

Attributes Scope::wanted(Attributes saved) const {
  if (saved_less_ && isSpecial(saved.type) && saved.project == 0) saved.project = kUnknownProject;
  if (!layouts_) dropLayout(saved);
  applyIdMaps(wishes_.users, wishes_.groups, saved);
  return saved;
}

const Bytes* Scope::wayTo(ObjectId directory) const {
  const auto found = ways_.find(directory);
  return found == ways_.end() ? nullptr : &found->second;
}

Bytes Scope::otherName(const Place& place) const {
  const auto& only = wishes_.only_file;
  return only && place.parent == top_ && place.name == only->from ? only->to : Bytes();
}

Bytes Scope::topState() const {
  Bytes state = excludes_.rootState();
  for (const ByteView name : splitPath(wishes_.top)) state = excludes_.descend(state, name);
  return state;
}

bool Scope::leavesOut(ByteView state, ByteView key, FileType type) const {
  return handed_over_.contains(key) ||
         (!excludes_.empty() && excludes_.match(state, key.substr(kIdBytes), type == FileType::kDirectory));
}

}  // namespace restoring
}  // namespace sheaf
