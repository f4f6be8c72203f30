#pragma once

// A record of Lustre's log has the place that the server knows, which is not always one that a client sees. Up to
// release 2.15 the parent of a name in a striped directory is the stripe. And an encrypted name is logged encrypted.

#include <map>

#include "source/changes/change_log.h"
#include "source/identity/identity.h"

namespace sheaf::posix {

class LustreNames {
 public:
  // `identity` must open by id. Both must outlive this.
  LustreNames(const Volume& volume, const Identity& identity) : volume_(volume), identity_(identity) {}

  // Gives the changes the places that a client sees. False if one cannot be told. It waits as a fiber.
  bool translate(std::vector<Change>& changes);

 private:
  struct Parent {
    ObjectId id;
    bool encrypted = false;
  };

  Parent describe(const Node& directory) const;
  Parent resolve(ObjectId logged) const;
  void decrypt(ObjectId directory, std::vector<Change>& changes) const;

  const Volume& volume_;
  const Identity& identity_;
  std::map<ObjectId, Parent> parents_;  // by the id that is logged
};

}  // namespace sheaf::posix
