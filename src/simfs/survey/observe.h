#pragma once

// An object as a reader finds it, in a form that is small whatever the size of the file.

#include <array>

#include "simfs/client/client.h"

namespace sheaf::simfs {

// The bytes of `range`, which holds all of the spans, with zeros for its holes.
Bytes flatten(const Contents& contents, Span range);

// Of a file's bytes, where a hole counts as zeros. It is added up from aligned chunks, in any order.
struct Digest {
  static constexpr uint64_t kChunkBytes = kMiB;

  void add(Span chunk, const Contents& contents);

  uint64_t hash = 0;
  uint64_t data_bytes = 0;  // not in holes
};

struct Observation {
  Attributes attributes;
  Digest digest;
};

// Of a quiet object: nothing here guards against a writer.
Errno observe(Client& client, Id id, Observation& observation);

// The attributes that a restore must bring back, but for the size and the layout.
enum class Field : uint8_t { kType, kMode, kOwner, kGroup, kProject, kDevice, kMtime, kLinkTarget, kXattrs };
constexpr std::array kFields{Field::kType,   Field::kMode,  Field::kOwner,      Field::kGroup, Field::kProject,
                             Field::kDevice, Field::kMtime, Field::kLinkTarget, Field::kXattrs};
const char* nameOf(Field field);
bool sameField(Field field, const Attributes& a, const Attributes& b);

// With `any_servers`, it does not matter which data servers hold the stripes.
bool sameLayout(const Layout& a, const Layout& b, bool any_servers);

}  // namespace sheaf::simfs
