#include "runner/backup_view.h"

#include <unistd.h>

#include <filesystem>

#include "base/retry.h"
#include "base/warnings.h"
#include "engine/survey.h"
#include "runner/backup_run.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTurnRenewal = 1s;
constexpr Duration kTurnLapse = 8s;
constexpr Duration kTurnPoll = 100ms;
// After so many failures a view is given up, but only once it has proved not to be in the way of a new one.
constexpr uint32_t kMostReleases = 5;
// An empty path could make a command remove anything.
constexpr const char* kUnknownPath = "/nonexistent/sheaf-view";

bool hasItsView(const BackupParameters& begun) {
  bool same = false;
  if (begun.view.path.empty()) return false;
  tolerate(Fault::kNotFound, [&] {
    same = openSource({.location = begun.location, .view = begun.view})->info().identity == begun.identity;
  });
  return same;
}

}  // namespace

ViewKeeper::ViewKeeper(Caller& caller, Workspace& workspace, ViewCommands commands, const BackupParameters& parameters)
    : caller_(caller),
      workspace_(workspace),
      commands_(std::move(commands)),
      name_(backupRunName(parameters.name)),
      location_(parameters.location),
      key_("views/" + parameters.name) {
  if (commands_.make.empty() || location_.starts_with('/')) return;
  fail(Fault::kUsage, "--make-view needs a source that is a path");
}

void ViewKeeper::take(const std::function<void(const View&)>& open_run) {
  if (commands_.make.empty()) return open_run({});
  // The run of another release is refused before anything is recorded.
  openRun();
  inTurn([&] {
    adoptUnrecorded();
    const std::optional<BackupParameters> begun = openRun();
    if (begun && hasItsView(*begun)) return open_run(begun->view);
    const std::optional<Run> run = begun && !begun->view.path.empty() ? findRun(workspace_, name_) : std::nullopt;
    if (run && isRunningOrStarting(workspace_, *run)) {
      fail(Fault::kFailed, "the open run is at work on the view {}, which does not show here: is it mounted?",
           begun->view.path);
    }
    releaseAll();
    open_run(make());
  });
}

void ViewKeeper::leave() {
  if (record_.views.empty() && record_.turn == 0) return;
  try {
    // Whoever has the turn releases them.
    if (const uint64_t turn = read().record.turn; turn != 0 && turn != turn_) return;
    inTurn([&] {
      const std::optional<BackupParameters> begun = openRun();
      // Where views have one name, any release would hit the one that is in use.
      const auto is_read = [&](const ViewRecord::Entry& entry) { return begun && entry.view == begun->view; };
      if (std::ranges::none_of(record_.views, is_read)) releaseAll();
    });
  } catch (const Error& error) {
    warnUser(fmt::format("the view is not released: {}. The next backup tries again", error.what()));
  }
}

void ViewKeeper::leaveEarlier() {
  if (commands_.make.empty()) return;
  record_ = read().record;
  leave();
}

// A command that has lost its turn, as after a long pause, is stopped at its next renewal.
void ViewKeeper::inTurn(const std::function<void()>& body) {
  awaitTurn();
  race({body, [this] {
          while (true) {
            sleepFor(kTurnRenewal);
            tolerate(Fault::kUnavailable, [this] { save(); });
          }
        }});
  record_.turn = 0;
  save();
}

// A record that is damaged is begun anew.
Versioned<ViewRecord> ViewKeeper::read() {
  const Ledger::Value value = workspace_.ledger.get(key_);
  Versioned<ViewRecord> latest{{}, value.version};
  tolerate(Fault::kDamaged, [&] { latest = openRecord<ViewRecord>(workspace_, key_, value); });
  return latest;
}

void ViewKeeper::awaitTurn() {
  Ledger::Version seen = Ledger::kAbsent;
  for (Instant seen_at = now();; sleepFor(kTurnPoll)) {
    auto [latest, version] = read();
    // What this command knows of its own turn is newer than what it could save.
    if (latest.turn == turn_) return;
    if (std::exchange(seen, version) != version) seen_at = now();
    if (latest.turn != 0 && now() - seen_at < kTurnLapse) continue;
    latest.turn = turn_;
    record_ = latest;
    if (prepareSwap(workspace_, key_, version, latest)()) return;
  }
}

void ViewKeeper::save() {
  const Budget::Lease alone = saving_.take();
  while (true) {
    const auto [latest, version] = read();
    if (latest.turn != turn_) fail(Fault::kFailed, "another command has taken over the view of {}", location_);
    ++record_.writes;
    if (prepareSwap(workspace_, key_, version, record_)()) return;
  }
}

std::optional<BackupParameters> ViewKeeper::openRun() {
  const std::optional<Run> run = findRun(workspace_, name_);
  if (!run || !run->live()) return std::nullopt;
  std::optional<BackupParameters> begun;
  tolerate(Fault::kNotFound, [&] { begun = decode<BackupParameters>(withParameters(workspace_, *run).parameters); });
  return begun;
}

// Release 0.3.0 kept no record, and a ledger can be lost. Then only the last run knows of its view.
void ViewKeeper::adoptUnrecorded() {
  const std::optional<Run> run = findRun(workspace_, name_);
  if (!run || !record_.last_path.empty()) return;
  BackupParameters begun;
  const auto load = [&] { begun = decode<BackupParameters>(loadParameters(workspace_, *run)); };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
  if (begun.view.path.empty() || (run->state == Run::kClosed && !hasItsView(begun))) return;
  record_.views.push_back({begun.view});
  record_.last_path = begun.view.path;
}

// Empty if the cache has no room for it.
std::string ViewKeeper::transcriptOf(uint64_t making) {
  std::string folder;
  if (!tolerate(Fault::kUsage, [&] { folder = defaultScratch(caller_) + "-views"; })) return "";
  std::error_code error;
  fs::create_directories(folder, error);
  const bool usable = ::access(folder.c_str(), W_OK) == 0 && fs::space(folder, error).available >= kMiB;
  return usable ? fmt::format("{}/{:016x}", folder, making) : "";
}

// The command that makes a view goes on when Sheaf is killed.
void ViewKeeper::learnPaths() {
  for (ViewRecord::Entry& entry : record_.views) {
    const std::string transcript = entry.making != 0 ? transcriptOf(entry.making) : "";
    const std::string path = pathInTranscript(transcript);
    if (path.empty()) continue;
    entry = {{path}};
    record_.last_path = path;
    save();
    ::unlink(transcript.c_str());
  }
}

void ViewKeeper::releaseAll() {
  learnPaths();
  for (size_t place = 0; place < record_.views.size();) {
    const View view = record_.views[place].view;
    try {
      releaseView(commands_, location_, view);
      if (const uint64_t making = record_.views[place].making) ::unlink(transcriptOf(making).c_str());
      record_.views.erase(record_.views.begin() + static_cast<ptrdiff_t>(place));
    } catch (const Error& error) {
      ++record_.views[place++].failed_releases;
      warnUser(fmt::format("the view {} is not released: {}", view.path, error.what()));
    }
    save();
  }
}

View ViewKeeper::make() {
  const std::string& last = record_.last_path;
  std::error_code error;
  const auto is_half_made = [&](const ViewRecord::Entry& older) { return older.view == View{last}; };
  const bool is_own_name = std::erase_if(record_.views, is_half_made) > 0 ||
                           (!last.empty() && (!fs::exists(last, error) || fs::is_empty(last, error)));
  const bool was_cut_off = std::ranges::any_of(record_.views, [](const auto& older) { return older.making != 0; });
  const uint64_t making = randomNumber() | 1;
  const std::string transcript = transcriptOf(making);
  record_.views.push_back({{last.empty() ? kUnknownPath : last}, kMostReleases - 1, making});
  save();
  View view;
  try {
    view = makeView(commands_, location_, transcript);
  } catch (const Error&) {
    if (was_cut_off) warnUser("an earlier --make-view was killed before it told its view's path: remove that view");
    learnPaths();
    ::unlink(transcript.c_str());
    // It may have left half of a view. But if the name was taken, that view is somebody else's.
    if (!is_own_name && record_.views.back().making != 0) record_.views.pop_back();
    throw;
  }
  record_.views.pop_back();
  std::erase_if(record_.views, [&](const ViewRecord::Entry& older) {
    return older.view.path == view.path || older.failed_releases >= kMostReleases;
  });
  record_.views.push_back({view});
  record_.last_path = view.path;
  save();
  ::unlink(transcript.c_str());
  return view;
}

}  // namespace sheaf
