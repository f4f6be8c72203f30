#include "upkeep/check/audit.h"

#include <xxhash.h>

#include <algorithm>

namespace sheaf::check {
namespace {

// More than this from one task tell nothing new of a snapshot.
constexpr size_t kMostDefectsShown = 16;
constexpr size_t kMostRemembered = 100'000;

// A claim's key is an id, one of these, and a hash of its snapshots.
enum class Kind : uint8_t {
  kIsDirectory,
  kHasEntries,
  kHasSubdirectory,
  kNeedsSkipNote,
  kHasSkipNote,
  kNeedsUnlistedNote,
  kHasUnlistedNote,
  kCount,
};

struct Claim {
  std::vector<uint64_t> snapshots;
  std::optional<ObjectId> parent;  // of a directory that has one name
};

void claim(Step& step, ObjectId id, Kind kind, const SnapshotSet& snapshots, std::optional<ObjectId> parent = {}) {
  const Bytes value = encode(Claim{snapshots.words(), parent});
  const std::vector<uint64_t>& words = snapshots.words();
  Bytes key = idKey(id) + static_cast<char>(kind);
  Encoder(key).fixed64(XXH3_64bits(words.data(), words.size() * sizeof(uint64_t)));
  step.put(kParentsTable, key, value);
}

void claimDirectory(Step& step, ObjectId id, const SnapshotSet& snapshots, std::optional<ObjectId> parent) {
  claim(step, id, Kind::kIsDirectory, snapshots, parent);
  if (parent) claim(step, *parent, Kind::kHasSubdirectory, snapshots);
}

// All claims about one id.
struct Claimed {
  ObjectId id;
  std::array<SnapshotSet, static_cast<size_t>(Kind::kCount)> sets;
  std::vector<std::pair<ObjectId, SnapshotSet>> parents;

  SnapshotSet& operator[](Kind kind) { return sets.at(static_cast<size_t>(kind)); }
};

Claimed takeClaims(Cursor& rows) {
  Claimed claimed{keyId(rows.row()->key)};
  for (; rows.row() && keyId(rows.row()->key) == claimed.id; rows.next()) {
    auto [words, parent] = decode<Claim>(rows.row()->value);
    SnapshotSet snapshots(std::move(words));
    claimed[static_cast<Kind>(rows.row()->key.at(kIdBytes))].add(snapshots);
    if (parent) claimed.parents.emplace_back(*parent, std::move(snapshots));
  }
  return claimed;
}

}  // namespace

Totals& Totals::operator+=(const Totals& more) {
  files += more.files;
  directories += more.directories;
  roots += more.roots;
  unmatched_names += more.unmatched_names;
  cut_off += more.cut_off;
  return *this;
}

void AuditReport::defect(ObjectId id, std::string_view what, const SnapshotSet& snapshots) {
  for (size_t place : snapshots.places()) {
    if (state_ != nullptr) place = state_->ownPlace(place);
    if (++defects_[place] <= kMostDefectsShown)
      step_.put(kProblems, problemKey(fmt::format("object {} {}", formatId(id), what), place), {});
  }
}

void AuditReport::finish() {
  std::map<uint32_t, Totals> by_place;
  for (const auto& [words, totals] : totals_) {
    for (const size_t place : SnapshotSet(words).places()) by_place[place] += totals;
  }
  if (!by_place.empty()) step_.put(kTotals, randomBytes(kIdBytes), encode(by_place));
}

ObjectsAudit::ObjectsAudit(const State& state, Step& step) : step_(step), report_(step, &state) {
  for (const auto& [place, root] : state.roots) roots_[root].add(place);
}

void ObjectsAudit::divideBy(const SnapshotSet& snapshots) {
  for (size_t i = 0, count = versions_.size(); i < count; ++i) {
    if (snapshots.holds(versions_[i].snapshots) || !snapshots.meets(versions_[i].snapshots)) continue;
    Version rest = versions_[i];
    rest.snapshots.remove(snapshots);
    versions_[i].snapshots.keep(snapshots);
    versions_.push_back(std::move(rest));
  }
}

void ObjectsAudit::add(const Row& row, const SnapshotSet& snapshots) {
  const ObjectId id = keyId(row.key);
  if (!versions_.empty() && versions_[0].rows.id != id) endObject();
  divideBy(snapshots);
  others_ = snapshots;
  for (const Version& version : versions_) others_.remove(version.snapshots);
  if (!others_.empty()) versions_.push_back({others_, {id}});
  for (Version& version : versions_) {
    if (snapshots.meets(version.snapshots)) version.rows.add(row, {});
  }
}

void ObjectsAudit::endObject() {
  const ObjectId id = versions_[0].rows.id;
  const auto as_root = roots_.find(id);
  if (as_root != roots_.end()) divideBy(as_root->second);
  for (const Version& version : versions_) {
    const ObjectRows& object = version.rows;
    const bool is_root = as_root != roots_.end() && as_root->second.meets(version.snapshots);
    const ObjectId root = is_root ? id : ObjectId{~id.high};
    const auto is_noted = [&](Excuse excuse) {
      claim(step_, id, excuse == Excuse::kSkipped ? Kind::kNeedsSkipNote : Kind::kNeedsUnlistedNote, version.snapshots);
      return true;
    };
    if (const auto defect = judge(object, root, is_noted)) report_.defect(id, defect->what, version.snapshots);
    ObjectSums sums;
    sums.add(object, root);
    report_.totals(version.snapshots) += {sums.files, sums.directories, sums.roots, 0 - sums.names};
    if (object.type() == FileType::kDirectory)
      claimDirectory(step_, id, version.snapshots, object.names == 1 ? std::optional(object.parent) : std::nullopt);
  }
  versions_.clear();
}

void ObjectsAudit::finish() {
  if (!versions_.empty()) endObject();
  report_.finish();
}

void auditNames(SegmentCache& cache, const Task& task, Step& step) {
  AuditReport report(step);
  ObjectId directory;
  SnapshotSet with_entries;
  const auto endDirectory = [&] {
    if (!with_entries.empty()) claim(step, directory, Kind::kHasEntries, with_entries);
    with_entries.clear();
  };
  scanVersionRows(cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    if (keyId(row.key) != directory) endDirectory();
    directory = keyId(row.key);
    with_entries.add(snapshots);
    report.totals(snapshots).unmatched_names += hashName(row.key, row.value);
  });
  endDirectory();
  report.finish();
}

void auditNotes(SegmentCache& cache, const Task& task, Step& step) {
  scanVersionRows(cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    const auto note = decode<Note>(row.value);
    if (gives(note, Excuse::kSkipped)) claim(step, keyId(row.key), Kind::kHasSkipNote, snapshots);
    if (gives(note, Excuse::kUnlisted)) claim(step, keyId(row.key), Kind::kHasUnlistedNote, snapshots);
  });
}

Claims::Claims(SegmentCache& cache, const Tables& tables, const State* state)
    : state_(state), claims_(cache, tableOf(tables, kParentsInput)) {}

void Claims::run(const Task& task, Step& step) {
  const auto range = decode<KeyRange>(task.state);
  const auto kind = static_cast<AuditTask>(task.kind);
  if (spawnPartitions(claims_, range, reachPartitioning(kind), step)) return;
  AuditReport report(step, state_);
  for (Cursor rows = claims_.scan(range); rows.row();) {
    Claimed claimed = takeClaims(rows);
    const auto require = [&](Kind need, Kind have, std::string_view defect) {
      claimed[need].remove(claimed[have]);
      if (!claimed[need].empty()) report.defect(claimed.id, defect, claimed[need]);
    };
    require(Kind::kHasEntries, Kind::kIsDirectory, kIsNoDirectory);
    require(Kind::kNeedsSkipNote, Kind::kHasSkipNote, defectWithout(Excuse::kSkipped));
    require(Kind::kNeedsUnlistedNote, Kind::kHasUnlistedNote, defectWithout(Excuse::kUnlisted));
    for (auto& [parent, snapshots] : claimed.parents) {
      snapshots.keep(claimed[Kind::kHasSubdirectory]);
      if (snapshots.empty()) continue;
      if (kind == AuditTask::kDropLeaves) {
        claimDirectory(step, claimed.id, snapshots, parent);
      } else {
        follow(parent, snapshots, report);
      }
    }
  }
  report.finish();
}

// In each snapshot there is one way up, so it is a cycle if it passes a directory twice.
void Claims::follow(ObjectId from, const SnapshotSet& snapshots, AuditReport& report) {
  std::map<ObjectId, SnapshotSet> passed;
  SnapshotSet cut_off;
  for (std::vector<std::pair<ObjectId, SnapshotSet>> open{{from, snapshots}}; !open.empty();) {
    auto [id, going] = std::move(open.back());
    open.pop_back();
    if (const auto known = reached_.find(id); known != reached_.end()) going.remove(known->second);
    SnapshotSet again = going;
    again.keep(passed[id]);
    cut_off.add(again);
    going.remove(again);
    if (going.empty()) continue;
    passed[id].add(going);
    Cursor rows = claims_.scan(prefixRange(idKey(id) + static_cast<char>(Kind::kIsDirectory)));
    if (!rows.row()) continue;
    for (auto& [parent, within] : takeClaims(rows).parents) {
      within.keep(going);
      if (!within.empty()) open.emplace_back(parent, std::move(within));
    }
  }
  if (!cut_off.empty()) ++report.totals(cut_off).cut_off;
  if (reached_.size() > kMostRemembered) reached_.clear();
  for (auto& [id, within] : passed) {
    within.remove(cut_off);
    reached_[id].add(within);
  }
}

std::map<uint32_t, Totals> readTotals(SegmentCache& cache, const Tables& tables) {
  std::map<uint32_t, Totals> all;
  TableReader table(cache, tableOf(tables, kTotals));
  for (Cursor rows = table.scan({}); rows.row(); rows.next()) {
    for (const auto& [place, totals] : decode<std::map<uint32_t, Totals>>(rows.row()->value)) all[place] += totals;
  }
  return all;
}

std::string judgeShape(const Totals& totals) {
  if (totals.roots != 1) return "has no root directory";
  if (totals.unmatched_names != 0) return "has names and objects that do not match";
  return totals.cut_off != 0 ? "has directories that the root does not reach" : "";
}

std::string judgeTotals(const Totals& totals, const SnapshotInfo& info) {
  if (std::string wrong = judgeShape(totals); !wrong.empty()) return wrong;
  if (totals.files == info.files && totals.directories == info.directories) return {};
  return fmt::format("has {} files and {} directories, not {} and {}", totals.files, totals.directories, info.files,
                     info.directories);
}

}  // namespace sheaf::check
