// Nights that are too short for their backlog, behind dead servers, slow stores, slow commands and stepping clocks.
// Each must end in time, with a snapshot that has the day's small changes.

#include <ranges>

#include "backup/program.h"
#include "backup/result.h"
#include "engine/deadline.h"
#include "engine/run_clock.h"
#include "format/lack.h"
#include "repository/damage.h"
#include "sim/simulation.h"
#include "support/mounted_source.h"
#include "support/oracle.h"

namespace sheaf::sim {
namespace {

constexpr ObjectId kRoot = MemoryFilesystem::kRoot;
constexpr Duration kNight = 300s;
constexpr int kProjects = 6;
constexpr int kFilesInAProject = 40;

// What tells a night of the day's changes.
enum class Guide : uint8_t { kLog, kList, kNothing };

class Season {
 public:
  explicit Season(Simulation& simulation) : world_(simulation.world), cluster_(simulation.cluster) {
    cluster_.machines = std::min(cluster_.machines, 3);
    cluster_.walkers_each = dice_.between(1, 2);
    cluster_.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
    // All jobs count as the command's own, whose clock is the run's.
    world_.skew_seconds.clear();
    for (int project = 0; project < kProjects; ++project) addProject(std::to_string(project), kFilesInAProject);
    for (const auto& [id, object] : filesystem_.objects()) {
      if (object.attributes.type == FileType::kRegular) saved_.push_back(id);
    }
    filesystem_.before_call = [this](std::string_view call) { serve(call); };
  }

  void run() {
    sleepFor(1h);
    backUp(parametersOfNight(), std::nullopt);
    for (uint64_t nights = dice_.between(1, 3); nights > 0; --nights) {
      sleepFor(12h);
      makeBacklog();
      const std::vector<Place> changes = makeSmallChanges();
      sleepFor(12h);
      night(changes);
    }
  }

 private:
  bool draws(double chance, const char* event) {
    if (!dice_.chance(chance)) return false;
    world_.trace("FAULT {}", event);
    ++world_.seen[event];
    return true;
  }

  void addProject(const Bytes& name, int files) {
    const ObjectId project = filesystem_.make({kRoot, name}, FileType::kDirectory);
    const ObjectId data = filesystem_.make({project, "data"}, FileType::kDirectory);
    for (int file = 0; file < files; ++file) {
      const ObjectId id = filesystem_.make({file % 4 == 0 ? project : data, std::to_string(file)}, FileType::kRegular);
      const_cast<MemoryFilesystem::Object*>(filesystem_.find(id))->attributes.size = MemoryFilesystem::kDenseBytes;
    }
  }

  void serve(std::string_view call) {
    visit(world_, kSource);
    if (call == "capture" || call == "list" || call == "lookUp" || call == "read")
      source_of_.at(SimProcess::current())->throttle().take(meterOfServer(0));
  }

  void list(const Place& place) {
    Bytes path = place.name;
    for (ObjectId id = place.parent; id != kRoot;) {
      const Place& above = *filesystem_.find(id)->places.begin();
      path = above.name + '/' + path;
      id = above.parent;
    }
    lines_ += "look " + path + '\n';
  }

  void makeBacklog() {
    if (draws(0.3, "new data")) {
      const Bytes name = "new " + randomName();
      addProject(name, kProjects * kFilesInAProject);
      list({kRoot, name});
    }
    if (!draws(0.3, "damage")) return;
    reportDamage(cluster_.truth, "site", [next = saved_.begin(), this]() mutable {
      return next != saved_.end() ? std::optional(*next++) : std::nullopt;
    });
  }

  // Returns the names that the night must save.
  std::vector<Place> makeSmallChanges() {
    std::map<ObjectId, Place> changed;
    for (uint64_t left = dice_.between(1, 4); left > 0; --left) {
      ObjectId id = dice_.pick(saved_);
      Place place = *filesystem_.find(id)->places.begin();
      const uint64_t kind = dice_.below(3);
      if (kind == 1) id = filesystem_.make(place = {place.parent, randomName()}, FileType::kRegular);
      if (kind == 2) {
        list(place);
        const Place to{filesystem_.find(dice_.pick(saved_))->places.begin()->parent, randomName()};
        filesystem_.rename(std::exchange(place, to), to);
      }
      filesystem_.write(id);
      list(place);
      changed[id] = place;
    }
    const auto places = changed | std::views::values;
    return {places.begin(), places.end()};
  }

  BackupParameters parametersOfNight() {
    BackupParameters parameters{.name = "site", .location = "/site", .identity = "memory", .reader = "sheaf"};
    if (guide_ == Guide::kList) {
      Bytes text = fmt::format("from {}\n{}end {}\n", lists_, std::exchange(lines_, {}), lists_ + 1);
      parameters.changes = readChangeList([&] { return std::exchange(text, {}); }, cluster_.truth.store(),
                                          cluster_.truth.sealer(), fmt::format("list{}", lists_++));
      sleepFor(1s);
    }
    parameters.started = clock();
    return parameters;
  }

  Time clock() const { return {wallClock().seconds + world_.skew_seconds[0], wallClock().nanoseconds}; }

  void drawFaults(Group& faults, Duration length) {
    // Without a log, a night that rescans must be long enough to look at each file. Lists lead to one if they fall
    // behind.
    const bool may_rescan = guide_ == Guide::kNothing || (guide_ == Guide::kList && has_left_work_);
    // A known issue: what has failed is tried again along with the day's changes (backup/retried_files_test.cpp).
    cluster_.most_operations = 1s / dice_.spread(20ms, may_rescan || has_had_errors_ ? 60ms : 500ms);
    if (draws(0.4, "slow link")) cluster_.store.link_rate = dice_.between(25'000, 100'000);
    const Duration lag = draws(0.3, "far store") ? dice_.spread(5ms, 30ms) : 0s;
    for (Node machine = 0; machine < cluster_.machines; ++machine) world_.lag[{machine, kStore}] = lag;
    if (draws(0.25, "dead data server")) {
      filesystem_.data_server_down = dice_.below(4);
    } else if (draws(0.15, "dead metadata server")) {
      filesystem_.metadata_server_down = (filesystem_.serverOf(kRoot) + 1) % 3;
    }
    if (!draws(0.3, "clock steps back")) return;
    faults.spawn([this, length] {
      sleepFor(length * dice_.between(2, 100) / 100);
      const int64_t step = dice_.spread(5s, 1h) / 1s;
      for (Node machine = 0; machine < cluster_.machines; ++machine) world_.skew_seconds[machine] -= step;
    });
  }

  void night(const std::vector<Place>& changes) {
    // A site's command may take up to half of the night, before the run is opened.
    const Duration length = draws(0.3, "slow command") ? dice_.spread(kNight / 2, kNight) : kNight;
    Group faults;
    drawFaults(faults, length);
    BackupParameters parameters = parametersOfNight();
    parameters.has_deadline = true;
    parameters.patience_ms = kNight / 20 / 1ms;
    if (dice_.chance(0.5)) parameters.rescan_seconds = 48h / 1s;
    if (guide_ != Guide::kList) {
      parameters.full = draws(0.2, "--full");
      parameters.rescan = !parameters.full && draws(0.2, "--rescan");
    }
    SnapshotInfo info;
    const Instant end = now() + length;
    const auto backUpInTime = [&] {
      parameters.started = clock();
      parameters.stops_at = later(parameters.started, end - now());
      Bytes result;
      if (!within(end - now(),
                  [&] { result = backUp(parameters, {{parameters.started, *parameters.stops_at, true}}); }))
        fail(Fault::kFailed, "the night has no snapshot by its deadline");
      info = backupResultOf(result).snapshot;
      return result;
    };
    // As the command does, after a run that has only gone on with earlier work.
    if (const Bytes result = backUpInTime();
        guide_ == Guide::kNothing && end - now() > kNight / 3 && isWorthAnotherLook(result, end - now())) {
      parameters.full = false;
      backUpInTime();
    }
    has_left_work_ = info.pending > 0;
    has_had_errors_ = info.errors + info.out_of_reach > 0;
    if (has_left_work_) ++world_.seen["pending work"];
    requireSaved(info, changes);
    filesystem_.data_server_down = filesystem_.metadata_server_down = std::nullopt;
    cluster_.store.link_rate.reset();
  }

  void requireSaved(const SnapshotInfo& info, const std::vector<Place>& changes) {
    const SnapshotRows rows(cluster_.truth, info);
    const std::set<ObjectId> were_pending = std::exchange(pending_, {});
    for (const Note& note : rows.notes) {
      if (lackOf(note).isPending()) pending_.insert(note.id);
    }
    // Any way may lead through it, and its log cannot be read.
    if (filesystem_.metadata_server_down) return;
    for (const Place& place : changes) {
      const ObjectId id = filesystem_.at(place);
      if (filesystem_.isOutOfReach(id)) continue;
      const MemoryFilesystem::Object& file = *filesystem_.find(id);
      const auto name = rows.names.find(place);
      const auto contents = name != rows.names.end() ? rows.contents.find(name->second.id) : rows.contents.end();
      // A rescan leaves such a file in the backlog, and does not ask whether it has changed.
      if (info.mode == BackupMode::kRescan && guide_ != Guide::kLog && name != rows.names.end() &&
          were_pending.contains(name->second.id))
        continue;
      if (contents == rows.contents.end() ||
          contents->second != MemoryFilesystem::contents(id, file.version, file.attributes.size))
        fail(Fault::kFailed, "the snapshot lacks the day's change of {} (file {})", place.name, id.low);
    }
  }

  // Returns the run's result.
  Bytes backUp(const BackupParameters& parameters, const std::optional<Deadline::Window>& window) {
    Group jobs;
    const auto make = [&](Repository& repository, ByteView bytes, Services& services) {
      changeDeadline(cluster_.records, services.run, [&](Deadline& deadline) { deadline.window = window; });
      sources_.push_back(guide_ == Guide::kLog ? makeMemorySource(filesystem_)
                                               : makeMountedSource(filesystem_, Trust::Ids::kStable));
      source_of_[SimProcess::current()] = sources_.back().get();
      return makeBackup(repository, *sources_.back(), decode<BackupParameters>(bytes), services);
    };
    const Run run = cluster_.drive(jobs, kBackupKind, encode(parameters), make);
    const SnapshotInfo info = backupResultOf(run.result).snapshot;
    world_.trace("guide {}: a snapshot of mode {} has {} pending", int(guide_), int(info.mode), info.pending);
    return run.result;
  }

  World& world_;
  Cluster& cluster_;
  // Apart from the draws of each message, so that a seed keeps its nights when the code changes.
  World dice_{world_.below(UINT64_MAX), Plant::kNone, false};
  const Guide guide_ = dice_.pick(std::array{Guide::kLog, Guide::kLog, Guide::kList, Guide::kNothing});
  MemoryFilesystem filesystem_{dice_.below(UINT64_MAX),
                               {.logged = guide_ == Guide::kLog, .page_entries = 64, .width = 2}};
  std::vector<ObjectId> saved_;  // the files of the first backup
  std::vector<std::unique_ptr<Source>> sources_;
  std::map<const SimProcess*, Source*> source_of_;
  std::set<ObjectId> pending_;  // in the last snapshot
  bool has_left_work_ = false;
  bool has_had_errors_ = false;
  Bytes lines_;  // of the next list
  int lists_ = 0;
};

}  // namespace

void deadlinesWorkload(Simulation& simulation) { Season(simulation).run(); }

}  // namespace sheaf::sim
