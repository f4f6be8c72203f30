#include "simfs/client/channel.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "base/retry.h"
#include "simfs/client/split_read.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kSendBytes = 256 * kKiB;
constexpr size_t kWideClient = 128;  // outstanding requests
constexpr size_t kFullSend = 256;
constexpr uint64_t kCallsAhead = 12;
constexpr size_t kResultBytesAhead = 128;
constexpr int kGatherRounds = 32;
constexpr int kQuietRounds = 2;
constexpr Duration kShortestHold = 200us;
constexpr Duration kLongestHold = 20ms;
constexpr size_t kKeptBytes = 4 * kMiB;
constexpr Duration kReconnectPause = 20ms;
constexpr Duration kFirstRepeatPause = 100us;
constexpr Duration kLongestRepeatPause = 20ms;
// Silence is counted in ticks, so that a client that was itself paused does not blame the server.
constexpr int kSilentTicks = 10;
// Then it is the connection that has died.
constexpr int kSilentTicksOfTheLiving = 12 * kSilentTicks;
constexpr Duration kProbePause = 100ms;
constexpr uint32_t kLeastRefusals = 4;
constexpr int kRefusalsInAWait = 8;

Duration longestSilence(const ClientOptions& options) { return std::min(options.patience, options.longest_wait()); }

}  // namespace

size_t Channel::begin(Op op) {
  const size_t start = beginMessage(messages_);
  if (isChange(op)) Encoder(messages_).put(Once{end_, oldest_});
  return start;
}

uint64_t Channel::submit(size_t start, Op op, Batch& batch, Batch::Reader reader, void* result) {
  endMessage(messages_, start, static_cast<uint32_t>(end_), static_cast<uint8_t>(op));
  if (end_ - oldest_ == calls_.size()) {
    // With the ring twice in a row, every number is where the larger one expects it.
    calls_.resize(2 * calls_.size());
    std::copy_n(calls_.begin(), end_ - oldest_, calls_.begin() + static_cast<ptrdiff_t>(end_ - oldest_));
  }
  const bool sets_attributes = options_.attributes_in_one_life && (op == Op::kSetAttributes || op == Op::kSetXattr);
  callAt(end_) = {.batch = &batch,
                  .reader = reader,
                  .result = result,
                  .position = dropped_bytes_ + start,
                  .size = static_cast<uint32_t>(messages_.size() - start),
                  .timed = op >= Op::kLookUp,
                  .bound_to_lives = sets_attributes || (options_.changes_in_one_life && isChange(op)),
                  .ended_lives = sets_attributes ? static_cast<uint32_t>(options_.lives->ended()) : 0};
  ++traffic_->submitted;
  ++traffic_->outstanding;
  if (fibers_.size() == 0) fibers_.spawn([this] { run(); });
  work_.notifyOne();
  return end_++;
}

void Channel::forget(uint64_t number) {
  if (number >= oldest_) callAt(number).batch = nullptr;
}

void Channel::run() {
  std::optional<Instant> down_since;
  while (true) {
    work_.await([this] { return oldest_ < end_; });
    const uint64_t replies = replies_;
    std::exception_ptr failure;
    try {
      converse();
    } catch (const Error& error) {
      if (!down_since || replies_ != replies) down_since = now();
      const Duration patience = std::min(options_.patience, options_.longest_wait() / kRefusalsInAWait);
      if (std::exchange(gave_up_waiting_, false) || now() - *down_since >= patience) {
        failure = outage(error.what());
        failAll(failure);
      }
    }
    dropAnswered();
    if (oldest_ == end_) down_since.reset();
    repeats_.cancel();
    failure&& options_.remembers_outages ? refuseUntilAlive(failure) : sleepFor(kReconnectPause);
  }
}

void Channel::failAll(const std::exception_ptr& failure) {
  for (uint64_t number = oldest_; number < end_; ++number) {
    if (callAt(number).size > 0) finish(number, 0, failure);
  }
}

void Channel::refuseUntilAlive(const std::exception_ptr& failure) {
  race({[this] {
          while (!isAlive()) sleepFor(kProbePause);
        },
        [&] {
          for (;; dropAnswered()) {
            work_.await([this] { return oldest_ < end_; });
            failAll(failure);
          }
        }});
}

bool Channel::isAlive() const {
  bool answered = false;
  const auto ask = [&] {
    const std::unique_ptr<Stream> stream = options_.network->connect(peer_.address);
    MessageReader reader(*stream);
    greet(*stream, reader);
    answered = true;
  };
  tolerate(Fault::kUnavailable, [&] { within(options_.patience, ask); });
  return answered;
}

// Ends only by an exception.
void Channel::converse() {
  std::unique_ptr<Stream> stream;
  std::optional<MessageReader> reader;
  gave_up_waiting_ = !within(longestSilence(options_), [&] {
    stream = options_.network->connect(peer_.address);
    // A change that was given up must not land when a cut heals, long after others have finished its work.
    stream->dropUndeliveredOnClose();
    const uint64_t life = greet(*stream, reader.emplace(*stream));
    if (peer_.filesystem != 0) options_.lives->note({peer_.server, life});
  });
  if (gave_up_waiting_) fail(Fault::kUnavailable, "it does not answer");
  in_flight_ = 0;
  due_again_.clear();
  timed_.reset();
  next_to_send_ = oldest_;
  const absl::Cleanup leave_window = [this] {
    if (window_ != nullptr) window_->noteLost(std::exchange(in_window_, 0));
  };
  race({[&] { sendRequests(*stream); }, [&] { receiveReplies(*stream, *reader); }, [this] { watch(); },
        [this] { window_ == nullptr ? Signal().wait() : soundWay(); }});
}

// Replies on one connection wait for each other, so it takes another.
void Channel::soundWay() const {
  while (true) {
    window_->awaitSounding();
    tolerate(Fault::kUnavailable, [this] {
      const std::unique_ptr<Stream> stream = options_.network->connect(peer_.address);
      MessageReader reader(*stream);
      while (within(options_.patience, [&] { greet(*stream, reader); })) window_->awaitSounding();
    });
  }
}

uint64_t Channel::greet(Stream& stream, MessageReader& reader) const {
  if (window_ != nullptr) stream.timeArrivals();
  Bytes message;
  beginMessage(message);
  Encoder(message).put(Hello{.client = identity_});
  endMessage(message, 0, 0, static_cast<uint8_t>(Op::kHello));
  const size_t second = beginMessage(message);
  Encoder(message).put(Plain<Op::kSync>{0});
  endMessage(message, second, 0, static_cast<uint8_t>(Op::kSync));
  const Instant sent = now();
  stream.write(message);
  Header header;
  ByteView body;
  while (!reader.next(header, body)) reader.fill();
  if (header.code != 0) fail(Fault::kUnavailable, "it speaks another version of the protocol");
  const auto welcome = decode<Welcome>(body);
  if (peer_.filesystem != 0 && (welcome.cluster.filesystem != peer_.filesystem || welcome.server != peer_.server)) {
    fail(Fault::kUnavailable, "a server of another filesystem, or with another index, has its address");
  }
  while (!reader.next(header, body)) reader.fill();
  if (window_ != nullptr) window_->noteWay(now() - stream.lastWait() - sent);
  Decoder in(body);
  in.get<SyncState>();
  return in.done() ? 0 : in.varint();
}

void Channel::sendRequests(Stream& stream) {
  Bytes out;
  while (true) {
    work_.await([this] { return unsent() > 0; });
    if (window_ == nullptr || window_->hasRoom(unsent())) gather();
    size_t left = unsent();
    if (window_ != nullptr) left = window_->awaitRoom(left);
    if (throttle_ != nullptr) left = throttle_->takeSome(meter_, left);
    sent_at_ = now();
    if (!timed_ && due_again_.empty()) timed_ = {next_to_send_, sent_at_};
    for (out.clear(); left > 0 && unsent() > 0 && out.size() < kSendBytes; --left) {
      const uint64_t number = due_again_.empty() ? next_to_send_++ : due_again_.front();
      Call& call = callAt(number);
      if (!due_again_.empty()) due_again_.pop_front();
      if (call.size == 0) continue;
      if (call.bound_to_lives && options_.lives->ended() != call.ended_lives) {
        finish(number, EIO);
        dropAnswered();
        timed_.reset();
        continue;
      }
      out.append(messages_.data() + (call.position - dropped_bytes_), call.size);
      ++in_flight_;
      call.sent = sent_at_;
      call.in_window = call.timed && window_ != nullptr && window_->limited();
      if (!call.in_window) continue;
      window_->noteSent();
      ++in_window_;
    }
    sent_.notifyOne();
    if (!out.empty()) stream.write(out);
  }
}

// A send costs as much as some tens of requests, so let the client's other fibers add theirs first.
void Channel::gather() {
  if (traffic_->outstanding < kWideClient) return;
  // Networks give out by the packet long before they do by the byte, and then round trips grow. So a
  // wide client sends at most twice in a round trip, and its packets grow with the congestion.
  const Duration hold = std::min(kLongestHold, round_trip_ / 2) - (now() - sent_at_);
  if (hold > kShortestHold) work_.awaitFor(hold, [this] { return unsent() >= kFullSend; });
  // It ends when the other fibers have nothing more to add, so the client never idles for this part.
  for (int round = 0, quiet = 0; round < kGatherRounds && quiet < kQuietRounds && unsent() < kFullSend; ++round) {
    const uint64_t submitted = traffic_->submitted;
    yield();
    quiet = traffic_->submitted == submitted ? quiet + 1 : 0;
  }
}

void Channel::receiveReplies(const Stream& stream, MessageReader& reader) {
  while (true) {
    reader.fill();
    ++replies_;
    // What a reply waits for here is no delay of the server's.
    heard_at_ = now();
    received_at_ = heard_at_ - stream.lastWait();
    Header header;
    uint64_t ahead = 0;
    for (ByteView body; reader.next(header, body);) {
      const uint64_t number = numberOf(header);
      // Replies mostly come in order, and what waits for them has long left the processor's cache.
      for (ahead = std::max(ahead, number); ahead < std::min(number + kCallsAhead, next_to_send_); ++ahead) {
        prefetch(callAt(ahead).batch);
        prefetch(static_cast<const std::array<char, kResultBytesAhead>*>(callAt(ahead).result));
      }
      const Call& call = callAt(number);
      noteReply(number, header);
      if (header.code == kFreeReply) header.code = 0;
      if (header.code == EAGAIN) {
        repeatLater(number);
        continue;
      }
      if (header.code == 0 && call.batch != nullptr && call.reader != nullptr) call.reader(body, call.result);
      finish(number, header.code);
    }
    receiveInPlace(reader);
    dropAnswered();
  }
}

// Takes a long reply that is one run of data from the socket straight to its place.
void Channel::receiveInPlace(MessageReader& reader) {
  Header header;
  ByteView start;
  if (!reader.peekLong(header, start) || header.code != 0) return;
  const uint64_t number = numberOf(header);
  if (callAt(number).batch == nullptr || callAt(number).reader != Batch::SplitRead::receive) return;
  Decoder in(start);
  const Span run{in.varint(), in.varint()};
  if (start.size() - in.rest().size() + run.size != header.size) return;
  // Its batch may be given up meanwhile.
  const auto read = static_cast<Batch::SplitRead*>(callAt(number).result)->shared_from_this();
  char* place = read->place(run);
  reader.readRest(place + in.rest().copy(place, run.size));
  read->noteFilled(run);
  noteReply(number, header);
  finish(number, 0);
}

uint64_t Channel::numberOf(const Header& reply) {
  const uint64_t number = oldest_ + static_cast<uint32_t>(reply.tag - oldest_);
  if (number >= next_to_send_ || callAt(number).size == 0) Decoder::malformed();
  return number;
}

void Channel::noteReply(uint64_t number, const Header& reply) {
  --in_flight_;
  const Call& call = callAt(number);
  if (call.in_window) {
    window_->noteAnswered(call.sent, heard_at_, received_at_ - call.sent, weightOfBytes(call.size + reply.size));
    --in_window_;
  }
  if (options_.note_round_trip && call.timed && reply.code != kFreeReply)
    options_.note_round_trip(peer_.server, received_at_ - call.sent);
  if (!timed_ || number < timed_->first) return;
  round_trip_ += (now() - timed_->second - round_trip_) / 8;
  timed_.reset();
}

// A slow server may have other clients' requests to work off first. To give ours up would only add to its queue.
void Channel::watch() {
  bool is_alive = false;
  Group asking;
  for (int silent = 0; silent < (is_alive ? kSilentTicksOfTheLiving : kSilentTicks);) {
    sent_.await([this] { return in_flight_ > 0; });
    const uint64_t replies = replies_;
    sleepFor((is_alive ? options_.patience : longestSilence(options_)) / kSilentTicks);
    silent = replies_ == replies ? silent + 1 : 0;
    is_alive &= silent > 0;
    if (silent % kSilentTicks == kSilentTicks / 2) asking.spawn([&] { is_alive = isAlive(); });
  }
  gave_up_waiting_ = true;
  fail(Fault::kUnavailable, "it does not answer");
}

// The object is locked by a change that spans servers, which takes long only if one of them is down.
void Channel::repeatLater(uint64_t number) {
  Refusals& refusals = refused_[number];
  if (++refusals.count >= kLeastRefusals && now() - refusals.since > options_.patience) {
    return finish(number, 0, outage("it is waiting for another server"));
  }
  const Duration mean = std::min(kLongestRepeatPause, kFirstRepeatPause * (1 << std::min(refusals.count, 16U)));
  repeats_.spawn([this, number, mean] {
    sleepFor(mean / 2 + Duration(randomNumber() % mean.count()));
    due_again_.push_back(number);
    work_.notifyOne();
  });
}

void Channel::finish(uint64_t number, Errno error, const std::exception_ptr& failure) {
  if (Batch* batch = std::exchange(callAt(number), {}).batch) {
    if (batch->error_ == 0) batch->error_ = error;
    if (failure) batch->failure_ = failure;
    if (--batch->waiting_ == 0) batch->done_.notifyOne();
  }
  --traffic_->outstanding;
}

void Channel::dropAnswered() {
  while (oldest_ < end_ && callAt(oldest_).size == 0) ++oldest_;
  next_to_send_ = std::max(next_to_send_, oldest_);
  refused_.erase(refused_.begin(), refused_.lower_bound(oldest_));
  const size_t unneeded = oldest_ == end_ ? messages_.size() : callAt(oldest_).position - dropped_bytes_;
  if (2 * unneeded < messages_.size()) return;
  messages_.erase(0, unneeded);
  dropped_bytes_ += unneeded;
  if (messages_.empty() && messages_.capacity() > kKeptBytes) messages_.shrink_to_fit();
}

std::exception_ptr Channel::outage(std::string_view cause) const {
  return std::make_exception_ptr(
      Error(Fault::kUnavailable, fmt::format("the simfs server at {} is out of reach: {}", peer_.address, cause)));
}

}  // namespace sheaf::simfs
