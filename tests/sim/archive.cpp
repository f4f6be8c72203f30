#include "sim/archive.h"

#include "base/retry.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "restore/preview.h"
#include "restore/recall.h"
#include "store/key.h"
#include "table/lists.h"
#include "upkeep/check/records.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/copy.h"
#include "upkeep/verify/verify.h"
#include "upkeep/writing.h"

namespace sheaf::sim {
namespace {

void requireListed(Repository& repository, std::set<std::string> ids, const char* where) {
  for (const SnapshotInfo& info : repository.snapshots()) ids.erase(info.id);
  if (!ids.empty()) fail(Fault::kFailed, "snapshot {} is missing from {}", *ids.begin(), where);
}

}  // namespace

void Archive::inherit() {
  oldRelease().copyTo(cluster_.store.contents(), cluster_.ledger.contents());
  for (const Run& run : listRuns(cluster_.records)) abortRun(cluster_.records, run.name);
  for (const SnapshotInfo& info : cluster_.truth.snapshots()) {
    note(info);
    old_.insert(info.id);
  }
}

// Two commands may begin it at once.
void Archive::upgrade() {
  parallelFor(world_.between(1, 2), 2, [this](size_t) {
    cluster_.command([](Repository& repository, Workspace&) { beginWriting(repository, Use::kWrite); });
  });
  if (readConfig(cluster_.truth.store()).value().format != kRepositoryFormat)
    fail(Fault::kFailed, "the repository has not been upgraded");
  ++world_.seen["upgrade"];
}

void Archive::makeCold() {
  for (Repository* repository : {&cluster_.truth, &cluster_.mirror.truth}) {
    Config config{.features = ownFeatures()};
    config.features.to_write.insert(kColdSetting);
    createConfig(repository->store(), config);
  }
}

void Archive::allowRecalls(const RestoreParameters& parameters, Target& target) {
  std::set<std::string> listed;
  cluster_.command([&](Repository& repository, Workspace&) {
    SegmentCache cache(repository.store(), repository.sealer());
    SnapshotReader snapshot(cache, repository.load(parameters.snapshot));
    previewRestore(repository, snapshot, parameters, &target, {}, [&](const PlannedAction& action) {
      for (const Store::Entry& bundle : action.offline) listed.insert(bundle.key);
    });
  });
  cluster_.store.tape().allowRecalls(std::move(listed), parameters.recall_window);
}

void Archive::recall(const RestoreParameters& parameters) {
  RecallOptions options{.window_bytes = parameters.recall_window};
  if (cluster_.store.tape().expires) options.patience = 5s;
  cluster_.command([&](Repository& repository, Workspace& workspace) {
    keepRecalling(repository.store(), workspace, kRestoreKind, options);
  });
}

void Archive::note(const SnapshotInfo& info) { rows_.emplace(info.id, SnapshotRows(cluster_.truth, info)); }

void Archive::requireTwins(const SnapshotInfo& info) const {
  Store& store = cluster_.truth.store();
  forEachObject(store, cluster_.truth.sealer(), allEntries(cluster_.truth.load(info).tables), [&](const Segment& each) {
    if (isWorkingSegment(each.object)) fail(Fault::kFailed, "a snapshot names the working segment {}", each.object);
    Bytes twin;
    tolerate(Fault::kNotFound, [&] { twin = store.get(twinKey(each.object)); });
    if (twin != store.get(each.object)) fail(Fault::kFailed, "{} differs from its twin", each.object);
  });
}

void Archive::requireUnchanged(Repository& repository, const SnapshotInfo& info) const {
  if (!rows_.contains(info.id)) fail(Fault::kFailed, "snapshot {} is listed, and was never reported", info.id);
  const SnapshotRows rows(repository, info);
  const SnapshotRows& first = rowsOf(info);
  const auto same = [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.attributes == other.second.attributes;
  };
  if (rows.backlinks != first.backlinks || rows.contents != first.contents || rows.lost != first.lost ||
      !std::ranges::equal(rows.records, first.records, same))
    fail(Fault::kFailed, "snapshot {} has changed", info.id);
}

void Archive::checkSnapshots() {
  requireListed(cluster_.truth, old_, "the repository");
  requireListed(cluster_.mirror.truth, copied_, "the copy");
  for (Repository* repository : {&cluster_.truth, &cluster_.mirror.truth}) {
    for (const SnapshotInfo& info : repository->snapshots()) requireUnchanged(*repository, info);
  }
}

std::vector<SnapshotInfo> Archive::holdForCopy() {
  const auto [due, heads, refusals, unreadable, declined] = admitSnapshots(cluster_.truth, cluster_.mirror.truth, "");
  if (!refusals.empty()) fail(Fault::kFailed, "an honest origin is refused: {}", refusals.begin()->second);
  for (const SnapshotInfo& info : due) holdForRun(cluster_.truth, info, copyHolder(cluster_.mirror.truth), "");
  return due;
}

void Archive::copy(const std::vector<SnapshotInfo>& due) {
  const auto make = [this](Repository& destination, ByteView parameters, Services& services) {
    origins_.push_back(std::make_unique<Repository>(cluster_.store, cluster_.ledger, cluster_.key));
    return makeCopyFrom(*origins_.back(), destination, parameters, services);
  };
  const bool vault = copied_.size() % 2 == 1;
  const CopyGuards guards = vault ? CopyGuards{.vault = true, .most_new_bytes = 1024 * kGiB} : CopyGuards{};
  cluster_.driveIn(cluster_.mirror, jobs_, kCopyKind, encode(CopyParameters{.guards = guards}), make);
  if (vault) releaseForRun(cluster_.truth, copyHolder(cluster_.mirror.truth));
  ++world_.seen[copied_.empty() ? "first copy" : "later copy"];
  for (const SnapshotInfo& info : due) copied_.insert(info.id);
}

void Archive::verify(const SnapshotInfo& info) {
  const Run run = cluster_.drive(jobs_, kVerifyKind, encode(VerifyParameters{.snapshot = info}), makeVerify);
  SegmentCache cache(cluster_.truth.store(), cluster_.truth.sealer());
  forEachFailure(cache, run.result, [](ByteView path, ByteView why) { fail(Fault::kFailed, "{}: {}", path, why); });
  const uint64_t files =
      std::ranges::count_if(rowsOf(info).contents, [](const auto& each) { return !each.second.bytes.empty(); });
  if (counter(run.counters, kPiecesRead) + counter(run.counters, kPiecesOffline) < files)
    fail(Fault::kFailed, "a whole drill has read {} pieces of {} files", counter(run.counters, kPiecesRead), files);
  ++world_.seen["drill"];
}

void Archive::check() {
  for (Servers* servers : std::initializer_list<Servers*>{&cluster_, &cluster_.mirror}) {
    if (servers == &cluster_.mirror && copied_.empty()) continue;
    const Run run = cluster_.driveIn(*servers, jobs_, kCheckKind, encode(CheckParameters{0, kRingSize}), makeCheck);
    SegmentCache cache(servers->truth.store(), servers->truth.sealer());
    const auto complain = [](const Problem& problem) { fail(Fault::kFailed, "check finds: {}", problem.message); };
    CheckFindings findings(servers->truth, cache, run.result);
    findings.forEachProblem(complain);
    checkRecords(servers->truth, findings, [&](const Problem& problem) {
      if (!problem.harmless) complain(problem);
    });
  }
}

}  // namespace sheaf::sim
