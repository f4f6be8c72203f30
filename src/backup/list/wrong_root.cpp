#include "backup/list/wrong_root.h"

#include <ranges>

#include "backup/list/following.h"
#include "backup/night/wind_down.h"

namespace sheaf {
namespace {

constexpr std::string_view kWrongRootCounter = "list_wrong_root";
constexpr size_t kPathsPerTask = 4096;
constexpr size_t kMostNamesOfPrefix = 16;

// What the paths before `from` have shown.
struct RootCheck {
  Bytes from;
  bool has_paths = false;
  bool enters_tree = false;  // the first name of one is known
  bool has_surplus = false;  // one is known only without its first names
};

std::optional<NameRow> findIn(CatalogView& catalog, ByteView path) {
  std::optional<NameRow> row = NameRow{catalog.root, FileType::kDirectory};
  for (const auto name : std::views::split(path, '/')) {
    if (!row || row->excluded) break;
    row = catalog.name({row->id, Bytes(name.begin(), name.end())});
  }
  return row;
}

// What has the path tonight or had it last night, or the stub above it.
std::optional<NameRow> find(Walk& walk, ByteView path) {
  const std::optional<NameRow> row = findIn(walk.catalog, path);
  return row ? row : findIn(walk.base(), path);
}

bool hasKnownEnd(Walk& walk, ByteView path) {
  for (size_t names = 0; names < kMostNamesOfPrefix && path.find('/') != ByteView::npos; ++names) {
    path.remove_prefix(path.find('/') + 1);
    if (find(walk, path)) return true;
  }
  return false;
}

// The first file that is where the list says ends it, and so does a directory that has come or gone there.
void checkRoot(Walk& walk, RootCheck check, Step& step) {
  Cursor rows = walk.table(inputOf(kCarriedHintsTable)).scan({check.from, {}});
  for (size_t count = 0; rows.row() && count < kPathsPerTask; rows.next(), ++count, step.noteProgress()) {
    const ByteView path = rows.row()->key.substr(0, rows.row()->key.size() - 2);
    if (path.empty()) continue;
    const std::optional<NameRow> row = find(walk, path);
    if (row && (row->type != FileType::kDirectory || findIn(walk.catalog, path) != findIn(walk.base(), path))) return;
    check.has_paths = true;
    check.enters_tree = check.enters_tree || find(walk, path.substr(0, path.find('/')));
    check.has_surplus = check.has_surplus || (!row && hasKnownEnd(walk, path));
  }
  if (!check.has_paths || (check.enters_tree && !check.has_surplus)) return;
  if (rows.row()) {
    check.from = rows.row()->key;
    return step.spawn(makeTask(BackupTask::kCheckRootOfList, check));
  }
  step.count(kWrongRootCounter);
  hintEverything(walk, step);
}

}  // namespace

bool needsCheckOfRoot(Planner& run) {
  return run.has(kUnknownNamesTable) && !run.state.list.respelt && !isWindingDown(run);
}

void planCheckingRoot(Planner& run) {
  run.stage.tables[inputOf(kCarriedHintsTable)] = adoptHints(run);
  run.stage.tasks.push_back(makeTask(BackupTask::kCheckRootOfList, RootCheck{}));
}

void endCheckingRoot(Planner& run) {
  if (run.added(kWrongRootCounter) > 0)
    distrustList(run, "the paths in the list of changes do not seem to start at the source's root");
}

void addWrongRootTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kCheckRootOfList, walk, checkRoot); }

}  // namespace sheaf
