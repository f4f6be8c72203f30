#pragma once

// The rules about private bytes compare rights, and give a directory only such as it has had (docs/churn.md).

#include <set>

#include "catalog/view.h"

namespace sheaf {

// Whether `one` may let in somebody whom `other` does not. An NFSv4 ACL that only restates the mode changes nothing.
bool admitsMore(const Attributes& one, const Attributes& other);
// Whether `one` lets in all whom `other` does, and more.
bool isWider(const Attributes& one, const Attributes& other);
// With the owner, mode and ACL of another reading of the same directory.
ObjectRecord withRightsOf(ObjectRecord directory, const Attributes& reading);

// A directory and those above it, as the catalog has them.
class WayRights {
 public:
  WayRights(CatalogView& catalog, ObjectId directory);

  const std::set<ObjectId>& directories() const { return directories_; }
  // Whether a directory with these rights may shut out somebody who gets along this way.
  bool isWiderThan(const Attributes& other) const;

 private:
  std::set<ObjectId> directories_;
  std::vector<Attributes> rights_;
};

}  // namespace sheaf
