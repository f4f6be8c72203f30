#include "upkeep/erase/erase.h"

#include "backup/run/handover.h"
#include "backup/run/parameters.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "browse/snapshot_reader.h"
#include "engine/partition.h"
#include "engine/resume_points.h"
#include "repository/holds.h"
#include "repository/twins.h"
#include "store/listing_lag.h"
#include "upkeep/copy/copy.h"
#include "upkeep/extract/extract.h"
#include "upkeep/filter/filter.h"
#include "upkeep/filter/marks.h"
#include "upkeep/scratch.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

using filter::Counts;
using filter::State;
using Elsewhere = filter::Selection::Elsewhere;

constexpr size_t kMostExamples = 8;
// The result lies in the ledger.
constexpr size_t kMostNamed = 1000;

std::string whatIsInTheWay(Repository& repository, const std::string& source) {
  Workspace workspace = workspaceOf(repository);
  // Or it could come back later, and build on what is gone by then.
  resumeFromPoint(workspace, "backup-" + source);
  const std::optional<std::vector<Run>> runs = listRunsForCertain(workspace);
  if (!runs) return "the ledger cannot show that no backup is open. If that lasts, run `sheaf rebuild-ledger`";
  for (const Run& run : *runs) {
    if (isOpenBackup(run, source) || (run.live() && (run.kind == kCopyKind || run.name == extractRunName(source))))
      return fmt::format("the run {0} is open. Let it end, or give it up with `sheaf abort {0}`", run.name);
  }
  return "";
}

bool hasUnknownMounts(const Snapshot& snapshot) {
  return snapshot.facts.lineage.label.empty() && snapshot.facts.configuration.contains("cross-mounts");
}

class Erase final : public filter::Filter {
 public:
  Erase(Repository& repository, EraseParameters parameters, Services& services)
      : Filter(repository, services, parameters.selection), parameters_(std::move(parameters)) {}

  Resumption mayResume(ByteView begun, const Stage& /*stage*/) override {
    auto other = decode<EraseParameters>(begun);
    other.by = parameters_.by;
    // Nothing keeps the snapshots of a dry run as they are.
    return {encode(other) == encode(parameters_) && !other.dry_run ? Resumption::kResume : Resumption::kReplace};
  }

  void begin(State& state) override {
    if (!parameters_.dry_run) state.refusal = whatIsInTheWay(repository, parameters_.source);
    if (!state.refusal.empty()) return;
    std::vector<SnapshotInfo> begun = settlePublishing(repository);
    const std::vector<SnapshotInfo> heads = repository.heads();
    begun.insert(begun.end(), heads.begin(), heads.end());
    for (const Listed& listed : listingOf(heads)) {
      std::optional<SnapshotInfo> info = readListed(repository.store(), repository.sealer(), listed);
      if (!info) continue;
      // An erasure may have been given up before its entry, which can land yet. Readers go by the entry.
      for (const SnapshotInfo& other : begun) {
        if (other.id == listed.id) info->edition = std::max(info->edition, other.edition);
      }
      state.snapshots.push_back({.info = *info, .stays = !listed.holds.empty()});
      if (info->arrival) state.remembers_all = state.stores_selection = true;
    }
    state.own_erased = erasedPrefix(parameters_.source, services.run);
    state.erased_at = wallClock();
    state.tops = topsOf(repository, parameters_.source, subject());
    state.names_cold_bundles = true;
    if (selection.elsewhere == Elsewhere::kLeave) return;
    const std::optional<SnapshotInfo> newest = repository.newest(parameters_.source);
    if (newest && hasUnknownMounts(repository.load(*newest))) {
      state.refusal =
          "no backup has noted yet whether the ids of the crossed mounts last, so other names cannot be found there. "
          "Let one backup go through the whole source first, or give --keep-elsewhere";
      return;
    }
    state.trails = openTrails(repository, parameters_.source, subject());
    state.own_trail = trailPrefix(parameters_.source, subject(), services.run);
  }

  bool approve(const Stage& stage, State& state) override {
    const EraseResult found = judge(stage, state);
    for (const Erasure::Share& share : found.erasure.shares) {
      if (!share.is_left || share.elsewhere == 0 || !found.erasure.everywhere) continue;
      state.refusal = fmt::format(
          "snapshot {} is held, and has some of it under other names, which a later erasure could no longer find. "
          "Release the hold, or erase each path with --keep-elsewhere",
          share.snapshot);
    }
    return found.outcome == EraseResult::kErased && !parameters_.dry_run;
  }

  std::string idFor(const SnapshotInfo& original) override { return original.id; }

  Bytes prepare(Snapshot snapshot, const SnapshotInfo& /*original*/, const Counts& counts) override {
    ++snapshot.info.edition;
    addToSavedBytes(snapshot, counts.sums.bytes);
    return encode(repository.stageManifest(snapshot, services.run));
  }

  Bytes result(const Stage& stage, const State& state) override {
    return encode(state.refusal.empty()
                      ? judge(stage, state)
                      : EraseResult{EraseResult::kRefused, state.refusal, {.snapshots = state.snapshots.size()}});
  }

  void conclude(const Stage& last) override {
    auto result = decode<EraseResult>(last.state);
    if (parameters_.dry_run || result.outcome == EraseResult::kElsewhere || result.outcome == EraseResult::kRefused)
      return;
    // No pull runs while this run is open, so it accepts only what the pulls before it have told of.
    if (acceptGuesses(repository, parameters_.source, result.erasure.subject, services.require_decided))
      warnUser("what pulls have left out for an earlier erasure of this now counts as erased too");
    if (result.outcome == EraseResult::kAbsent) return;
    Store& store = repository.store();
    std::map<std::string, SnapshotInfo> editions;
    forEachPrepared(last, [&](ByteView prepared) {
      const auto info = decode<SnapshotInfo>(prepared);
      editions[info.id] = info;
    });
    if (editions.empty() && !std::ranges::all_of(result.erasure.shares, &Erasure::Share::is_left))
      return requireFinished(result.erasure);
    storeErasure(repository, result.erasure);
    putWithTwin(store, unprunedKey(result.erasure), {});
    for (const Listed& listed : listingOf(repository.heads())) {
      // One that is listed already may still lack its twin.
      if (editions.contains(listed.id) && (listed.holds.empty() || listed.edition() >= editions[listed.id].edition))
        repository.publishEdition(listed, editions[listed.id], {services.run, services.require_decided});
    }
    outwaitListingLag(store, "so that nobody overlooks the new editions");
    for (const Listed& listed : listingOf(repository.heads())) {
      // A backup finishes the run, and needs only the new editions.
      if (!tolerate(Fault::kDenied, [&] { removeWithTwins(store, entriesBefore(listed, listed.edition())); }))
        return warnUser("the erasure stays unfinished, since these keys may not delete: repeat it with others");
      if (!editions.contains(listed.id) || listed.edition() < editions[listed.id].edition)
        noteAsLeft(listed, result.erasure);
    }
    services.require_decided();
    result.erasure.is_finished = true;
    storeErasure(repository, result.erasure);
  }

 private:
  // The source's snapshots and its extracts, as far as they are not forgotten.
  std::vector<Listed> listingOf(std::vector<SnapshotInfo> heads) {
    std::vector<Listed> listing = repository.listingUpTo(heads);
    heads = repository.newestFor(std::move(heads));
    std::erase_if(heads, [&](const SnapshotInfo& head) { return head.extract_of != parameters_.source; });
    std::erase_if(listing, [&](const Listed& listed) {
      return listed.source != parameters_.source &&
             std::ranges::count(heads, listed.source, &SnapshotInfo::source) == 0;
    });
    repository.addUnlistedTombstones(listing);
    for (Listed& listed : listing) {
      const std::vector<std::string> lapsed = takeLapsedHolds(repository, listed);
      if (!parameters_.dry_run && !lapsed.empty())
        tolerate(Fault::kDenied, [&] { releaseHolds(repository, {.holds = lapsed}); });
    }
    std::erase_if(listing, std::mem_fn(&Listed::forgotten));
    return listing;
  }

  // Its last stage has gone, as it does when the run ends. A ledger that was put back does not know that.
  void requireFinished(const Erasure& erasure) {
    const auto isFinished = [&] {
      return std::ranges::any_of(listErasures(repository, erasure.source),
                                 [&](const Erasure& other) { return other.id == erasure.id && other.is_finished; });
    };
    if (!awaitListed(repository.store(), "a receipt of the erasure", isFinished))
      fail(Fault::kDamaged, "the erasure's run has lost its last stage");
  }

  static void noteAsLeft(const Listed& listed, Erasure& erasure) {
    auto share = std::ranges::find(erasure.shares, listed.id, &Erasure::Share::snapshot);
    if (share == erasure.shares.end()) share = erasure.shares.insert(share, {listed.id, listed.source});
    share->is_left = true;
  }

  std::string subject() {
    return toHex(
        repository.sealer().digest("erasure " + encode(std::pair(selection.path, selection.owner))).substr(0, 8));
  }

  Erasure receipt(const Stage& stage, const State& state) {
    Erasure erasure{.id = services.run,
                    .source = parameters_.source,
                    .subject = subject(),
                    .reason = parameters_.reason,
                    .by = parameters_.by,
                    .time = wallClock(),
                    .everywhere = selection.elsewhere == Elsewhere::kChoose,
                    .snapshots = state.snapshots.size()};
    erasure.last_sequence = repository.nextSequence(parameters_.source) - 1;
    std::set<std::string> followed;
    for (const std::string& key : state.trails) followed.insert(runOfTrail(key));
    erasure.followed.assign(followed.begin(), followed.end());
    const std::vector<Counts> found = counts(stage, state);
    for (size_t place = 0; place < found.size(); ++place) {
      const filter::Subject& snapshot = state.snapshots[place];
      const Sums gone = Sums{} - found[place].sums;
      if (snapshot.info.source == parameters_.source) erasure.was_in_newest = gone != Sums{};
      if (gone == Sums{} && found[place].elsewhere + found[place].spared + found[place].lost == 0 && !snapshot.stays)
        continue;
      erasure.shares.push_back({snapshot.info.id, snapshot.info.source, gone.files, gone.directories,
                                gone.bytes.value(), found[place].elsewhere, found[place].spared, found[place].lost,
                                snapshot.stays});
    }
    TableReader cold(services.cache, tableOf(stage.tables, filter::kColdBundles));
    for (Cursor rows = cold.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
      if (++erasure.cold_objects <= kMostNamed) erasure.cold.emplace_back(rows.row()->key);
    }
    if (selection.elsewhere != Elsewhere::kLeave) erasure.uncompared = uncompared(stage, state);
    return erasure;
  }

  // Those that stay.
  decltype(Erasure::uncompared) uncompared(const Stage& stage, const State& state) {
    decltype(Erasure::uncompared) files;
    TableReader examples(services.cache, tableOf(stage.tables, filter::kExamples));
    TableReader chosen(services.cache, tableOf(stage.tables, filter::kChosenObjects));
    for (Cursor rows = examples.scan(prefixRange(filter::kUncomparedPrefix)); rows.row() && files.size() < kMostNamed;
         rows.next()) {
      const auto example = decode<filter::Example>(rows.row()->value);
      if (!filter::marksAt(chosen, idKey(example.id)).has(example.place))
        files.emplace_back(state.snapshots.at(example.place).info.id, example.id);
    }
    return files;
  }

  // Of what is excluded, a snapshot has only the name.
  bool hasFoundAny(const Stage& stage) {
    TableReader names(services.cache, tableOf(stage.tables, filter::kChosenNames));
    for (filter::MarkCursor chosen(names, {}); !chosen.ended(); chosen.next()) {
      if (chosen.key().size() > kIdBytes) return true;
    }
    return hasRows(stage.tables, filter::kMet) || hasRows(stage.tables, filter::kTraces);
  }

  EraseResult judge(const Stage& stage, const State& state) {
    EraseResult result{.erasure = receipt(stage, state)};
    TableReader examples(services.cache, tableOf(stage.tables, filter::kExamples));
    for (Cursor rows = examples.scan({.to = Bytes(filter::kUncomparedPrefix)});
         rows.row() && result.examples.size() < kMostExamples; rows.next()) {
      const auto example = decode<filter::Example>(rows.row()->value);
      result.examples.emplace_back(state.snapshots.at(example.place).info, example);
    }
    if (!result.examples.empty() && selection.elsewhere == Elsewhere::kRefuse) result.outcome = EraseResult::kElsewhere;
    if (!hasFoundAny(stage) && !parameters_.even_if_absent &&
        !hasUnfinishedErasure(repository, parameters_.source, result.erasure.subject))
      result.outcome = EraseResult::kAbsent;
    return result;
  }

  EraseParameters parameters_;
};

}  // namespace

filter::Selection selectionOfPath(Sealer& sealer, ByteView path) {
  filter::Selection selection;
  for (const ByteView name : splitPath(path)) selection.path.push_back(filter::digestOfName(sealer, name));
  SHEAF_ASSERT(!selection.path.empty());
  return selection;
}

std::unique_ptr<Program> makeErase(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Erase>(repository, decode<EraseParameters>(parameters), services);
}

}  // namespace sheaf
