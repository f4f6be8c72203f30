#include "upkeep/prune/choice.h"

#include <algorithm>

#include "repository/joined_bundle.h"

namespace sheaf::prune {
namespace {

// They are named in the plan of a stage.
constexpr size_t kMostInRound = 20'000;
constexpr size_t kMostInGroup = 1000;
// A task reads whole packs, whatever it keeps of them.
constexpr uint64_t kMostGroupBytes = 8 * JoinedBundle::kWantedBytes;

// What has outlived one rewriting is likely to last, and would be carried along with what is young.
auto kindOf(const Candidate& candidate) { return std::pair(candidate.shelf, isJoinedBundle(candidate.bundle.key)); }

}  // namespace

uint64_t roomFor(const Candidate& candidate) {
  return candidate.packs == 0 ? 0 : candidate.useful_bytes + candidate.packs * 2 * kKiB + 16 * kKiB;
}

Choice choose(TableReader& candidates, uint64_t kept_bytes, uint64_t unused_bytes, uint32_t most_unused_percent) {
  Choice choice;
  for (Cursor rows = candidates.scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
    const auto candidate = decode<Candidate>(rows.row()->value);
    const auto left = [&](uint64_t bytes) { return static_cast<double>(bytes - choice.unused_bytes); };
    if (!candidate.mustGo() && left(unused_bytes) * 100 <= left(kept_bytes) * most_unused_percent) break;
    choice.until = Bytes(rows.row()->key) + '\0';
    choice.unused_bytes += candidate.unused_bytes;
    choice.packs += candidate.packs;
  }
  return choice;
}

std::vector<std::vector<Candidate>> planRound(TableReader& candidates, const Bytes& until, uint64_t room_bytes) {
  if (until.empty()) return {};
  std::vector<Candidate> round;
  for (Cursor rows = candidates.scan({{}, until}); rows.row() != nullptr && round.size() < kMostInRound;
       rows.next(), yieldIfBusy()) {
    auto candidate = decode<Candidate>(rows.row()->value);
    if (roomFor(candidate) > room_bytes) continue;
    room_bytes -= roomFor(candidate);
    round.push_back(std::move(candidate));
  }
  // The bundles of one run stay together.
  std::ranges::sort(round, {},
                    [](const Candidate& each) { return std::pair(kindOf(each), ByteView(each.bundle.key)); });
  std::vector<std::vector<Candidate>> groups;
  uint64_t useful_bytes = 0;
  uint64_t bytes = 0;
  for (Candidate& candidate : round) {
    if (groups.empty() || kindOf(groups.back().front()) != kindOf(candidate) || groups.back().size() == kMostInGroup ||
        useful_bytes + candidate.useful_bytes > JoinedBundle::kWantedBytes || bytes > kMostGroupBytes) {
      groups.emplace_back();
      useful_bytes = bytes = 0;
    }
    useful_bytes += candidate.useful_bytes;
    bytes += candidate.bundle.size;
    groups.back().push_back(std::move(candidate));
  }
  return groups;
}

uint64_t packsLeft(TableReader& candidates, const Bytes& until) {
  uint64_t packs = 0;
  if (until.empty()) return packs;
  for (Cursor rows = candidates.scan({{}, until}); rows.row() != nullptr; rows.next(), yieldIfBusy())
    packs += decode<Candidate>(rows.row()->value).packs;
  return packs;
}

}  // namespace sheaf::prune
