#pragma once

// Keeps a server that is down, or a file that hangs, from holding up the rest of a source (journal/silent-servers.md).
//
// A call is *silent* if it throws Error(kUnavailable) or gets no answer in the kernel (base/blocking.h), while the
// source's root or another of its metadata servers answers. If none does, the whole source or this machine is at fault,
// and work waits as ever. A silent call fails with kSilent, which is an error like any other: at once if its caller
// will try again later, and otherwise once the run's patience has run out. That happens once for a run, and not for
// each call. It does not run out while another machine may reach the server.

#include "base/error.h"
#include "base/fading_peak.h"
#include "engine/outage_clock.h"
#include "source/source.h"

namespace sheaf {

constexpr Outcome kSilent{Outcome::kFailed, EHOSTDOWN};

class Outages {
 public:
  enum class Wait : uint8_t {
    kBriefly,
    kElsewhere,  // meanwhile it throws, since another machine may reach the server
    kHere,
  };

  // `source` must outlive this. The destructor waits for the calls that were left behind.
  explicit Outages(Source& source) : source_(source) {}

  // Zero is for a run without a deadline. A command that resumes the run gives its own, through the clock.
  void setPatience(Duration patience, std::shared_ptr<OutageClock> clock);
  // Reads may wait for tape, so their silences add up to no outage.
  void expectRecalls() { expects_recalls_ = true; }
  // An earlier walker was clogged.
  void losePatience() { lost_patience_ = true; }
  bool hasLostPatience() const { return (lost_patience_ && hasDeadline()) || clock_->longest() >= patience(); }
  // Whether calls have lately been silent, so that a batch of them is likely to be.
  bool isWary() const { return left_behind_ > 0 || now() < wary_until_; }
  // So many threads hang that the process should be replaced.
  bool isClogged() const;

  // Runs body(result, arguments...), and returns false if that was silent. A call that hangs is left behind, and so
  // gets a result of its own and copies of the arguments. Whatever else `body` uses must outlive this.
  template <typename Body, typename Result, typename... Arguments>
  bool call(Wait wait, const Body& body, Result& result, const Arguments&... arguments) {
    for (bool was_silent = false;; was_silent = true) {
      const Instant began = now();
      try {
        if (source_.mayHang()) {
          const auto own = std::make_shared<Result>();
          if (!runApart(wait, [=, ... copies = keep(arguments)] { body(*own, copies...); })) return false;
          result = std::move(*own);
        } else {
          body(result, arguments...);
        }
        if (was_silent) clock_->noteRecovery();
        return true;
      } catch (const Error& error) {
        if (error.fault() != Fault::kUnavailable || !restAnswers(now() - began)) throw;
        if (givesUp(wait)) return false;
        if (wait == Wait::kElsewhere && (clock_->summary().others_may_reach || hasDeadline())) {
          probeUntilAnswered([=, ... copies = keep(arguments)] {
            Result unused;
            body(unused, copies...);
          });
        }
        if (wait == Wait::kElsewhere || !hasDeadline()) throw;
      }
      sleepFor(kPause);
    }
  }

 private:
  static constexpr Duration kPause = 200ms;
  static constexpr Duration kPatienceWithoutDeadline = 1h;

  // With what it points to.
  struct KeptRequest : CaptureRequest {
    std::shared_ptr<const void> directory;
    std::shared_ptr<const void> mounts;
  };
  static KeptRequest keep(const CaptureRequest& request);
  static Bytes keep(ByteView bytes) { return Bytes(bytes); }
  template <typename Value>
  static Value keep(const Value& value) {
    return value;
  }

  struct Apart;
  std::shared_ptr<Apart> start(std::function<void()> body);
  bool runApart(Wait wait, std::function<void()> body);
  // For a call whose task is given up for now. It may go to another machine, and this one must still learn when the
  // server is back. Or it may take long to come to that call again, and the wait must count meanwhile.
  void probeUntilAnswered(std::function<void()> body);
  static Duration patienceOf(const OutageClock& clock, Duration first);
  Duration patience() const { return patienceOf(*clock_, first_patience_); }
  bool hasDeadline() const { return patience() < kPatienceWithoutDeadline; }
  void noteAnswers();
  Duration leastHang(Wait wait) const;
  // A busy source gets longer to answer, by the time that a call has just taken to fail.
  bool restAnswers(Duration slowness = {});
  bool givesUp(Wait wait);

  Source& source_;
  Duration first_patience_{};
  bool lost_patience_ = false;
  bool expects_recalls_ = false;
  std::shared_ptr<OutageClock> clock_ = std::make_shared<OutageClock>();
  Instant wary_until_;
  Instant stalled_at_;  // when the root last answered late
  FadingPeak answer_time_{10s};
  size_t left_behind_ = 0;
  std::shared_ptr<Apart> probe_;
  Group calls_;
  Group server_probe_;
};

}  // namespace sheaf
