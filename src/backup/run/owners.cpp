#include "backup/run/owners.h"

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
constexpr Duration kPatienceWithMount = 3s;
// After a question that nobody has answered, nothing waits for so long.
constexpr Duration kRest = 1min;
constexpr size_t kMostBatchBytes = 64 * kKiB;
constexpr size_t kExchangesAtOnce = 16;
constexpr long kMostLooksOut = 64;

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
};

OwnerDoubts::OwnerDoubts(Repository& repository, const BackupParameters& parameters)
    : repository_(repository),
      source_(parameters.name),
      folder_(folderOf(parameters)),
      has_doubts_(parameters.sure_owners.has_value()),
      sure_(parameters.sure_owners.value_or(std::set<Ownership>())) {}

bool OwnerDoubts::doubts(const Attributes& shown, const Attributes* last) const {
  if (!has_doubts_) return false;
  return !sure_.contains(ownerOf(shown)) ||
         (last != nullptr && last->ctime == shown.ctime && ownerOf(*last) != ownerOf(shown));
}

void OwnerDoubts::exchange(Batch& batch) {
  if (now() < unanswered_until_) return;
  Ledger& ledger = repository_.ledger();
  Sealer& sealer = repository_.sealer();
  const std::string key = folder_ + randomName();
  const std::string aside =
      ledger.keepsOldValues() ? persist([&] { return putAside(repository_, source_, encode(batch.asked)); }) : "";
  const Bytes question = sealer.seal(key, encode(aside.empty() ? Exchange{batch.asked} : Exchange{.aside = aside}));
  for (const Instant end = now() + kPatienceWithCommand; batch.seen.empty() && now() < end;) {
    tolerateLedger([&] {
      const Ledger::Value value = ledger.get(key);
      if (value.version == Ledger::kAbsent) {
        ledger.swap(key, Ledger::kAbsent, question);
      } else {
        batch.seen = decode<Exchange>(sealer.open(key, value.bytes)).seen;
      }
    });
    if (batch.seen.empty()) sleepFor(kPoll / 2);
  }
  tolerateLedger([&] {
    ledger.remove(key);
    if (!aside.empty()) repository_.store().remove({aside});
  });
  if (batch.seen.empty()) unanswered_until_ = now() + kRest;
}

void OwnerDoubts::ask(const Handle& handle, Capture& capture) {
  if (!next_ || next_->bytes > kMostBatchBytes) next_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = next_;
  const size_t place = batch->asked.size();
  batch->asked.push_back(handle);
  batch->bytes += sizeof handle + handle.hint.size();
  if (const Budget::Lease turn = turn_.take(); !batch->is_over) {
    if (next_ == batch) next_.reset();
    exchange(*batch);
    batch->is_over = true;
  }

  Attributes& attributes = capture.attributes;
  const Ownership shown = ownerOf(attributes);
  const std::optional<Seen> seen = place < batch->seen.size() ? batch->seen[place] : std::nullopt;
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
    parallelFor(open.size(), kExchangesAtOnce,
                [&](size_t i) { tolerateLedger([&] { answer(open[i].first, open[i].second, is_first); }); });
  }
}

}  // namespace sheaf
