#include "backup/run/owners.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "base/blocking.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "repository/asides.h"
#include "source/statuses.h"

namespace sheaf {
namespace {

constexpr Duration kPoll = 200ms;
constexpr Duration kPatienceWithCommand = 10s;
// Nearly every task waits for second looks, also in a short night.
constexpr Duration kPatienceForSecondLooks = 4s;
constexpr Duration kPatienceWithMount = 3s;
// After a question that nobody has answered, nothing waits for so long.
constexpr Duration kRest = 1min;
constexpr size_t kMostBatchBytes = 64 * kKiB;
constexpr size_t kExchangesAtOnce = 16;
constexpr long kMostLooksOut = 64;
// Of the keys of second looks. It sorts behind the others, which are answered first.
constexpr std::string_view kSecondPrefix = "second-";
// While this key stands, no walker asks for second looks. One that has waited in vain makes it, and a command that
// lives removes it.
constexpr const char* kNoAnswers = "unanswered";

struct Seen {
  Ownership owner;
  Time ctime;
};

// The value of a key in the ledger.
struct Exchange {
  std::vector<Handle> asked;
  std::vector<std::optional<Seen>> seen;  // one for each, once it is answered
  std::string aside;                      // in place of `asked`, whose handles may hold names (repository/asides.h)
};

std::string folderOf(const BackupParameters& parameters) { return "owners/" + parameters.name + '/'; }

Ownership ownerOf(const Attributes& attributes) { return {attributes.uid, attributes.gid}; }

// A ledger that is away or full costs only the answers.
void tolerateLedger(const std::function<void()>& body) {
  try {
    body();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
}

std::vector<std::optional<Seen>> lookAt(const std::shared_ptr<StatusReader>& reader, const std::vector<Handle>& asked) {
  const auto look = [reader, asked] {
    std::vector<std::optional<Seen>> seen(asked.size());
    for (size_t i = 0; i < asked.size(); ++i) {
      if (const std::optional<Attributes> now = (*reader)(asked[i])) seen[i] = {ownerOf(*now), now->ctime};
    }
    return seen;
  };
  std::vector<std::optional<Seen>> seen(asked.size());
  // Each look that hangs keeps its thread, and its share of the reader.
  if (reader.use_count() < kMostLooksOut)
    offload([&] { seen = answerWithin(kPatienceWithMount, look).value_or(seen); });
  return seen;
}

}  // namespace

struct OwnerDoubts::Batch : Exchange {
  size_t bytes = 0;
  bool is_over = false;

  std::optional<Seen> at(size_t place) const { return place < seen.size() ? seen[place] : std::nullopt; }
};

OwnerDoubts::OwnerDoubts(Repository& repository, const BackupParameters& parameters)
    : repository_(repository),
      source_(parameters.name),
      folder_(folderOf(parameters)),
      has_doubts_(parameters.sure_owners.has_value()),
      sure_(parameters.sure_owners.value_or(std::set<Ownership>())),
      first_looks_{"", kPatienceWithCommand},
      second_looks_{std::string(kSecondPrefix), kPatienceForSecondLooks} {}

bool OwnerDoubts::doubts(const Attributes& shown, const Attributes* last) const {
  if (!has_doubts_) return false;
  return !sure_.contains(ownerOf(shown)) ||
         (last != nullptr && last->ctime == shown.ctime && ownerOf(*last) != ownerOf(shown));
}

void OwnerDoubts::exchange(Line& line, Batch& batch) {
  if (now() < std::max(line.unanswered_until, first_looks_.unanswered_until)) return;
  Ledger& ledger = repository_.ledger();
  Sealer& sealer = repository_.sealer();
  bool is_in_vain = false;
  if (&line == &second_looks_)
    tolerateLedger([&] { is_in_vain = ledger.get(folder_ + kNoAnswers).version != Ledger::kAbsent; });
  if (is_in_vain) return;
  const std::string key = folder_ + line.prefix + randomName();
  const std::string aside =
      ledger.keepsOldValues() ? persist([&] { return putAside(repository_, source_, encode(batch.asked)); }) : "";
  const Bytes question = sealer.seal(key, encode(aside.empty() ? Exchange{batch.asked} : Exchange{.aside = aside}));
  for (const Instant began = now(); batch.seen.empty() && now() < began + line.patience;) {
    tolerateLedger([&] {
      const Ledger::Value value = ledger.get(key);
      if (value.version == Ledger::kAbsent) {
        ledger.swap(key, Ledger::kAbsent, question);
      } else {
        batch.seen = decode<Exchange>(sealer.open(key, value.bytes)).seen;
      }
    });
    if (batch.seen.empty()) sleepFor(std::max<Duration>(kPoll / 2, (now() - began) / 4));
  }
  tolerateLedger([&] {
    ledger.remove(key);
    if (!aside.empty()) repository_.store().remove({aside});
  });
  if (!batch.seen.empty()) return;
  line.unanswered_until = now() + kRest;
  tolerateLedger([&] { ledger.swap(folder_ + kNoAnswers, Ledger::kAbsent, sealer.seal(folder_ + kNoAnswers, {})); });
}

OwnerDoubts::Question OwnerDoubts::put(Line& line, const Handle& handle) {
  if (!line.next || line.next->bytes > kMostBatchBytes) line.next = std::make_shared<Batch>();
  line.next->asked.push_back(handle);
  line.next->bytes += sizeof handle + handle.hint.size();
  return {line.next, line.next->asked.size() - 1};
}

void OwnerDoubts::await(Line& line, Batch& batch) {
  if (batch.is_over) return;
  const Budget::Lease turn = line.turn.take();
  if (batch.is_over) return;
  if (line.next.get() == &batch) line.next.reset();
  exchange(line, batch);
  batch.is_over = true;
}

void OwnerDoubts::runChecked(Step& step, Throttle& throttle, absl::FunctionRef<void()> task) {
  if (!has_doubts_) return task();
  const Step blank = step;
  Checked& checked = running_[&step];
  const absl::Cleanup forget = [&] { running_.erase(&step); };
  for (task(); findsSuspects(checked, throttle); task()) step = blank;
}

void OwnerDoubts::wantSecondLook(const Step& step, const Handle& handle, const Attributes& shown) {
  if (const auto task = running_.find(&step); task != running_.end())
    task->second.wanted.emplace_back(handle, ownerOf(shown));
}

bool OwnerDoubts::isSuspect(const Step& step, ObjectId id) const {
  const auto task = running_.find(&step);
  return task != running_.end() && task->second.suspects.contains(id);
}

bool OwnerDoubts::findsSuspects(Checked& task, Throttle& throttle) {
  const auto wanted = std::exchange(task.wanted, {});
  std::vector<Question> questions;
  questions.reserve(wanted.size());
  for (const auto& [handle, shown] : wanted) questions.push_back(put(second_looks_, handle));
  bool found = false;
  for (size_t i = 0; i < wanted.size(); ++i) {
    await(second_looks_, *questions[i].batch);
    const std::optional<Seen> seen = questions[i].batch->at(questions[i].place);
    // The command's looks count against the run's cap.
    if (seen) throttle.settle(meterOfServer(0), 0, 1);
    if (seen && seen->owner != wanted[i].second) found |= task.suspects.insert(wanted[i].first.id).second;
  }
  return found;
}

void OwnerDoubts::ask(const Handle& handle, Capture& capture) {
  const Question question = put(first_looks_, handle);
  await(first_looks_, *question.batch);
  Attributes& attributes = capture.attributes;
  const Ownership shown = ownerOf(attributes);
  const std::optional<Seen> seen = question.batch->at(question.place);
  if (seen && seen->owner == shown) {
    if (!refuted_.contains(shown)) sure_.insert(shown);
    return;
  }
  // Its ACL may name others too, so even with the true owner it is listed and read again.
  if (capture.lacks == 0) capture.lacks = EOVERFLOW;
  capture.settled = false;
  if (!seen || seen->ctime != attributes.ctime) return;
  attributes.uid = seen->owner.user;
  attributes.gid = seen->owner.group;
  sure_.erase(shown);
  if (refuted_.insert(shown).second) {
    warnUser(fmt::format("this mount shows the owner {}:{} where that of the backup command shows {}:{}", shown.user,
                         shown.group, attributes.uid, attributes.gid));
  }
}

void answerOwnerDoubts(Repository& repository, const BackupParameters& parameters) {
  Ledger& ledger = repository.ledger();
  Sealer& sealer = repository.sealer();
  const auto reader = std::make_shared<StatusReader>(
      makeStatusReader({parameters.location, parameters.cross_mounts, parameters.recall, parameters.view}));
  const auto answer = [&](const std::string& key, const Ledger::Value& value, bool is_first) {
    if (key == folderOf(parameters) + kNoAnswers) return void(ledger.remove(key));
    auto exchange = decode<Exchange>(sealer.open(key, value.bytes));
    // Its asker has died. One that lives asks again.
    if (is_first && !exchange.seen.empty()) ledger.remove(key);
    if (!exchange.seen.empty()) return;
    if (!exchange.aside.empty()) exchange.asked = decode<std::vector<Handle>>(getAside(repository, exchange.aside));
    // Without the handles, which may hold names.
    ledger.swap(key, value.version, sealer.seal(key, encode(Exchange{.seen = lookAt(reader, exchange.asked)})));
  };
  for (bool is_first = true;; is_first = false, sleepFor(kPoll)) {
    std::vector<std::pair<std::string, Ledger::Value>> open;
    tolerateLedger([&] { std::ranges::copy(ledger.list(folderOf(parameters)), std::back_inserter(open)); });
    // A first look that is not answered costs a remark, so none waits long for second ones.
    const Instant until = now() + kPatienceWithMount;
    parallelFor(open.size(), kExchangesAtOnce, [&](size_t i) {
      const auto& [key, value] = open[i];
      if (now() < until || !key.starts_with(folderOf(parameters) + std::string(kSecondPrefix)))
        tolerateLedger([&] { answer(key, value, is_first); });
    });
  }
}

}  // namespace sheaf
