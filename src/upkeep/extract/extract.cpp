#include "upkeep/extract/extract.h"

#include "backup/erasures.h"
#include "upkeep/extract/members.h"
#include "upkeep/filter/filter.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

using filter::Counts;
using filter::State;

class Extract final : public filter::Filter {
 public:
  Extract(Repository& repository, ExtractParameters parameters, Services& services)
      : Filter(repository, services, {.projects = parameters.projects}), parameters_(std::move(parameters)) {}

  // One that takes longer than a day must end too.
  Resumption mayResume(ByteView begun, const Stage& /*stage*/) override {
    if (begun == encode(parameters_)) return {};
    const auto other = decode<ExtractParameters>(begun);
    const bool is_outdated = other.into == parameters_.into &&
                             (other.projects != parameters_.projects || other.lost_parts != parameters_.lost_parts);
    return {is_outdated ? Resumption::kReplace : Resumption::kFinishFirst};
  }

  void begin(State& state) override {
    Workspace workspace = workspaceOf(repository);
    takePrecedence(workspace, parameters_.source, services.run);
    const std::vector<SnapshotInfo> heads = repository.heads();
    std::vector<Listed> listing = repository.listingUpTo(heads);
    const ExtractSeries series(heads, listing, parameters_.source, parameters_.into);
    std::erase_if(listing, [&](const Listed& each) { return std::ranges::count(parameters_.snapshots, each.id) == 0; });
    repository.addUnlistedTombstones(listing);
    state.lost_parts = parameters_.lost_parts;
    for (SnapshotInfo& info : series.laterOf(repository.describe(listing))) {
      const bool takes_lost = !state.lost_parts.tops.empty() || selectsLost(repository, info, parameters_.projects);
      info.sequence = series.head.sequence + state.snapshots.size() + 1;
      state.snapshots.push_back({.info = std::move(info), .takes_lost = takes_lost});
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
    noteClasses(notedClasses(parameters_.noted), snapshot.facts.configuration);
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
      const Publisher publisher{services.run, services.require_decided};
      if (repository.nextSequence(parameters_.into) <= snapshot.info.sequence)
        return void(repository.publish(repository.stageManifest(snapshot, services.run), publisher));
      const std::optional<SnapshotInfo> head = repository.newest(parameters_.into);
      if (head && head->id == snapshot.info.id) repository.publish(*head, publisher);
    });
  }

 private:
  ExtractParameters parameters_;
};

}  // namespace

ExtractSeries::ExtractSeries(const std::vector<SnapshotInfo>& heads, const std::vector<Listed>& listing,
                             const std::string& source, const std::string& into) {
  if (const auto found = std::ranges::find(heads, into, &SnapshotInfo::source); found != heads.end()) head = *found;
  for (const Listed& listed : listing) {
    if (listed.source == source && listed.id == head.extracted_from && !head.removed) extracted = listed.sequence;
  }
}

std::vector<SnapshotInfo> ExtractSeries::laterOf(std::vector<SnapshotInfo> snapshots) const {
  if (head.id.empty() || head.removed) return snapshots;
  std::erase_if(snapshots, [&](const SnapshotInfo& info) {
    return extracted > 0 ? info.sequence <= extracted : info.started <= head.started;
  });
  return snapshots;
}

std::vector<SnapshotInfo> dueForExtract(const RetentionPolicy& policy, const std::vector<SnapshotInfo>& extracts,
                                        const std::vector<SnapshotInfo>& later, const KnownDamage& damage) {
  std::vector<SnapshotInfo> all = extracts;
  for (const SnapshotInfo& info : later) {
    all.emplace_back(info).extract_of = info.source;
    all.back().supersedes = true;
  }
  const auto reasons = applyPolicy(policy, all, wallClock());
  std::set<size_t> stays;
  // The newest does not stand for its period yet.
  for (size_t i = 0; i + 1 < all.size(); ++i) {
    if (!reasons[i].empty()) stays.insert(i);
  }
  stays.merge(damage.neighbours(all, stays));
  std::vector<SnapshotInfo> due;
  for (size_t i = 0; i + 1 < later.size(); ++i) {
    if (stays.contains(extracts.size() + i)) due.push_back(later[i]);
  }
  return due;
}

std::unique_ptr<Program> makeExtract(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Extract>(repository, decode<ExtractParameters>(parameters), services);
}

}  // namespace sheaf
