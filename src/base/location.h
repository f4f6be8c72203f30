#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace sheaf {

// Where a store, a ledger, a source or a target is. Only parseLocation() looks at the scheme.
struct Location {
  enum Kind : uint8_t { kPath, kS3, kEtcd, kSimfs };

  Kind kind = kPath;
  std::string text;  // as it was given
  std::string rest;  // what follows "s3:", "etcd://", "etcds://" or "simfs://"; all of a path
  bool tls = false;  // "etcds://"

  bool isPath() const { return kind == kPath; }
  // The text by which another process, started elsewhere, finds the same place. Links are not followed.
  std::string absolute() const;
  // One spelling for each place: a path is absolute and has no links or dots, and nothing ends in a slash.
  // The path need not exist.
  std::string canonical() const;
};

// Throws Error(kUsage) for an empty text, and for one that looks like an address of another program, such as
// "sftp:host:/x" or "host:/x". A path of that shape is written "./sftp:host:/x".
Location parseLocation(std::string_view text);
// Also refuses the kinds that `role` ("a ledger", "a source") cannot be, and says what it can be.
Location parseLocation(std::string_view text, std::string_view role, std::initializer_list<Location::Kind> kinds);

struct Lookup {
  std::string path;  // canonical
  int error = 0;
};
constexpr Duration kLongestLookup = 20s;
// Of a path. Nothing if a mount on the way hangs. The thread that asked is then left behind.
std::optional<Lookup> lookUp(const Location& location, Duration patience = kLongestLookup);

}  // namespace sheaf
