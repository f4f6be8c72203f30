#include "repository/ballots.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <charconv>

#include "base/retry.h"
#include "format/snapshot.h"
#include "repository/fences.h"
#include "repository/sealed_object.h"
#include "store/listing_lag.h"
#include "store/side_by_side.h"

namespace sheaf {
namespace {

constexpr const char* kNobody = "nobody";
constexpr size_t kRoundDigits = 10;
constexpr Duration kFirstPause = 20ms;
constexpr Duration kLongestPause = 30s;

std::string stemOf(const Seat& seat) {
  return fmt::format("{}{}-{}-", stored::kBallots.folder(seat.source), seat.sequence, seat.edition);
}

std::string callKey(const Seat& seat) { return stemOf(seat) + "called"; }

// "manifests/ID/X" is "ID.X".
std::string voteFor(const std::string& manifest) {
  if (manifest.empty()) return kNobody;
  std::string vote = manifest.substr(stored::kManifests.prefix.size());
  std::ranges::replace(vote, '/', '.');
  return vote;
}

std::string manifestOf(std::string vote) {
  const size_t dot = vote.rfind('.');
  if (dot == std::string::npos) return {};
  vote[dot] = '/';
  return stored::kManifests.key(vote);
}

// 0 for junk, which no later ballot could sort after.
uint64_t roundOf(const std::string& ballot) {
  uint64_t round = 0;
  std::from_chars(ballot.data(), ballot.data() + ballot.size(), round);
  return ballot.starts_with(fmt::format("0{:09}.", round)) && ballot.find('.') == kRoundDigits ? round : 0;
}

// A vote for one that is lost or damaged must not stop the source's backups for good.
bool canFill(Store& store, Sealer& sealer, const Seat& seat, const std::string& manifest) {
  SnapshotInfo info;
  const auto read = [&] { info = getSealed<Snapshot>(store, sealer, manifest).info; };
  tolerate(Fault::kDamaged, [&] { awaitListed(store, manifest, [&] { return tolerate(Fault::kNotFound, read); }); });
  return seat == Seat{info.source, info.sequence, info.edition};
}

// The ledger's answer explains the most. But it may have been put back to a time before a prune.
void requireMayVote(Store& store, const std::string& manifest, const Publisher& publisher) {
  const auto isThere = [&] {
    return tolerate(Fault::kNotFound, [&] { readEither(store, manifest, [](ByteView) {}); });
  };
  bool is_fenced = false;
  bool is_there = false;
  askAtOnce({[&] { is_fenced = !publisher.run.empty() && isFenced(store, publisher.run); },
             [&] { is_there = manifest.empty() || isThere(); }, publisher.require_decided});
  if (is_there && !is_fenced) return;
  const bool is_lost = !is_fenced && !awaitListed(store, manifest, isThere);
  publisher.require_decided();
  if (is_fenced) failAsFenced();
  if (is_lost) fail(Fault::kDamaged, "{} is missing, and cannot be published", manifest);
}

}  // namespace

std::map<Seat, Ballots> listBallots(Store& store, const std::string& source) {
  std::map<Seat, Ballots> seats;
  for (const std::string& key :
       listKeys(store, source.empty() ? stored::kBallots.folder() : stored::kBallots.folder(source))) {
    const std::vector<std::string> path = absl::StrSplit(key, '/');
    // The sequence, the edition, the ballot, the run and the vote.
    const std::vector<std::string> parts = absl::StrSplit(path.back(), absl::MaxSplits('-', 4));
    Seat seat{path[1]};
    if (path.size() != 3 || parts.size() < 3 || !absl::SimpleAtoi(parts[0], &seat.sequence) ||
        !absl::SimpleAtoi(parts[1], &seat.edition))
      continue;
    Ballots& ballots = seats[seat];
    ballots.keys.push_back(key);
    if (parts.size() < 4 || roundOf(parts[2]) == 0) continue;
    ballots.highest = parts[2];
    if (!parts[3].empty()) ballots.runs.insert(parts[3]);
    if (parts.size() < 5) continue;
    ballots.highest_voter = parts[2];
    ballots.manifest = manifestOf(parts[4]);
  }
  return seats;
}

bool isCalled(Store& store, const Seat& seat) {
  bool is_there = true;
  tolerate(Fault::kDamaged, [&] { is_there = tolerate(Fault::kNotFound, [&] { store.size(callKey(seat)); }); });
  return is_there;
}

std::string chooseManifest(Store& store, Sealer& sealer, const Seat& seat, const std::string& manifest,
                           const Publisher& publisher) {
  const auto look = [&] { return listBallots(store, seat.source)[seat]; };
  const auto outwaitLag = [&] { outwaitListingLag(store, "since another process has begun to publish this snapshot"); };
  Ballots seen;
  bool may_be_voting = false;
  if (isCalled(store, seat)) {
    outwaitLag();
    seen = look();
    may_be_voting = seen.highest.empty() || seen.highest_voter != seen.highest;
  } else {
    store.put(callKey(seat), {});
  }
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    const std::string ballot = fmt::format("{:0{}}.{}", roundOf(seen.highest) + 1, kRoundDigits, randomName());
    const std::string key = fmt::format("{}{}-{}", stemOf(seat), ballot, publisher.run);
    store.put(key, {});
    // That process waits for no lag. It may miss this ballot for one, and its vote may take another to show.
    if (std::exchange(may_be_voting, false)) {
      outwaitLag();
      outwaitLag();
    }
    seen = look();
    if (seen.highest <= ballot) {
      std::string choice = seen.manifest;
      if (choice.empty() || !canFill(store, sealer, seat, choice)) {
        requireMayVote(store, manifest, publisher);
        choice = manifest;
      }
      store.put(fmt::format("{}-{}", key, voteFor(choice)), {});
      seen = look();
      if (seen.highest <= ballot) return choice;
    }
    sleepFor(Duration(randomNumber() % pause.count()));
  }
}

}  // namespace sheaf
