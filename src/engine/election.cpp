#include "engine/election.h"

#include <absl/strings/str_split.h>

#include "base/warnings.h"
#include "engine/lead.h"

namespace sheaf {
namespace {

constexpr unsigned kSparePorts = 64;
constexpr Duration kWarnOfLeadAfter = 10s;

// The lead of another run on this machine may have the port, since one configuration serves all commands.
std::unique_ptr<Listener> listenFrom(Network& network, const std::string& address) {
  const size_t digits = address.rfind(':') + 1;
  const unsigned first = std::stoul(address.substr(digits));
  std::unique_ptr<Listener> listener;
  for (unsigned port = first; first != 0 && port <= std::min<unsigned>(first + kSparePorts, UINT16_MAX); ++port) {
    tolerate(Fault::kFailed, [&] { listener = network.listen(address.substr(0, digits) + std::to_string(port)); });
    if (listener) return listener;
  }
  return network.listen(address);
}

}  // namespace

Election::Election(Workspace& workspace, const Run& run, const JobOptions& options, Host& host,
                   Reachability& reachability, RunClock& clock, const ProgramFactory& factory)
    : workspace_(workspace),
      run_(run),
      options_(options),
      host_(host),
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
      if (!run || run->id != run_.id) fail(Fault::kFailed, "the run has ended, and another has taken its place");
      if (!run->live()) {
        ended = run;
        return nullptr;
      }
      const std::string address = vacant(lead, searching_since) ? stand(lead.version) : lead.record.address;
      if (auto link = address.empty() ? nullptr : dial(address)) {
        may_oust_ = !listener_;
        return link;
      }
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnavailable) throw;
      reachability_.noteFailure(error.what());
    }
    sleepFor(pause);
  }
}

bool Election::vacant(const Versioned<LeadRecord>& lead, Instant searching_since) {
  if (seen_version_ != lead.version) seen_at_ = now();
  seen_version_ = lead.version;
  if (listener_ || now() < abstain_until_) return false;
  if (lead.record.address.empty() || lead.record.job == options_.name || now() - seen_at_ > kLeadLapse) return true;
  // A former lead does not strike back, or two jobs that cannot reach each other would take turns.
  return lead.record.alone && may_oust_ && now() - searching_since > kLonelyLead;
}

std::string Election::stand(Ledger::Version version) {
  std::unique_ptr<Listener> listener = listenFrom(host_.network(), options_.listen);
  LeadRecord record{options_.name, "", randomNumber()};
  for (const std::string& host : options_.advertised_hosts) {
    record.address += fmt::format("{}{}:{}", record.address.empty() ? "" : ",", host, listener->port());
  }
  record.time = clock_.read();
  const auto won = prepareSwap(workspace_, leadKey(run_.id), version, record)();
  if (!won) return {};
  won_ = {record, *won};
  listener_ = std::move(listener);
  elected_.notifyAll();
  return record.address;
}

std::unique_ptr<Link> Election::dial(const std::string& addresses) {
  const std::vector<std::string> choices = absl::StrSplit(addresses, ',');
  const std::string& address = choices[dials_failed_ % choices.size()];
  std::unique_ptr<Link> link;
  tolerate(Fault::kUnavailable, [&] {
    within(kConnectTimeout,
           [&] { link = std::make_unique<Link>(host_.network().connect(address), link_sealer_, run_.id, false); });
  });
  if (link || addresses != unanswered_) unanswered_since_ = now();
  unanswered_ = link ? "" : addresses;
  if (link) return link;
  ++dials_failed_;
  if (now() - unanswered_since_ > kWarnOfLeadAfter) {
    warnUser(
        fmt::format("cannot reach the run's lead at {}; still trying. Its --listen chooses the address", addresses));
  }
  return nullptr;
}

void Election::serve() {
  while (true) {
    elected_.await([this] { return listener_ != nullptr; });
    try {
      if (lead({workspace_, run_, factory_, *listener_, link_sealer_, clock_, won_}) == LeadEnd::kResigned) abstain();
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnavailable) throw;
      // Let a job try that may reach what this one cannot.
      reachability_.noteFailure(error.what());
      abstain();
    }
    listener_.reset();
  }
}

}  // namespace sheaf
