#include "backup/run/way_rights.h"

#include <algorithm>

#include "target/xattrs.h"

namespace sheaf {

bool admitsMore(const Attributes& one, const Attributes& other) {
  return !admitsNoMore(withTellingAcls(one), withTellingAcls(other));
}

bool isWider(const Attributes& one, const Attributes& other) {
  return admitsMore(one, other) && !admitsMore(other, one);
}

ObjectRecord withRightsOf(ObjectRecord directory, const Attributes& reading) {
  Attributes& own = directory.attributes;
  std::tie(own.uid, own.gid, own.mode) = std::tie(reading.uid, reading.gid, reading.mode);
  std::erase_if(own.xattrs, isAccessAcl);
  std::ranges::copy(aclsOf(reading), std::back_inserter(own.xattrs));
  std::ranges::sort(own.xattrs);
  return directory;
}

WayRights::WayRights(CatalogView& catalog, ObjectId directory) : directories_{directory} {
  for (const Place& place : catalog.wayUp(directory).value_or(std::vector<Place>{})) directories_.insert(place.parent);
  for (const ObjectId id : directories_) {
    if (std::optional<ObjectRecord> record = catalog.record(id)) rights_.push_back(std::move(record->attributes));
  }
}

bool WayRights::isWiderThan(const Attributes& other) const {
  return other.type == FileType::kDirectory && !isOpenToAll(withTellingAcls(other)) &&
         std::ranges::all_of(rights_, [&](const Attributes& own) { return admitsMore(own, other); });
}

}  // namespace sheaf
