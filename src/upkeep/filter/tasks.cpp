#include "upkeep/filter/tasks.h"

#include "browse/snapshot_reader.h"
#include "catalog/lineage.h"

namespace sheaf::filter {
namespace {

constexpr uint64_t kMarksInTask = 8192;
constexpr size_t kFanOut = 64;

std::vector<SnapshotInfo> infosOf(const State& state) {
  std::vector<SnapshotInfo> infos;
  std::ranges::transform(state.snapshots, std::back_inserter(infos), &Subject::info);
  return infos;
}

}  // namespace

Matcher::Matcher(const Selection& selection, Sealer& sealer)
    : selection_(selection), sealer_(sealer), rules_(selection.projects), path_(selection.start) {
  path_.insert(path_.end(), selection.path.begin(), selection.path.end());
}

// The state of a path is the number of its parts that have matched.
std::optional<Bytes> Matcher::rootState(const std::string& location) const {
  if (selection_.extracts()) return rules_.rootState();
  if (path_.empty()) return Bytes();
  const auto found = selection_.roots.find(location);
  if (found == selection_.roots.end()) return encode(size_t{0});
  const auto [in_path, in_root] = std::ranges::mismatch(path_, found->second);
  if (in_path == path_.end()) return std::nullopt;
  return in_root == found->second.end() ? encode(found->second.size()) : Bytes();
}

bool Matcher::step(Bytes& state, ByteView name, bool is_directory) const {
  if (state.empty()) return false;
  if (selection_.extracts()) {
    if (is_directory && rules_.match(state, name, is_directory)) return true;
    state = is_directory ? rules_.descend(state, name) : Bytes();
    return false;
  }
  const auto depth = decode<size_t>(state);
  const bool fits = digestOfName(sealer_, name) == path_.at(depth);
  if (fits && endsInside(state)) return true;
  state = fits && is_directory ? encode(depth + 1) : Bytes();
  return false;
}

bool Matcher::endsInside(ByteView state) const {
  return !path_.empty() && !state.empty() && decode<size_t>(state) + 1 == path_.size();
}

bool Matcher::covers(ByteView path, const std::string& location) const {
  const std::optional<Bytes> root = rootState(location);
  if (!root) return !path.empty();
  Bytes state = *root;
  return std::ranges::any_of(splitPath(path), [&](ByteView name) { return step(state, name, /*is_directory=*/true); });
}

Tools::Tools(Repository& repository, const Selection& selection, const Stage& stage, Services& services)
    : repository(repository),
      selection(selection),
      services(services),
      state(decode<State>(stage.state)),
      matcher(selection, repository.sealer()),
      cache(repository.store(), repository.sealer()),
      staleness(repository, cache, infosOf(state)),
      tables_(stage.tables) {
  for (size_t place = 0; place < state.snapshots.size(); ++place) {
    lineages_[state.snapshots[place].lineage].add(place);
    all_.add(place);
    if (!state.snapshots[place].has_own_ids) with_lasting_ids_.add(place);
  }
}

ContentReader& Tools::contents() {
  return contents_ ? *contents_ : contents_.emplace(repository.store(), repository.sealer());
}

History& Tools::history() {
  const Budget::Lease turn = opening_.take();
  return history_ ? *history_ : history_.emplace(repository, cache, state.snapshots);
}

TableReader& Tools::table(TableId id) {
  if (!readers_.contains(id)) readers_.try_emplace(id, services.cache, tableOf(tables_, id));
  return readers_.at(id);
}

SnapshotSet Tools::whereLasting(ObjectId id) const {
  const std::optional<uint32_t> mount = mountOfId(id);
  if (!mount) return with_lasting_ids_;
  return state.lasting_mounts.contains(*mount) ? all_ : SnapshotSet();
}

SnapshotSet Tools::kinOf(ObjectId id, const SnapshotSet& snapshots) const {
  const SnapshotSet lasting = whereLasting(id);
  SnapshotSet kin = snapshots;
  for (const auto& [number, lineage] : lineages_) {
    const SnapshotSet sharing = lineage & lasting;
    if (sharing.meets(snapshots)) kin.add(sharing);
  }
  return kin;
}

void Tools::visitObjects(TableId marks, const Task& task, Step& step,
                         const std::function<void(ObjectId, MarkCursor&, VersionCursor&)>& visit) {
  const auto range = decode<KeyRange>(task.state);
  if (spawnPartitions(table(marks), range, {task.kind, kMarksInTask, kIdBytes, task.weight, kFanOut}, step)) return;
  MarkCursor marked(table(marks), range);
  if (marked.ended()) return;
  VersionCursor objects = history().objects().scan({idKey(keyId(marked.key()))});
  for (; !marked.ended(); yieldIfBusy()) {
    visit(keyId(marked.key()), marked, objects);
    step.noteProgress();
  }
}

void Counts::add(const Counts& more) {
  sums = sums + more.sums;
  elsewhere += more.elsewhere;
  spared += more.spared;
  lost += more.lost;
  dropped += more.dropped;
  listed += more.listed;
  spoilt += more.spoilt;
  std::ranges::transform(notes, more.notes, notes.begin(), std::plus());
}

void Counting::write(Step& step) const {
  std::map<size_t, Counts> by_place;
  for (const auto& [snapshots, counts] : counts_) {
    for (const size_t place : snapshots.places()) by_place[place].add(counts);
  }
  for (const auto& [place, counts] : by_place)
    step.put(kCounts, placeKey(place) + randomBytes(kIdBytes), encode(counts));
}

Counts countsOf(TableReader& counts, size_t place) {
  Counts sum;
  for (Cursor rows = counts.scan(prefixRange(placeKey(place))); rows.row(); rows.next(), yieldIfBusy())
    sum.add(decode<Counts>(rows.row()->value));
  return sum;
}

Tables tablesOf(TableReader& entries, size_t place) {
  const Bytes prefix = placeKey(place);
  Tables tables{{kNamesTable, {}}, {kObjectsTable, {}}, {kNotesTable, {}}};
  for (Cursor rows = entries.scan(prefixRange(prefix)); rows.row(); rows.next(), yieldIfBusy())
    append(tables[rows.row()->key.at(prefix.size())], decode<Table>(rows.row()->value));
  return tables;
}

void CatalogSink::add(std::string key, Buffer bytes) {
  twins_.add(twinKey(key), Bytes(ByteView(bytes)));
  BufferedSink::add(std::move(key), std::move(bytes));
}

void CatalogSink::storeTwice(Store& store) {
  storeIn(store);
  twins_.storeIn(store);
}

}  // namespace sheaf::filter
