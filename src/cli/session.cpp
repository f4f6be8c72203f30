#include "cli/session.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "base/location.h"
#include "cli/output.h"
#include "cli/progress.h"

namespace sheaf {
namespace {

constexpr size_t kMaxPasswordBytes = 4096;

Bytes prompt(const char* question) {
  if (isatty(STDIN_FILENO) == 0) fail(Fault::kUsage, "no password: set SHEAF_PASSWORD, or give --password-file");
  const char* answer = getpass(question);
  if (answer == nullptr) failSystem("cannot read the password");
  return answer;
}

std::string resolved(const std::string& location) { return parseLocation(location).canonical(); }

}  // namespace

Bytes readPasswordFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) failSystem("cannot read the password file " + path);
  Bytes text(kMaxPasswordBytes + 1, '\0');
  text.resize(file.read(text.data(), static_cast<std::streamsize>(text.size())).gcount());
  if (text.size() > kMaxPasswordBytes)
    fail(Fault::kUsage, "the password file {} is over {} bytes", path, kMaxPasswordBytes);
  if (text.find('\0') != Bytes::npos)
    fail(Fault::kUsage, "the password file {} holds NUL bytes; save it as UTF-8", path);
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
  text.erase(0, text.find_first_not_of("\r\n"));
  text = text.substr(0, text.find_first_of("\r\n"));
  if (text.empty()) fail(Fault::kUsage, "the password file {} is empty", path);
  return text;
}

Bytes promptNewPassword() {
  Bytes password = prompt("New password: ");
  if (password.empty()) fail(Fault::kUsage, "the password is empty");
  if (password != prompt("The same again: ")) fail(Fault::kUsage, "the two passwords differ");
  return password;
}

Bytes Session::givenPassword() const {
  if (!password_file.empty()) return readPasswordFile(password_file);
  const char* given = std::getenv("SHEAF_PASSWORD");
  return given != nullptr ? given : "";
}

Bytes Session::password(bool is_new) const {
  if (Bytes given = givenPassword(); !given.empty()) return given;
  return is_new ? promptNewPassword() : prompt("Password: ");
}

const std::string& Session::requireLocation() const {
  if (location.empty()) fail(Fault::kUsage, "no repository: give -r, or set SHEAF_REPOSITORY");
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
    repository_->store().onWarning(warn);
  }
  return *repository_;
}

std::function<void(const Notice&)> Session::watchRun() {
  return [display = std::make_shared<ProgressDisplay>(*this)](const Notice& notice) { display->show(notice); };
}

void Session::tell(const std::string& message) { warn(message); }

std::set<std::string> Session::sourceNames() {
  std::set<std::string> names;
  for (const Listed& listed : repository().listing()) names.insert(listed.source);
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

bool Session::isInRepository(const std::string& path) {
  const std::string inner = resolved(path) + '/';
  const auto holds = [&](const std::string& place) {
    return !place.empty() && inner.starts_with(resolved(place) + '/');
  };
  return holds(access().location) || holds(access().ledger);
}

}  // namespace sheaf
