#pragma once

// A restore with checkpoints holds its snapshot until it ends, and by that hold every machine knows of it.

#include "restore/restore.h"

namespace sheaf {

// A restore that has neither ended nor been given up. The fields are those of its RestoreParameters.
struct OpenRestore {
  static OpenRestore of(const RestoreParameters& parameters);

  std::string name;
  std::string snapshot;
  std::string target;
  Bytes root;  // tells it from other directories at that path
  Bytes overwrites;
  Time began;
  Bytes holder;  // as in its record

  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

void holdForRestore(Repository& repository, const RestoreParameters& parameters);
// Those of release 0.4.0 and older are not among them.
std::vector<OpenRestore> restoresWithHolds(Repository& repository);

}  // namespace sheaf
