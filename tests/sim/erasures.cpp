// A site that erases paths and owners, and keeps one project for longer, beside nights, forgets, prunes and copies.

#include <fmt/ranges.h>

#include "backup/program.h"
#include "backup/result.h"
#include "browse/snapshot_reader.h"
#include "engine/deadline.h"
#include "engine/local.h"
#include "repository/holds.h"
#include "repository/sealed_object.h"
#include "sim/false_answers.h"
#include "sim/simulation.h"
#include "store/forwarding.h"
#include "support/erasure_model.h"
#include "support/memory_source.h"
#include "upkeep/check/check.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/copy.h"
#include "upkeep/extract/extract.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"

namespace sheaf::sim {
namespace {

using Elsewhere = filter::Selection::Elsewhere;

constexpr const char* kName = "site";

std::set<ObjectId> lacking(const SnapshotRows& whole, const SnapshotRows& left) {
  std::set<ObjectId> ids;
  for (const auto& [place, row] : whole.names) {
    if (!left.names.contains(place) && !isInLost(row.id)) ids.insert(whole.originalOf(row.id));
  }
  return ids;
}

// What a pull knows each object by: its stored contents, and its very rows. Its names count only if it has no contents.
using Marks = std::map<ObjectId, std::set<Bytes>>;

bool isBare(const ObjectRecord& record) { return record.content.size == 0 && record.data != ObjectRecord::kChunked; }

void addMarks(Repository& repository, const SnapshotInfo& info, Marks& marks) {
  SegmentCache cache(repository.store(), repository.sealer());
  TableReader objects(cache, tableOf(withLost(repository.load(info)).tables, kObjectsTable));
  bool is_bare = false;
  for (Cursor rows = objects.scan({}); rows.row() != nullptr; rows.next()) {
    const Row& row = *rows.row();
    const ObjectKey key = parseObjectKey(row.key);
    if (const ContentRef content = pieceOf(row).content; content.size > 0) marks[key.id].insert(encode(content));
    if (key.part == ObjectPart::kRecord) is_bare = isBare(decodeRecord(row.value));
    if (key.part == ObjectPart::kRecord || (key.part == ObjectPart::kBacklink && is_bare))
      marks[key.id].insert(encode(std::pair(Bytes(row.key), row.stamp)).append(row.value));
  }
}

class ErasingSite {
 public:
  ErasingSite(Simulation& simulation, bool holds_late)
      : world_(simulation.world),
        cluster_(simulation.cluster),
        nemesis_(simulation.nemesis),
        holds_late_(holds_late),
        filesystem_(world_.below(UINT64_MAX), {.names = world_.between(3, 6),
                                               .large_share = world_.chance(0.15) ? 0.1 : 0,
                                               .logged = world_.chance(0.6),
                                               .owners = 2}) {
    for (uint64_t left = world_.between(20, 100); left > 0; --left) filesystem_.change(kGrowingMix);
    filesystem_.before_call = [this](std::string_view) {
      sleepFor(world_.spread(1ms, 20ms));
      visit(world_, kSource);
    };
    if (world_.chance(0.4)) closed_ = filesystem_.make({MemoryFilesystem::kRoot, "closed"}, FileType::kDirectory);
    filesystem_.failing = [this](ObjectId id) { return closed_ && id == closed_; };
    if (world_.chance(0.5))
      tableShape() = {.segment_bytes = size_t{128} << world_.below(3), .list_length = world_.between(2, 4)};
  }

  void live() {
    for (uint64_t days = world_.between(2, 6); days > 0; --days) {
      together({[this] { backUp(); }});
      if (world_.chance(0.5)) together({[this] { expire(); }, maybe([this] { prune(cluster_); })});
      if (copies_ && world_.chance(0.6)) together({[this] { copy(); }});
      ChurnMix mix = kEvenMix;
      mix.hold = 0;
      for (uint64_t left = world_.below(25); left > 0; --left) filesystem_.change(mix);
      if (closed_) hideAFile();
      if (days == 1 || world_.chance(0.3)) erase(cluster_);
    }
    if (expected_[&cluster_.mirror].empty()) return;
    Marks before;
    for (const SnapshotInfo& info : cluster_.mirror.truth.snapshots()) addMarks(cluster_.mirror.truth, info, before);
    erase(cluster_.mirror);
    std::erase_if(before, [&](const auto& each) { return !taken_.contains(each.first); });
    pullAfterErasure(before);
  }

 private:
  using Work = std::function<void()>;

  // What earlier erasures of one path or owner have left to the next.
  struct Subject {
    ModelledTrails trails;
    std::map<Time, bool> has_left_held{{}};  // by the time of each receipt
  };

  Work maybe(const Work& work) { return world_.chance(0.35) ? work : Work(); }

  void harass(const std::vector<Work>& all) {
    nemesis_.harass([&] {
      parallelFor(all.size(), all.size(), [&](size_t i) {
        sleepFor(world_.spread(1ms, 20s));
        if (all[i]) all[i]();
      });
    });
  }

  void together(const std::vector<Work>& all) {
    harass(all);
    checkSnapshots();
  }

  void checkSnapshots() {
    for (Servers* servers : std::initializer_list<Servers*>{&cluster_, &cluster_.mirror}) {
      const std::vector<SnapshotInfo> listed = servers->truth.snapshots();
      if (listed.size() != expected_[servers].size())
        fail(Fault::kFailed, "{} of {} snapshots are listed", listed.size(), expected_[servers].size());
      for (const SnapshotInfo& info : listed) requireRows(servers->truth, info, expected_[servers].at(info.id));
    }
  }

  // The planted bug: each of the two looks for the other under another name.
  std::string runName(const char* kind) const {
    return world_.plant == Plant::kErasureBesideBackup ? kind : fmt::format("{}-{}", kind, kName);
  }

  void backUp() {
    Oracle oracle(filesystem_, excludes_);
    BackupParameters parameters{.name = kName,
                                .location = "/site",
                                .identity = "memory",
                                .excludes = excludes_,
                                .reader = "sheaf",
                                .started = wallClock()};
    parameters.has_deadline = world_.chance(0.25);
    Group deadline;
    if (parameters.has_deadline) deadline.spawn([this] { closeSoon(); });
    const Run run = cluster_.drive(
        jobs_, runName(kBackupKind), encode(parameters), [this](auto& repository, ByteView bytes, auto& services) {
          sources_.push_back(makeMemorySource(filesystem_));
          return makeBackup(repository, *sources_.back(), decode<BackupParameters>(bytes), services);
        });
    const SnapshotInfo info = backupResultOf(run.result).snapshot;
    world_.trace("snapshot {} is {}, by {}", info.id, verdictName(info.verdict), modeName(info.mode));
    // One that ends the look of an earlier night is as of that night, which this oracle has not watched.
    const std::string broken = info.newest_time ? "" : oracle.check(cluster_.truth, info);
    if (!broken.empty()) fail(Fault::kFailed, "{}", broken);
    expected_[&cluster_].emplace(info.id, rowsWithLost(cluster_.truth, info));
    if (world_.seen.contains("erased")) ++world_.seen["night after an erasure"];
    deadline.wait();
  }

  void closeSoon() {
    sleepFor(world_.spread(100ms, 5s));
    cluster_.command([this](Repository&, Workspace& workspace) {
      const std::optional<Run> run = findRun(workspace, runName(kBackupKind));
      if (run && run->live())
        changeDeadline(workspace, run->id, [](Deadline& deadline) { deadline.closes_at_once = true; });
    });
  }

  void extract() {
    ExtractParameters parameters{kName, class_.sourceFor(kName), class_.projects};
    std::map<std::string, std::vector<SnapshotInfo>> by_source;
    for (const SnapshotInfo& info : cluster_.truth.snapshots()) by_source[info.source].push_back(info);
    for (auto& [source, infos] : by_source) std::ranges::sort(infos, {}, &SnapshotInfo::sequence);
    const ExtractSeries series(cluster_.truth.heads(), cluster_.truth.listing(), kName, parameters.into);
    for (const SnapshotInfo& info :
         dueForExtract(class_.policy, by_source[parameters.into], series.laterOf(by_source[kName])))
      parameters.snapshots.push_back(info.id);
    if (parameters.snapshots.empty()) return;
    const Run run = cluster_.drive(jobs_, extractRunName(kName), encode(parameters), makeExtract);
    RowsById& expected = expected_[&cluster_];
    for (const SnapshotInfo& info : cluster_.truth.snapshots()) {
      if (std::erase(parameters.snapshots, info.extracted_from) > 0)
        expected.emplace(info.id, extractOf(expected.at(info.extracted_from), "a"));
    }
    if (!parameters.snapshots.empty())
      fail(Fault::kFailed, "an extract is missing: {}", decode<ExtractResult>(run.result).refusal);
    ++world_.seen["extract"];
  }

  void expire() {
    if (has_class_) extract();
    const ForgetOptions options{.policy = {{world_.between(1, 3)}}, .force = true};
    cluster_.command([&](Repository& repository, Workspace&) { forget(repository, options); });
    for (const std::string& id : forgottenIds(cluster_.truth, kName)) expected_[&cluster_].erase(id);
    if (world_.chance(0.7)) prune(cluster_, "prune-again");
  }

  void prune(Servers& servers, const char* name = kPruneKind) {
    const PruneParameters parameters{.most_unused_percent = world_.pick(std::array{0U, 22U, 100U})};
    const auto result = decode<PruneResult>(
        cluster_.driveIn(servers, jobs_, name, encode(parameters), makePruneAmongFalseAnswers(world_)).result);
    if (!result.damage.empty()) fail(Fault::kFailed, "prune says: {}", result.damage);
  }

  void check(Servers& servers) {
    cluster_.driveIn(servers, jobs_, kCheckKind, encode(CheckParameters{0, kRingSize}), makeCheck);
    SegmentCache cache(servers.truth.store(), servers.truth.sealer());
    if (TableReader(cache, servers.truth.damagedFiles(kName)).get(idKey({})))
      fail(Fault::kFailed, "a check has called a sound catalog damaged");
  }

  Run pull() {
    const auto make = [this](Repository& destination, ByteView parameters, Services& services) {
      origins_.push_back(std::make_unique<Repository>(cluster_.store, cluster_.ledger, cluster_.key));
      return makeCopyFrom(*origins_.back(), destination, parameters, services);
    };
    return cluster_.driveIn(cluster_.mirror, jobs_, kCopyKind, encode(CopyParameters{}), make);
  }

  std::vector<SnapshotInfo> dueSnapshots() {
    const DueSnapshots due = admitSnapshots(cluster_.truth, cluster_.mirror.truth, "");
    if (!due.refusals.empty()) fail(Fault::kFailed, "an honest origin is refused: {}", due.refusals.begin()->second);
    return due.snapshots;
  }

  void copy() {
    const std::vector<SnapshotInfo> due = dueSnapshots();
    pull();
    for (const SnapshotInfo& info : due) expected_[&cluster_.mirror].emplace(info.id, expected_[&cluster_].at(info.id));
    if (world_.seen.contains("erased")) ++world_.seen["copy after an erasure"];
  }

  // The new night may lack only objects that have lost a name in the copy, or in a night that it had not yet pulled.
  void pullAfterErasure(const Marks& erased) {
    RowsById& copied = expected_[&cluster_.mirror];
    Time copied_until;
    for (const SnapshotInfo& info : cluster_.mirror.truth.snapshots())
      copied_until = std::max(copied_until, info.started);
    // The clocks differ by up to ten minutes.
    sleepFor(11min);
    together({[this] { backUp(); }});
    const std::vector<SnapshotInfo> due = dueSnapshots();
    Run run;
    harass({[&] { run = pull(); }, maybe([this] { prune(cluster_.mirror); })});
    const std::string night = cluster_.truth.newest(kName)->id;
    // After a clock has jumped, it too may pass for a night from before the erasure.
    const std::vector<Erasure> receipts = listErasures(cluster_.mirror.truth);
    bool has_guessed = false;
    for (const SnapshotInfo& info : due) {
      copied.emplace(info.id, rowsWithLost(cluster_.mirror.truth, cluster_.mirror.truth.findSnapshot(info.id)));
      const bool is_late = !receipts.empty() && info.started <= receipts.back().time;
      if (is_late) taken_.merge(lacking(expected_[&cluster_].at(info.id), copied.at(info.id)));
      has_guessed |= lacksAGuess(info, erased, is_late, copied_until);
    }
    const bool is_partial = std::ranges::any_of(siftedSnapshotsIn(run.result),
                                                [](const SiftedSnapshot& each) { return !each.guesses_for.empty(); });
    if (is_partial != has_guessed)
      fail(Fault::kFailed, "the pull after an erasure is {}", is_partial ? "partial" : "complete");
    if (is_partial) ++world_.seen["partial pull"];
    for (const ObjectId id : lacking(expected_[&cluster_].at(night), copied.at(night))) {
      if (!taken_.contains(id)) fail(Fault::kFailed, "the pull has left out {}, which was not erased", formatId(id));
      ++world_.seen["sifted pull"];
    }
    checkSnapshots();
  }

  // Whether it has arrived without a name that a pull has chosen, and not the erasure.
  bool lacksAGuess(const SnapshotInfo& info, const Marks& erased, bool is_late, Time copied_until) {
    const SnapshotRows& whole = expected_[&cluster_].at(info.id);
    const bool leaves = last_selection_.elsewhere == Elsewhere::kLeave;
    const bool is_everywhere = last_selection_.elsewhere == Elsewhere::kChoose;
    filter::Selection alone = last_selection_;
    alone.elsewhere = Elsewhere::kLeave;
    const SnapshotRows unselected = ModelledErasure({{"", whole}}, last_path_, alone).left.at("");
    Marks marks;
    addMarks(cluster_.truth, info, marks);
    const SnapshotRows& arrived = expected_[&cluster_.mirror].at(info.id);
    return std::ranges::any_of(whole.names, [&](const auto& name) {
      const auto& [place, row] = name;
      if (arrived.names.contains(place) || isInLost(row.id)) return false;
      if (!erased.contains(row.id)) return true;
      const bool is_selected = !unselected.names.contains(place);
      const bool is_bare = isBare(whole.records.at(row.id));
      // The trail leads to erased contents, and to erased ids in what is no later than the copy was.
      const bool is_on_trail = is_everywhere && (!is_bare || info.started <= copied_until);
      if (is_late && (is_selected || is_on_trail)) return true;
      if (leaves && !is_selected) return true;
      // An erased link stays out even after an edit, if the file arrives under another name.
      if (leaves && (is_bare || arrived.backlinks.contains(row.id))) return false;
      return std::ranges::none_of(marks[row.id], [&](const Bytes& mark) { return erased.at(row.id).contains(mark); });
    });
  }

  // It goes to `~lost` on the night when its directory gets another name.
  void hideAFile() {
    for (const auto& [id, object] : filesystem_.objects()) {
      if (object.attributes.type != FileType::kRegular || object.places.size() != 1) continue;
      const Place file = *object.places.begin();
      if (file.parent == MemoryFilesystem::kRoot || !filesystem_.holds(MemoryFilesystem::kRoot, file.parent) ||
          filesystem_.holds(closed_, file.parent) || filesystem_.find(closed_) == nullptr)
        continue;
      const Place directory = *filesystem_.find(file.parent)->places.begin();
      filesystem_.rename(file, {closed_, std::to_string(id.low)});
      filesystem_.rename(directory, {directory.parent, directory.name + '+'});
      return;
    }
  }

  static std::vector<Bytes> pathTo(const SnapshotRows& rows, Place place) {
    std::vector<Bytes> path{place.name};
    while (place.parent != rows.root)
      path.insert(path.begin(), (place = *rows.backlinks.at(place.parent).begin()).name);
    return path;
  }

  // Often that of a directory which has another name in `~lost`.
  std::vector<Bytes> drawPath(const RowsById& snapshots) {
    for (const auto& [id, rows] : snapshots) {
      for (const auto& [lost, original] : rows.originals) {
        if (!rows.backlinks.contains(original)) continue;
        const Place& place = *rows.backlinks.at(original).begin();
        if (place.name != rows.backlinks.at(lost).begin()->name && world_.chance(0.5)) return pathTo(rows, place);
      }
    }
    const SnapshotRows& rows = world_.pick(snapshots).second;
    if (rows.names.empty()) return {"a"};
    std::vector<Bytes> path = pathTo(rows, world_.pick(rows.names).first);
    path.resize(world_.between(1, path.size()));
    return path;
  }

  void erase(Servers& servers) {
    Repository& truth = servers.truth;
    const std::vector<Bytes> path = drawPath(expected_[&servers]);
    EraseParameters parameters{.source = kName,
                               .selection = selectionOfPath(truth.sealer(), fmt::to_string(fmt::join(path, "/")))};
    if (world_.chance(0.25)) parameters.selection = {.owner = world_.below(2)};
    parameters.selection.elsewhere = world_.pick(std::array{Elsewhere::kRefuse, Elsewhere::kChoose, Elsewhere::kLeave});
    last_path_ = path;
    last_selection_ = parameters.selection;
    SnapshotInfo held = !holds_late_ && world_.chance(0.15) ? world_.pick(truth.snapshots()) : SnapshotInfo();
    if (!held.id.empty()) holdForRun(truth, held, "court", "");
    const std::string held_before = held.id;

    world_.trace("erasing {}, owner {}, choice {}", fmt::join(path, "/"), parameters.selection.owner.has_value(),
                 static_cast<int>(parameters.selection.elsewhere));
    Run run;
    const Work rival = maybe([&] { &servers == &cluster_ ? backUp() : copyNothing(); });
    Group holding;
    if (holds_late_) holding.spawn([&] { held = holdLate(servers, run); });
    harass({[&] { run = cluster_.driveIn(servers, jobs_, runName(kEraseKind), encode(parameters), makeErase); }, rival,
            maybe([&] { prune(servers); }), maybe([&] { check(servers); })});
    holding.wait();
    const EraseResult result = run.state == Run::kClosed ? decode<EraseResult>(run.result)
                                                         : EraseResult{EraseResult::kRefused, "it is open no more"};
    Subject& subject = subjects_[{&servers, encode(std::pair(parameters.selection.path, parameters.selection.owner))}];
    const bool has_trail = parameters.selection.elsewhere != Elsewhere::kLeave;
    const RowsById snapshots = searched(servers, result);
    // Only an owner's directories lose stubs and stay.
    std::set<Place>& tops = top_stubs_[{&servers, parameters.selection.owner}];
    ModelledErasure model(snapshots, path, parameters.selection, tops,
                          has_trail ? subject.trails.follow(snapshots) : TrailLeads());
    // A prune that is just being opened has a name, and no record yet.
    if (result.refusal.starts_with("the ledger cannot show") ||
        (rival && result.refusal.find(" is open") != std::string::npos)) {
      ++world_.seen[run.state == Run::kClosed ? "erasure refused for a run" : "erasure given up for a run"];
      if (has_trail) {
        subject.trails.add(snapshots, model);
        subject.trails.keepStoredParts(truth, run.id);
      }
    } else {
      // It takes up the last one, if that has left a held snapshot.
      if (model.outcome == EraseResult::kAbsent && subject.has_left_held.rbegin()->second)
        model.outcome = EraseResult::kErased;
      // A later night has recorded the pattern again, which the model does not know.
      if (model.outcome == EraseResult::kAbsent && !tops.empty() && result.outcome == EraseResult::kErased)
        model.outcome = EraseResult::kErased;
      judge(servers, result, model, held.id, held_before, parameters.selection);
      if (result.outcome == EraseResult::kErased) {
        tops.merge(model.top_stubs);
        subject.has_left_held[result.erasure.time] = !held.id.empty();
        if (has_trail) held.id.empty() ? subject.trails.end() : subject.trails.add(snapshots, model);
      }
    }
    checkSnapshots();
    for (const Listed& listed : truth.listing()) releaseHolds(truth, listed);
    const bool covers_all = held.id.empty() && result.erasure.snapshots == expected_[&servers].size();
    if (result.outcome == EraseResult::kErased && covers_all && world_.chance(0.7)) requireGone(servers);
  }

  // Returns the snapshot, unless its hold was refused. `ended` is set once the erasure has.
  SnapshotInfo holdLate(Servers& servers, const Run& ended) {
    const SnapshotInfo snapshot = world_.pick(servers.truth.snapshots());
    while (findRun(servers.records, runName(kEraseKind)).value_or(Run{}).state != Run::kDecided) {
      if (!ended.id.empty()) return {};
      sleepFor(10 * world_.usual_latency);
    }
    sleepFor(world_.usual_latency * static_cast<int64_t>(world_.below(120)));
    // It takes its time, but is not killed: what a killed command has left may count or not.
    struct Slow final : ForwardingStore {
      Slow(World& world, Store& inner) : ForwardingStore(inner), world(world) {}
      void put(const std::string& key, ByteView bytes) override {
        sleepFor(world.spread(world.usual_latency, 20 * world.usual_latency));
        ForwardingStore::put(key, bytes);
        sleepFor(world.spread(world.usual_latency, 20 * world.usual_latency));
      }
      World& world;
    } store(world_, servers.truth.store());
    Repository repository(store, servers.truth.ledger(), servers.key);
    const bool is_held = tolerate(Fault::kNotFound, [&] { placeHold(repository, snapshot, "court"); });
    ++world_.seen[is_held ? "late hold" : "hold refused"];
    return is_held ? snapshot : SnapshotInfo();
  }

  // The model knows no pull beside an erasure.
  void copyNothing() {
    const auto make = [this](Repository& destination, ByteView parameters, Services& services) {
      return makeCopyFrom(cluster_.truth, destination, parameters, services);
    };
    cluster_.driveIn(cluster_.mirror, jobs_, kCopyKind, encode(CopyParameters{.source = "other"}), make);
  }

  // Without a night that has come after the erasure.
  RowsById searched(Servers& servers, const EraseResult& result) {
    RowsById rows = expected_[&servers];
    if (rows.size() == result.erasure.snapshots + 1) rows.erase(servers.truth.newest(kName)->id);
    return rows;
  }

  void judge(Servers& servers, const EraseResult& result, const ModelledErasure& model, const std::string& held,
             const std::string& held_before, const filter::Selection& selection) {
    const bool is_hindered = selection.elsewhere == Elsewhere::kChoose && model.with_other_names.contains(held_before);
    if (result.outcome != (is_hindered ? EraseResult::kRefused : model.outcome))
      fail(Fault::kFailed, "the erasure has the outcome {}, not {}: {}", int{result.outcome}, int{model.outcome},
           result.refusal);
    if (model.has_old_path_in_lost) ++world_.seen["old path in ~lost"];
    if (result.outcome == EraseResult::kElsewhere) ++world_.seen["names elsewhere"];
    if (result.outcome != EraseResult::kErased) return;
    ++world_.seen["erased"];
    if (selection.owner) ++world_.seen["owner erased"];
    if (!held.empty()) ++world_.seen["erasure beside a hold"];
    if (&servers != &cluster_) ++world_.seen["erasure in a copy"];
    if (!model.with_other_names.empty())
      ++world_.seen[selection.elsewhere == Elsewhere::kChoose ? "erased everywhere" : "kept elsewhere"];
    for (const auto& [id, rows] : model.left) {
      if (&servers != &cluster_) taken_.merge(lacking(expected_[&servers].at(id), rows));
      if (id != held) expected_[&servers].at(id) = rows;
    }
  }

  // One prune, whose limit would have it rewrite nothing.
  void requireGone(Servers& servers) {
    // Paused walkers wake.
    sleepFor(kLongestFault);
    Repository& truth = servers.truth;
    const auto unpruned = [&] { return listKeys(truth.store(), stored::kUnprunedErasures.folder()); };
    if (world_.plant == Plant::kPruneOverlooksErasure) removeWithTwins(truth.store(), unpruned());
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    SegmentCache cache(*scratch, truth.sealer());
    Services services{randomName(), truth.sealer(), cache};
    runLocally(*makePrune(truth, encode(PruneParameters{100}), services), {}, services, *scratch);
    requireNothingElse(truth);
    if (!unpruned().empty()) fail(Fault::kFailed, "the erasure still waits for a prune");
    checkSnapshots();
    ++world_.seen["every block opened"];
  }

  World& world_;
  Cluster& cluster_;
  Nemesis& nemesis_;
  bool holds_late_;
  MemoryFilesystem filesystem_;
  std::vector<std::unique_ptr<Source>> sources_;
  std::vector<std::unique_ptr<Repository>> origins_;
  const std::vector<Bytes> excludes_ = world_.chance(0.3) ? std::vector<Bytes>{"c"} : std::vector<Bytes>();
  const bool copies_ = world_.chance(0.4);
  const bool has_class_ = world_.chance(0.5);
  ObjectId closed_;  // a directory that cannot be listed
  const RetentionClass class_{"long", {"/a"}, {{kUnlimited}}};
  std::map<Servers*, RowsById> expected_;
  std::map<std::pair<Servers*, std::optional<uint32_t>>, std::set<Place>> top_stubs_;
  std::map<std::pair<Servers*, Bytes>, Subject> subjects_;
  std::vector<Bytes> last_path_;  // of the last erasure
  filter::Selection last_selection_;
  std::set<ObjectId> taken_;  // what has lost a name in the copy, or would have but for a hold
  Group jobs_;
};

}  // namespace

void erasuresWorkload(Simulation& simulation) { ErasingSite(simulation, /*holds_late=*/false).live(); }

void lateHoldWorkload(Simulation& simulation) { ErasingSite(simulation, /*holds_late=*/true).live(); }

}  // namespace sheaf::sim
