#include "upkeep/check/notes.h"

#include <algorithm>

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/sealed_object.h"
#include "upkeep/check/check.h"

namespace sheaf {
namespace {

// There are several if two checks have ended together.
template <typename Note>
std::vector<Note> loadNotes(Repository& repository, const std::string& folder) {
  std::vector<Note> notes;
  for (const std::string& key : listKeys(repository.store(), folder)) {
    const auto read = [&] { notes.push_back(getSealed<Note>(repository.store(), repository.sealer(), key)); };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
  }
  return notes;
}

template <typename Note>
void replaceNotes(Repository& repository, const std::string& folder, const Note& note) {
  const std::vector<std::string> older = listKeys(repository.store(), folder);
  putSealed(repository.store(), repository.sealer(), folder + randomName(), note);
  removeWithTwins(repository.store(), older);
}

}  // namespace

bool tryWriting(const char* what, const std::function<void()>& write) {
  try {
    write();
    return true;
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnavailable) throw;
    warnUser(fmt::format("cannot note {} in the repository: {}", what, error.what()));
    return false;
  }
}

uint64_t loadCheckPlace(Repository& repository) {
  const std::vector<uint64_t> places = loadNotes<uint64_t>(repository, stored::kCheckPlaces.folder());
  return places.empty() ? 0 : places.back();
}

void saveCheckPlace(Repository& repository, uint64_t place) {
  replaceNotes(repository, stored::kCheckPlaces.folder(), place % kRingSize);
}

std::optional<CheckRecord> loadCheckRecord(Repository& repository) {
  std::vector<CheckRecord> records = loadNotes<CheckRecord>(repository, stored::kFindings.folder());
  if (records.empty()) return std::nullopt;
  CheckRecord all = std::ranges::max(records, {}, &CheckRecord::started);
  std::set<PackId> packs;
  std::set<PackId> traced;
  for (CheckRecord& record : records) {
    for (const PackId& pack : record.damaged_packs) {
      packs.insert(pack);
      if (!record.checked.empty() && !record.untraced_packs.contains(pack)) traced.insert(pack);
    }
    // Release 0.5.0 did not note that.
    all.is_cut |= record.is_cut || record.damaged_packs.size() >= kMostSuspects;
    all.stretches.merge(record.stretches);
    all.sequences.merge(record.sequences);
  }
  all.damaged_packs.assign(packs.begin(), packs.end());
  std::erase_if(packs, [&](const PackId& pack) { return traced.contains(pack); });
  all.untraced_packs = std::move(packs);
  return all;
}

void saveCheckRecord(Repository& repository, const CheckRecord& record) {
  replaceNotes(repository, stored::kFindings.folder(), record);
}

void addSuspects(Repository& repository, const SnapshotInfo& met_in, std::vector<PackId> packs) {
  putSealed(repository.store(), repository.sealer(), stored::kFindings.key(randomName()),
            CheckRecord{.damaged_packs = std::move(packs), .stretches = {{met_in.source, 0, met_in.sequence}}});
}

std::set<PackId> unreadSuspects(Repository& repository, const std::set<PackId>& read) {
  std::set<PackId> unread;
  for (const PackId& pack : loadCheckRecord(repository).value_or(CheckRecord{}).damaged_packs) {
    if (!read.contains(pack)) unread.insert(pack);
  }
  return unread;
}

std::optional<DrillRecord> loadDrillRecord(Repository& repository, const std::string& source) {
  const std::vector<DrillRecord> records = loadNotes<DrillRecord>(repository, stored::kDrills.folder(source));
  if (records.empty()) return std::nullopt;
  return std::ranges::max(records, {}, &DrillRecord::started);
}

void saveDrillRecord(Repository& repository, const std::string& source, const DrillRecord& record) {
  replaceNotes(repository, stored::kDrills.folder(source), record);
}

}  // namespace sheaf
