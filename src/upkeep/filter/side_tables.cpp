// A snapshot's other tables: its notes, its projects, and what it hands to the next night. Each night writes those
// anew, so they are filtered for one snapshot at a time.

#include "backup/run/table_ids.h"
#include "browse/snapshot_reader.h"
#include "table/writer.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

constexpr uint64_t kRowsInTask = 16384;
constexpr size_t kFanOut = 64;

struct SidePart {
  uint32_t place = 0;
  TableId id = 0;
  Table table;
  KeyRange range;
};

// What is chosen in one snapshot.
class Chosen {
 public:
  Chosen(Tools& tools, size_t place) : tools_(tools), place_(place) {}

  bool object(ObjectId id) { return marksAt(tools_.table(kChosenObjects), idKey(id)).has(place_); }

  // The catalog need not have it.
  bool name(ObjectId parent, ByteView name) {
    TableReader& names = tools_.table(kChosenNames);
    if (object(parent)) return true;
    if (name.empty()) return false;
    if (!tools_.matcher.rootState(location())) return true;
    return marksAt(names, nameKey(parent, name)).has(place_) ||
           (marksAt(names, idKey(parent)).has(place_) &&
            digestOfName(tools_.repository.sealer(), name) == tools_.selection.path.back());
  }

  bool path(ByteView path) {
    if (tools_.matcher.covers(path, location())) return true;
    ObjectId at = tools_.selection.extracts() ? ObjectId() : root();
    for (const ByteView part : splitPath(path)) {
      if (!at) break;
      if (name(at, part)) return true;
      const std::optional<Bytes> entry = find(tools_.history().names(), nameKey(at, part));
      at = entry ? decodeName(*entry).id : ObjectId();
    }
    return false;
  }

  // Of a table that is carried to the next night.
  bool row(TableId table, ByteView key) {
    if (table == kLateHintsTable) return path(key.substr(0, key.find('\0')));
    if (key.size() < kIdBytes) return false;
    return name(keyId(key), key.substr(kIdBytes, key.find('\0', kIdBytes) - kIdBytes));
  }

  std::optional<Note> whatIsLeftOf(Note note) {
    const bool extracts = tools_.selection.extracts();
    const bool keeps_place = (name(note.place.parent, note.place.name) || path(note.path)) == extracts;
    const bool keeps_object = object(note.id) == extracts;
    if (keeps_place != keeps_object && note.id && find(tools_.history().objects(), recordKey(note.id))) {
      note.place = {};
      note.path.clear();
      if (keeps_object) return note;
    } else if (keeps_place) {
      return note;
    }
    if (lackOf(note).extent != Lack::kAnywhere) return std::nullopt;
    return Note{.reason = note.reason, .id = root(), .error = note.error, .is_error = note.is_error};
  }

 private:
  const std::string& location() const { return tools_.state.snapshots[place_].info.location; }
  ObjectId root() const { return tools_.state.snapshots[place_].root; }

  std::optional<Bytes> find(VersionReader& table, const Bytes& key) const {
    for (VersionCursor rows = table.scan({key, key + '\0'}); rows.row(); rows.next()) {
      if (rows.won().has(place_)) return Bytes(rows.row()->value);
    }
    return std::nullopt;
  }

  Tools& tools_;
  size_t place_;
};

bool isFiltered(TableId table, const Selection& selection) {
  if (selection.extracts()) return table == kNotesTable || table == kLostOriginalsTable;
  // Its names are in its values, so it goes as a whole.
  if (table == kKeptPagesTable) return false;
  return std::ranges::count(kTreeTables, table, &TreeTable::id) == 0 && table != kProjectsTable &&
         table != kSumsTable && table != kNeededTable;
}

void planSides(Tools& tools, uint32_t place, Step& step) {
  for (const auto& [id, table] : tools.repository.load(tools.state.snapshots[place].info).tables) {
    if (!table.empty() && isFiltered(id, tools.selection))
      step.spawn(makeTask(kRewriteSide, SidePart{place, id, table}));
  }
}

void rewriteSide(Tools& tools, const SidePart& part, Step& step) {
  TableReader table(tools.cache, part.table);
  const auto state = [&](const KeyRange& range) {
    return encode(SidePart{part.place, part.id, overlapping(part.table, range), range});
  };
  if (spawnPartitions(table, part.range,
                      {.kind = kRewriteSide, .rows = kRowsInTask, .most_parts = kFanOut, .state = state}, step))
    return;
  Chosen chosen(tools, part.place);
  Counts counts;
  RowBuffer left;
  RowBuffer moved;  // to other keys, which may lie outside the range
  for (Cursor rows = table.scan(part.range); rows.row(); rows.next(), yieldIfBusy(), step.noteProgress()) {
    const Row& row = *rows.row();
    if (part.id != kNotesTable) {
      chosen.row(part.id, row.key) != tools.selection.extracts() ? void(++counts.dropped) : left.add(row);
      continue;
    }
    const auto stored = decode<Note>(row.value);
    const std::optional<Note> note = chosen.whatIsLeftOf(stored);
    if (note) ++counts.notes[lackOf(*note).why];
    if (note && encode(*note) == encode(stored)) {
      left.add(row);
      continue;
    }
    ++counts.dropped;
    if (note) moved.add({noteKey(*note), encode(*note), row.stamp});
  }
  CatalogSink sink(tools.services.run);
  Table written = left.drain(tools.repository.sealer(), sink);
  append(written, moved.drain(tools.repository.sealer(), sink));
  sink.storeTwice(tools.repository.store());
  step.put(kEntries, newEntriesKey(part.place, part.id), encode(written));
  step.put(kCounts, placeKey(part.place) + randomBytes(kIdBytes), encode(counts));
}

// Of a snapshot or of a project.
void recount(auto& counted, const Sums& posted, const Selection& selection) {
  const Sums sums =
      selection.extracts() ? posted : posted + Sums{counted.files, counted.directories, ByteSum::of(counted.bytes)};
  counted.files = sums.files;
  counted.directories = sums.directories;
  // A sum that has stopped at its limit tells nothing of what is left.
  if (selection.extracts() || counted.bytes < INT64_MAX) counted.bytes = sums.bytes.value();
}

void addErrors(SnapshotInfo& info, uint64_t errors) {
  Tally tally;
  tally.add(Lack::kSkipped, info.skipped);
  tally.add(Lack::kError, info.errors + errors);
  tally.add(Lack::kOutOfReach, info.out_of_reach);
  tally.add(Lack::kUnproved, info.unproved);
  tally.add(Lack::kPending, info.pending);
  tally.describe(info);
}

Table rewriteProjects(Tools& tools, size_t place, const Snapshot& snapshot, const std::string& new_id) {
  const bool extracts = tools.selection.extracts();
  Chosen chosen(tools, place);
  CatalogSink sink(tools.services.run);
  SegmentWriter writer(tools.repository.sealer(), sink);
  TableReader projects(tools.cache, tableOf(snapshot.tables, kProjectsTable));
  for (Cursor rows = projects.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
    auto project = decode<ProjectRow>(rows.row()->value);
    if (chosen.object(project.id) != extracts) continue;
    Sums posted;
    for (Cursor sums = tools.table(kProjectSums).scan(prefixRange(placeKey(place) + idKey(project.id))); sums.row();
         sums.next())
      posted = posted + decode<Sums>(sums.row()->value);
    recount(project, posted, tools.selection);
    if (extracts) project.vanishings.clear();
    if (project.last_proved_in == snapshot.info.id) project.last_proved_in = new_id;
    writer.add({rows.row()->key, encode(project), rows.row()->stamp});
  }
  Table written = writer.finish();
  sink.storeTwice(tools.repository.store());
  return written;
}

}  // namespace

Snapshot filtered(Tools& tools, size_t place, const std::string& new_id) {
  Snapshot snapshot = tools.repository.load(tools.state.snapshots[place].info);
  const Counts counts = countsOf(tools.table(kCounts), place);
  Tables tables = tablesOf(tools.table(kEntries), place);
  tables[kProjectsTable] = rewriteProjects(tools, place, snapshot, new_id);
  // Those two hold no names. Without sums, the next night counts anew.
  for (const auto& [id, table] : snapshot.tables) {
    if (!tools.selection.extracts() && (id == kNeededTable || (id == kSumsTable && counts.dropped == 0)))
      tables[id] = table;
  }
  snapshot.tables = std::move(tables);
  snapshot.info = tools.state.snapshots[place].info;
  snapshot.info.id = new_id;
  snapshot.info.manifest.clear();
  recount(snapshot.info, counts.sums, tools.selection);
  if (counts.listed > 0) addErrors(snapshot.info, counts.listed);
  snapshot.facts.is_filtered |= counts.dropped > 0;
  return snapshot;
}

void addSideTables(TaskKinds& kinds, Tools& tools) {
  kinds.add(kPlanSides, tools, planSides);
  kinds.add(kRewriteSide, tools, rewriteSide);
}

}  // namespace sheaf::filter
