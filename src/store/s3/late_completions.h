#pragma once

// A store that joins parts by copying may go on with a completion long after a balancer has given up on it.

#include <functional>
#include <string>
#include <vector>

#include "base/time.h"

namespace sheaf {

// Looks for the objects of completions without a clear answer. Whenever one that was given up has come after all, it
// looks for longer.
class LateCompletions {
 public:
  using Exists = std::function<bool(const std::string& key)>;

  explicit LateCompletions(Exists exists) : exists_(std::move(exists)) {}

  // Whether `has_come` became true in time. The request has failed after `took`.
  bool await(Duration took, const std::function<bool()>& has_come);
  // For a key that nothing else will write.
  void giveUp(const std::string& key);

 private:
  struct GivenUp {
    std::string key;
    int factor = 0;
  };

  // Whether the factor has grown.
  bool learn();

  Exists exists_;
  std::vector<GivenUp> given_up_;  // a sample
  int factor_ = 0;                 // of the time that a request took, so that a prompt refusal stays cheap
};

}  // namespace sheaf
