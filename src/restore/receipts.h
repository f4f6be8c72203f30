#pragma once

// What a restore in order has handed over, and when. Receipts lie in the repository, so that any machine can show them,
// and so that a restore which starts anew leaves those paths to their users.

#include "restore/restore.h"

namespace sheaf {

// These are stored for good.
struct Receipt {
  std::string snapshot;
  std::string target;
  Bytes path;             // empty for the rest, which comes last
  uint64_t position = 0;  // in the order, from 0
  uint64_t paths = 0;     // in the order, with the rest
  Time handed_over;
  bool complete = false;
  Counters counters;    // of this path alone
  uint64_t series = 0;  // a restore that begins again at its first path begins a higher one, which voids the others
  Bytes filesystem;     // see Target::filesystem()
  bool ends_series = false;  // a command has told that the restore has ended, so the same command is a new restore
  bool given_up = false;     // by `abort`, so no command goes on with the series
  Time began;                // see RestoreParameters; zero in those of release 0.4.0 and older
  Bytes top;                 // in the snapshot, where `path` starts; release 0.5.0 did not note it

  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// If the store cannot be written to, it only warns.
void storeReceipt(Repository& repository, const RestoreParameters& parameters, const Receipt& receipt);
// Those of the same command and the same directory as a target, in its last series: the last for each path, in order.
std::vector<Receipt> receiptsOf(Repository& repository, const RestoreParameters& parameters);
// Likewise for each of its series, the oldest first.
std::vector<std::vector<Receipt>> seriesOf(Repository& repository, const RestoreParameters& parameters);
// Whether a command has told of its end.
bool hasEnded(const std::vector<Receipt>& series);
// Whether any listed path of the series is in the target.
bool holdsAnyOf(Target& target, const RestoreParameters& parameters, const std::vector<Receipt>& series);
void giveUpSeries(Repository& repository, const RestoreParameters& parameters);
// For a restore whose end the command is about to tell.
void endSeries(Repository& repository, const RestoreParameters& parameters);
// Whether any of the first `paths` in the order is in the target. Throws TargetError.
bool holdsAnyHandedOver(Target& target, const RestoreParameters& parameters, size_t paths);
// For a restore that has ended: a remark on each path that was handed over, and is not in the target any more.
std::vector<RestoreRemark> pathsGoneSince(Repository& repository, Target& target, const RestoreParameters& parameters);
// By restore, and in order.
std::vector<Receipt> allReceipts(Repository& repository);

}  // namespace sheaf
