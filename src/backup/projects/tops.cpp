#include "backup/projects/tops.h"

#include <algorithm>

#include "backup/run/change_signs.h"
#include "backup/walk/rescan_entries.h"

namespace sheaf {
namespace {

constexpr size_t kMostNames = 1'000'000;
constexpr size_t kMostProjects = 250'000;

void addNote(Walk& walk, const Note& note, ProjectTop& top) {
  if (!lackOf(note).leaves_tree_stale) return;
  Marks marks = marksOf(walk, note);
  top.is_kept |= marks.kept > 0;
  top.was_not_found |= note.reason == Note::kUnlisted && lackOf(note).why == Lack::kSkipped;
  // A mount may hide a directory from a snapshot that is complete, but it is not saved any more.
  if (note.reason == Note::kHidden && marks.kept == 0) marks.errors = 1;
  top.above = top.above + Marks{.pending = marks.pending, .errors = marks.errors};
}

// `notes` moves forward only.
void addNotes(Walk& walk, Cursor& notes, const Bytes& prefix, ProjectTop& top) {
  for (notes.seek(prefix); notes.row() && notes.row()->key.starts_with(prefix); notes.next())
    addNote(walk, decode<Note>(notes.row()->value), top);
}

}  // namespace

std::vector<ProjectTop> findProjects(Walk& walk, const ExcludeRules& rules,
                                     const std::function<bool(ObjectId)>& has_subdirectories, uint64_t& mounts_above) {
  TableReader& notes = walk.table(kNotesTable);
  std::vector<ProjectTop> tops;
  size_t names = 0;
  std::vector<std::pair<ProjectTop, Bytes>> open{{{.id = walk.catalog.root}, rules.rootState()}};
  while (!open.empty()) {
    auto [directory, state] = std::move(open.back());
    open.pop_back();
    if (!has_subdirectories(directory.id)) {
      if (notes.get(noteKey({.reason = Note::kMountPoint, .id = directory.id}))) ++mounts_above;
      continue;
    }
    const Bytes key = idKey(directory.id);
    Cursor own = notes.scan(prefixRange(key));
    addNotes(walk, own, key, directory);
    if (hasRow(walk, kChangeSignsTable, changeSignKey(directory.id, ChangeSign::kLeft)))
      directory.above.still_changing = directory.above.disturbed = directory.above.moved = 1;
    Cursor on_names = notes.scan(prefixRange(idKey({}) + key));
    for (Cursor rows = walk.catalog.names.scan(prefixRange(key)); rows.row(); rows.next(), yieldIfBusy()) {
      if (++names > kMostNames || tops.size() == kMostProjects) return tops;
      const NameRow row = decodeName(rows.row()->value);
      if (row.excluded || row.type != FileType::kDirectory) continue;
      const ByteView name = rows.row()->key.substr(kIdBytes);
      ProjectTop below = directory;
      below.id = row.id;
      below.path.append(below.path.empty() ? "" : "/").append(name);
      // The source has no such name. The note that said so may have ended with an earlier night.
      below.is_kept |= name.ends_with('~' + formatId(row.id));
      addNotes(walk, on_names, idKey({}) + Bytes(rows.row()->key) + '\0', below);
      if (rules.match(state, name, /*is_directory=*/true)) {
        tops.push_back(std::move(below));
      } else if (Bytes next = rules.descend(state, name); !next.empty()) {
        open.emplace_back(std::move(below), std::move(next));
      }
    }
  }
  return tops;
}

void addOwnNotes(Walk& walk, std::vector<ProjectTop>& tops) {
  std::ranges::sort(tops, {}, &ProjectTop::id);
  Cursor notes = walk.table(kNotesTable).scan({idKey({0, 1})});
  for (ProjectTop& top : tops) {
    ProjectTop own;
    addNotes(walk, notes, idKey(top.id), own);
    top.is_kept |= own.is_kept;
    top.was_not_found |= own.was_not_found;
    top.is_unlisted = own.above.errors > 0;
  }
}

}  // namespace sheaf
