#pragma once

// Passwords. Each has an object under "keys/" that holds the master key, sealed under that password.
//
// Commands take no lock. Each chooses what it will remove, then adds a key, and only then removes. So nobody has chosen
// the key that was added last, and one is left whatever commands run side by side, and wherever they are killed.

#include "crypto/password.h"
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
std::string addKey(Store& store, const RepositoryAccess& access, ByteView password, const PasswordCost& cost = {});
// Like the one in repository.h, with a first key of that cost.
RepositoryAccess initRepository(const std::string& location, const std::string& ledger, bool encrypt, ByteView password,
                                const PasswordCost& cost);
// Oldest first. One that is damaged has only its id.
std::vector<KeyInfo> listPasswordKeys(Store& store);
// A key is removed with its old versions, and the user is warned if one may be left.
//
// Returns its id. Refuses the only key of the password in use, whose keys are `in_use`. It adds a spare key for that
// password, which stays only if another command has removed the first meanwhile.
std::string removeKeyByPrefix(Store& store, const std::string& prefix, std::vector<std::string> in_use);
// Those that are no longer listed, but whose passwords still open an old version, as far as the store shows that.
std::set<std::string> keysInOldVersions(Store& store);
// Finishes what earlier commands have left, since they were cut short or lacked the rights, or a lock was in the way.
void purgeRemovedKeys(Store& store);
// To change a password: choose its keys, then add their successor, then remove each.
std::vector<std::string> keysToReplace(Store& store, const std::string& repository_id, ByteView password);
void removeReplacedKey(Store& store, const std::string& id, const std::string& successor);

// The master key. Throws if the password opens no key, and tells a damaged key from a wrong password.
MasterKey openKey(Store& store, const std::string& repository_id, ByteView password);
// The ids of all that it opens.
std::vector<std::string> keysOpenedBy(Store& store, const std::string& repository_id, ByteView password);

// Whether a command has begun to add or remove the key, and has not ended. Only then may it lack its twin.
bool isKeyChanging(Store& store, const std::string& id);
void endKeyChange(Store& store, const std::string& id);

}  // namespace sheaf
