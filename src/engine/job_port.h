#pragma once

#include <array>
#include <deque>

#include "engine/job.h"
#include "engine/link.h"

namespace sheaf {

// The one port at which a job is reached, and its way to those of others. A connection's first byte says what it is
// for. The port opens with the first listen().
class JobPort {
 public:
  enum Service : uint8_t { kLead, kCache };

  JobPort(Network& network, JobOptions options) : network_(network), options_(std::move(options)) {}

  // The newest for each service gets its callers. Without one, they are turned away.
  std::unique_ptr<Listener> listen(Service service);
  // Once it is open: where others may reach it, parted by commas.
  std::string addresses() const;
  uint64_t machine() const { return options_.machine; }

  // Where to try a job that has told these.
  std::vector<std::string> choicesOf(const std::string& addresses, uint64_t machine) const;
  // Null if nobody answers soon.
  std::unique_ptr<Link> dial(const std::string& address, Service service, Sealer& link_sealer, const std::string& name);

 private:
  class Line;

  void accept();

  Network& network_;
  JobOptions options_;
  std::unique_ptr<Listener> listener_;
  std::array<Line*, 2> lines_{};
  Group accepting_;
};

}  // namespace sheaf
