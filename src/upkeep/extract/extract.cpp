#include "upkeep/extract/extract.h"

#include "backup/erasures.h"
#include "browse/snapshot_reader.h"
#include "upkeep/filter/filter.h"
#include "upkeep/filter/tasks.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

using filter::Counts;
using filter::State;

// One reading of a source and of its extracts.
struct Series {
  Series(Repository& repository, const std::string& source, const std::string& into) {
    const std::vector<SnapshotInfo> heads = repository.heads();
    if (const auto found = std::ranges::find(heads, into, &SnapshotInfo::source); found != heads.end()) head = *found;
    for (const Listed& listed : repository.listingUpTo(heads)) {
      if (listed.source == into) extracts.push_back(listed);
      if (listed.source == source) later.push_back(listed);
      if (listed.source == source && listed.id == head.extracted_from && !head.removed) later.clear();
    }
    repository.addUnlistedTombstones(later);
  }

  SnapshotInfo head;  // of the extracts
  std::vector<Listed> extracts;
  std::vector<Listed> later;  // the source's, since the last that has one
};

class Extract final : public filter::Filter {
 public:
  Extract(Repository& repository, ExtractParameters parameters, Services& services)
      : Filter(repository, services, {.projects = parameters.projects}), parameters_(std::move(parameters)) {}

  // One that takes longer than a day must end too.
  Resumption mayResume(ByteView begun, const Stage& /*stage*/) override {
    if (begun == encode(parameters_)) return {};
    const auto other = decode<ExtractParameters>(begun);
    const bool is_outdated = other.into == parameters_.into && other.projects != parameters_.projects;
    return {is_outdated ? Resumption::kReplace : Resumption::kFinishFirst};
  }

  void begin(State& state) override {
    Workspace workspace = workspaceOf(repository);
    takePrecedence(workspace, parameters_.source);
    const Series series(repository, parameters_.source, parameters_.into);
    for (SnapshotInfo& info : repository.describe(series.later)) {
      if (std::ranges::count(parameters_.snapshots, info.id) == 0) continue;
      info.sequence = series.head.sequence + state.snapshots.size() + 1;
      state.snapshots.push_back({std::move(info)});
    }
  }

  bool approve(const Stage& /*stage*/, State& /*state*/) override { return true; }

  std::string idFor(const SnapshotInfo& original) override {
    return toHex(repository.sealer().digest(fmt::format("extract {} {}", services.run, original.id)).substr(0, 8));
  }

  // Its manifest waits until the run is decided: prune could not tell that one under this id has been given up.
  Bytes prepare(Snapshot snapshot, const SnapshotInfo& original, const Counts& counts) override {
    SnapshotInfo& info = snapshot.info;
    info.extract_of = std::exchange(info.source, parameters_.into);
    info.extracted_from = original.id;
    info.bytes_added = snapshot.facts.bytes_added = 0;
    Tally tally;
    for (size_t why = 0; why < counts.notes.size(); ++why) tally.add(static_cast<Lack::Why>(why), counts.notes[why]);
    tally.describe(info);
    info.skipped_bytes = info.skipped + info.errors + info.out_of_reach > 0 ? info.skipped_bytes : 0;
    info.pending_bytes = info.pending > 0 ? info.pending_bytes : 0;
    if (info.pending == 0) info.oldest_pending.reset();
    // No later extract makes up for it, so no earlier one need wait for that.
    info.supersedes = true;
    snapshot.facts.doubts.clear();
    snapshot.facts.is_filtered = true;
    return encode(snapshot);
  }

  Bytes result(const Stage& stage, const State& state) override {
    if (!state.refusal.empty()) return encode(ExtractResult{state.refusal});
    const auto isEmpty = [](const Counts& each) { return each.sums.files == 0; };
    return encode(
        ExtractResult{.without_files = static_cast<uint64_t>(std::ranges::count_if(counts(stage, state), isEmpty))});
  }

  void conclude(const Stage& last) override {
    forEachPrepared(last, [&](ByteView prepared) {
      const auto snapshot = decode<Snapshot>(prepared);
      if (repository.nextSequence(parameters_.into) <= snapshot.info.sequence)
        return repository.publish(repository.stageManifest(snapshot, services.run));
      const std::optional<SnapshotInfo> head = repository.head(parameters_.into);
      if (head && head->id == snapshot.info.id) repository.publish(*head);
    });
  }

 private:
  ExtractParameters parameters_;
};

std::vector<ObjectId> selectedIn(SnapshotReader& snapshot, const filter::Matcher& matcher) {
  std::vector<ObjectId> selected;
  for (std::vector open{std::pair(snapshot.root(), matcher.rootState())}; !open.empty();) {
    const auto [directory, reached] = std::move(open.back());
    open.pop_back();
    for (Cursor rows = snapshot.names().scan(prefixRange(idKey(directory))); rows.row(); rows.next(), yieldIfBusy()) {
      const NameRow entry = decodeName(rows.row()->value);
      Bytes state = reached;
      if (matcher.step(state, rows.row()->key.substr(kIdBytes),
                       entry.type == FileType::kDirectory && !entry.excluded)) {
        selected.push_back(entry.id);
      } else if (!state.empty()) {
        open.emplace_back(entry.id, std::move(state));
      }
    }
  }
  return selected;
}

}  // namespace

void requireClassFits(Repository& repository, const std::string& source, const RetentionClass& of) {
  const auto refuse = [&](const std::string& cause) {
    fail(Fault::kFailed,
         "nothing of {0} is forgotten, since in its newest snapshot {1}. Mend the class {2}, or if that is meant, run "
         "this with --force --source {0}",
         source, cause, of.name);
  };
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader newest(cache, repository.load(repository.findSnapshot("latest", source)));
  for (const Bytes& pattern : of.projects) {
    if (!pattern.starts_with('!') && selectedIn(newest, {{.projects = {pattern}}, repository.sealer()}).empty())
      refuse(fmt::format("the pattern {:?} selects no directory", pattern));
  }
  const std::optional<SnapshotInfo> last = repository.head(of.sourceFor(source));
  if (!last) return;
  const filter::Selection selection{.projects = of.projects};
  const filter::Matcher all(selection, repository.sealer());
  SnapshotReader extract(cache, repository.load(*last));
  if (extract.root() != newest.root()) return;
  for (const ObjectId id : selectedIn(extract, all)) {
    if (newest.record(id) && !all.covers(newest.pathOf(id)))
      refuse(fmt::format("the project {:?} has become {:?}", extract.pathOf(id), newest.pathOf(id)));
  }
}

std::vector<SnapshotInfo> dueForExtract(Repository& repository, const std::string& source, const RetentionClass& of) {
  const Series series(repository, source, of.sourceFor(source));
  if (!series.head.id.empty() && !series.head.removed && series.head.extract_of != source)
    fail(Fault::kUsage, "the class {} needs the name {}, which another source has", of.name, series.head.source);
  std::vector<SnapshotInfo> all = repository.describe(series.extracts, [](const Error&) {});
  const size_t first = all.size();
  std::ranges::move(repository.describe(series.later), std::back_inserter(all));
  std::vector<SnapshotInfo> due;
  if (all.size() == first) return due;
  const auto reasons = applyPolicy(of.policy, all, wallClock());
  for (size_t i = first; i + 1 < all.size(); ++i) {
    // A copy gets its extracts from its origin.
    if (!reasons[i].empty() && !all[i].arrival) due.push_back(all[i]);
  }
  return due;
}

std::unique_ptr<Program> makeExtract(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Extract>(repository, decode<ExtractParameters>(parameters), services);
}

}  // namespace sheaf
