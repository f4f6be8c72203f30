#include "upkeep/superseded.h"

namespace sheaf {

Superseded::Superseded(Repository& repository, const std::string& source)
    : forgotten_(forgottenIds(repository, source)) {
  for (const Listed& listed : parseListing(repository.store(), source)) {
    if (listed.edition() > 0) editions_[{listed.source, listed.id}] = listed.edition();
  }
}

bool Superseded::hasLaterEdition(const SnapshotInfo& info) const {
  const auto listed = editions_.find({info.source, info.id});
  return listed != editions_.end() && listed->second > info.edition;
}

}  // namespace sheaf
