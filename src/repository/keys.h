#pragma once

// Passwords. Each has an object under "keys/" that holds the master key, sealed under that password.

#include "repository/repository.h"

namespace sheaf {

struct KeyInfo {
  std::string id;
  Time created;
  std::string host;
  bool damaged = false;
  bool weak = false;  // a guess at its password costs less than with a new key
};

// Throws Error(kDamaged) unless the bytes of a key's object fit their checksum.
void requireSoundKey(ByteView bytes);
// Returns the new key's id. Refuses an empty password.
std::string addKey(Store& store, const RepositoryAccess& access, ByteView password);
// Oldest first. One that is damaged has only its id.
std::vector<KeyInfo> listPasswordKeys(Store& store);
// With its old versions. It warns if one may be left.
void removeKey(Store& store, const std::string& id);
// Returns its id. Refuses the only key of the password in use, whose keys are `in_use`.
std::string removeKeyByPrefix(Store& store, const std::string& prefix, const std::vector<std::string>& in_use);
// Once the key `successor` is listed, removes all others that the password opens, and returns their ids.
std::vector<std::string> removeReplacedKeys(Store& store, const std::string& repository_id, ByteView password,
                                            const std::string& successor);

// The master key. Throws if the password opens no key, and tells a damaged key from a wrong password.
MasterKey openKey(Store& store, const std::string& repository_id, ByteView password);
// The ids of all that it opens.
std::vector<std::string> keysOpenedBy(Store& store, const std::string& repository_id, ByteView password);

}  // namespace sheaf
