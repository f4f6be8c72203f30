#include "simfs/survey/crew.h"

#include "base/error.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kTasksInFlight = 64;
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

void Crew::work() {
  Clients clients;
  for (const std::string& address : addresses_) clients.push_back(std::make_unique<Client>(address));
  parallelFor(kTasksInFlight, kTasksInFlight, [&](size_t) {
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
  runOnThreads(threads, [this](unsigned) {
    try {
      work();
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
