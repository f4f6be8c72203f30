#pragma once

// A restore with checkpoints holds its snapshot until it ends, and by that hold every machine knows of it. So does a
// small one that overwrites. That has no run to give up, so its hold lapses after a day.

#include "restore/restore.h"

namespace sheaf {

constexpr Duration kSmallRestoreLasts = 24h;
// The reason of its hold, before the target.
constexpr std::string_view kHeldForRestore = "being restored to ";

// A restore that has neither ended nor been given up. The fields are those of its RestoreParameters.
struct OpenRestore {
  static OpenRestore of(const RestoreParameters& parameters);

  std::string name;
  std::string snapshot;
  std::string target;
  Bytes root;        // tells it from other directories at that path
  Bytes overwrites;  // of release 0.5.0, which did not say where: not empty if it overwrites
  Time began;
  Bytes holder;  // as in its record
  std::vector<Bytes> overwritten;
  bool came_later = false;
  Bytes filesystem;
  std::string host;
  bool is_small = false;
  Bytes top;
  // Not stored. If a bind mount hides that the asking restore's target lies in this one: its path by way of this one.
  std::string own_target;

  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// Where the other's target holds that of `own`, or lies in it, this spells it by the path that leads there from here.
// `target` is null if it does not exist.
void seeFromHere(OpenRestore& other, Target* target, const RestoreParameters& own);

// Adds a path to RestoreParameters::overwritten. Once those are too many, directories above them stand in.
void coverPath(std::vector<Bytes>& cover, ByteView path);

void holdForRestore(Repository& repository, const RestoreParameters& parameters, bool is_small);
// `holder` is as in RestoreParameters.
void releaseForRestore(Repository& repository, const std::string& holder, const std::string& source, bool is_small);
// Its attempts may have been of either size.
void releaseAllForRestore(Repository& repository, const RestoreParameters& parameters);
// Those of release 0.4.0 and older are not among them.
std::vector<OpenRestore> restoresWithHolds(Repository& repository);
bool isHeld(Repository& repository, const RestoreParameters& parameters);

}  // namespace sheaf
