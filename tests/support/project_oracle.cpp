#include "support/project_oracle.h"

#include "backup/projects/sums.h"

namespace sheaf {
namespace {

// Whether the snapshot owns up to not having that object, or the name by which the way leads to it.
bool isListed(const SnapshotRows& rows, ObjectId id, const Place& place, bool pending_too) {
  return std::ranges::any_of(rows.notes, [&](const Note& note) {
    const Lack lack = lackOf(note);
    const bool excuses = lack.isPending()
                             ? pending_too && lack.extent != Lack::kAnywhere
                             : lack.why == Lack::kError || lack.why == Lack::kOutOfReach || note.reason == Note::kBusy;
    return excuses && (note.id ? note.id == id : note.place == place);
  });
}

// As `restore --project` gives them.
void countNames(const SnapshotRows& rows, ObjectId directory, std::map<ObjectId, size_t>& names) {
  for (auto name = rows.names.lower_bound({directory}); name != rows.names.end() && name->first.parent == directory;
       ++name) {
    ++names[name->second.id];
    if (name->second.type == FileType::kDirectory) countNames(rows, name->second.id, names);
  }
}

bool liesIn(const SnapshotRows::LostFile& file, const std::set<Bytes>& directories) {
  return std::ranges::any_of(file.paths, [&](const Bytes& path) {
    const Bytes whole = joinPath(joinPath("~lost", file.night), normalPath(path));
    return std::ranges::any_of(directories, [&](const Bytes& directory) { return pathWithin(whole, directory); });
  });
}

Sums recount(const SnapshotRows& rows, ObjectId directory, std::map<ObjectId, Sums>& all) {
  Sums sums;
  if (directory == rows.root) sums.bytes = ByteSum::of(rows.records.at(directory).attributes.size);
  for (auto name = rows.names.lower_bound({directory}); name != rows.names.end() && name->first.parent == directory;
       ++name) {
    const auto& [place, row] = *name;
    const ObjectRecord& record = rows.records.at(row.id);
    if (record.data == ObjectRecord::kMissing) continue;
    if (place == *rows.backlinks.at(row.id).begin()) sums.bytes = sums.bytes + ByteSum::of(record.attributes.size);
    sums = sums + (row.type == FileType::kDirectory ? recount(rows, row.id, all) + Sums{0, 1} : Sums{1});
  }
  return all[directory] = sums;
}

}  // namespace

ProjectOracle::ProjectOracle(const MemoryFilesystem& filesystem, const std::vector<Bytes>& excludes)
    : filesystem_(filesystem), rules_(excludes) {
  look();
}

void ProjectOracle::collect(ObjectId directory, const Bytes& path, const Bytes& rules, Time since, Tree& tree) const {
  for (const auto& [name, id] : filesystem_.find(directory)->children) {
    const bool is_directory = filesystem_.find(id)->attributes.type == FileType::kDirectory;
    if (rules_.match(rules, name, is_directory)) continue;
    const Bytes below = joinPath(path, name);
    Name now{id, is_directory, wallClock()};
    if (!history_.empty()) {
      const auto was = history_.back().second.find(below);
      if (was != history_.back().second.end() && was->second.id == id) now.since = std::max(since, was->second.since);
    }
    tree[below] = now;
    if (is_directory) collect(id, below, rules_.descend(rules, name), now.since, tree);
  }
}

std::set<ObjectId> ProjectOracle::filesIn(ObjectId top) const {
  const Tree& tree = history_.back().second;
  const auto found = std::ranges::find(tree, top, [](const auto& each) { return each.second.id; });
  std::set<ObjectId> files;
  for (auto name = found; name != tree.end() && name->first.starts_with(found->first); ++name) {
    if (!name->second.is_directory && pathWithin(name->first, found->first)) files.insert(name->second.id);
  }
  return files;
}

void ProjectOracle::look() {
  Tree tree;
  collect(MemoryFilesystem::kRoot, "", rules_.rootState(), {}, tree);
  history_.emplace_back(wallClock(), std::move(tree));
  for (auto& [top, files] : had_) std::erase_if(files, [now = filesIn(top)](ObjectId id) { return !now.contains(id); });
  for (auto& [id, state] : states_) {
    if (filesystem_.find(id) == nullptr && !std::exchange(state.places, {}).empty()) state.touched = wallClock();
  }
  for (const auto& [id, object] : filesystem_.objects()) {
    const auto [state, is_new] = states_.try_emplace(id);
    State& known = state->second;
    if (is_new || known.version != object.version) known.written = known.touched = wallClock();
    if (known.places != object.places || known.children != object.children || known.gid != object.attributes.gid)
      known.touched = wallClock();
    known = {object.version, object.places, object.children, object.attributes.gid, known.written, known.touched};
  }
}

bool ProjectOracle::wasQuiet(ObjectId top, Time since) const {
  const auto part = [&](const Tree& tree) {
    std::map<Bytes, ObjectId> names;
    const auto found = std::ranges::find(tree, top, [](const auto& each) { return each.second.id; });
    for (const auto& [path, name] : tree) {
      if (found != tree.end() && pathWithin(path, found->first)) names[path] = name.id;
    }
    return names;
  };
  const auto now = part(history_.back().second);
  for (size_t i = history_.size() - 1; i > 0 && history_[i].first >= since; --i) {
    if (part(history_[i - 1].second) != now) return false;
  }
  return !now.empty() &&
         std::ranges::all_of(now, [&](const auto& each) { return states_.at(each.second).touched < since; });
}

bool ProjectOracle::isCurrent(const SnapshotRows& rows, ObjectId file) const {
  const MemoryFilesystem::Object& now = *filesystem_.find(file);
  const Contents contents = MemoryFilesystem::contents(file, now.version, now.attributes.size);
  return rows.contents.contains(file) && ByteView(rows.contents.at(file).bytes) == ByteView(contents.bytes);
}

std::string ProjectOracle::checkSaved(const SnapshotRows& rows, const std::vector<Project>& projects,
                                      const Project& project) const {
  const Tree& tree = history_.back().second;
  const Time saved = *project.row.saved;
  for (const auto& [path, name] : tree) {
    const auto holds = [&, &path = path](const Project& each) {
      return !each.path.empty() && pathWithin(path, each.path);
    };
    if (project.path.empty() ? std::ranges::any_of(projects, holds) : !holds(project)) continue;
    if (name.since >= saved || (!name.is_directory && states_.at(name.id).written >= saved)) continue;
    Bytes way;
    Place place{rows.root};
    bool listed = isListed(rows, rows.root, {}, /*pending_too=*/false);
    bool found = true;
    for (const ByteView part : splitPath(path)) {
      way = joinPath(way, part);
      place.name = part;
      const ObjectId id = tree.at(way).id;
      // What had an error, or was busy, may be pending since.
      listed |= isListed(rows, id, place, project.row.errors > 0 || busy_.contains(id));
      found &= rows.names.contains(place) && rows.names.at(place).id == id;
      place.parent = id;
    }
    if (listed) continue;
    if (!found) return fmt::format("/{} is not there, and /{} is saved", path, project.path);
    if (!name.is_directory && !isCurrent(rows, name.id))
      return fmt::format("/{} lacks its contents, and /{} is saved", path, project.path);
  }
  return {};
}

std::string ProjectOracle::checkInstant(const SnapshotRows& rows, const Project& project, const Tree& tree,
                                        const std::map<ObjectId, size_t>& stored) const {
  const auto top = std::ranges::find(tree, project.row.id, [](const auto& each) { return each.second.id; });
  if (top == tree.end()) return "it is not in the source";
  std::map<ObjectId, size_t> names;
  for (const auto& [path, name] : tree) {
    if (pathWithin(path, top->first) && !name.is_directory && states_.at(name.id).touched < *project.row.saved)
      ++names[name.id];
  }
  for (const auto& [id, count] : names) {
    const size_t has = stored.contains(id) ? stored.at(id) : 0;
    if (has < count || has > states_.at(id).places.size()) return fmt::format("it has object {} {} times", id.low, has);
    if (!isCurrent(rows, id) && !isListed(rows, id, {}, /*pending_too=*/false))
      return fmt::format("it lacks the contents of object {}", id.low);
  }
  return {};
}

std::string ProjectOracle::checkProved(const SnapshotRows& rows, const Project& project) const {
  std::map<ObjectId, size_t> stored;
  countNames(rows, project.row.id, stored);
  if (wasQuiet(project.row.id, *project.row.saved)) {
    std::map<ObjectId, size_t> present;
    for (const auto& [path, name] : history_.back().second) {
      if (path != project.path && pathWithin(path, project.path)) ++present[name.id];
    }
    if (stored != present) return fmt::format("/{} is proved and was quiet, but is not exact", project.path);
  }
  std::string flaw;
  for (size_t i = history_.size(); i-- > 0;) {
    flaw = checkInstant(rows, project, history_[i].second, stored);
    if (flaw.empty() || history_[i].first < *project.row.saved) break;
  }
  return flaw.empty() ? flaw : fmt::format("/{} is proved, and fits no instant: at the first, {}", project.path, flaw);
}

std::string ProjectOracle::check(const SnapshotRows& rows, const std::vector<Project>& projects) {
  std::set<ObjectId> busy;
  for (const Note& note : rows.notes) {
    if (note.reason == Note::kBusy || (lackOf(note).isPending() && busy_.contains(note.id))) busy.insert(note.id);
  }
  busy_ = std::move(busy);
  for (const Project& project : projects) {
    const ProjectRow& row = project.row;
    if (!row.saved && row.proved) return fmt::format("/{} is proved and not saved", project.path);
    if (!row.saved) continue;
    std::string flaw = checkSaved(rows, projects, project);
    if (flaw.empty() && row.proved && row.errors == 0 && !project.path.empty()) flaw = checkProved(rows, project);
    if (!flaw.empty()) return flaw;
  }
  return {};
}

std::string ProjectOracle::checkRestores(const SnapshotRows& rows, const std::vector<Project>& projects,
                                         const LostParts& parts) {
  for (const auto& [path, row] : projects) {
    if (path.empty()) continue;
    std::map<ObjectId, size_t> restored;
    countNames(rows, row.id, restored);
    std::erase_if(restored, [&](const auto& each) { return !rows.contents.contains(each.first); });
    for (const auto& [id, file] : rows.lost) {
      if (parts.contains(path) && liesIn(file, parts.at(path))) ++restored[id];
    }
    std::set<ObjectId>& had = had_[row.id];
    std::erase_if(had, [&](ObjectId id) { return !restored.contains(id) && !rows.lost.contains(id); });
    for (const ObjectId id : filesIn(row.id)) {
      if (restored.contains(id)) had.insert(id);
      if (row.saved && !row.gone && had.contains(id) && !restored.contains(id))
        return fmt::format("/{} is saved, and is restored without object {}, which has never left it", path, id.low);
    }
  }
  return {};
}

std::string checkSums(Repository& repository, const SnapshotInfo& info, const SnapshotRows& rows) {
  std::map<ObjectId, Sums> expected;
  recount(rows, rows.root, expected);
  const Snapshot snapshot = repository.load(info);
  SegmentCache cache(repository.store(), repository.sealer());
  TableReader table(cache, tableOf(snapshot.tables, kSumsTable));
  std::map<ObjectId, Sums> stored;
  for (Cursor cursor = table.scan({}); cursor.row() != nullptr; cursor.next())
    stored[keyId(cursor.row()->key)] = decode<DirectorySums>(cursor.row()->value).sums;
  if (stored != expected) return "the directories' sums are not those of a recount";
  uint64_t files = 0;
  for (const auto& [path, row] : readProjects(repository, info)) {
    files += row.files;
    if (path.empty()) continue;
    const Sums& sums = expected.at(row.id);
    if (std::tuple(row.files, row.directories, row.bytes) !=
        std::tuple(sums.files, sums.directories, sums.bytes.value()))
      return fmt::format("the sums of /{} are not those of a recount", path);
  }
  return files == info.files ? "" : "the projects' files do not add up";
}

}  // namespace sheaf
