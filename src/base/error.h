#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

namespace sheaf {

enum class Fault : uint8_t {
  kFailed,       // anything without a kind of its own
  kUsage,        // the user asked for something that makes no sense
  kNotFound,     // no such object, snapshot or path
  kDamaged,      // bytes that fail authentication or do not parse
  kUnavailable,  // a server cannot be reached, or the machine has run short; trying again later is right
  kNoSpace,      // the disk or the quota is full
  kNewer,        // sound, but written by a newer Sheaf
  kDenied,       // the store does not allow it to these credentials
  kExpired,      // the credentials have run out, and no new ones are to be had
  kArchived,     // the object must be recalled before it can be read
  kUnreadable,   // the store has long failed to read it, and cannot tell whether it is lost
  kAway,         // the directory that a run writes to is not at its path, as when its mount has gone
};

// An operating error. The message is a sentence fragment for the user that names the cause.
class Error : public std::runtime_error {
 public:
  Error(Fault fault, const std::string& message) : std::runtime_error(message), fault_(fault) {}
  Fault fault() const { return fault_; }

 private:
  Fault fault_;
};

// A directory is not the store or the ledger that it should be. A run that has seen the right one waits for it. To a
// command that is only starting, it may as well be lost or mistaken.
class WrongRoot : public Error {
 public:
  explicit WrongRoot(const std::string& message) : Error(Fault::kUnavailable, message) {}
};

template <typename... Args>
[[noreturn]] void fail(Fault fault, fmt::format_string<Args...> format, Args&&... args) {
  throw Error(fault, fmt::format(format, std::forward<Args>(args)...));
}

// It says nothing about the file, and passes when others are closed.
inline bool lacksDescriptors(int code) { return code == EMFILE || code == ENFILE; }

// Throws "<what>: <strerror>", with the fault that fits `code`.
[[noreturn]] void failSystem(const std::string& what, int code = errno);

[[noreturn]] void brokenInvariant(const char* condition, const char* file, int line);

}  // namespace sheaf

// Checks an invariant, in release builds too. Never for input: that throws an Error.
#define SHEAF_ASSERT(condition) ((condition) ? void() : ::sheaf::brokenInvariant(#condition, __FILE__, __LINE__))
