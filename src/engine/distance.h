#pragma once

#include <span>

#include "base/window.h"

namespace sheaf {

// How long one job's requests to one server take. The server's queue delays all jobs alike, so what one waits beyond
// the nearest arises on its own way. Its requests are then mostly on that way and not at the server, so they count for
// less: in the delay that steers the window, and in the window itself.
class Distance {
 public:
  // That of the nearest of a server's users, as a logarithm. It is infinite until one is well known.
  static double nearest(std::span<const Distance> users);

  void hear(const Delays& delays);
  // From 0 to 1.
  double weight(double nearest) const;

 private:
  double log_ = 0;  // a mean over the last reports
  double reports_ = 0;
};

}  // namespace sheaf
