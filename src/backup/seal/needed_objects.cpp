#include "backup/seal/needed_objects.h"

#include "base/fiber.h"
#include "base/retry.h"
#include "repository/pack.h"
#include "repository/twins.h"

namespace sheaf {
namespace {

constexpr size_t kRequestsAtOnce = 16;
constexpr size_t kListedAtOnce = 1000;

// One row stands for all objects of a run's pack table.
std::string packTableKey(const std::string& run) { return stored::kPackTables.folder(run); }

// Of "<kind>/<run>/...".
std::string folderOf(const std::string& key) { return key.substr(0, key.find('/', key.find('/') + 1) + 1); }

std::string runOf(const std::string& key) {
  const size_t start = key.find('/') + 1;
  return key.substr(start, key.find('/', start) - start);
}

Bytes goneKey(const std::string& key) { return runOf(key) + key; }

bool hasPrefix(TableReader& table, ByteView prefix) { return table.scan(prefixRange(prefix)).row() != nullptr; }

}  // namespace

bool baseListsNoObjects(BackupContext& context, const BackupState& state) {
  return state.base && !context.handover(state).lists_objects;
}

void carryNeededObjects(Planner& run) {
  if (run.has(kNeededTable) || baseListsNoObjects(run.context, run.state)) return;
  run.stage.tables[kNeededTable] = run.handover().tables.needed;
}

void noteNeeded(Step& step, const PackId& pack, const PackHolder& holder) {
  step.put(kNeededTable, holder.key, encode(holder.size));
  if (isBundleKey(holder.key)) step.put(kNeededTable, packTableKey(runOfPack(pack)), encode(uint64_t{0}));
}

NeededObjects::NeededObjects(BackupContext& context, const Stage& stage, const BackupState& state)
    : store_(context.repository.store()),
      sealer_(context.repository.sealer()),
      needed_(context.services.cache, tableOf(stage.tables, kNeededTable)),
      gone_(context.services.cache, tableOf(stage.tables, kGoneTable)),
      places_(store_, sealer_),
      knows_none_(baseListsNoObjects(context, state)),
      own_run_(context.services.run) {}

void NeededObjects::dropListed(const std::string& folder, Sizes& sought) {
  const std::string first = sought.begin()->first;
  const std::string last = sought.rbegin()->first;
  for (std::optional<std::string> after = first.substr(0, first.size() - 1); after && *after < last;) {
    after = store_.listSome(folder, *after, kListedAtOnce, [&](const Store::Entry& entry) {
      const auto found = sought.find(entry.key);
      if (found != sought.end() && entry.size >= found->second) sought.erase(found);
    });
  }
}

void NeededObjects::check(const KeyRange& range, Step& step) {
  std::vector<std::pair<std::string, Sizes>> folders;
  for (Cursor rows = needed_.scan(range); rows.row(); rows.next()) {
    const std::string key(rows.row()->key);
    // Its pack table is yet to be written, and each of its packs is looked for anyway.
    if (runOf(key) == own_run_) continue;
    if (folders.empty() || !key.starts_with(folders.back().first)) folders.emplace_back(folderOf(key), Sizes{});
    folders.back().second[key] = decode<uint64_t>(rows.row()->value);
  }
  std::vector<std::pair<std::string, uint64_t>> unlisted;
  parallelFor(folders.size(), kRequestsAtOnce, [&](size_t i) {
    auto& [folder, sought] = folders[i];
    // A directory cannot list a part of a folder, and needs a call for each size anyway.
    if (store_.listsInOrder() && !stored::kPackTables.has(folder)) dropListed(folder, sought);
    unlisted.insert(unlisted.end(), sought.begin(), sought.end());
  });
  parallelFor(unlisted.size(), kRequestsAtOnce, [&](size_t i) {
    const auto& [key, size] = unlisted[i];
    if (stored::kPackTables.has(key) ? hasWholePackTable(store_, sealer_, runOf(key)) : isWhole(store_, key, size))
      return;
    step.erase(kNeededTable, key);
    step.put(kGoneTable, goneKey(key), {});
  });
}

bool NeededObjects::runMayHaveMoved(const PackId& pack) {
  const std::string run = runOfPack(pack);
  return run != own_run_ && (knows_none_ || hasPrefix(gone_, run));
}

bool NeededObjects::mayHaveMoved(const PackId& pack) {
  if (knows_none_) return true;
  std::optional<PackPlace> place;
  tolerate(Fault::kDamaged, [&] { place = places_.find(pack); });
  const auto isGone = [&](const std::string& key) { return hasPrefix(gone_, goneKey(key)); };
  if (place && !isGone(place->bundle) && !isGone(packTableKey(runOfPack(pack))) && !isGone(movedFolder(pack)))
    return false;
  return !hasPrefix(needed_, movedFolder(pack)) && !needed_.get(packKey(pack));
}

}  // namespace sheaf
