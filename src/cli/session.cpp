#include "cli/session.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>

#include "base/blocking.h"
#include "base/error.h"
#include "base/location.h"
#include "base/process.h"
#include "cli/arguments/source_name.h"
#include "cli/output/output.h"
#include "cli/output/progress.h"
#include "cli/used_places.h"
#include "exclude/exclude.h"
#include "repository/config.h"
#include "store/approach.h"
#include "store/inventory.h"

namespace sheaf {
namespace {

void chooseInventory(const std::string& location, const std::string& path) {
  if (parseLocation(location).isPath()) fail(Fault::kUsage, "--inventory is for S3, and {} is a directory", location);
  const Inventory inventory(path);
  inventory.verify();
  if (const Time until{inventory.heading().first_expiry}; until < wallClock())
    warn(fmt::format("the inventory's locks began to run out at {}, so some of its versions may be gone",
                     formatLocalTime(until)));
  approachTo(location).inventory = std::filesystem::absolute(path);
  if (!readConfig(*openStore(location)))
    fail(Fault::kNotFound, "{} lacks the versions that {} names: is that the inventory of another repository?",
         location, path);
}

// A hard mount whose server is down would hold the command for ever, and no alarm would ring. No cache answers statvfs.
void requireAnswer(const std::string& location) {
  constexpr Duration kPatience = 20s;
  if (location.empty() || !parseLocation(location).isPath()) return;
  const auto ask = [path = parseLocation(location).absolute()] {
    std::error_code unused;
    return std::filesystem::space(path, unused);
  };
  bool answer = true;
  try {
    answer = answerWithin(kPatience, ask).has_value();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): a command may well do without a thread
  }
  if (!answer) fail(Fault::kUnavailable, "{} has not answered for {} s", location, kPatience / 1s);
}

}  // namespace

void chooseProfile(const std::string& location, const std::string& profile, std::string_view option) {
  if (profile.empty()) return;
  if (parseLocation(location).isPath()) fail(Fault::kUsage, "{} is for S3, and {} is a directory", option, location);
  approachTo(location).profile = profile;
}

Bytes Session::givenPassword() {
  if (!given_password_) {
    const char* variable = std::getenv("SHEAF_PASSWORD");
    given_password_ =
        password_file.empty() ? Bytes(variable != nullptr ? variable : "") : readOldPasswordFile(password_file);
  }
  return *given_password_;
}

Bytes Session::password(bool is_new) {
  if (is_new && !password_file.empty()) given_password_ = readPasswordFile(password_file);
  if (Bytes given = givenPassword(); !given.empty()) return given;
  return is_new ? promptNewPassword() : promptPassword();
}

const std::string& Session::requireLocation() const {
  if (location.empty()) fail(Fault::kUsage, "no repository: give -r, or set SHEAF_REPOSITORY");
  parseLocation(location, "a repository", {Location::kPath, Location::kS3});
  if (!ledger.empty()) parseLocation(ledger, "a ledger", {Location::kPath, Location::kEtcd});
  chooseProfile(location, profile, "--profile");
  return location;
}

// Whoever can write a store can put an unencrypted repository in its place, for which no password is asked.
RepositoryAccess Session::unlock(const std::string& place, const std::function<Bytes()>& ask) const {
  const bool may_be_plain = environmentWaivesEncryption() || no_encryption;
  requireAnswer(place);
  RepositoryAccess found = unlockRepository(place, ask);
  if (found.key.encrypt || may_be_plain) return found;
  fail(Fault::kFailed,
       "{} is not encrypted. If it should be, somebody has replaced it. If it was made so, give --no-encryption, or "
       "set SHEAF_NO_ENCRYPTION=1",
       place);
}

const RepositoryAccess& Session::access() {
  requireLocation();
  if (!access_) {
    tried_unlocking_ = true;
    if (!inventory.empty()) chooseInventory(location, inventory);
    access_ = unlock(location, [this] { return password(); });
    noteReached(location);
    if (!ledger.empty()) access_->ledger = ledger;
    // A ledger knows only the present.
    if (!inventory.empty()) access_->ledger.clear();
  }
  return *access_;
}

void Session::requireLedgerAnswers() { requireAnswer(access().ledger); }

Repository& Session::repository() {
  if (!repository_) {
    repository_ = std::make_unique<Repository>(access());
  }
  return *repository_;
}

void Session::adopt(const Unlocked& unlocked) {
  repository_.reset();
  access_ = unlocked.access;
  tried_unlocking_ = true;
  exclude_files_ = unlocked.exclude_files;
  ledgerLogins() = unlocked.logins;
}

bool Session::unlocksUnasked() {
  if (tried_unlocking_) return access_.has_value();
  return !givenPassword().empty() || isatty(STDIN_FILENO) == 0;
}

void Session::noteReached(const std::string& place) const {
  if (!place.empty() && (!config_file.empty() || !parseLocation(place).isPath())) noteUsedPlace(place);
}

ShowNotice Session::watchRun(const Run& run) {
  if (!std::exchange(has_started_jobs, true)) noteReached(ledger);
  return std::bind_front(&ProgressDisplay::show, std::make_shared<ProgressDisplay>(*this, run.kind));
}

std::set<std::string> Session::sourceNames() {
  std::set<std::string> names;
  std::set<std::string> seen;
  for (const Listed& listed : repository().listing()) {
    if (listed.forgotten() || !seen.insert(listed.source).second) continue;
    if (extractOf(repository().store(), repository().sealer(), listed).empty()) names.insert(listed.source);
  }
  return names;
}

bool Session::hasSnapshotsOf(const std::string& name) {
  if (name.empty() || !couldBeName(name)) return false;
  if (!known_sources_.contains(name) && !std::ranges::all_of(repository().listing(name), &Listed::forgotten))
    known_sources_.insert(name);
  return known_sources_.contains(name);
}

std::string Session::configurationPlace() const {
  return fmt::format("{}:{}", hostName(), std::filesystem::absolute(config_file).lexically_normal().string());
}

std::string Session::sourceAt(const std::string& location) {
  const std::string wanted = resolvedLocation(location);
  std::set<std::string> found;
  for (const SnapshotInfo& info : repository().snapshots([](const Error& /*damage*/) {})) {
    if (info.location == wanted && info.extract_of.empty()) found.insert(info.source);
  }
  for (const auto& [name, path] : configured_paths) {
    if (isSpeltAlike(path, location) || isSpeltAlike(path, wanted)) found.insert(name);
  }
  if (found.empty()) failForUnknownSource(location);
  if (found.size() > 1) fail(Fault::kUsage, "{} is known under several names: {}", location, fmt::join(found, ", "));
  return *found.begin();
}

void Session::failForUnknownSource(const std::string& text) {
  const std::set<std::string> names = sourceNames();
  fail(Fault::kNotFound, "there is no snapshot of {}{}{}", text, names.empty() ? "" : "; the sources are ",
       fmt::join(names, ", "));
}

std::string Session::sourceNamed(const std::string& text) {
  if (text.empty() || hasSnapshotsOf(text)) return text;
  const std::set<std::string> names = sourceNames();
  const bool is_name = names.contains(text) || configured_paths.contains(text) || text == configured_name;
  std::string name = is_name ? text : sourceAt(text);
  if (!names.contains(name)) failForUnknownSource(text);
  return name;
}

std::string Session::sourceToRemoveFrom(const std::string& text) {
  if (!couldBeName(text)) return sourceAt(text);
  if (text.empty() || configured_paths.contains(text) || hasSnapshotsOf(text)) return text;
  if (!std::filesystem::is_directory(text)) failForUnknownSource(text);
  fail(Fault::kNotFound, "there is no snapshot of a source named {0}. For the directory, write ./{0}", text);
}

std::string Session::configuredSourceName() const {
  if (!configured_name.empty() || configured_source.empty()) return configured_name;
  return defaultName(resolvedLocation(configured_source));
}

ExpectedSources Session::expectedSources() const {
  ExpectedSources sources;
  for (const auto& [name, path] : configured_paths) sources[name] = "";
  // It may be given a name on the command line.
  if (const std::string only = configuredSourceName(); !only.empty())
    sources[only] = configured_name.empty() ? resolvedLocation(configured_source) : "";
  return sources;
}

const std::vector<std::string>& Session::excludeFile(const std::string& path) {
  if (!exclude_files_.contains(path)) exclude_files_[path] = readExcludeFile(path);
  return exclude_files_[path];
}

bool Session::isAmbiguous(const std::string& name, const std::string& source) {
  return name == "latest" && source.empty() && configured_name.empty() && configured_source.empty() &&
         sourceNames().size() > 1;
}

SnapshotInfo Session::findSnapshot(const std::string& name, const std::string& source) {
  std::string of = source;
  if (of.empty() && name == "latest") {
    of = configuredSourceName();
    // It may have been given a name on the command line.
    if (configured_name.empty() && !of.empty() && !hasSnapshotsOf(of)) of = resolvedLocation(configured_source);
  }
  SnapshotInfo info = repository().findSnapshot(name, sourceNamed(of));
  if (isAmbiguous(name, source)) {
    warn(fmt::format("there are several sources, and the latest snapshot is of {} ({}); --source chooses another",
                     info.source, sheaf::quoted(info.location)));
  }
  return info;
}

}  // namespace sheaf
