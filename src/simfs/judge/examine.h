#pragma once

// Whether an object really was as a snapshot or a restore says.

#include "simfs/judge/history.h"
#include "simfs/survey/observe.h"

namespace sheaf::simfs {

struct Claim {
  const Attributes& attributes;
  // Of a regular file: a listing tells the data version, and a restore the bytes.
  std::optional<uint64_t> version;
  std::optional<Digest> digest;
  bool any_servers = false;
  bool prefix = false;  // the file may have been longer
  bool any_version = false;
  bool older_rights = false;  // narrower ones, which it had together before the window
};

struct Objection {
  std::string kind;
  std::string detail;
};

// The contents and the size must be of one instant in the window, and each attribute of some instant.
std::optional<Objection> examine(const History& history, Id id, Window window, const Claim& claim);

// The attributes that an object had in the window, without the size.
using States = boost::container::small_vector<Attributes, 1>;
States statesOf(const History& history, Id id, Window window);
// Whether it is a directory, and one of `later` may let in somebody whom it does not.
bool isNarrowerThanAny(const Attributes& older, const States& later);

}  // namespace sheaf::simfs
