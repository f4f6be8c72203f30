#include "posix/read_turns.h"

#include <condition_variable>
#include <mutex>
#include <set>

#include "base/answers.h"
#include "base/fading_peak.h"
#include "base/fiber.h"

namespace sheaf::posix {
namespace {

constexpr Duration kLateAnswer = 500ms;
// A later one has outlasted an outage, or has come from tape.
constexpr Duration kLatestAnswer = 15s;
// In a queue all answers are late. A few late ones among quick ones have another cause.
constexpr uint64_t kLeastLateInARow = 4;
constexpr Duration kLeastPatience = 200ms;
constexpr ptrdiff_t kReadsAtOnce = 2;
// The first answers in turn have queued behind the crowd.
constexpr int kMostAnswersInVain = 3 * kReadsAtOnce;
constexpr Duration kRest = 2min;

struct Turns {
  std::mutex mutex;
  std::condition_variable moved;
  uint64_t begun = 0;
  uint64_t moves = 0;
  std::set<uint64_t> line;
  Duration crowded{};  // the latest answer to a read that then joined the line
  FadingPeak answer_time{10s};
  int in_vain = 0;
  uint64_t late_in_a_row = 0;  // of the answers to reads outside the line
  Instant rests_until;

  bool isFirst(uint64_t number) const { return std::distance(line.begin(), line.find(number)) < kReadsAtOnce; }
  void move() {
    ++moves;
    moved.notify_all();
  }
};

// Threads that hang outlive all destructors.
Turns& turns = *new Turns;
thread_local bool goes_ahead = false;

}  // namespace

ReadTurn::Ahead::Ahead() { goes_ahead = true; }

ReadTurn::Ahead::~Ahead() { goes_ahead = false; }

ReadTurn::ReadTurn() {
  const std::lock_guard lock(turns.mutex);
  number_ = ++turns.begun + (goes_ahead ? 0 : uint64_t{1} << 63);
}

ReadTurn::~ReadTurn() {
  const std::lock_guard lock(turns.mutex);
  if (turns.line.erase(number_) > 0) turns.move();
}

void ReadTurn::await(Duration took) {
  std::unique_lock lock(turns.mutex);
  if (!turns.line.contains(number_)) {
    if (took > 1ms) turns.late_in_a_row = took < kLateAnswer ? 0 : turns.late_in_a_row + 1;
    if (turns.late_in_a_row < kLeastLateInARow) return;
    if (took < kLateAnswer || took > kLatestAnswer || now() < turns.rests_until) return;
    turns.crowded = turns.line.empty() ? took : std::max(turns.crowded, took);
    turns.line.insert(number_);
  } else {
    // The server is far, or others keep it busy. What was read ahead comes at once, and tells nothing.
    if (took > 1ms) turns.in_vain = 2 * took > turns.crowded ? turns.in_vain + 1 : 0;
    if (turns.in_vain >= kMostAnswersInVain) {
      turns.line.clear();
      turns.in_vain = 0;
      turns.rests_until = now() + kRest;
    }
  }
  turns.answer_time.note(std::min(took, kLatestAnswer));
  turns.move();
  while (turns.line.contains(number_) && !turns.isFirst(number_)) {
    const auto has_moved = [seen = turns.moves] { return turns.moves != seen; };
    if (turns.moved.wait_for(lock, std::max(kLeastPatience, 2 * turns.answer_time.value()), has_moved)) {
      noteAnswer();
    } else {
      // The first may hang, which must not make the others seem to.
      turns.line.clear();
      turns.move();
    }
  }
}

}  // namespace sheaf::posix
