// The erased names that a later backup may record again, in a pattern and in a stub. Those do not tell whose they were.

#include "upkeep/filter/erased.h"

namespace sheaf::filter {
namespace {

constexpr size_t kDigestBytes = 8;
constexpr size_t kMarksInTask = 16384;

void rememberTops(Tools& tools, const Task& task, Step& step) {
  TableReader& names = tools.table(kChosenNames);
  const auto range = decode<KeyRange>(task.state);
  if (spawnPartitions(names, range, {.kind = task.kind, .rows = kMarksInTask, .weight = task.weight}, step)) return;
  ErasedPart part;
  MarkCursor objects(tools.table(kChosenObjects), {range.from.substr(0, kIdBytes)});
  for (MarkCursor chosen(names, range); !chosen.ended(); chosen.next(), yieldIfBusy()) {
    const ObjectId directory = keyId(chosen.key());
    if (chosen.key().size() > kIdBytes && !objects.at(idKey(directory)).holds(chosen.snapshots()))
      part.tops.push_back(topKey(tools, directory, ByteView(chosen.key()).substr(kIdBytes)));
  }
  remember(tools, part);
}

void findStubs(Tools& tools, const Task& task, Step& step) {
  scanVersionRows(tools.cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    if (!decodeName(row.value).excluded) return;
    if (!tools.table(kTops).get(topKey(tools, keyId(row.key), row.key.substr(kIdBytes)))) return;
    mark(step, kChosenNames, row.key, snapshots);
    step.put(kTraces, randomName(), {});
  });
}

}  // namespace

Bytes topPrefix(Tools& tools, ByteView name) {
  return digestOfName(tools.repository.sealer(), name).substr(0, kDigestBytes);
}

void addTops(TaskKinds& kinds, Tools& tools) {
  kinds.add(kRememberTops, std::bind_front(rememberTops, std::ref(tools)));
  kinds.add(kFindStubs, std::bind_front(findStubs, std::ref(tools)));
}

}  // namespace sheaf::filter
