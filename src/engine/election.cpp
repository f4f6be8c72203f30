#include "engine/election.h"

#include "base/warnings.h"
#include "engine/lead.h"

namespace sheaf {
namespace {

constexpr Duration kWarnOfLeadAfter = 10s;
constexpr size_t kMostOwnDials = 40;

// A ledger that was emptied counts its runs anew, so a greater serial tells only where the earlier ids do not reach.
bool comesAfter(const Run& latest, const Run& run) {
  return latest.showsEndOf(run.id) || latest.serial > run.serial + latest.earlier.size();
}

}  // namespace

Election::Election(Workspace& workspace, const Run& run, const JobOptions& options, JobPort& port, SharedReads* cache,
                   Reachability& reachability, RunClock& clock, const ProgramFactory& factory)
    : workspace_(workspace),
      run_(run),
      options_(options),
      port_(port),
      cache_(cache),
      reachability_(reachability),
      clock_(clock),
      factory_(factory),
      link_sealer_(linkKey(workspace.sealer)) {}

std::unique_ptr<Link> Election::connect(std::optional<Run>& ended) {
  const Instant searching_since = now();
  for (Duration pause = 1ms;; pause = std::min(2 * pause, kHeartbeat)) {
    try {
      const Instant asked = now();
      const auto lead = readRecord<LeadRecord>(workspace_, leadKey(run_.id));
      reachability_.ledgerTime().note(now() - asked);
      clock_.hear(lead.record.time);
      const std::optional<Run> run = findRun(workspace_, run_.name);
      if (!workspace_.is_scratch && (!run || (run->id != run_.id && !comesAfter(*run, run_)))) {
        fail(Fault::kFailed,
             "the ledger no longer knows this run: it has been emptied, or put back from an older copy. Run `sheaf "
             "rebuild-ledger`, and then the same command goes on");
      }
      if (!run || run->id != run_.id) fail(Fault::kFailed, "the run has ended, and another has taken its place");
      if (!run->live()) {
        ended = run;
        return nullptr;
      }
      if (run->epoch != run_.epoch) throw NewEpoch(run->epoch);
      const Claim claim = claimTo(lead, searching_since);
      const LeadRecord chosen = claim == Claim::kNone ? lead.record : stand(lead, claim);
      if (auto link = chosen.address.empty() ? nullptr : dial(chosen)) {
        may_oust_ = chosen.machine != options_.machine || (may_oust_ && !chosen.ousted);
        return link;
      }
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnavailable) throw;
      reachability_.noteFailure(error.what());
    }
    sleepFor(pause);
  }
}

Election::Claim Election::claimTo(const Versioned<LeadRecord>& lead, Instant searching_since) {
  if (seen_version_ != lead.version) seen_at_ = now();
  seen_version_ = lead.version;
  if (listener_ || now() < abstain_until_) return Claim::kNone;
  if (lead.record.address.empty() || lead.record.job == options_.name) return Claim::kVacant;
  if (now() - seen_at_ > leadLapse(lead.record.lapses)) return Claim::kLapsed;
  // A machine strikes only once, or two that cannot reach each other would take turns. So the first gets the role back.
  const bool is_cut_off = lead.record.alone && lead.record.machine != options_.machine;
  return is_cut_off && may_oust_ && now() - searching_since > kLonelyLead ? Claim::kOusting : Claim::kNone;
}

LeadRecord Election::stand(const Versioned<LeadRecord>& last, Claim claim) {
  std::unique_ptr<Listener> listener = port_.listen(JobPort::kLead);
  LeadRecord record{options_.name, port_.addresses(), randomNumber()};
  record.time = clock_.read();
  record.machine = options_.machine;
  record.ousted = claim == Claim::kOusting;
  record.stamp = last.record.stamp;
  record.stage_us = last.record.stage_us;
  record.term = last.record.term + 1;
  record.lapses = last.record.lapses + (claim == Claim::kLapsed ? 1 : 0);
  const auto won = prepareSwap(workspace_, leadKey(run_.id), last.version, record)();
  if (!won) return {};
  won_ = {record, *won};
  listener_ = std::move(listener);
  elected_.notifyAll();
  return record;
}

std::unique_ptr<Link> Election::dial(const LeadRecord& lead) {
  const std::string& addresses = lead.address;
  const std::vector<std::string> choices = port_.choicesOf(addresses, lead.machine);
  std::unique_ptr<Link> link =
      port_.dial(choices[dials_failed_ % choices.size()], JobPort::kLead, link_sealer_, linkName(run_));
  if (link || addresses != unanswered_) {
    unanswered_since_ = now();
    unanswered_dials_ = 0;
  }
  unanswered_ = link ? "" : addresses;
  if (link) return link;
  ++dials_failed_;
  if (++unanswered_dials_ > kMostOwnDials && listener_ && now() - unanswered_since_ > kWarnOfLeadAfter) {
    fail(Fault::kFailed, "this machine cannot reach its own port {}: --listen chooses another address", addresses);
  }
  if (now() - unanswered_since_ > kWarnOfLeadAfter) {
    warnUser(
        fmt::format("cannot reach the run's lead at {}; still trying. Its --listen chooses the address", addresses));
  }
  return nullptr;
}

void Election::resign() {
  if (!listener_) return;
  try {
    within(kLeadRenewal, [this] {
      auto [record, version] = readRecord<LeadRecord>(workspace_, leadKey(run_.id));
      record.address.clear();
      if (record.job == options_.name) prepareSwap(workspace_, leadKey(run_.id), version, record)();
    });
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the role lapses by itself
  }
}

void Election::serve() {
  while (true) {
    elected_.await([this] { return listener_ != nullptr; });
    try {
      if (lead({workspace_, run_, factory_, *listener_, link_sealer_, clock_, won_,
                options_.checkpoint_interval_ms * 1ms, reachability_.sharedOutages(), cache_}) == LeadEnd::kResigned)
        abstain();
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnavailable) throw;
      // Let a job try that may reach what this one cannot.
      reachability_.noteFailure(error.what());
      abstain();
    }
    listener_.reset();
    reachability_.noteLostProbe();
  }
}

}  // namespace sheaf
