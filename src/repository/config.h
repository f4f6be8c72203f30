#pragma once

// The object "config": the only one that is not sealed, and that is ever replaced with other bytes.

#include "format/features.h"
#include "store/store.h"

namespace sheaf {

struct Config {
  uint64_t format = kRepositoryFormat;
  std::string id;
  bool encrypted = true;
  Bytes secret;  // the master key, if nothing is encrypted
  Features features;
  bool operator==(const Config&) const = default;
};

// Throws Error(kDamaged), or kNewer if this release cannot read the repository.
Config parseConfig(ByteView text);
// Likewise. Nothing if there is none.
std::optional<Config> readConfig(Store& store);
// Whether it is new, or its upgrade has ended. Until then, nothing is written that an older release would misread.
bool isUpgraded(Store& store);
// Of a new repository. False, and nothing is written, if there is one.
bool createConfig(Store& store, const Config& config);
// One of kSettings.
bool isSet(Store& store, const std::string& setting);
// For an upgrade, or a setting.
void writeConfig(Store& store, const Config& config);

}  // namespace sheaf
