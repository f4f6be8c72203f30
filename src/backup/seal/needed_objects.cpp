#include "backup/seal/needed_objects.h"

#include <set>

#include "base/fiber.h"
#include "base/retry.h"
#include "repository/joined_bundle.h"
#include "repository/twins.h"

namespace sheaf {
namespace {

constexpr size_t kRequestsAtOnce = 16;
constexpr size_t kListedAtOnce = 1000;

// A listing is given up once it has shown so many more objects than it has found.
constexpr size_t kMostListedForEach = 8;
// The size in the row of a table whose objects are yet to be named.
constexpr uint64_t kWholeTable = 0;

std::string runOf(const std::string& key) {
  const size_t start = key.find('/') + 1;
  return key.substr(start, key.find('/', start) - start);
}

// Of what may have served the packs of any run.
constexpr ByteView kAnyRun = "*";

Bytes goneKey(const std::string& key) {
  return kindOfKey(key).by_run && !isJoinedBundle(key) ? runOf(key) : Bytes(kAnyRun);
}

bool isOfPackTable(const std::string& key) { return !kindOfKey(key).holds_contents; }

bool hasPrefix(TableReader& table, ByteView prefix) { return table.scan(prefixRange(prefix)).row() != nullptr; }

}  // namespace

bool baseListsNoObjects(BackupContext& context, const BackupState& state) {
  return state.base && !context.handover(state).lists_objects;
}

void carryNeededObjects(Planner& run) {
  if (run.has(kNeededTable) || baseListsNoObjects(run.context, run.state)) return;
  run.stage.tables[kNeededTable] = run.handover().tables.needed;
}

void noteNeeded(Step& step, const PackHolder& holder) {
  step.put(kNeededTable, holder.key, encode(holder.size));
  if (!holder.table.empty()) step.put(kNeededTable, holder.table, encode(kWholeTable));
}

NeededObjects::NeededObjects(BackupContext& context, const Stage& stage, const BackupState& state)
    : store_(context.repository.store()),
      sealer_(context.repository.sealer()),
      needed_(context.services.cache, tableOf(stage.tables, kNeededTable)),
      gone_(context.services.cache, tableOf(stage.tables, kGoneTable)),
      places_(store_, sealer_),
      knows_none_(baseListsNoObjects(context, state)),
      covers_base_(state.base && !knows_none_),
      own_run_(context.services.run) {}

// A page may reach over the folders of many runs, and the next starts at what is sought next. Returns false if it has
// given up, since the folder has mostly what other sources need. A directory can only be listed as a whole.
bool NeededObjects::dropListed(const std::string& folder, Sizes& sought) {
  struct TooMany {};
  const size_t page = std::min(kListedAtOnce, kMostListedForEach * sought.size());
  size_t left = store_.listsInOrder() ? page : kMostListedForEach * sought.size();
  const auto drop = [&](const Store::Entry& entry) {
    if (left-- == 0) throw TooMany();
    const auto found = sought.find(entry.key);
    if (found == sought.end() || entry.size < found->second) return;
    sought.erase(found);
    if (store_.listsInOrder()) left += kMostListedForEach;
  };
  try {
    for (std::optional<std::string> reached = ""; reached;) {
      const auto next = sought.upper_bound(*reached);
      if (next == sought.end()) break;
      if (left < page) return false;
      const std::string after = std::max(*reached, next->first.substr(0, next->first.size() - 1));
      if (!tolerate(Fault::kDamaged, [&] { reached = store_.listSome(folder, after, page, drop); })) return false;
    }
    return true;
  } catch (const TooMany&) {
    return false;
  }
}

// Of one kind.
void NeededObjects::dropListed(Sizes& sought, bool is_all) {
  if (sought.size() < 2 || (!store_.listsInOrder() && !is_all)) return;
  if (dropListed(kindOfKey(sought.begin()->first).folder(), sought) || !store_.listsInOrder()) return;
  std::map<std::string, Sizes> by_run;
  for (const auto& [key, size] : std::exchange(sought, {})) by_run[kindOfKey(key).folder(runOf(key))][key] = size;
  std::vector<std::pair<std::string, Sizes>> runs(by_run.begin(), by_run.end());
  parallelFor(runs.size(), kRequestsAtOnce, [&](size_t i) {
    auto& [folder, sizes] = runs[i];
    if (sizes.size() > 1) dropListed(folder, sizes);
    sought.merge(sizes);
  });
}

NeededObjects::Sizes NeededObjects::lacking(Sizes sought, bool is_all) {
  std::map<std::string, Sizes> by_kind;
  for (const auto& [key, size] : sought) by_kind[kindOfKey(key).folder()][key] = size;
  std::vector<std::pair<std::string, Sizes>> kinds(by_kind.begin(), by_kind.end());
  std::vector<std::pair<std::string, uint64_t>> unlisted;
  parallelFor(kinds.size(), kinds.size(), [&](size_t i) {
    Sizes& sizes = kinds[i].second;
    dropListed(sizes, is_all);
    unlisted.insert(unlisted.end(), sizes.begin(), sizes.end());
  });
  sought.clear();
  parallelFor(unlisted.size(), kRequestsAtOnce, [&](size_t i) {
    const auto& [key, size] = unlisted[i];
    if (!isWhole(store_, key, size) && !(hasTwin(key) && isWhole(store_, twinKey(key), size))) sought[key] = size;
  });
  return sought;
}

// False unless it has a root, and each can be read.
bool NeededObjects::addObjectsOfTable(const std::string& table, Sizes& objects) {
  const std::vector<std::string> roots =
      stored::kPackLayers.has(table) ? std::vector{table} : listPackTable(store_, runOf(table));
  for (const std::string& key : roots) {
    std::optional<PackLayer> root;
    tolerate(Fault::kDamaged, [&] { root = loadLayer(store_, sealer_, key); });
    if (!root) return false;
    objects[key] = 1;
    for (const Segment& segment : root->segments) {
      if (!segment.object.empty()) objects[segment.object] = segment.size;
    }
  }
  return !roots.empty();
}

// False if no prune has said that it removes it. The rows that it leaves are in some layer.
bool NeededObjects::addSuccessors(const std::string& key, Sizes& successors) {
  const std::optional<Farewell> farewell = places_.farewellOf(key);
  if (!farewell) return false;
  successors.insert(farewell->successors.begin(), farewell->successors.end());
  if (farewell->successors.empty() && !isOfPackTable(key)) return true;
  for (const std::string& layer : places_.layerKeys()) successors.emplace(layer, kWholeTable);
  return true;
}

void NeededObjects::check(const KeyRange& range, Step& step) {
  Sizes carried;
  for (Cursor rows = needed_.scan(range); rows.row(); rows.next()) {
    // Its pack table is yet to be written, and each of its packs is looked for anyway.
    const std::string key(rows.row()->key);
    if (runOf(key) != own_run_) carried[key] = decode<uint64_t>(rows.row()->value);
  }
  Sizes found;
  std::set<std::string> asked;
  for (Sizes sought = carried; !sought.empty();) {
    std::vector<std::string> tables;
    for (const auto& [key, size] : sought) {
      if (asked.insert(key).second && size == kWholeTable) tables.push_back(key);
    }
    for (const std::string& table : tables) sought.erase(table);
    std::vector<std::string> gone;
    parallelFor(tables.size(), kRequestsAtOnce, [&](size_t i) {
      if (!addObjectsOfTable(tables[i], sought)) gone.push_back(tables[i]);
    });
    for (const auto& [key, size] : lacking(sought, range.from.empty() && range.to.empty())) {
      gone.push_back(key);
      sought.erase(key);
    }
    found.merge(sought);
    sought.clear();
    parallelFor(gone.size(), kRequestsAtOnce, [&](size_t i) {
      if (addSuccessors(gone[i], sought)) return;
      step.put(kGoneTable, goneKey(gone[i]), {});
      step.count(kGoneObjectsCounter);
    });
    std::erase_if(sought,
                  [&](const auto& object) { return asked.contains(object.first) || found.contains(object.first); });
  }
  for (const auto& [key, size] : carried) {
    if (!found.contains(key)) step.erase(kNeededTable, key);
  }
  for (const auto& [key, size] : found) {
    if (!carried.contains(key) || carried.at(key) != size) step.put(kNeededTable, key, encode(size));
  }
}

bool NeededObjects::runMayHaveMoved(const PackId& pack) {
  const std::string run = runOfPack(pack);
  return run != own_run_ && (knows_none_ || gone_.get(run) || gone_.get(kAnyRun));
}

bool NeededObjects::mayHaveMoved(const PackId& pack) {
  return knows_none_ || (!hasPrefix(needed_, movedFolder(pack)) && !needed_.get(packKey(pack)));
}

}  // namespace sheaf
