#pragma once

// MinIO checks what it reads, and never hands out bytes that have rotted. It breaks the answer off, or says what it
// also says while too few of its drives are up. So a read is damaged only if every endpoint keeps failing it in that
// way, while each of them serves the config and says that it has drives enough.

#include <functional>
#include <map>

#include "base/budget.h"
#include "store/http/message.h"

namespace sheaf {

class UnreadableObjects {
 public:
  // Each call is one try at one endpoint.
  struct Server {
    size_t endpoints = 0;
    std::function<HttpResponse(size_t endpoint, const std::string& key, const std::string& range)> read;
    std::function<HttpResponse(size_t endpoint, const std::string& target)> get;
  };

  explicit UnreadableObjects(Server server) : server_(std::move(server)) {}

  // Whether a failed read is worth examine().
  bool isSuspect(const HttpResponse& response) const;
  // Throws Error(kDamaged) if those bytes cannot be read, which takes half a minute the first time for each object.
  // It returns if they can, or if the store is unwell. Without `last`, they reach to the object's end.
  void examine(const std::string& key, uint64_t first, std::optional<uint64_t> last);

 private:
  bool isWellAfter(Instant moment);
  bool isWell(size_t endpoint) const;

  Server server_;
  std::map<std::string, Instant> damaged_;  // when each was last found so
  Budget looking_{1};
  std::optional<Instant> well_at_;
  std::optional<Instant> unwell_at_;
};

}  // namespace sheaf
