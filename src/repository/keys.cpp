#include "repository/keys.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/fiber.h"
#include "base/process.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "format/v1.h"
#include "repository/config.h"
#include "repository/reserve.h"
#include "repository/sealed_object.h"
#include "store/listing_lag.h"

namespace sheaf {
namespace {

constexpr size_t kSaltBytes = 16;
// Not all, so that a search of a bucket's versions for a removed key finds only the key.
constexpr size_t kDigitsInMarker = 12;
// Each one that is tried costs a quarter of a second.
constexpr size_t kMostKeys = 64;

using KeyFile = v1::Key;

uint64_t checksumOf(KeyFile file) {
  file.checksum.reset();
  const Bytes bytes = encode(file);
  return XXH3_64bits(bytes.data(), bytes.size());
}

MasterKey keyOf(const KeyFile& file, ByteView password) {
  return keyFromPassword(password, file.salt, {file.cost.n, file.cost.r, file.cost.p});
}

Bytes contextOf(const std::string& repository_id) { return "master key " + repository_id; }

// Nothing if it is damaged, or has just been removed.
template <typename Read>
auto ifSound(Read&& read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
    return std::nullopt;
  }
}

// The config has told the format, so a key that cannot be decoded is damaged, whatever it claims to be.
std::optional<KeyFile> parseKey(ByteView bytes) {
  try {
    return decode<KeyFile>(bytes);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Nothing if it has just been removed. If neither it nor its twin is sound, whatever can be decoded of them.
std::optional<KeyFile> readKey(Store& store, const std::string& key) {
  std::optional<KeyFile> file;
  const auto parse = [&](ByteView bytes) {
    if (std::optional<KeyFile> parsed = parseKey(bytes)) file = std::move(parsed);
    requireSoundKey(bytes);
  };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { readEither(store, key, parse); }); });
  return file;
}

// Also one whose checksum is wrong, since the damage may have spared what matters.
std::optional<Bytes> tryKey(Store& store, const std::string& key, const std::string& repository_id, ByteView password) {
  const std::optional<KeyFile> file = readKey(store, key);
  if (!file) return std::nullopt;
  return ifSound([&] { return Sealer(keyOf(*file, password)).open(contextOf(repository_id), file->sealed_secret); });
}

// It is there while the key is on its way in or out.
std::string markerOf(const std::string& id) { return stored::kMarkers.key("key-" + id.substr(0, kDigitsInMarker)); }

// Returns its id.
std::string storeKey(Store& store, const KeyFile& file) {
  std::string id = randomName();
  try {
    store.put(markerOf(id), {});
    store.put(stored::kKeys.key(id), encode(file));
    // Release 0.2.0 would remove the key and leave its twin.
    if (readConfig(store).value_or(Config{}).format != 1) store.put(twinKey(stored::kKeys.key(id)), encode(file));
    endKeyChange(store, id);
  } catch (const Error& error) {
    fail(error.fault(), "{}. Key {} may have been stored all the same: see `sheaf key list`", error.what(), id);
  }
  return id;
}

void removeKey(Store& store, const std::string& id) {
  bool gone = true;
  tolerate(Fault::kNoSpace, [&] { tolerate(Fault::kDenied, [&] { store.put(markerOf(id), {}); }); });
  // The twin twice, since a repair may write it again.
  for (const std::string& key :
       {twinKey(stored::kKeys.key(id)), stored::kKeys.key(id), twinKey(stored::kKeys.key(id))}) {
    if (store.purge(key)) continue;
    store.remove({key});
    gone = false;
  }
  endKeyChange(store, id);
  if (gone) return;
  warnUser(
      fmt::format("the bucket may keep an old version of {}{} and of its twin, which its password still opens: it is "
                  "locked, or these "
                  "credentials may not list or delete versions. Delete that version, or treat the password as still "
                  "valid",
                  stored::kKeys.folder(), id));
}

// Those of which the store may keep an old version. Nothing if it does not show them.
std::optional<std::set<std::string>> idsOfRemovedKeys(Store& store) {
  std::set<std::string> ids;
  for (const std::string& folder : {stored::kKeys.folder(), twinKey(stored::kKeys.folder())}) {
    const std::optional<std::vector<std::string>> keys = store.listRemoved(folder);
    if (!keys) return std::nullopt;
    for (const std::string& key : *keys) ids.insert(key.substr(folder.size()));
  }
  // One that has lost only half of its pair is still in use.
  const auto exists = [&](const std::string& key) { return tolerate(Fault::kNotFound, [&] { store.size(key); }); };
  std::erase_if(ids, [&](const std::string& id) {
    return exists(stored::kKeys.key(id)) || exists(twinKey(stored::kKeys.key(id)));
  });
  return ids;
}

}  // namespace

bool isKeyChanging(Store& store, const std::string& id) { return isWhole(store, markerOf(id), 0); }

void endKeyChange(Store& store, const std::string& id) {
  tolerate(Fault::kDenied, [&] { store.remove({markerOf(id)}); });
}

void purgeRemovedKeys(Store& store) {
  if (store.keepsVersions() != true) return;
  outwaitListingLag(store, "so that no old version of a key is overlooked");
  const std::optional<std::set<std::string>> ids = idsOfRemovedKeys(store);
  if (!ids)
    return warnUser(
        "these credentials may not list versions, so passwords that were removed earlier may still be valid");
  for (const std::string& id : *ids) removeKey(store, id);
}

std::set<std::string> keysInOldVersions(Store& store) {
  return idsOfRemovedKeys(store).value_or(std::set<std::string>());
}

void requireSoundKey(ByteView bytes) {
  const auto file = decode<KeyFile>(bytes);
  if (file.checksum.value_or(checksumOf(file)) != checksumOf(file)) Decoder::malformed();
}

std::string addKey(Store& store, const RepositoryAccess& access, ByteView password, const PasswordCost& cost) {
  if (password.empty()) fail(Fault::kUsage, "the password is empty");
  if (listKeys(store, stored::kKeys.folder()).size() >= kMostKeys)
    fail(Fault::kFailed, "a repository has at most {} keys", kMostKeys);
  const Time time = wallClock();
  KeyFile file{.created = {time.seconds, time.nanoseconds},
               .host = hostName(),
               .cost = {cost.n, cost.r, cost.p},
               .salt = randomBytes(kSaltBytes)};
  file.sealed_secret = Sealer(keyOf(file, password)).seal(contextOf(access.id), access.key.secret);
  file.checksum = checksumOf(file);
  return storeKey(store, file);
}

std::vector<KeyInfo> listPasswordKeys(Store& store) {
  std::vector<KeyInfo> keys;
  for (const std::string& key : listKeys(store, stored::kKeys.folder())) {
    KeyInfo info{.id = key.substr(stored::kKeys.prefix.size()), .damaged = true};
    const bool present = tolerate(Fault::kNotFound, [&] {
      tolerate(Fault::kDamaged, [&] {
        readEither(store, key, [&](ByteView bytes) {
          requireSoundKey(bytes);
          const auto file = decode<KeyFile>(bytes);
          const PasswordCost usual;
          info = {.id = info.id,
                  .created = {file.created.seconds, file.created.nanoseconds},
                  .host = file.host,
                  .weak = file.cost.n * file.cost.r * file.cost.p < usual.n * usual.r * usual.p};
        });
      });
    });
    if (present) keys.push_back(std::move(info));
  }
  std::ranges::sort(keys, {}, &KeyInfo::created);
  return keys;
}

std::string removeKeyByPrefix(Store& store, const std::string& prefix, std::vector<std::string> in_use) {
  std::set<std::string> removed;
  std::set<std::string> ids;
  awaitListed(store, "such a key", [&] {
    ids = removed = keysInOldVersions(store);
    for (const KeyInfo& key : listPasswordKeys(store)) ids.insert(key.id);
    std::erase_if(ids, [&](const std::string& id) { return prefix.empty() || !id.starts_with(prefix); });
    return !ids.empty();
  });
  if (ids.empty()) fail(Fault::kNotFound, "there is no key {:?}", prefix);
  if (ids.size() > 1) fail(Fault::kUsage, "{} could be key {} or {}", prefix, *ids.begin(), *ids.rbegin());
  const std::string& id = *ids.begin();
  if (removed.contains(id)) {
    removeKey(store, id);
    return id;
  }
  std::erase(in_use, id);
  if (in_use.empty()) fail(Fault::kFailed, "key {} is the one in use: remove it with another password", id);

  const std::optional<KeyFile> own = readKey(store, stored::kKeys.key(in_use.front()));
  if (!own) fail(Fault::kFailed, "key {}, which is the one in use, has just been removed", in_use.front());
  // Without the right to delete, the spare would stay.
  store.remove({stored::kKeys.key(randomName())});
  std::string spare;
  withReserve(store, [&] { spare = storeKey(store, *own); });
  removeKey(store, id);
  if (!readKey(store, stored::kKeys.key(in_use.front()))) {
    fail(Fault::kFailed,
         "key {} was removed, but meanwhile another command has removed the one in use. So that a key is left, this "
         "password stays valid, as key {}",
         id, spare);
  }
  removeKey(store, spare);
  return id;
}

std::vector<std::string> keysToReplace(Store& store, const std::string& repository_id, ByteView password) {
  outwaitListingLag(store, "so that none of the old password's keys is overlooked");
  std::vector<std::string> ids = keysOpenedBy(store, repository_id, password);
  if (ids.empty()) fail(Fault::kFailed, "another command has just removed this password");
  return ids;
}

void removeReplacedKey(Store& store, const std::string& id, const std::string& successor) {
  // It is not listed either if a later command has replaced it in its turn.
  awaitListed(store, "the new key", [&] {
    return std::ranges::count(listKeys(store, stored::kKeys.folder()), stored::kKeys.key(successor)) > 0;
  });
  removeKey(store, id);
}

MasterKey openKey(Store& store, const std::string& repository_id, ByteView password) {
  std::vector<std::string> keys = awaitKeys(store, stored::kKeys.folder());
  if (keys.empty())
    fail(Fault::kDamaged, "the repository has lost its keys: nothing is under {}", stored::kKeys.folder());
  std::optional<Bytes> secret;
  std::set<std::string> tried;
  const auto opens = [&] {
    if (!tried.empty()) keys = listKeys(store, stored::kKeys.folder());
    return std::ranges::any_of(keys, [&](const std::string& key) {
      return tried.insert(key).second && (secret = tryKey(store, key, repository_id, password));
    });
  };
  if (awaitListed(store, "a key that this password opens", opens)) return {secret.value(), true};
  for (const KeyInfo& key : listPasswordKeys(store)) {
    if (!key.damaged) continue;
    fail(Fault::kDamaged,
         "{}{} is damaged, and the password opens no other key: put it back from a copy, or use another password",
         stored::kKeys.folder(), key.id);
  }
  const bool unproved = std::ranges::any_of(
      keys, [&](const std::string& key) { return !readKey(store, key).value_or(KeyFile{}).checksum; });
  const bool padded = password.starts_with(' ') || password.ends_with(' ') || password.ends_with('\t');
  fail(Fault::kFailed, "wrong password: it opens none of the repository's keys{}{}",
       padded ? ". It starts or ends with a blank, which counts" : "",
       unproved ? ". Or a key is damaged: one is too old to have a checksum" : "");
}

std::vector<std::string> keysOpenedBy(Store& store, const std::string& repository_id, ByteView password) {
  std::vector<std::string> ids;
  for (const std::string& key : listKeys(store, stored::kKeys.folder())) {
    if (tryKey(store, key, repository_id, password)) ids.push_back(key.substr(stored::kKeys.prefix.size()));
  }
  return ids;
}

}  // namespace sheaf
