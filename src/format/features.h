#pragma once

// Format 2 grows by features. A repository's config names those that it uses, by what they are needed for, and a
// release that lacks one refuses just that.

#include <array>
#include <set>
#include <string>

namespace sheaf {

// The format of repositories that this release makes, and the newest that it reads.
constexpr uint64_t kRepositoryFormat = 2;

// Each needs the features of those before it too.
enum class Use : uint8_t { kRead, kWrite, kDelete };

struct Features {
  std::set<std::string> to_read;
  std::set<std::string> to_write;
  std::set<std::string> to_delete;  // such as a new kind of reference, which an older prune would not follow
  bool operator==(const Features&) const = default;
};

// An upgrade adds this one last: older releases' prunes are stopped, and the twins that they owed are written.
constexpr const char* kUpgradedFeature = "upgraded";

// What `sheaf set` turns on and off. While one is on, it is needed to write.
constexpr const char* kVaultSetting = "vault";
constexpr const char* kColdSetting = "cold";
constexpr std::array kSettings{kVaultSetting, kColdSetting};

// All others that this release knows. It gives them to each repository that it writes to.
Features ownFeatures();

// Throws Error(kNewer), and names the feature, unless this release may so use a repository that has these.
void requireFeatures(const Features& features, Use use);

}  // namespace sheaf
