#include "engine/cache/remote_reads.h"

#include <absl/cleanup/cleanup.h>

namespace sheaf {
namespace {

constexpr size_t kMostQuestionsInMessage = 1024;
// No further answer is added to a message of that size.
constexpr size_t kFullMessageBytes = kMiB;

void awaitAny(Signal& signal, const auto& queue, std::optional<Duration> patience) {
  const auto hasAny = [&] { return !queue.empty(); };
  patience ? void(signal.awaitFor(*patience, hasAny)) : signal.await(hasAny);
}

}  // namespace

std::optional<Bytes> ReadAsker::read(const SegmentRead& read) {
  const uint64_t number = next_number_++;
  Waiter waiter;
  waiters_.emplace(number, &waiter);
  const absl::Cleanup leave = [&] { waiters_.erase(number); };
  unsent_.push_back({number, read});
  asked_.notifyAll();
  while (!waiter.answer) waiter.answered.wait();
  std::optional<Bytes>& bytes = waiter.answer->bytes;
  return bytes && bytes->size() == read.size ? std::move(bytes) : std::nullopt;
}

std::vector<AskedRead> ReadAsker::takeQuestions(std::optional<Duration> patience) {
  awaitAny(asked_, unsent_, patience);
  std::vector<AskedRead> questions;
  for (; !unsent_.empty() && questions.size() < kMostQuestionsInMessage; unsent_.pop_front())
    questions.push_back(std::move(unsent_.front()));
  return questions;
}

void ReadAsker::hear(std::vector<ReadAnswer> answers) {
  for (ReadAnswer& answer : answers) {
    const auto waiting = waiters_.extract(answer.number);
    if (!waiting) continue;
    waiting.mapped()->answer = std::move(answer);
    waiting.mapped()->answered.notifyAll();
  }
}

void ReadAsker::giveUp() {
  unsent_.clear();
  while (!waiters_.empty()) hear({{waiters_.begin()->first}});
}

void ReadAnswerer::hear(std::vector<AskedRead> questions) {
  for (AskedRead& question : questions) {
    reads_.spawn([this, asked = std::move(question)] {
      const bool is_served = source_ != nullptr && asked.read.isValid();
      Budget::Lease room = is_served ? bytes_.take(asked.read.size) : Budget::Lease();
      ReadAnswer answer{asked.number, is_served ? source_->read(asked.read) : std::nullopt};
      unsent_.emplace_back(std::move(answer), std::move(room));
      answered_.notifyAll();
    });
  }
}

std::vector<ReadAnswer> ReadAnswerer::takeAnswers(std::optional<Duration> patience) {
  awaitAny(answered_, unsent_, patience);
  std::vector<ReadAnswer> answers;
  for (size_t bytes = 0; !unsent_.empty() && bytes < kFullMessageBytes; unsent_.pop_front()) {
    const ReadAnswer& answer = answers.emplace_back(std::move(unsent_.front().first));
    bytes += sizeof answer + (answer.bytes ? answer.bytes->size() : 0);
  }
  return answers;
}

}  // namespace sheaf
