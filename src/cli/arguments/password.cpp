#include "cli/arguments/password.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

constexpr size_t kMaxPasswordBytes = 4096;

struct PasswordFile {
  Bytes first_line;
  bool has_more = false;
};

PasswordFile read(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) failSystem("cannot read the password file " + path);
  Bytes text(kMaxPasswordBytes + 1, '\0');
  text.resize(file.read(text.data(), static_cast<std::streamsize>(text.size())).gcount());
  if (text.size() > kMaxPasswordBytes) {
    fail(Fault::kUsage, "the password file {} is over {} bytes", path, kMaxPasswordBytes);
  }
  if (text.find('\0') != Bytes::npos)
    fail(Fault::kUsage, "the password file {} holds NUL bytes; save it as UTF-8", path);
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
  text.erase(0, text.find_first_not_of("\r\n"));
  if (text.empty()) fail(Fault::kUsage, "the password file {} is empty", path);
  if (struct stat status{};
      stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & S_IROTH) != 0) {
    warn(fmt::format("every user can read the password file {}; `chmod o-r` it", path));
  }
  const size_t end = text.find_first_of("\r\n");
  return {text.substr(0, end), text.find_first_not_of(" \t\r\n", end) != Bytes::npos};
}

Bytes prompt(const char* question) {
  if (isatty(STDIN_FILENO) == 0) fail(Fault::kUsage, "no password: set SHEAF_PASSWORD, or give --password-file");
  const char* answer = getpass(question);
  if (answer == nullptr) failSystem("cannot read the password");
  return answer;
}

}  // namespace

Bytes readPasswordFile(const std::string& path) {
  const PasswordFile file = read(path);
  if (!file.has_more) return file.first_line;
  fail(Fault::kUsage,
       "the password file {} has several lines. It must hold just the password: no comment, and no PEM key", path);
}

Bytes readOldPasswordFile(const std::string& path) {
  const PasswordFile file = read(path);
  if (file.has_more) {
    warn(fmt::format("only the first line of {} is the password. If that line is no secret, run `sheaf key passwd`",
                     path));
  }
  return file.first_line;
}

Bytes promptPassword() { return prompt("Password: "); }

Bytes promptNewPassword() {
  Bytes password = prompt("New password: ");
  if (password.empty()) fail(Fault::kUsage, "the password is empty");
  if (password != prompt("The same again: ")) fail(Fault::kUsage, "the two passwords differ");
  return password;
}

bool environmentWaivesEncryption() {
  const char* variable = std::getenv("SHEAF_NO_ENCRYPTION");
  const std::string_view value = variable != nullptr ? variable : "";
  if (value == "1" || value == "true") return true;
  if (value.empty() || value == "0" || value == "false") return false;
  fail(Fault::kUsage, "SHEAF_NO_ENCRYPTION takes 1 or 0, not {}", sheaf::quoted(value));
}

}  // namespace sheaf
