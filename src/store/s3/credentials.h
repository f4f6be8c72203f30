#pragma once

// What the environment and the AWS configuration files say about an S3 store (docs/storage.md).

#include <map>

#include "base/budget.h"
#include "store/http/message.h"

namespace sheaf {

// The chosen profile, from the `config` and `credentials` files as they are now.
class AwsProfile {
 public:
  // One that is `chosen` for a store comes before the environment, which may be meant for another. Without one, the
  // environment names it. Throws Error(kUsage) if a file does not parse, or neither has a profile that was named.
  explicit AwsProfile(const std::string& chosen = {});

  const std::string& chosen() const { return chosen_; }
  const std::string& name() const { return name_; }
  // Empty if it is not set. What is indented under `s3 =` has keys such as "s3.addressing_style".
  std::string operator[](const std::string& key) const;
  // The first of the environment's `variables` that is set, or the profile's `key`.
  std::string setting(std::initializer_list<const char*> variables, const std::string& key) const;

 private:
  // Whether the file has the profile. `profile_of` says which one a heading begins.
  bool read(const std::string& path, const std::function<std::string(const std::string&)>& profile_of);

  std::string chosen_;
  std::string name_;
  std::map<std::string, std::string> values_;
};

// The keys that sign requests. Temporary ones are renewed before they expire. A metadata service is asked only at
// an address that the user has given.
class AwsKeySource {
 public:
  // Throws Error(kUsage) if nothing says where keys come from.
  explicit AwsKeySource(const AwsProfile& profile);

  // May wait.
  AwsKeys current();
  // After the server has called `refused` expired. False if there are no others to be had.
  bool renew(const AwsKeys& refused);

 private:
  void load();

  std::function<AwsKeys()> fetch_;
  AwsKeys keys_;
  Instant renew_at_;
  Budget loading_{1};
  bool renewing_ = false;
};

}  // namespace sheaf
