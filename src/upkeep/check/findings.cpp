#include <algorithm>
#include <ranges>

#include "browse/snapshot_reader.h"
#include "format/lost.h"
#include "repository/damage.h"
#include "repository/listing.h"
#include "upkeep/check/reports.h"
#include "upkeep/check/state.h"
#include "upkeep/pack_uses.h"
#include "upkeep/scratch.h"
#include "upkeep/superseded.h"
#include "upkeep/versions.h"

namespace sheaf {
namespace {

// Snapshots whose paths are looked up at one time.
constexpr size_t kMostReaders = 64;

struct Affected {
  ObjectId id;
  std::vector<size_t> places;
  bool unserved = false;
};

}  // namespace

struct CheckFindings::State {
  State(Repository& repository, SegmentCache& cache, ByteView result)
      : repository(repository),
        run(decode<check::State>(result)),
        packs(cache, tableOf(run.findings, check::kPacks)),
        problems(cache, tableOf(run.findings, check::kProblems)),
        lost(cache, tableOf(run.findings, check::kLostBlocks)),
        affected(cache, tableOf(run.findings, check::kAffected)),
        catalog_cache(repository.store(), repository.sealer()),
        superseded(repository) {
    for (size_t place = 0; place < run.snapshots.size(); ++place) newest[run.snapshots[place].source] = place;
  }

  bool isKept(size_t place) const { return !superseded.contains(run.snapshots.at(place)); }

  Cursor affectedIn(const std::string& source) { return affected.scan(prefixRange(source + '\0')); }

  // Reads all rows of the file that the cursor is on.
  Affected takeFile(Cursor& rows, const std::string& source) const {
    const auto idOfRow = [&] { return keyId(rows.row()->key.substr(source.size() + 1)); };
    const ObjectId id = idOfRow();
    SnapshotSet snapshots;
    bool unserved = true;
    for (; rows.row() != nullptr && idOfRow() == id; rows.next()) {
      snapshots.add(SnapshotSet(decode<std::vector<uint64_t>>(rows.row()->value)));
      unserved &= rows.row()->key.substr(source.size() + 1 + kIdBytes + sizeof(uint64_t)) == check::kUnservedMark;
    }
    return {id, snapshots.places(), unserved};
  }

  Bytes pathOf(ObjectId id, size_t place) {
    if (readers.size() == kMostReaders && !readers.contains(place)) readers.clear();
    auto reader = readers.find(place);
    if (reader == readers.end())
      reader = readers.try_emplace(place, catalog_cache, withLost(repository.load(run.snapshots[place]))).first;
    return reader->second.pathOf(id);
  }

  Repository& repository;
  check::State run;
  TableReader packs;
  TableReader problems;
  TableReader lost;
  TableReader affected;
  SegmentCache catalog_cache;
  Superseded superseded;
  std::map<std::string, size_t> newest;  // by source
  std::map<size_t, SnapshotReader> readers;
};

CheckFindings::CheckFindings(Repository& repository, SegmentCache& cache, ByteView result)
    : state_(std::make_unique<State>(repository, cache, result)) {}
CheckFindings::~CheckFindings() = default;

size_t CheckFindings::snapshots() const { return state_->run.snapshots.size(); }

std::set<std::string> CheckFindings::missed(const std::vector<Listed>& listing) const {
  std::set<std::string> ids;
  bool any_kept = false;
  for (const Listed& listed : listing) {
    const auto newest = state_->newest.find(listed.source);
    if (newest != state_->newest.end() && listed.sequence <= state_->run.snapshots[newest->second].sequence) continue;
    ids.insert(listed.id);
    any_kept = any_kept || !listed.forgotten();
  }
  return any_kept ? ids : std::set<std::string>();
}

bool CheckFindings::isBlind(const Counters& counters) const {
  return counter(counters, kUnaudited) > 0 || !state_->run.problems.empty();
}

bool CheckFindings::isOvertaken() const {
  return std::ranges::any_of(state_->run.snapshots,
                             [&](const SnapshotInfo& info) { return state_->superseded.hasLaterEdition(info); });
}

bool CheckFindings::isInDoubt() {
  State& state = *state_;
  const auto isSetAside = [&](uint32_t place) { return place < state.run.snapshots.size() && !state.isKept(place); };
  bool has_any = std::ranges::any_of(state.run.problems | std::views::values, isSetAside);
  for (Cursor rows = state.problems.scan({}); rows.row() != nullptr && !has_any; rows.next())
    has_any = isSetAside(check::parseProblemKey(rows.row()->key).second);
  if (!has_any) return false;
  // One whose entry is damaged is a problem by itself, and no further check would see it.
  std::set<std::string> unseen;
  for (const SnapshotInfo& info : state.repository.snapshots([](const Error&) {})) unseen.insert(info.id);
  for (const SnapshotInfo& info : state.run.snapshots) unseen.erase(info.id);
  return !unseen.empty();
}

void CheckFindings::visitDoubt(const std::function<void(const Problem&)>& visit) {
  if (!isInDoubt()) return;
  visit({.message = "a snapshot that has been forgotten meanwhile could not be read in full, and a later one may share "
                    "that part; check again",
         .unserved = true});
}

bool CheckFindings::lacksNewest() const {
  return std::ranges::any_of(state_->newest | std::views::values, [&](size_t place) {
    return state_->run.unsound.contains(place) && !state_->isKept(place);
  });
}

std::set<CarriedFinding> CheckFindings::toCarry() {
  std::set<CarriedFinding> carried = state_->run.carried;
  for (const uint32_t wanted : {check::kUnlisted, check::kMended, check::kNoSnapshot}) {
    size_t room = kMostSuspects;
    for (Cursor rows = state_->problems.scan({}); rows.row() != nullptr && room > 0; rows.next()) {
      const auto [message, place] = check::parseProblemKey(rows.row()->key);
      const bool unserved = rows.row()->value == check::kUnservedMark;
      if (place != wanted || (place == check::kUnlisted && !unserved)) continue;
      carried.insert({std::string(message), place, unserved});
      --room;
    }
  }
  return carried;
}

bool CheckFindings::isInUse(const PackId& pack) { return !readPackUse(state_->packs, pack).extents.empty(); }

std::set<PackId> CheckFindings::damagedPacks() {
  std::set<PackId> packs;
  for (Cursor rows = state_->lost.scan({}); rows.row() != nullptr && packs.size() < kMostSuspects; rows.next()) {
    packs.insert(packOfKey(rows.row()->key));
  }
  return packs;
}

void CheckFindings::forEachProblem(const std::function<void(const Problem&)>& visit) {
  State& state = *state_;
  std::optional<Problem> open;
  const auto add = [&](std::string_view message, uint32_t place, bool unserved) {
    const bool in_snapshot = place < state.run.snapshots.size();
    if (in_snapshot && !state.isKept(place)) return;
    if (open && open->message != message) visit(*std::exchange(open, std::nullopt));
    if (!open)
      open = {std::string(message),
              {},
              place == check::kNoSnapshot || place == check::kMended,
              place == check::kMended,
              unserved};
    if (in_snapshot) open->snapshots.push_back(state.run.snapshots[place].id);
  };
  for (const auto& [message, place] : state.run.problems) add(message, place, false);
  for (Cursor rows = state.problems.scan({}); rows.row() != nullptr; rows.next()) {
    const auto [message, place] = check::parseProblemKey(rows.row()->key);
    const bool unserved = rows.row()->value == check::kUnservedMark;
    if (!state.run.carried.contains({std::string(message), place, unserved})) add(message, place, unserved);
  }
  for (const auto& [message, place, unserved] : state.run.carried) add(message, place, unserved);
  if (open) visit(*open);
}

void CheckFindings::forEachFile(const std::function<void(const DamagedFile&)>& visit) {
  State& state = *state_;
  for (const auto& [source, newest] : state.newest) {
    for (Cursor rows = state.affectedIn(source); rows.row() != nullptr;) {
      Affected affected = state.takeFile(rows, source);
      std::erase_if(affected.places, [&](size_t place) { return !state.isKept(place); });
      if (affected.places.empty()) continue;
      DamagedFile file{source,
                       state.pathOf(affected.id, affected.places.back()),
                       {},
                       affected.places.back() == newest,
                       affected.unserved};
      for (const size_t place : affected.places) file.snapshots.push_back(state.run.snapshots[place].id);
      visit(file);
    }
  }
}

void CheckFindings::describeSnapshots(CheckRecord& record) {
  State& state = *state_;
  const std::vector<SnapshotInfo>& snapshots = state.run.snapshots;
  // Of the stretches that begin or end at one place, the longest tells all that `forget` needs.
  std::map<size_t, size_t> last_from;
  std::map<size_t, size_t> first_to;
  const auto addPlaces = [&](const std::vector<size_t>& places) {
    for (size_t i = 0; i < places.size();) {
      const size_t first = places[i];
      size_t last = first;
      for (++i; i < places.size() && places[i] == last + 1 && snapshots[last + 1].source == snapshots[first].source;
           ++i)
        ++last;
      last_from[first] = std::max(last_from[first], last);
      size_t& earliest = first_to.try_emplace(last, first).first->second;
      earliest = std::min(earliest, first);
    }
  };
  addPlaces({state.run.unsound.begin(), state.run.unsound.lower_bound(snapshots.size())});
  for (const auto& [source, newest] : state.newest) {
    record.checked[source] = snapshots[newest].sequence;
    for (Cursor rows = state.affectedIn(source); rows.row() != nullptr;) addPlaces(state.takeFile(rows, source).places);
  }
  // Backups that have ended meanwhile knew nothing of it.
  std::map<std::string, uint64_t> published = record.checked;
  for (const Listed& listed : last_from.empty() ? std::vector<Listed>() : state.repository.listing())
    published[listed.source] = std::max(published[listed.source], listed.sequence);
  const auto addStretch = [&](size_t first, size_t last) {
    const SnapshotInfo& info = snapshots[first];
    const bool goes_on = last == state.newest.at(info.source);
    record.stretches.insert({info.source, info.sequence, goes_on ? published[info.source] : snapshots[last].sequence});
    for (; first <= last; ++first) record.sequences[snapshots[first].id] = snapshots[first].sequence;
  };
  for (const auto& [first, last] : last_from) addStretch(first, last);
  for (const auto& [last, first] : first_to) addStretch(first, last);
}

void CheckFindings::endEarlierReports(const std::vector<std::string>& keys, const std::set<PackId>& suspects) {
  State& state = *state_;
  for (const auto& [source, newest] : state.newest) {
    std::vector<std::string> own = keys;
    std::erase_if(own, [&](const std::string& key) { return !key.starts_with(stored::kDamageReports.folder(source)); });
    if (own.empty() || state.run.unsound.contains(newest) || !state.isKept(newest)) continue;
    if (missed(state.repository.listing(source)).empty())
      endReports(state.repository, state.run.snapshots[newest], suspects, own);
  }
}

void CheckFindings::tellBackups() {
  State& state = *state_;
  for (const auto& [source, newest] : state.newest) {
    // The zero id stands for the catalog.
    bool catalog = state.run.unsound.contains(newest) && state.isKept(newest);
    Cursor rows = state.affectedIn(source);
    reportDamage(state.repository, source, [&]() -> std::optional<ObjectId> {
      if (catalog) {
        catalog = false;
        return ObjectId{};
      }
      while (rows.row() != nullptr) {
        const Affected affected = state.takeFile(rows, source);
        if (affected.places.back() == newest) return affected.id;
      }
      return std::nullopt;
    });
  }
}

}  // namespace sheaf
