#pragma once

#include "model/attributes.h"
#include "simfs/client/client.h"

namespace sheaf {

// A client, and the translation between simfs's terms and Sheaf's.
class SimfsConnection : public simfs::Client {
 public:
  using Client::Client;

  ObjectId objectId(simfs::Id id) const { return {cluster().filesystem, id}; }
  // An object of another filesystem becomes zero, which no server holds.
  simfs::Id localId(ObjectId id) const { return id.high == cluster().filesystem ? id.low : 0; }
};

inline Outcome outcomeOf(simfs::Errno error) {
  switch (error) {
    case 0:
      return {};
    case ENOENT:
      return {Outcome::kAbsent};
    default:
      return {Outcome::kFailed, error};
  }
}

// Ids are never used again, and an object's own server answers for it.
inline Outcome outcomeById(simfs::Errno error) {
  return error == ENOENT ? Outcome{Outcome::kDeleted} : outcomeOf(error);
}

}  // namespace sheaf
