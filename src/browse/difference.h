#pragma once

// How one name differs between a snapshot and a later state.

#include "format/catalog.h"

namespace sheaf {

struct Difference {
  enum Kind : uint8_t {
    kAdded,
    kRemoved,
    kMoved,       // with all that lies below it
    kModified,    // its contents, or for a regular file its time of modification
    kAttributes,  // nothing but those
    kUnreadable,  // in a live source, or for damage
    kKinds,
  };
  Kind kind = kAdded;
  FileType type = FileType::kUnknown;
  Bytes path;
  Bytes from;                       // kMoved
  std::vector<std::string> detail;  // the fields that differ, or why it is unreadable
};

std::string_view differenceName(Difference::Kind kind);

enum class Likeness : uint8_t { kSame, kDifferent, kUnknown };

// Whether two objects of one type hold the same, as far as that shows without reading them.
// `one_object` says that their ids are equal, so that their versions can be compared.
Likeness compareUnread(const ObjectRecord& before, const Attributes& after, uint64_t after_version, bool one_object);

// The attributes in which a copy differs from what was saved, by name. Left out are what a restore cannot set (ctime,
// the link count, the servers that hold the stripes), and what a filesystem adds of its own accord: a security label,
// an ACL that only restates the mode, and the layout of a file that had none.
std::vector<std::string> differingFields(const Attributes& saved, const Attributes& copy);
// Left out as well: a quota or a pin that only the copy has (model/unlisted_xattrs.h).
std::vector<std::string> gainedFields(const Attributes& saved, const Attributes& copy);
// Each name once.
std::vector<std::string> joinFields(std::vector<std::string> fields, const std::vector<std::string>& more);
// Whether a copy of the same shape lies on other servers.
bool isPlacedAnew(const Layout& saved, const Layout& copy);

// Of kind kModified or kAttributes, with its type and detail. The times of directories are left out.
std::optional<Difference> compareAttributes(const Attributes& before, const Attributes& after, bool same_contents);
// The same for two saved versions, between which what was added counts as much as what was lost.
std::optional<Difference> compareVersions(const Attributes& before, const Attributes& after, bool same_contents);

}  // namespace sheaf
