// Making and unlocking a repository, and the note of where its ledger is.

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/fiber.h"
#include "base/location.h"
#include "repository/config.h"
#include "repository/keys.h"
#include "repository/places.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

const std::string kLedgerNotes = "ledgers/";
constexpr size_t kSecretBytes = 32;

Location storeLocation(const std::string& text) {
  return parseLocation(text, "a repository", {Location::kPath, Location::kS3});
}

// Prune deletes what has the shape of Sheaf's own keys, so a repository needs a place to itself.
void requireUnused(Store& store, const Location& location) {
  if (readConfig(store)) fail(Fault::kFailed, "{} already holds a repository", location.text);
  if (!listKeys(store, "snapshots/").empty()) {
    fail(Fault::kFailed, "{} holds the snapshots of a repository whose config is lost", location.text);
  }
  const bool begun = !listKeys(store, kLedgerNotes).empty();
  const auto look = [&](const std::string& name) {
    const bool of_the_filesystem = name.starts_with('.') || name == "lost+found";
    const bool left_by_init =
        name == "~drafts" || (begun && (name == "ledgers" || name == "ledger" || name == "keys" || name == "twin"));
    if (of_the_filesystem || left_by_init) return;
    fail(Fault::kFailed, "{} is not empty: it holds {}. A repository needs a new or empty place", location.text, name);
  };
  if (!location.isPath())
    return store.list("", [&](const Store::Entry& entry) { look(entry.key.substr(0, entry.key.find('/'))); });
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(location.rest, absent)) look(entry.path().filename());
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

RepositoryAccess initWithKey(const std::string& location, const std::string& ledger, const MasterKey& key,
                             ByteView password) {
  RepositoryAccess access{storeLocation(location).absolute(), {}, randomName(), key};
  access.ledger = resolveLedger(access.location, ledger);
  if (key.encrypt && password.empty()) fail(Fault::kUsage, "the password is empty: give one, or --no-encryption");
  Repository repository(access);
  Store& store = repository.store();
  requireUnused(store, storeLocation(location));

  // The note comes first and the config last: in between, init may simply be repeated.
  recordLedger(store, access);
  repository.rebuildHeads();
  adoptPlace(repository);
  removeWithTwins(store, listKeys(store, "keys/"));
  if (!password.empty()) addKey(store, access, password);
  writeConfig(store, {kRepositoryFormat, access.id, key.encrypt, key.encrypt ? "" : key.secret, ownFeatures()});
  return access;
}

}  // namespace

bool RepositoryAccess::hasLedgerInside() const { return ledger == location + "/ledger"; }

std::string resolveLedger(const std::string& location, const std::string& ledger) {
  if (!ledger.empty()) return parseLocation(ledger, "a ledger", {Location::kPath, Location::kEtcd}).absolute();
  if (!storeLocation(location).isPath()) {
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
  putSealed(store, sealer, fmt::format("{}{:08}-{}", kLedgerNotes, number + 1, randomName()),
            access.hasLedgerInside() ? "" : access.ledger);
  removeWithTwins(store, older);
}

RepositoryAccess initRepository(const std::string& location, const std::string& ledger, bool encrypt,
                                ByteView password) {
  return initWithKey(location, ledger, {randomBytes(kSecretBytes), encrypt}, password);
}

RepositoryAccess openCopy(const RepositoryAccess& origin, const std::string& location, const std::string& ledger,
                          const std::function<Bytes()>& password) {
  const std::unique_ptr<Store> store = openStore(storeLocation(location).absolute());
  const std::optional<Config> config = readConfig(*store);
  if (config && config->id == origin.id) {
    fail(Fault::kFailed, "{} is this same repository, or a copy of its files. Copy to a new place", location);
  }
  if (config && config->encrypted != origin.key.encrypt) {
    fail(Fault::kFailed, "a copy must be encrypted if its origin is, and only then, but {} is {}", location,
         config->encrypted ? "encrypted" : "not");
  }
  Bytes secret = origin.key.encrypt ? password() : Bytes();
  if (!config) return initWithKey(location, ledger, origin.key, secret);
  RepositoryAccess access = unlockRepository(location, [&] { return secret; });
  if (!ledger.empty()) access.ledger = ledger;
  if (access.key.secret == origin.key.secret) return access;

  Repository repository(access);
  if (!readListing(*store).empty() || !repository.ledger().list("runs/").empty() ||
      listKeys(*store, "keys/").size() > 1) {
    fail(Fault::kFailed,
         "{} has backups or further passwords of its own, and so cannot take this repository's master key, which a "
         "copy needs. Copy to a new place",
         location);
  }
  for (const char* folder : {"checks/", "findings/"}) store->remove(listKeys(*store, folder));
  store->remove({"reserve"});
  removeWithTwins(*store, {"config"});
  return initWithKey(location, access.hasLedgerInside() ? "" : access.ledger, origin.key, secret);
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
  RepositoryAccess access{storeLocation(location).absolute()};
  const std::unique_ptr<Store> store = openStore(access.location);
  const std::optional<Config> config = readConfig(*store);
  if (!config)
    fail(Fault::kNotFound,
         "there is no repository at {}: is that spelt right, and mounted? For a new one, use `sheaf init`", location);
  access.id = config->id;
  access.key = {config->secret, config->encrypted};
  if (access.key.encrypt) access.key = openKey(*store, access.id, password());
  access.ledger = notedLedger(*store, access);
  return access;
}

}  // namespace sheaf
