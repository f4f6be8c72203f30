// Making and unlocking a repository: its config, and the note of where its ledger is.

#include <xxhash.h>

#include <charconv>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/fiber.h"
#include "repository/keys.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

const std::string kConfig = "config";
const std::string kLedgerNotes = "ledgers/";
constexpr size_t kSecretBytes = 32;

bool isS3(const std::string& location) { return location.starts_with("s3:"); }

// Jobs on other machines, and later commands, start elsewhere.
std::string fullLocation(const std::string& location) {
  if (location.empty() || isS3(location) || location.starts_with("etcd:") || location.starts_with("etcds:")) {
    return location;
  }
  return std::filesystem::absolute(location);
}

std::optional<Bytes> readConfig(Store& store) {
  try {
    return store.get(kConfig);
  } catch (const Error& error) {
    if (error.fault() != Fault::kNotFound) throw;
    return std::nullopt;
  }
}

// Tells a damaged config from a wrong password. It needs no secret, and stops no forger.
std::string checksumOf(const RepositoryAccess& access) {
  const Bytes fields = access.id + (access.key.encrypt ? "" : access.key.secret);
  return fmt::format("{:016x}", XXH3_64bits(fields.data(), fields.size()));
}

// Fills in the id, and the key if there is no encryption.
void parseConfig(ByteView text, RepositoryAccess& access) {
  try {
    const auto config = nlohmann::json::parse(text);
    if (const uint64_t format = config.at("format"); format > kRepositoryFormat) {
      fail(Fault::kFailed, "the repository has format version {}, and this Sheaf reads up to {}: install a newer one",
           format, kRepositoryFormat);
    }
    access.id = config.at("id");
    access.key.encrypt = config.at("encrypted");
    if (!access.key.encrypt) access.key.secret = fromHex(config.at("secret").get<std::string>());
    if (config.at("checksum") != checksumOf(access)) {
      fail(Fault::kDamaged, "the config of {} is damaged: its checksum is wrong", access.location);
    }
  } catch (const nlohmann::json::exception& error) {
    fail(Fault::kDamaged, "the config of {} is damaged: {}", access.location, error.what());
  } catch (const Error& error) {
    if (error.fault() != Fault::kUsage) throw;
    fail(Fault::kDamaged, "the config of {} is damaged: its secret is not hexadecimal", access.location);
  }
}

// Reading needs no ledger, so a lost note only leaves it unknown.
std::string notedLedger(Store& store, const RepositoryAccess& access) {
  const std::vector<std::string> notes = awaitKeys(store, kLedgerNotes);
  if (notes.empty()) return {};
  try {
    Sealer sealer(access.key);
    return resolveLedger(access.location, getSealed<std::string>(store, sealer, notes.back()));
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnavailable) throw;
    return {};
  }
}

}  // namespace

std::string resolveLedger(const std::string& location, const std::string& ledger) {
  if (isS3(ledger)) fail(Fault::kUsage, "a ledger cannot be in S3: give a directory or etcd://HOST:PORT");
  if (!ledger.empty()) return fullLocation(ledger);
  if (isS3(location)) {
    fail(Fault::kUsage,
         "an S3 repository needs a ledger: give --ledger etcd://HOST:PORT,... or --ledger DIR, with a directory that "
         "every machine can reach");
  }
  return location + "/ledger";
}

// A ledger inside the repository is noted as empty, so that the repository can be moved or copied.
void recordLedger(Store& store, const RepositoryAccess& access) {
  const std::vector<std::string> older = listKeys(store, kLedgerNotes);
  uint64_t number = 0;
  if (!older.empty()) {
    const std::string& last = older.back();
    std::from_chars(last.data() + kLedgerNotes.size(), last.data() + last.size(), number);
  }
  Sealer sealer(access.key);
  const bool inside = access.ledger == access.location + "/ledger";
  putSealed(store, sealer, fmt::format("{}{:08}-{}", kLedgerNotes, number + 1, randomName()),
            inside ? "" : access.ledger);
  store.remove(older);
}

RepositoryAccess initRepository(const std::string& location, const std::string& ledger, bool encrypt,
                                ByteView password) {
  RepositoryAccess access{fullLocation(location), {}, randomName(), {randomBytes(kSecretBytes), encrypt}};
  access.ledger = resolveLedger(access.location, ledger);
  if (encrypt && password.empty()) fail(Fault::kUsage, "the password is empty: give one, or --no-encryption");
  Repository repository(access);
  Store& store = repository.store();
  if (readConfig(store)) fail(Fault::kFailed, "{} already holds a repository", location);
  if (!listKeys(store, "snapshots/").empty()) {
    fail(Fault::kFailed, "{} holds the snapshots of a repository whose config is lost", location);
  }

  // The config comes last: until it is there, init may simply be repeated.
  repository.rebuildHeads();
  recordLedger(store, access);
  store.remove(listKeys(store, "keys/"));
  nlohmann::ordered_json config = {{"format", kRepositoryFormat}, {"id", access.id}, {"encrypted", encrypt}};
  if (!password.empty()) addKey(store, access, password);
  if (!encrypt) config["secret"] = toHex(access.key.secret);
  config["checksum"] = checksumOf(access);
  store.put(kConfig, config.dump() + "\n");
  return access;
}

void requireMadeWith(const RepositoryAccess& access, ByteView password) {
  const std::unique_ptr<Store> store = openStore(access.location);
  if (!keysOpenedBy(*store, access.id, password).empty() &&
      openKey(*store, access.id, password).secret == access.key.secret) {
    return;
  }
  fail(Fault::kFailed,
       "{} is not encrypted, and was not made with the password that is given. If it should be encrypted, somebody "
       "has replaced it. If not, give no password",
       access.location);
}

RepositoryAccess unlockRepository(const std::string& location, const std::function<Bytes()>& password) {
  RepositoryAccess access{fullLocation(location)};
  const std::unique_ptr<Store> store = openStore(access.location);
  const std::optional<Bytes> config = readConfig(*store);
  if (!config) fail(Fault::kNotFound, "there is no repository at {}: `sheaf init` makes one", location);
  parseConfig(*config, access);
  if (access.key.encrypt) access.key = openKey(*store, access.id, password());
  access.ledger = notedLedger(*store, access);
  return access;
}

}  // namespace sheaf
