#include "engine/bundle.h"

#include "repository/pack.h"

namespace sheaf {

Bundle::Bundle(Store& store, Reachability& reachability, Uplink& uplink, PartWindow& window, std::string key)
    : store_(store),
      reachability_(reachability),
      uplink_(uplink),
      window_(window),
      key_(std::move(key)),
      upload_(store.begin(key_)) {}

void Bundle::add(Object pack, Budget::Lease lease) {
  const ByteView bytes = pack.bytes;
  uplink_.queue(bytes.size());
  BundledPack placed{std::move(pack.key), 0, Bytes(bytes.substr(0, kPackHeaderBytes))};
  if (bytes.size() >= Upload::kLeastPartBytes) return addPart({std::move(pack.bytes), std::move(lease)}, {placed});
  placed.offset = gathered_.size();
  gathered_packs_.push_back(std::move(placed));
  gathered_ += bytes;
  if (gathered_.size() >= Upload::kLeastPartBytes)
    addPart({std::exchange(gathered_, {}), std::move(lease)}, std::exchange(gathered_packs_, {}));
}

void Bundle::addPart(Part part, std::vector<BundledPack> packs) {
  const uint64_t start = roundUp(size_, upload_->alignment());
  for (BundledPack& pack : packs) {
    pack.offset += start;
    packs_.push_back(std::move(pack));
  }
  size_ = start + part.bytes.size();
  unwritten_bytes_ += part.bytes.size();
  unwritten_.push_back(std::make_shared<Part>(std::move(part)));
  changed_.notifyAll();
}

void Bundle::end() {
  const Bytes padding = paddingOf(key_, size());
  uplink_.queue(padding.size());
  gathered_ += padding;
  if (!gathered_.empty()) addPart({std::exchange(gathered_, {})}, std::exchange(gathered_packs_, {}));
  ended_ = true;
  changed_.notifyAll();
}

RowBuffer Bundle::close(Sealer& sealer, uint64_t stamp) {
  end();
  RowBuffer rows;
  for (const BundledPack& pack : packs_) {
    const auto [key, value] = packPlaceRow(sealer, key_, size_, pack);
    rows.add({key, value, stamp});
  }
  return rows;
}

void Bundle::write() {
  changed_.await([this] { return !unwritten_.empty(); });
  if (ended_ && unwritten_.size() == 1) {
    send(unwritten_bytes_, [this] { store_.put(key_, unwritten_.front()->bytes); });
    return unwritten_.clear();
  }
  takesPartsSideBySide() ? writeSideBySide() : writeInTurn();
  send(0, [this] { upload_->commit(); });
}

void Bundle::send(size_t bytes, absl::FunctionRef<void()> call) {
  reachability_.write([&] { uplink_.carry(bytes, call); });
}

void Bundle::writeInTurn() {
  while (!unwritten_.empty()) {
    send(unwritten_.front()->bytes.size(), [this] { upload_->append(unwritten_.front()->bytes); });
    unwritten_bytes_ -= unwritten_.front()->bytes.size();
    unwritten_.pop_front();
    changed_.await([this] { return !unwritten_.empty() || ended_; });
  }
}

void Bundle::writeSideBySide() {
  const size_t part_bytes = upload_->evenPartBytes();
  std::exception_ptr failure;
  size_t sending = 0;
  const auto sendPart = [&](size_t number, const Cut& part) {
    const Instant began = now();
    try {
      send(part.size, [&] { upload_->putPart(number, part.pieces); });
      if (part.size == part_bytes) window_.noteTime(now() - began);
    } catch (const std::exception&) {
      if (!failure) failure = std::current_exception();
    }
    --sending;
    changed_.notifyAll();
  };
  Group senders;
  for (size_t number = 0;; ++number) {
    for (; !failure && !ended_ && unwritten_bytes_ < part_bytes; changed_.wait()) {
      if (isForTape()) copyRest();
    }
    if (failure || unwritten_bytes_ == 0) break;
    window_.enter();
    const std::shared_ptr<PartWindow> place(&window_, [](PartWindow* window) { window->leave(); });
    ++sending;
    senders.spawn([&sendPart, number, place, part = cut(part_bytes)] { sendPart(number, part); });
  }
  changed_.await([&] { return failure || sending == 0; });
  if (failure) std::rethrow_exception(failure);
}

Bundle::Cut Bundle::cut(size_t bytes) {
  Cut cut;
  while (cut.size < bytes && !unwritten_.empty()) {
    const ByteView whole = cut.parts.emplace_back(unwritten_.front())->bytes;
    const ByteView piece = cut.pieces.emplace_back(whole.substr(cut_bytes_, bytes - cut.size));
    cut.size += piece.size();
    cut_bytes_ = (cut_bytes_ + piece.size()) % whole.size();
    if (cut_bytes_ == 0) unwritten_.pop_front();
  }
  unwritten_bytes_ -= cut.size;
  return cut;
}

// What is too little for a part may wait for a minute. It must not hold a walker's memory, or the uploader's, so long.
void Bundle::copyRest() {
  if (unwritten_.empty() || unwritten_.back()->is_copy) return;
  const Cut rest = cut(unwritten_bytes_);
  Bytes bytes;
  bytes.reserve(rest.size);
  for (const ByteView piece : rest.pieces) bytes += piece;
  unwritten_bytes_ = bytes.size();
  unwritten_.push_back(std::make_shared<Part>(Part{.bytes = std::move(bytes), .is_copy = true}));
}

void Bundle::abort() {
  try {
    upload_->abort();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): prune drops them in the end
  }
}

}  // namespace sheaf
