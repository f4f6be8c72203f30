#include "simfs/survey/crew.h"

#include <algorithm>

#include "base/error.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

// A task may run 80 fibers, each stack is two mappings, and Linux allows a process 65,530 by default.
constexpr size_t kTasksInAll = 384;
constexpr size_t kTasksOnThread = 64;
constexpr Duration kIdlePause = 1ms;

}  // namespace

void Crew::add(Task task) {
  ++unfinished_;
  const std::scoped_lock lock(mutex_);
  waiting_.push_back(std::move(task));
}

Crew::Task Crew::take() {
  const std::scoped_lock lock(mutex_);
  if (waiting_.empty()) return nullptr;
  Task task = std::move(waiting_.back());
  waiting_.pop_back();
  return task;
}

void Crew::work(size_t width) {
  Clients clients;
  for (const std::string& address : addresses_) clients.push_back(std::make_unique<Client>(address));
  parallelFor(width, width, [&](size_t) {
    while (unfinished_ > 0 && !failed_) {
      if (const Task task = take()) {
        task(clients);
        --unfinished_;
      } else {
        sleepFor(kIdlePause);
      }
    }
  });
}

void Crew::run(unsigned threads) {
  const size_t width = std::clamp<size_t>(kTasksInAll / threads, 1, kTasksOnThread);
  runOnThreads(threads, [this, width](unsigned) {
    try {
      work(width);
    } catch (...) {
      failed_ = true;
      throw;
    }
  });
}

Id resolveDirectory(const Url& url) {
  Client client(url.address);
  Entry entry;
  Errno error = client.resolve(url.path, entry);
  if (error == 0 && entry.type != FileType::kDirectory) error = ENOTDIR;
  if (error != 0) failSystem(fmt::format("cannot open simfs://{}{}", url.address, url.path), error);
  return entry.id;
}

}  // namespace sheaf::simfs
