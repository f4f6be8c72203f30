#include "simfs/client/channel.h"

#include <algorithm>

namespace sheaf::simfs {
namespace {

constexpr size_t kSendBytes = 256 * kKiB;
constexpr size_t kWideClient = 128;  // outstanding requests
constexpr size_t kFullSend = 256;
constexpr int kGatherRounds = 32;
constexpr int kQuietRounds = 2;
constexpr size_t kPrefetchDistance = 4;
constexpr Duration kReconnectPause = 20ms;
constexpr Duration kFirstRepeatPause = 100us;
constexpr Duration kLongestRepeatPause = 20ms;
constexpr Duration kPaceInterval = 10ms;
// Silence is counted in ticks, so that a client that was itself paused does not blame the server.
constexpr int kSilentTicks = 10;
constexpr uint32_t kLeastRefusals = 4;

void prefetch(const void* address) {
  __builtin_prefetch(address, 1);
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(address) + 64), 1);
}

}  // namespace

Bytes& Channel::begin(Op op) {
  Bytes& message = traffic_->message;
  message.resize(sizeof(Header));
  if (isChange(op)) Encoder(message).put(Once{requests(), first_number_});
  return message;
}

Call& Channel::submit(Op op) {
  if (spare_.empty()) spare_.push_back(&calls_.emplace_back());
  Call& call = *spare_.back();
  spare_.pop_back();
  if (!spare_.empty()) prefetch(spare_.back());
  Bytes& message = traffic_->message;
  endMessage(message, 0, static_cast<uint32_t>(requests()), static_cast<uint8_t>(op));
  call.message.assign(message.data(), message.data() + message.size());
  call.refusals = 0;
  unsent_.push_back(requests());
  window_.push_back(&call);
  ++traffic_->submitted;
  ++traffic_->outstanding;
  if (fibers_.size() == 0) fibers_.spawn([this] { run(); });
  work_.notifyOne();
  return call;
}

void Channel::run() {
  std::optional<Instant> down_since;
  while (true) {
    work_.await([this] { return !window_.empty(); });
    const uint64_t replies = replies_;
    try {
      converse();
    } catch (const Error& error) {
      if (!down_since || replies_ != replies) down_since = now();
      if (std::exchange(gave_up_waiting_, false) || now() - *down_since >= options_.patience) {
        const std::exception_ptr failure = outage(error.what());
        while (!window_.empty()) finish(0, 0, failure);
      }
    }
    if (window_.empty()) down_since.reset();
    repeats_.cancel();
    sleepFor(kReconnectPause);
  }
}

// Ends only by an exception.
void Channel::converse() {
  std::unique_ptr<Stream> stream;
  std::optional<MessageReader> reader;
  gave_up_waiting_ = !within(options_.patience, [&] {
    stream = options_.network->connect(peer_.address);
    greet(*stream, reader.emplace(*stream));
  });
  if (gave_up_waiting_) fail(Fault::kUnavailable, "it does not answer");
  in_flight_ = 0;
  unsent_.clear();
  for (size_t i = 0; i < window_.size(); ++i) {
    if (window_[i] != nullptr) unsent_.push_back(first_number_ + i);
  }
  race({[&] { sendRequests(*stream); }, [&] { receiveReplies(*reader); }, [this] { watch(); }});
}

void Channel::greet(Stream& stream, MessageReader& reader) const {
  Bytes message;
  beginMessage(message);
  Encoder(message).put(Hello{.client = identity_});
  endMessage(message, 0, 0, static_cast<uint8_t>(Op::kHello));
  stream.write(message);
  Header header;
  ByteView body;
  while (!reader.next(header, body)) reader.fill();
  if (header.code != 0) fail(Fault::kUnavailable, "it speaks another version of the protocol");
  const auto welcome = decode<Welcome>(body);
  if (peer_.filesystem != 0 && (welcome.cluster.filesystem != peer_.filesystem || welcome.server != peer_.server)) {
    fail(Fault::kUnavailable, "a server of another filesystem, or with another index, has its address");
  }
}

void Channel::sendRequests(Stream& stream) {
  Bytes out;
  while (true) {
    work_.await([this] { return !unsent_.empty(); });
    gather();
    out.clear();
    for (size_t left = pace(); left > 0 && !unsent_.empty() && out.size() < kSendBytes; --left) {
      const Call& call = *window_[unsent_.front() - first_number_];
      out.append(call.message.data(), call.message.size());
      unsent_.pop_front();
      ++in_flight_;
    }
    sent_.notifyOne();
    stream.write(out);
  }
}

// A send costs as much as some tens of requests, so let the client's other fibers add theirs first.
// It ends when they have nothing more to add, so the client never idles for it.
void Channel::gather() {
  if (traffic_->outstanding < kWideClient) return;
  for (int round = 0, quiet = 0; round < kGatherRounds && quiet < kQuietRounds && unsent_.size() < kFullSend; ++round) {
    const uint64_t submitted = traffic_->submitted;
    yield();
    quiet = traffic_->submitted == submitted ? quiet + 1 : 0;
  }
}

// How many requests may go now.
size_t Channel::pace() {
  if (requests_per_second_ <= 0) return SIZE_MAX;
  const Instant time = now();
  paced_until_ = std::max(paced_until_, time - kPaceInterval);
  if (paced_until_ > time) sleepFor(paced_until_ - time);
  const double rate = std::max(requests_per_second_, 0.1);
  const size_t count = std::min(unsent_.size(), 1 + static_cast<size_t>(rate * toSeconds(kPaceInterval)));
  paced_until_ += Duration(static_cast<int64_t>(1e9 * static_cast<double>(count) / rate));
  return count;
}

void Channel::receiveReplies(MessageReader& reader) {
  while (true) {
    reader.fill();
    ++replies_;
    Header header;
    for (ByteView body; reader.next(header, body);) {
      const uint32_t index = header.tag - static_cast<uint32_t>(first_number_);
      if (index >= window_.size() || window_[index] == nullptr) Decoder::malformed();
      --in_flight_;
      prefetchAfter(index);
      const Call& call = *window_[index];
      if (header.code == EAGAIN) {
        repeatLater(index);
        continue;
      }
      if (header.code == 0 && call.batch != nullptr && call.reader != nullptr) call.reader(body, call.result);
      finish(index, header.code);
    }
  }
}

// Replies mostly come in order, and the stacks of a thousand waiting fibers do not fit the cache.
void Channel::prefetchAfter(size_t index) const {
  if (index + 2 * kPrefetchDistance < window_.size()) prefetch(window_[index + 2 * kPrefetchDistance]);
  if (index + kPrefetchDistance >= window_.size()) return;
  if (const Call* call = window_[index + kPrefetchDistance]) {
    prefetch(call->result);
    prefetch(call->batch);
  }
}

void Channel::watch() {
  for (int silent = 0; silent < kSilentTicks;) {
    sent_.await([this] { return in_flight_ > 0; });
    const uint64_t replies = replies_;
    sleepFor(options_.patience / kSilentTicks);
    silent = replies_ == replies ? silent + 1 : 0;
  }
  gave_up_waiting_ = true;
  fail(Fault::kUnavailable, "it does not answer");
}

// The object is locked by a change that spans servers, which takes long only if one of them is down.
void Channel::repeatLater(size_t index) {
  Call& call = *window_[index];
  const uint32_t refusals = ++call.refusals;
  if (refusals == 1) call.first_refused = now();
  if (refusals >= kLeastRefusals && now() - call.first_refused > options_.patience) {
    return finish(index, 0, outage("it is waiting for another server"));
  }
  const Duration mean = std::min(kLongestRepeatPause, kFirstRepeatPause * (1 << std::min(refusals, 16U)));
  repeats_.spawn([this, number = first_number_ + index, mean] {
    sleepFor(mean / 2 + Duration(randomNumber() % mean.count()));
    unsent_.push_back(number);
    work_.notifyOne();
  });
}

void Channel::finish(size_t index, Errno error, const std::exception_ptr& failure) {
  Call* call = std::exchange(window_[index], nullptr);
  if (Batch* batch = std::exchange(call->batch, nullptr)) {
    if (batch->error_ == 0) batch->error_ = error;
    if (failure) batch->failure_ = failure;
    if (--batch->waiting_ == 0) batch->done_.notifyOne();
  }
  if (call->message.capacity() > Call::kInlineBytes) {
    call->message.clear();
    call->message.shrink_to_fit();
  }
  spare_.push_back(call);
  --traffic_->outstanding;
  for (; !window_.empty() && window_.front() == nullptr; ++first_number_) window_.pop_front();
}

std::exception_ptr Channel::outage(std::string_view cause) const {
  return std::make_exception_ptr(
      Error(Fault::kUnavailable, fmt::format("the simfs server at {} is out of reach: {}", peer_.address, cause)));
}

}  // namespace sheaf::simfs
