#include "cli/side_by_side.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <list>

#include "base/process.h"
#include "base/retry.h"
#include "cli/arguments/command_line.h"
#include "cli/guarded.h"
#include "cli/output/output.h"
#include "cli/outwait.h"
#include "engine/frame.h"
#include "runner/options.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

// So many sources are at work at once, or half as many as there are cores.
constexpr size_t kLeastAtOnce = 8;
// One that has taken this long, or an eighth of its night, makes room for another, up to so many times their number.
constexpr Duration kLongSource = 1min;
constexpr size_t kMostWithLongOnes = 4;

// All that a source's process gets from the command, which may have read it from pipes or a prompt.
struct Launch {
  std::vector<std::string> arguments;
  Configuration configuration;
  Session::Unlocked unlocked;
  NightStart start;
  std::string source;
  unsigned cores = 0;
};

struct Order {
  unsigned cores = 0;
  bool interrupts = false;
  uint64_t returns = 0;  // how often it has got a place again
};

// What a source's process may say before its exit code. It needs no place while it waits for a server.
constexpr char kLeavesPlace = 'L';
constexpr char kWantsPlace = 'W';

// A source that has a process.
struct Started {
  Duration quick_for{};
  std::optional<Instant> long_from;  // while it has a place
  std::optional<Instant> asked_at;   // while it wants one again
  uint64_t returns = 0;
};

const Action& configureAlone(CommandLine& command_line, const std::vector<std::string>& arguments,
                             const Configuration& whole, const std::string& source) {
  command_line.parse(arguments);
  const Configuration configuration = command_line.parts(whole).front();
  const std::vector<const ConfiguredSource*> all = command_line.slots(configuration);
  const auto is_own = [&](const ConfiguredSource* each) { return each != nullptr && each->name == source; };
  const auto own = std::ranges::find_if(all, is_own);
  return command_line.configure(configuration, own != all.end() ? *own : nullptr);
}

class SideBySide {
 public:
  explicit SideBySide(Session& session) : session_(session) {}

  Exit run(const std::vector<SideSource>& sources) {
    const Interruption interruption;
    Group watchers;
    watchers.spawn([this] {
      for (;; changed_.waitFor(kHeartbeat)) readmit();
    });
    watchers.spawn([this] {
      Interruption::wait();
      session_.stop_requested = true;
      changed_.notifyAll();
    });
    Group processes;
    waiting_ = sources.size();
    for (const SideSource& source : sources) {
      const auto is_late = [&] { return !source.stop_at.empty() && timeUntil(source.stop_at) <= 0s; };
      while (!hasRoom() && !session_.stop_requested && !is_late()) changed_.waitFor(kHeartbeat);
      --waiting_;
      if (session_.stop_requested || is_late()) {
        warn(fmt::format("{} was not reached", source.name));
        leaveWord(source.name, "the night ended before its turn came");
        worst_ = worseOf(worst_, Exit::kIncomplete);
        continue;
      }
      const Duration night = source.stop_at.empty() ? Duration::max() : lengthOfNight(source.stop_at);
      const Duration quick_for = std::min(kLongSource, night / 8);
      const auto started = started_.insert(started_.end(), {quick_for, now() + quick_for});
      processes.spawn([this, &source, started] {
        const Exit exit = attend(source.name, *started);
        worst_ = worseOf(worst_, exit);
        started_.erase(started);
        changed_.notifyAll();
      });
    }
    changed_.notifyAll();
    processes.wait();
    return worst_;
  }

 private:
  bool hasRoom() const {
    const auto placed = std::ranges::count_if(started_, [](const Started& each) { return each.long_from.has_value(); });
    const auto quick = std::ranges::count_if(started_, [](const Started& each) { return each.long_from > now(); });
    return std::cmp_less(quick, at_once_) && std::cmp_less(placed, kMostWithLongOnes * at_once_);
  }

  // Those that try again go in turn, after all that have not tried yet.
  void readmit() {
    while (waiting_ == 0 && hasRoom()) {
      const auto next = std::ranges::min_element(
          started_, {}, [](const Started& each) { return each.asked_at.value_or(Instant::max()); });
      if (next == started_.end() || !next->asked_at) return;
      next->asked_at.reset();
      next->long_from = now() + next->quick_for;
      ++next->returns;
      changed_.notifyAll();
    }
  }

  Exit awaitExit(Stream& stream, Started& started) {
    for (char word = 0;; changed_.notifyAll()) {
      stream.readExactly(&word, 1);
      if (word != kLeavesPlace && word != kWantsPlace) return static_cast<Exit>(word);
      started.long_from.reset();
      if (word == kWantsPlace) started.asked_at = now();
    }
  }

  unsigned shareOfCores() const {
    const size_t sharing = std::max(started_.size(), std::min(at_once_, started_.size() + waiting_));
    return (cores_ + sharing - 1) / sharing;
  }

  Exit attend(const std::string& source, Started& started) {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) failSystem("cannot make a pipe");
    const Descriptor output(ends[0]);
    ::fcntl(output.get(), F_SETFL, O_NONBLOCK);
    Bytes text;
    Exit exit = Exit::kIncomplete;
    try {
      const std::unique_ptr<Process> process = spawnSelf({"source", source}, Descriptor(ends[1]));
      // What it has started may hang in the kernel, and keep the pipe open.
      race({[&] { exit = awaitExit(process->stream(), started); },
            [&] {
              tolerate(Fault::kUnavailable, [&] { sendOrders(source, process->stream(), started); });
              Signal().wait();
            },
            [&] {
              for (;; waitReadable(output.get())) relay(source, output, text);
            }});
    } catch (const Error& error) {
      warn(fmt::format("the process of {} has ended without a verdict: {}", source, error.what()));
      leaveWord(source, "its process ended without a verdict");
    }
    relay(source, output, text);
    if (!session_.json) writeOrLose(stdout, (session_.quiet ? "" : fmt::format("== {}\n", source)) + text);
    return exit;
  }

  // For `status`, since that source's own process cannot.
  void leaveWord(const std::string& source, const std::string& message) {
    constexpr Duration kPatience = 5s;
    if (session_.stop_requested || session_.options.contains("dry-run")) return;
    Session own;
    own.adopt(session_.unlocked());
    own.only_source = source;
    try {
      CommandLine command_line(own);
      configureAlone(command_line, session_.arguments, session_.configuration, source);
      if (!session_.unlocked().access && own.givenPassword().empty() && isatty(STDIN_FILENO) != 0) return;
      within(kPatience, [&] { noteFailedBackup(own.repository(), source, /*is_expected=*/true, message); });
    } catch (const Error& error) {
      warn(fmt::format("`sheaf status` will not show that {} has failed: {}", source, error.what()));
    }
  }

  void sendOrders(const std::string& source, Stream& stream, const Started& started) {
    FrameStream frames(stream);
    Order order{shareOfCores()};
    frames.send(encode(
        Launch{session_.arguments, session_.configuration, session_.unlocked(), nightStart(), source, order.cores}));
    while (!order.interrupts) {
      changed_.await(
          [&] { return session_.stop_requested || shareOfCores() > order.cores || started.returns > order.returns; });
      order = {std::max(order.cores, shareOfCores()), session_.stop_requested, started.returns};
      frames.send(encode(order));
    }
  }

  // JSON goes on line by line, with the name of its source. Other text is kept for the end.
  void relay(const std::string& source, const Descriptor& output, Bytes& text) const {
    std::array<char, 4096> buffer;
    for (ssize_t size = 0; (size = ::read(output.get(), buffer.data(), buffer.size())) > 0;)
      text.append(buffer.data(), size);
    for (size_t end = 0; session_.json && (end = text.find('\n')) != Bytes::npos; text.erase(0, end + 1)) {
      Json line = Json::parse(text.substr(0, end), nullptr, /*allow_exceptions=*/false);
      if (!line.is_object()) continue;
      line.emplace("source", source);
      printJson(line);
    }
  }

  Session& session_;
  const unsigned cores_ = usableCores();
  const size_t at_once_ = std::max<size_t>(kLeastAtOnce, cores_ / 2);
  size_t waiting_ = 0;
  std::list<Started> started_;
  Exit worst_ = Exit::kComplete;
  Signal changed_;
};

// Where some must wait, the earliest to stop go first, and then those that were saved longest ago.
void order(Session& session, std::vector<SideSource>& sources) {
  constexpr Duration kPatience = 10s;
  std::map<std::string, Time> saved;
  try {
    within(kPatience, [&] {
      Repository& repository = session.repository();
      for (const SnapshotInfo& head : repository.newestFor(repository.heads())) saved[head.source] = head.finished;
    });
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): each source tells of that itself
  }
  std::multimap<std::pair<Duration, Time>, SideSource> ordered;
  for (const SideSource& source : std::exchange(sources, {})) {
    const Duration night = source.stop_at.empty() ? Duration::max() : lengthOfNight(source.stop_at);
    ordered.emplace(std::pair(night, saved[source.name]), source);
  }
  for (const auto& [rank, source] : ordered) sources.push_back(source);
}

Exit runAlone(Session& session, const Launch& launch) {
  CommandLine command_line(session);
  return guarded(session, command_line.app(), [&] {
    return configureAlone(command_line, launch.arguments, launch.configuration, launch.source)(session);
  });
}

Exit runSourceProcess(Session& session) {
  const std::unique_ptr<Stream> parent = parentStream();
  takeParentsPipeAsOutput();
  std::signal(SIGPIPE, SIG_IGN);
  Interruption::takeRepeatsAsOne();
  FrameStream frames(*parent);
  const auto launch = decode<Launch>(frames.receive().record);
  session.adopt(launch.unlocked);
  session.only_source = launch.source;
  session.cores = launch.cores;
  nightStart() = launch.start;
  prefixWarnings(launch.source);
  HangGuard::beforeEnd([] { tellParent(static_cast<char>(Exit::kIncomplete)); });
  Order order;
  bool is_orphan = false;
  Signal ordered;
  aroundWaits() = [&](const std::function<void()>& wait) {
    tellParent(kLeavesPlace);
    wait();
    const uint64_t returns = order.returns;
    tellParent(kWantsPlace);
    ordered.await([&] { return order.returns > returns || is_orphan; });
  };
  Group orders;
  orders.spawn([&] {
    while (tolerate(Fault::kUnavailable, [&] { order = decode<Order>(frames.receive().record); })) {
      session.cores = order.cores;
      if (order.interrupts) std::raise(SIGINT);
      ordered.notifyAll();
    }
    is_orphan = true;
    ordered.notifyAll();
  });
  const Exit exit = runAlone(session, launch);
  std::fflush(stdout);
  tellParent(static_cast<char>(exit));
  return exit;
}

const Command kSource("source", "", [](CLI::App& app) -> Action {
  app.add_option("name", "The source's name, for the list of processes");
  return runSourceProcess;
});

}  // namespace

Exit runSideBySide(Session& session, std::vector<SideSource> sources, bool needs_repository) {
  nightStart();
  if (needs_repository) {
    HangGuard::stopAt(sources.front().stop_at);
    Duration patience{};
    for (const SideSource& source : sources) patience = std::max(patience, patienceAtStart(source.stop_at));
    outwaitServers(session, patience, [&] { session.access(); });
    order(session, sources);
  }
  return SideBySide(session).run(sources);
}

}  // namespace sheaf
