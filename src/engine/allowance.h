#pragma once

// How caps are held over many jobs. The lead makes credit at the rate of each cap, and deals it to the
// jobs that ask. Each job deals it on to its walkers, who spend it (base/throttle.h) or send it back.
// So no share goes unused, and nothing is spent twice. Credit that is lost with a process only costs time.

#include "base/throttle.h"
#include "engine/program.h"
#include "engine/window_control.h"

namespace sheaf {

// The present stage's tasks come first, and background tasks (engine/program.h) get what those leave.
enum class Lane : uint8_t { kStage, kBackgroundTasks };

// What a dealer knows of one job or walker.
struct Account {
  Credit wanted;
  Credit outstanding;  // of what it wanted when this round began
  Credit granted;      // and not yet sent
};

// Moves credit from `pool` to those who want it. Each is paid in full before the next gets any, since
// many part payments for large reads would all fall due at once.
void dealCredit(Credit& pool, const std::vector<Account*>& accounts);

// A job's credit and windows, on their way between the lead and the walkers.
class CreditRelay {
 public:
  struct Walker {
    Account account;
    std::vector<Delays> delays;     // the last that it told of
    std::function<void()> notify;   // of new limits, credit or windows
    uint64_t lot = randomNumber();  // its place in a ring that has no rank for it yet
  };

  // `asked` is notified when hasNews() becomes true.
  explicit CreditRelay(Signal& asked) : asked_signal_(asked) {}

  // The walker must outlive all further calls.
  void add(Walker& walker) { walkers_.push_back(&walker); }
  void hear(Walker& walker, CreditRequest request);
  // Whether a walker has asked since the last takeRequest(), or told of delays that are yet to be taken.
  bool hasNews() const { return asked_ || !delays_.empty(); }
  CreditRequest takeRequest();

  const Limits& limits() const { return limits_; }
  void limit(const Limits& limits);
  void grant(const Credit& credit);

  void hear(Walker& walker, std::vector<Delays> delays);
  DelaySums& delays() { return delays_; }
  std::vector<WindowShare> windowsOf(const Walker& walker) const;
  // With each of the lead's orders. `time` is the run's, as the lead sent that.
  void shareWindows(std::vector<WindowShare> windows, Time time);
  // For a walker that has ended.
  void forget(Walker& walker);

 private:
  Signal& asked_signal_;
  std::vector<Walker*> walkers_;
  Limits limits_;
  Credit unspent_;  // to go back to the lead
  bool asked_ = false;
  DelaySums delays_;
  std::vector<WindowShare> windows_;
  // The lead's clock less this machine's, by the quickest order of the last period and of the present one.
  std::array<Duration, 2> clock_offsets_{Duration::min(), Duration::min()};
  Instant period_ends_;
};

// The lead's credit.
class CreditIssuer {
 public:
  void takeBack(const Credit& credit) { addCredit(pool_, credit); }
  // Adds what the time since the last call has earned, and deals.
  void deal(const Limits& limits, const std::vector<Account*>& accounts,
            const std::vector<Account*>& background_tasks = {});
  // Whether somebody in that lane, or before it, has lately had to wait for credit.
  bool scarce(Lane lane) const { return now() < (lane == Lane::kStage ? stage_ : both_).scarce_until; }
  // The same for bytes, or for every server at once.
  bool exhausted(Lane lane) const { return now() < (lane == Lane::kStage ? stage_ : both_).exhausted_until; }

 private:
  struct Shortage {
    Instant scarce_until;
    Instant exhausted_until;

    void note(const Credit& wanted);
  };

  Credit pool_;
  std::vector<double> fractions_;
  Instant earned_until_ = now();
  Shortage stage_;
  Shortage both_;
};

}  // namespace sheaf
