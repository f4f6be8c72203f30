#pragma once

// The store itself chooses the one manifest that a number of a source, or an edition of it, will ever stand for. The
// ledger cannot, since it may go back while a publisher is paused (journal/the-store-chooses-a-manifest.md). Only the
// chosen manifest becomes a head or gets an entry, so either may land however late.
//
// This is Paxos over empty objects. A publisher stores a *ballot*, and then lists the others. It *votes* as the highest
// ballot that has a vote did, or else for its own manifest. That is chosen if a further listing shows no higher ballot.
// A vote for nobody shows that no lower ballot can win, and leaves higher ones free.

#include <map>
#include <set>

#include "crypto/sealer.h"
#include "store/store.h"

namespace sheaf {

struct Seat {
  std::string source;
  uint64_t sequence = 0;
  uint64_t edition = 0;

  auto operator<=>(const Seat&) const = default;
};

struct Publisher {
  std::string run;
  // Throws unless the ledger still has the run's decision. It is asked once the ballot is stored, so whoever works with
  // a ledger that has lost the decision finds that ballot.
  std::function<void()> require_decided = [] {};
};

// What a listing shows of one seat.
struct Ballots {
  std::vector<std::string> keys;
  std::set<std::string> runs;  // of the publishers
  std::string highest;
  std::string highest_voter;
  std::string manifest;  // that one's vote; empty for nobody
};

// An empty `source` means all.
std::map<Seat, Ballots> listBallots(Store& store, const std::string& source = {});

// Returns the key of the manifest that is chosen. Without a `manifest` of its own, it returns an empty key if no
// earlier ballot can win any more. Prune removes the ballots of a seat that is listed, so look at the list afterwards.
std::string chooseManifest(Store& store, Sealer& sealer, const Seat& seat, const std::string& manifest = {},
                           const Publisher& publisher = {});

// Whether anybody has begun to ballot. It needs no listing.
bool isCalled(Store& store, const Seat& seat);

}  // namespace sheaf
