#include "cli/session.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/location.h"
#include "cli/output.h"
#include "cli/progress.h"

namespace sheaf {
namespace {

std::string resolved(const std::string& location) { return parseLocation(location).canonical(); }

}  // namespace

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
  return location;
}

const RepositoryAccess& Session::access() {
  if (!access_) {
    access_ = unlockRepository(requireLocation(), [this] { return password(); });
    if (const Bytes given = access_->key.encrypt ? "" : givenPassword(); !given.empty())
      requireMadeWith(*access_, given);
    if (!ledger.empty()) access_->ledger = ledger;
  }
  return *access_;
}

Repository& Session::repository() {
  if (!repository_) {
    repository_ = std::make_unique<Repository>(access());
  }
  return *repository_;
}

ShowNotice Session::watchRun(const Run& run) {
  return std::bind_front(&ProgressDisplay::show, std::make_shared<ProgressDisplay>(*this, run.kind));
}

std::set<std::string> Session::sourceNames() {
  std::set<std::string> names;
  for (const Listed& listed : repository().listing()) {
    if (!listed.forgotten()) names.insert(listed.source);
  }
  return names;
}

std::string Session::sourceNamed(const std::string& text) {
  if (text.empty()) return text;
  const std::set<std::string> names = sourceNames();
  if (names.contains(text)) return text;
  const std::string wanted = resolved(text);
  std::set<std::string> found;
  for (const SnapshotInfo& info : repository().snapshots([](const Error& /*damage*/) {})) {
    if (info.location == wanted) found.insert(info.source);
  }
  if (found.size() == 1) return *found.begin();
  if (!found.empty()) fail(Fault::kUsage, "{} was backed up under several names: {}", text, fmt::join(found, ", "));
  fail(Fault::kNotFound, "there is no snapshot of {}{}{}", text, names.empty() ? "" : "; the sources are ",
       fmt::join(names, ", "));
}

bool Session::isAmbiguous(const std::string& name, const std::string& source) {
  return name == "latest" && source.empty() && configured_name.empty() && configured_source.empty() &&
         sourceNames().size() > 1;
}

SnapshotInfo Session::findSnapshot(const std::string& name, const std::string& source) {
  const std::string& configured = configured_name.empty() ? configured_source : configured_name;
  SnapshotInfo info =
      repository().findSnapshot(name, sourceNamed(source.empty() && name == "latest" ? configured : source));
  if (isAmbiguous(name, source)) {
    warn(fmt::format("there are several sources, and the latest snapshot is of {} ({}); --source chooses another",
                     info.source, sheaf::quoted(info.location)));
  }
  return info;
}

bool Session::isInRepository(const std::string& path) {
  const std::string inner = resolved(path) + '/';
  const auto holds = [&](const std::string& place) {
    return !place.empty() && inner.starts_with(resolved(place) + '/');
  };
  return holds(access().location) || holds(access().ledger);
}

}  // namespace sheaf
