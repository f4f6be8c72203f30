#pragma once

#include <atomic>
#include <mutex>

#include "simfs/client/client.h"

namespace sheaf::simfs {

// Threads that work through a tree of tasks, depth first, with many in flight on each.
class Crew {
 public:
  // One thread's own connections, in the order of the addresses.
  using Clients = std::vector<std::unique_ptr<Client>>;
  using Task = std::function<void(Clients&)>;

  explicit Crew(std::vector<std::string> addresses) : addresses_(std::move(addresses)) {}

  // From any thread, and from tasks.
  void add(Task task);
  // Returns when no task is left, or throws what the first failed one did.
  void run(unsigned threads);

 private:
  void work(size_t width);
  Task take();

  std::vector<std::string> addresses_;
  std::mutex mutex_;
  std::vector<Task> waiting_;
  std::atomic<uint64_t> unfinished_ = 0;
  std::atomic<bool> failed_ = false;
};

// The directory that a URL names. Throws if there is none.
Id resolveDirectory(const Url& url);

}  // namespace sheaf::simfs
