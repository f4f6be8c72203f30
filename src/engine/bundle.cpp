#include "engine/bundle.h"

#include "repository/pack.h"

namespace sheaf {

Bundle::Bundle(Store& store, Reachability& reachability, std::string key)
    : store_(store), reachability_(reachability), key_(std::move(key)), upload_(store.begin(key_)) {}

void Bundle::add(Object pack, Budget::Lease lease) {
  const ByteView bytes = pack.bytes;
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
  unwritten_.push_back(std::move(part));
  changed_.notifyAll();
}

RowBuffer Bundle::close(Sealer& sealer, uint64_t stamp) {
  if (!gathered_.empty()) addPart({std::exchange(gathered_, {})}, std::exchange(gathered_packs_, {}));
  closed_ = true;
  changed_.notifyAll();
  RowBuffer rows;
  for (const BundledPack& pack : packs_) {
    const auto [key, value] = packPlaceRow(sealer, key_, size_, pack);
    rows.add({key, value, stamp});
  }
  return rows;
}

void Bundle::write() {
  changed_.await([this] { return !unwritten_.empty(); });
  if (closed_ && unwritten_.size() == 1) {
    return reachability_.write([this] { store_.put(key_, unwritten_.front().bytes); });
  }
  while (!unwritten_.empty()) {
    reachability_.write([this] { upload_->append(unwritten_.front().bytes); });
    unwritten_bytes_ -= unwritten_.front().bytes.size();
    unwritten_.pop_front();
    changed_.await([this] { return !unwritten_.empty() || closed_; });
  }
  reachability_.write([this] { upload_->commit(); });
}

void Bundle::abort() {
  try {
    upload_->abort();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the store drops them in the end
  }
}

}  // namespace sheaf
