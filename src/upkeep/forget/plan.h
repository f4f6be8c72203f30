#pragma once

// What a policy does to one source and to its extracts. It is decided from one listing, and changes nothing, so a dry
// run and a real one have the same plan.

#include "upkeep/forget/forget.h"

namespace sheaf {

// One reading of the list of snapshots.
struct SnapshotList {
  std::vector<SnapshotInfo> heads;  // as Repository::newestFor() gives them
  std::vector<Listed> listing;
  bool is_vault = false;
  KnownDamage damage;
  std::map<std::string, std::vector<SnapshotInfo>> by_source;  // those that can be read, oldest first

  // Empty if there is none, or the source has been removed.
  SnapshotInfo headOf(const std::string& source) const {
    const auto found = std::ranges::find(heads, source, &SnapshotInfo::source);
    return found == heads.end() || found->removed ? SnapshotInfo() : *found;
  }
  std::vector<SnapshotInfo> of(const std::string& source) const {
    return by_source.contains(source) ? by_source.at(source) : std::vector<SnapshotInfo>();
  }
};

// Something that only a person may decide, with --force. Whoever is told of one is told of all that it would answer.
struct Question {
  enum Urgency : uint8_t {
    kLatent,   // it keeps nothing yet
    kOverdue,  // it keeps some snapshots
    kStops,    // it keeps all of its source's
  };
  Urgency urgency = kLatent;
  std::string source;
  const char* reason = "";  // for what it keeps
  std::string asked;
  std::string answered;
  std::string consent;  // if the answer lasts: the start of the key of the empty object that records it
};

}  // namespace sheaf
