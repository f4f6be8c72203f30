#include "upkeep/filter/tasks.h"

#include "browse/snapshot_reader.h"

namespace sheaf::filter {
namespace {

constexpr uint64_t kMarksInTask = 8192;
constexpr size_t kFanOut = 64;

}  // namespace

Matcher::Matcher(const Selection& selection, Sealer& sealer)
    : selection_(selection), sealer_(sealer), rules_(selection.projects) {}

// The state of a path is the number of its parts that have matched.
Bytes Matcher::rootState() const {
  if (selection_.extracts()) return rules_.rootState();
  return selection_.path.empty() ? Bytes() : encode(size_t{0});
}

bool Matcher::step(Bytes& state, ByteView name, bool is_directory) const {
  if (state.empty()) return false;
  if (selection_.extracts()) {
    if (is_directory && rules_.match(state, name, is_directory)) return true;
    state = is_directory ? rules_.descend(state, name) : Bytes();
    return false;
  }
  const auto depth = decode<size_t>(state);
  const bool fits = digestOfName(sealer_, name) == selection_.path.at(depth);
  if (fits && endsInside(state)) return true;
  state = fits && is_directory ? encode(depth + 1) : Bytes();
  return false;
}

bool Matcher::endsInside(ByteView state) const {
  return !selection_.path.empty() && decode<size_t>(state) + 1 == selection_.path.size();
}

bool Matcher::covers(ByteView path) const {
  Bytes state = rootState();
  return std::ranges::any_of(splitPath(path), [&](ByteView name) { return step(state, name, /*is_directory=*/true); });
}

Tools::Tools(Repository& repository, const Selection& selection, const Stage& stage, Services& services)
    : repository(repository),
      selection(selection),
      services(services),
      state(decode<State>(stage.state)),
      matcher(selection, repository.sealer()),
      cache(repository.store(), repository.sealer()),
      tables_(stage.tables) {
  for (size_t place = 0; place < state.snapshots.size(); ++place) lineages_[state.snapshots[place].lineage].add(place);
}

History& Tools::history() {
  const Budget::Lease turn = opening_.take();
  return history_ ? *history_ : history_.emplace(repository, cache, state.snapshots, selection);
}

TableReader& Tools::table(TableId id) {
  if (!readers_.contains(id)) readers_.try_emplace(id, services.cache, tableOf(tables_, id));
  return readers_.at(id);
}

SnapshotSet Tools::kinOf(const SnapshotSet& snapshots) const {
  SnapshotSet kin;
  for (const auto& [number, lineage] : lineages_) {
    if (lineage.meets(snapshots)) kin.add(lineage);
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
