#pragma once

// Which requests to a service are late, and which of its endpoints (journal/late-requests.md). All processes of a
// command learn this together.

#include <atomic>

#include "base/time.h"
#include "store/http/message.h"

namespace sheaf {

class Lateness {
 public:
  // Of the time for which a request has stood still. They follow the median of its kind, so a service that is slow for
  // everybody is not late.
  struct Limits {
    Duration late;
    Duration left;  // from then on it may be sent again
  };

  explicit Lateness(const std::vector<std::string>& endpoints);

  Limits limitsOf(const HttpRequest& request) const;
  // Once for each attempt, as soon as it is late.
  void noteLate(size_t endpoint, const HttpRequest& request);
  void noteAnswer(size_t endpoint, const HttpRequest& request, Duration delay, bool was_late);
  // Only answers fill this budget, so repeats stay a small share of all requests. False if it is spent, or if
  // most endpoints have just been late with others.
  bool payForRepeat(const HttpRequest& request);
  // For each endpoint, whether the request should go elsewhere.
  std::vector<bool> resting(const HttpRequest& request) const;

 private:
  using Number = std::atomic<int64_t>;
  struct Endpoint {
    // In a row. A server may serve only its reads, or only its writes.
    Number& late_reads;
    Number& late_writes;
    Number& rests;  // in a row
    Number& rests_until;
    Number& late_at;

    Number& late(const HttpRequest& request) const { return request.onlyReads() ? late_reads : late_writes; }
  };

  Number& delaysOf(const HttpRequest& request) const;

  std::string name_;
  Number& small_delays_;  // of all methods
  Number& spent_;
  std::vector<Endpoint> endpoints_;
};

}  // namespace sheaf
