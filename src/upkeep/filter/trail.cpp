#include "upkeep/filter/trail.h"

#include "format/tagged.h"
#include "repository/sealed_object.h"
#include "upkeep/filter/tasks.h"

namespace sheaf {

template <>
struct tagged::Schema<filter::Trail> {
  static void fields(const auto& visit) {
    visit(optional(1), &filter::Trail::filesystems);
    visit(optional(2), &filter::Trail::ids);
    visit(optional(3), &filter::Trail::contents);
    visit(optional(4), &filter::Trail::until);
  }
};

namespace filter {
namespace {

void store(Tools& tools, const Trail& trail) {
  putSealed(tools.repository.store(), tools.repository.sealer(), tools.state.own_trail + randomName(), trail);
}

void storeIds(Tools& tools, const Task& task, Step& step) {
  std::map<SnapshotSet, Trail> trails;
  tools.visitObjects(kMet, task, step, [&](ObjectId id, MarkCursor& met, VersionCursor& /*objects*/) {
    SnapshotSet chosen;
    for (const auto& [key, snapshots] : met.takeObject()) chosen.add(snapshots);
    chosen = tools.kinOf(id, chosen) & tools.whereLasting(id);
    if (!chosen.empty() && id != kLostId && !isInLost(id)) trails[chosen].ids.push_back(idKey(id));
  });
  for (auto& [snapshots, trail] : trails) {
    std::set<Bytes> labels;
    for (const size_t place : snapshots.places()) labels.insert(tools.state.snapshots[place].label);
    trail.filesystems.assign(labels.begin(), labels.end());
    for (const Subject& subject : tools.state.snapshots) trail.until = std::max(trail.until, subject.info.started);
    store(tools, trail);
  }
}

void storeContents(Tools& tools, const Task& task, Step& step) {
  const Trail trail{.contents = someKeys(tools, kContents, task, step)};
  if (!trail.contents.empty()) store(tools, trail);
}

// A file that only later snapshots have was saved anew after the erasure, and may be another user's by now.
void follow(Tools& tools, const std::string& key, Step& step) {
  const auto trail = getSealed<Trail>(tools.repository.store(), tools.repository.sealer(), key);
  SnapshotSet snapshots;
  SnapshotSet earlier;
  for (size_t place = 0; place < tools.state.snapshots.size(); ++place) {
    const Subject& subject = tools.state.snapshots[place];
    if (std::ranges::count(trail.filesystems, subject.label) > 0) snapshots.add(place);
    if (subject.info.started <= trail.until) earlier.add(place);
  }
  for (const Bytes& each : trail.ids) {
    if (each.size() != kIdBytes) Decoder::malformed();
    const ObjectId id = keyId(each);
    const SnapshotSet kin = tools.kinOf(id, snapshots & tools.whereLasting(id));
    VersionCursor objects = tools.history().objects().scan(prefixRange(idKey(id)));
    const auto isEarlier = [&](const auto& version) { return version.second.meets(kin & earlier); };
    if (std::ranges::any_of(ObjectVersions(objects, id).records, isEarlier)) mark(step, kMet, recordKey(id), kin);
  }
  for (const Bytes& content : trail.contents) step.put(kContents, content, {});
}

}  // namespace

void Trail::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Trail::decodeFrom(Decoder& in) { tagged::get(in, *this); }

void addTrails(TaskKinds& kinds, Tools& tools) {
  kinds.add(kStoreIds, std::bind_front(storeIds, std::ref(tools)));
  kinds.add(kStoreContents, std::bind_front(storeContents, std::ref(tools)));
  kinds.add(kFollowTrail, tools, follow);
}

}  // namespace filter
}  // namespace sheaf
