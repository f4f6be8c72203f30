#include "upkeep/erase/copies.h"

#include <ranges>

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/sealed_object.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

// Far more than a task writes.
constexpr uint64_t kMostTrailBytes = 64 * kMiB;

bool tookOtherNames(const Erasure& erasure) {
  return erasure.everywhere &&
         std::ranges::any_of(erasure.shares, [](const Erasure::Share& share) { return share.elsewhere > 0; });
}

bool leavesFilesIn(const Erasure& erasure, const std::string& snapshot) {
  const auto share = std::ranges::find(erasure.shares, snapshot, &Erasure::Share::snapshot);
  return share != erasure.shares.end() && share->is_left && share->hasFiles();
}

// `listing` is that of the repository which has made `other`.
bool hasSearchedAllOf(const std::vector<Listed>& listing, const Erasure& other, const Erasure& own) {
  return std::ranges::all_of(own.shares, [&](const Erasure::Share& share) {
    const auto listed = std::ranges::find(listing, share.snapshot, &Listed::id);
    return !share.hasFiles() || listed == listing.end() || other.last_sequence == 0 ||
           listed->sequence <= other.last_sequence;
  });
}

// The origin has built on it, even if the copy has given it up.
SnapshotInfo headOf(Repository& copy, const std::string& source) {
  const std::vector<SnapshotInfo> heads = copy.headsOf(source);
  return heads.empty() ? SnapshotInfo() : heads[0];
}

bool wasPulledAfter(const SnapshotInfo& head, const Erasure& own) {
  return own.last_sequence > 0 ? head.sequence > own.last_sequence : head.arrival && head.arrival->pulled > own.time;
}

// One source, as both repositories have it.
class Sides {
 public:
  Sides(Repository& origin, Repository& copy, const std::string& source, std::vector<std::string> coming)
      : listing_(origin.listing(source)),
        erasures_(listErasures(origin, source)),
        remembered_(rememberedErasures(copy, source)),
        coming_(std::move(coming)) {
    for (const std::vector<Listed> own = copy.listing(source); const Listed& listed : own | std::views::reverse) {
      const auto same = std::ranges::find(listing_, listed.id, &Listed::id);
      if (listed.forgotten() || same == listing_.end() || same->forgotten()) continue;
      damageIn([&] {
        const std::optional<SnapshotInfo> here = readListed(copy.store(), copy.sealer(), listed);
        const std::optional<SnapshotInfo> there = readListed(origin.store(), origin.sealer(), *same);
        if (here && there) common_ = {*here, *there};
      });
      if (common_) break;
    }
  }

  // What must be done first, if anything.
  std::optional<std::string> judge(const Erasure& own) const {
    if (wasMadeFromCopyAfter(own)) return std::nullopt;
    const auto isAsWide = [&](const Erasure& other) {
      return other.subject == own.subject && (other.everywhere || !tookOtherNames(own)) &&
             hasSearchedAllOf(listing_, other, own);
    };
    const auto last = std::ranges::find(erasures_ | std::views::reverse, own.subject, &Erasure::subject);
    if (std::ranges::none_of(erasures_, isAsWide) || !last->is_finished)
      return "Run the same `sheaf erase` on the origin, if need be with --even-if-absent";
    for (const std::string& id : coming_) {
      if (leavesFilesIn(*last, id) && !leavesFilesIn(own, id))
        return fmt::format("The origin's snapshot {} was held, and still has it: release that, and erase again", id);
    }
    if (common_ && common_->here.id == coming_.front() && hasLostMoreHere())
      return "The copy has lost more names by it than the origin: erase those there too";
    return std::nullopt;
  }

 private:
  struct Common {
    SnapshotInfo here;
    SnapshotInfo there;

    bool hasMoreThere() const { return there.files > here.files || there.directories > here.directories; }
  };

  bool wasMadeFromCopyAfter(const Erasure& own) const {
    return common_ && common_->there.arrival && common_->there.arrival->pulled > own.time &&
           common_->there.edition >= common_->here.edition && !common_->hasMoreThere();
  }

  // A later erasure of the copy alone is sifted out of pulls, so it does not count.
  bool hasLostMoreHere() const {
    const std::string& id = common_->here.id;
    Common common = *common_;
    for (const RememberedErasure& each : remembered_) {
      if (std::ranges::count(erasures_, each.receipt.subject, &Erasure::subject) > 0) continue;
      const auto share = std::ranges::find(each.receipt.shares, id, &Erasure::Share::snapshot);
      if (share == each.receipt.shares.end() || share->is_left) continue;
      common.here.files += share->files;
      common.here.directories += share->directories;
    }
    return common.hasMoreThere();
  }

  std::vector<Listed> listing_;  // the origin's, as are its erasures
  std::vector<Erasure> erasures_;
  std::vector<RememberedErasure> remembered_;  // the copy's
  std::vector<std::string> coming_;  // the copy's head, which the others build on, and then those that are due
  std::optional<Common> common_;     // the newest snapshot that both keep
};

}  // namespace

std::optional<std::string> whyPullUndoesErasure(Repository& origin, Repository& copy, const std::string& source,
                                                const std::vector<SnapshotInfo>& due) {
  const SnapshotInfo head = headOf(copy, source);
  std::vector<Erasure> erasures = unrememberedErasures(copy, source);
  std::erase_if(erasures, std::bind_front(wasPulledAfter, head));
  if (erasures.empty()) return std::nullopt;
  std::vector<std::string> coming{head.id};
  for (const SnapshotInfo& info : due) coming.push_back(info.id);
  const Sides sides(origin, copy, source, std::move(coming));
  for (const Erasure& own : erasures) {
    if (const std::optional<std::string> advice = sides.judge(own))
      return fmt::format("that could bring back what the copy has erased with receipt {}. {}", own.id, *advice);
  }
  return std::nullopt;
}

bool mayKeepWhatCopyErased(Repository& origin, Repository& copy, const std::string& source, Time started) {
  return std::ranges::any_of(unrememberedErasures(copy, source), [&](const Erasure& own) {
    if (started > own.time && wasPulledAfter(headOf(copy, source), own)) return false;
    const auto isSame = [&](const Erasure& other) { return other.subject == own.subject && other.leavesNothing(); };
    return tookOtherNames(own) || std::ranges::none_of(listErasures(origin, source), isSame);
  });
}

bool hasErasedLikewise(Repository& origin, const Erasure& own) {
  return std::ranges::any_of(listErasures(origin, own.source), [&](const Erasure& other) {
    const auto isLeft = [](const Erasure::Share& share) { return share.is_left && share.hasFiles(); };
    return other.subject == own.subject && other.is_finished && other.last_sequence > 0 &&
           std::ranges::none_of(other.shares, isLeft) && hasSearchedAllOf(origin.listing(own.source), other, own);
  });
}

std::vector<std::string> copyTrails(Repository& origin, Repository& copy, const std::string& source, uint64_t& room) {
  std::map<std::string, std::map<std::string, uint64_t>> sizes;
  origin.store().listThoroughly(stored::kTrails.folder(), [&](const Store::Entry& entry) {
    const std::string rest = entry.key.substr(stored::kTrails.prefix.size());
    if (entry.size <= kMostTrailBytes) sizes[rest.substr(0, rest.find('/'))][entry.key] = entry.size;
  });
  std::vector<std::string> without_room;
  for (auto& [name, wanted] : sizes) {
    if ((!source.empty() && name != source) || !copy.newest(name)) continue;
    for (const std::string& twin : listKeys(copy.store(), twinKey(stored::kTrails.folder(name))))
      wanted.erase(std::string(firstOfPair(twin)));
    uint64_t bytes = 0;
    for (const auto& [key, size] : wanted) bytes += size;
    if (bytes > room) {
      without_room.push_back(name);
      continue;
    }
    if (room != UINT64_MAX) room -= bytes;
    for (const std::string& key : wanted | std::views::keys) {
      const auto take = [&](ByteView sealed) {
        std::ignore = copy.sealer().open(key, sealed);
        putWithTwin(copy.store(), key, sealed);
      };
      if (const auto damage =
              damageIn([&] { tolerate(Fault::kNotFound, [&] { readEither(origin.store(), key, take); }); }))
        warnUser(fmt::format("{} is not copied: {}", key, *damage));
    }
  }
  return without_room;
}

}  // namespace sheaf
