#include "repository/keys.h"

#include <xxhash.h>

#include <algorithm>

#include "base/fiber.h"
#include "base/process.h"
#include "base/retry.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

const std::string kKeys = "keys/";
constexpr size_t kSaltBytes = 16;
// Each one that is tried costs a tenth of a second.
constexpr size_t kMostKeys = 64;

struct KeyFile {
  uint64_t format = kRepositoryFormat;
  Time created;
  std::string host;
  PasswordCost cost;
  Bytes salt;
  Bytes sealed_secret;
  // Tells damage from a wrong password. The first release wrote none.
  std::optional<uint64_t> checksum;
};

uint64_t checksumOf(KeyFile file) {
  file.checksum.reset();
  const Bytes bytes = encode(file);
  return XXH3_64bits(bytes.data(), bytes.size());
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

std::optional<KeyFile> readKey(Store& store, const std::string& key) {
  return ifSound([&] { return parseKey(store.get(key)); }).value_or(std::nullopt);
}

// Also one whose checksum is wrong, since the damage may have spared what matters.
std::optional<Bytes> tryKey(Store& store, const std::string& key, const std::string& repository_id, ByteView password) {
  const std::optional<KeyFile> file = readKey(store, key);
  if (!file) return std::nullopt;
  return ifSound([&] {
    return Sealer(keyFromPassword(password, file->salt, file->cost))
        .open(contextOf(repository_id), file->sealed_secret);
  });
}

}  // namespace

std::string addKey(Store& store, const RepositoryAccess& access, ByteView password) {
  if (password.empty()) fail(Fault::kUsage, "the password is empty");
  if (listKeys(store, kKeys).size() >= kMostKeys) fail(Fault::kFailed, "a repository has at most {} keys", kMostKeys);
  KeyFile file{kRepositoryFormat, wallClock(), hostName(), {}, randomBytes(kSaltBytes)};
  file.sealed_secret =
      Sealer(keyFromPassword(password, file.salt, file.cost)).seal(contextOf(access.id), access.key.secret);
  file.checksum = checksumOf(file);
  std::string id = randomName();
  store.put(kKeys + id, encode(file));
  return id;
}

std::vector<KeyInfo> listPasswordKeys(Store& store) {
  std::vector<KeyInfo> keys;
  for (const std::string& key : listKeys(store, kKeys)) {
    KeyInfo info{.id = key.substr(kKeys.size()), .damaged = true};
    const bool present = tolerate(Fault::kNotFound, [&] {
      const std::optional<KeyFile> file = parseKey(store.get(key));
      if (file && file->checksum.value_or(checksumOf(*file)) == checksumOf(*file))
        info = {info.id, file->created, file->host};
    });
    if (present) keys.push_back(std::move(info));
  }
  std::ranges::sort(keys, {}, &KeyInfo::created);
  return keys;
}

void removeKey(Store& store, const std::string& id) { store.remove({kKeys + id}); }

MasterKey openKey(Store& store, const std::string& repository_id, ByteView password) {
  const std::vector<std::string> keys = awaitKeys(store, kKeys);
  if (keys.empty()) fail(Fault::kDamaged, "the repository has lost its keys: nothing is under {}", kKeys);
  for (const std::string& key : keys) {
    if (const auto secret = tryKey(store, key, repository_id, password)) return {*secret, true};
  }
  for (const KeyInfo& key : listPasswordKeys(store)) {
    if (!key.damaged) continue;
    fail(Fault::kDamaged,
         "{}{} is damaged, and the password opens no other key: put it back from a copy, or use another password",
         kKeys, key.id);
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
  for (const std::string& key : listKeys(store, kKeys)) {
    if (tryKey(store, key, repository_id, password)) ids.push_back(key.substr(kKeys.size()));
  }
  return ids;
}

}  // namespace sheaf
