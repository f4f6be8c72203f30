#include "upkeep/store_listing.h"

#include "repository/twins.h"

namespace sheaf {
namespace {

constexpr size_t kListingBufferBytes = 16 * kMiB;
constexpr size_t kListedInTask = 4000;

// The rest of a listing that has got to `reached`. A run that fills a whole step is likely to be large, so
// what is left of it is cut by the first digits of its objects' names.
void spawnRest(uint8_t kind, FolderPart rest, const std::string& reached, Step& step) {
  constexpr int kCuts = 256;
  const std::string run = runOfKey(reached);
  const bool filled = !run.empty() && runOfKey(rest.after) == run;
  rest.after = reached;
  for (int digits = 0; filled && digits <= kCuts; ++digits) {
    const std::string cut =
        fmt::format("{}{}/{}", rest.folder, run, digits < kCuts ? fmt::format("{:02x}", digits) : "z");
    if (cut <= rest.after || (!rest.until.empty() && cut >= rest.until)) continue;
    step.spawn(makeTask(kind, FolderPart{rest.folder, rest.after, cut}));
    rest.after = cut;
  }
  step.spawn(makeTask(kind, rest));
}

}  // namespace

std::string runOfKey(std::string_view key) {
  constexpr size_t kRunDigits = 16;
  key = firstKey(key);
  key.remove_prefix(key.find('/') + 1);
  const bool named = key.find_first_not_of("0123456789abcdef") == kRunDigits && key[kRunDigits] == '/';
  return std::string(named ? key.substr(0, kRunDigits) : "");
}

void listIntoTables(Store& store, const Task& task, const RowOfObject& row_of, Sealer& sealer, ObjectSink& sink,
                    Step& step) {
  const auto part = decode<FolderPart>(task.state);
  const auto isPast = [&](const std::string& key) { return !part.until.empty() && key > part.until; };
  // A directory is listed in one step, however large it is.
  std::map<TableId, RowBuffer> buffers;
  const auto reached = store.listSome(part.folder, part.after, kListedInTask, [&](const Store::Entry& entry) {
    const auto row = isPast(entry.key) ? std::nullopt : row_of(entry.key);
    if (!row) return;
    RowBuffer& rows = buffers[row->first];
    rows.add({row->second, encode(entry.size), step.stamp()});
    if (rows.memoryBytes() >= kListingBufferBytes) step.attach(row->first, rows.drain(sealer, sink));
  });
  for (auto& [table, rows] : buffers) step.attach(table, rows.drain(sealer, sink));
  if (reached && !isPast(*reached)) spawnRest(task.kind, part, *reached, step);
}

}  // namespace sheaf
