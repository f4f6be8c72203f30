#include "repository/joined_bundle.h"

#include <xxhash.h>

#include <algorithm>

#include "base/retry.h"

namespace sheaf {
namespace {

constexpr std::string_view kShelfMark = "ffffffff";
constexpr size_t kIndexSizeBytes = sizeof(uint32_t);

// Adds what is the same for all.
void complete(PlacedPacks& packs, const Store::Entry& bundle) {
  uint64_t packs_size = 0;
  for (const auto& [pack, place] : packs) packs_size += PackHeader(place).copySize();
  for (auto& [pack, place] : packs) {
    place.bundle = bundle.key;
    place.bundle_size = bundle.size;
    place.packs_size = packs_size;
  }
}

std::string runOfShelf(uint32_t shelf) { return fmt::format("{}{:08x}", kShelfMark, shelf); }

}  // namespace

uint32_t shelfOf(std::string_view source) { return XXH32(source.data(), source.size(), 0); }

std::string shelfFolder(uint32_t shelf) { return stored::kPacks.folder(runOfShelf(shelf)); }

bool isJoinedBundle(std::string_view key) {
  return isBundleKey(key) && key.substr(key.find('/') + 1).starts_with(kShelfMark);
}

PlacedPacks readBundleIndex(Store& store, Sealer& sealer, const Store::Entry& bundle) {
  if (bundle.size < kIndexSizeBytes) fail(Fault::kDamaged, "it is cut short");
  const uint64_t end = bundle.size - kIndexSizeBytes;
  const Bytes tail = store.getRange(bundle.key, end, kIndexSizeBytes);
  const uint32_t size = Decoder(tail).fixed32();
  if (size > std::min(end, JoinedBundle::kWantedBytes)) fail(Fault::kDamaged, "its index is damaged");
  auto index = decode<BundleIndex>(sealer.open(bundle.key, store.getRange(bundle.key, end - size, size)));
  if (index.packs.size() != index.places.size()) Decoder::malformed();
  PlacedPacks packs;
  for (size_t i = 0; i < index.packs.size(); ++i)
    packs.emplace_back(packOfKey(index.packs[i]), std::move(index.places[i]));
  complete(packs, bundle);
  return packs;
}

JoinedBundle::JoinedBundle(Store& store, Sealer& sealer, uint32_t shelf, const ObjectKind& kind, Wariness* wariness)
    : store_(store),
      sealer_(sealer),
      shelf_(shelf),
      kind_(kind),
      wariness_(wariness),
      is_wary_(wariness != nullptr && wariness->isWary()) {
  beginBundle();
  store_.leaveBlockedWrites();
}

void JoinedBundle::beginBundle() {
  key_ = newBundleKey(runOfShelf(shelf_), kind_);
  upload_ = store_.begin(key_);
  packs_.clear();
  open_offset_ = 0;
}

void JoinedBundle::add(const PackId& pack, ByteView copy, uint64_t generation) {
  if (open_.size() >= Upload::kLeastPartBytes) {
    if (is_wary_) {
      endBundle();
      beginBundle();
    } else {
      writePart(/*last=*/false);
    }
  }
  const PackPlace place{.offset = open_offset_ + open_.size(), .generation = generation};
  packs_.emplace_back(pack, PackHeader(sealer_, pack, copy).describe(place));
  open_ += copy;
}

PlacedPacks JoinedBundle::finish() {
  endBundle();
  return stored_;
}

void JoinedBundle::endBundle() {
  BundleIndex index;
  for (const auto& [pack, place] : packs_) {
    index.packs.push_back(packRowKey(pack));
    index.places.push_back(place);
  }
  const Bytes sealed = sealer_.seal(key_, encode(index));
  open_ += paddingOf(key_, open_offset_ + open_.size());
  open_ += sealed;
  Encoder(open_).fixed32(sealed.size());
  complete(packs_, {key_, open_offset_ + open_.size()});
  writePart(/*last=*/true);
  stored_.insert(stored_.end(), packs_.begin(), packs_.end());
}

void JoinedBundle::writePart(bool last) {
  parts_.push_back({key_, open_offset_, open_.size(), XXH3_64bits(open_.data(), open_.size())});
  const auto write = [&] {
    if (last && open_offset_ == 0) return store_.put(key_, open_);
    persist([&] { upload_->append(open_); });
    if (!last) return;
    persist([&] { upload_->commit(); });
    if (wariness_ != nullptr) wariness_->noteStored();
  };
  try {
    write();
  } catch (const Error& error) {
    // On a full disk its parts would take the room that prune has just made.
    if (error.fault() == Fault::kNoSpace) upload_->abort();
    if (error.fault() != Fault::kNotFound) throw;
    if (wariness_ != nullptr) wariness_->noteLost();
    fail(Fault::kUnavailable, "the store has dropped the parts of {}", key_);
  }
  open_offset_ = roundUp(open_offset_ + open_.size(), upload_->alignment());
  open_.clear();
}

bool JoinedBundle::readsBack(const std::function<void()>& after_part) {
  return std::ranges::all_of(parts_, [&](const Part& part) {
    Bytes stored;
    tolerate(Fault::kDamaged,
             [&] { stored = persist([&] { return store_.getRange(part.key, part.offset, part.size); }); });
    after_part();
    return XXH3_64bits(stored.data(), stored.size()) == part.hash;
  });
}

}  // namespace sheaf
