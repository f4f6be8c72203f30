#include "upkeep/filter/namesakes.h"

namespace sheaf::filter {
namespace {

// From this size on, the backups of every release share the contents.
constexpr size_t kLeastSharedBytes = 2 * kKiB;

}  // namespace

ObjectVersions Namesakes::versionsOf(ObjectId id) {
  VersionCursor objects = tools_.history().objects().scan(prefixRange(idKey(id)));
  return {objects, id};
}

std::set<ObjectId> Namesakes::at(const Versions<Bytes>& backlinks) {
  std::set<ObjectId> ids;
  for (const auto& [backlink, snapshots] : backlinks) {
    const ObjectKey place = parseObjectKey(backlink);
    for (const ObjectId directory : directories_.at(place.parent)) {
      const Bytes key = nameKey(directory, place.name);
      for (VersionCursor rows = tools_.history().names().scan({key, key + '\0'}); rows.row(); rows.next()) {
        if (const NameRow entry = decodeName(rows.row()->value); !entry.excluded) ids.insert(entry.id);
      }
    }
  }
  return ids;
}

// With all above it, those first. Over several snapshots, a directory may lie above itself.
void Namesakes::learnDirectory(ObjectId directory) {
  if (directories_.empty()) {
    std::set<ObjectId> roots;
    for (const Subject& subject : tools_.state.snapshots) roots.insert(subject.root);
    for (const ObjectId root : roots) directories_[root] = roots;
  }
  if (directories_.contains(directory)) return;
  for (std::vector way{directory}; !way.empty(); yieldIfBusy()) {
    std::set<ObjectId>& namesakes = directories_[way.back()];
    namesakes.insert(way.back());
    const Versions<Bytes> backlinks = versionsOf(way.back()).backlinks;
    const auto unknown = std::ranges::find_if(
        backlinks, [&](const auto& each) { return !directories_.contains(parseObjectKey(each.first).parent); });
    if (unknown != backlinks.end()) {
      way.push_back(parseObjectKey(unknown->first).parent);
      continue;
    }
    namesakes.merge(at(backlinks));
    way.pop_back();
  }
}

bool Namesakes::areAlike(const ObjectRecord& one, const ObjectRecord& other) {
  const auto looks = [](const ObjectRecord& record) {
    return std::tie(record.data, record.attributes.uid, record.attributes.size, record.content.size, record.spans);
  };
  if (looks(one) != looks(other)) return false;
  if (!one.digest.empty() && !other.digest.empty()) return one.digest == other.digest;
  // What cannot be compared may be the same.
  bool are_equal = true;
  damageIn([&] {
    const Buffer bytes = tools_.contents().read(one.content);
    are_equal = ByteView(bytes) == ByteView(tools_.contents().read(other.content));
  });
  return are_equal;
}

std::vector<ContentRef> Namesakes::contentsLike(ObjectId id, const ObjectRecord& record) {
  std::vector<ContentRef> contents;
  if (record.content.size == 0 || record.content.size >= kLeastSharedBytes) return contents;
  std::set seen{id};
  for (std::vector<Versions<Bytes>> open{versionsOf(id).backlinks}; !open.empty(); yieldIfBusy()) {
    const Versions<Bytes> backlinks = std::move(open.back());
    open.pop_back();
    for (const auto& [key, snapshots] : backlinks) learnDirectory(parseObjectKey(key).parent);
    for (const ObjectId namesake : at(backlinks)) {
      if (!seen.insert(namesake).second) continue;
      ObjectVersions other = versionsOf(namesake);
      std::erase_if(other.records, [&](const auto& version) { return !areAlike(record, version.first); });
      for (const auto& [version, snapshots] : other.records) contents.push_back(version.content);
      if (!other.records.empty()) open.push_back(std::move(other.backlinks));
    }
  }
  return contents;
}

}  // namespace sheaf::filter
