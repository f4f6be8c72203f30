#include "table/roll.h"

#include <xxhash.h>

#include "base/retry.h"
#include "table/lists.h"

namespace sheaf {
namespace {

constexpr size_t kPageKeys = 1000;
// The names of segments begin with one of these.
constexpr std::string_view kDigits = "0123456789abcdef";

uint64_t hashOf(std::string_view name, uint64_t number) {
  return XXH3_64bits_withSeed(name.data(), name.size(), number);
}

}  // namespace

void NameSet::add(std::string_view name, uint64_t number) { hashes_.push_back(hashOf(name, number)); }

bool NameSet::contains(std::string_view name, uint64_t number) const {
  return std::ranges::binary_search(hashes_, hashOf(name, number));
}

bool Roll::shows(const std::string& key, uint64_t size) {
  const std::string folder = key.substr(0, key.rfind('/') + 1);
  const auto load = [&] {
    auto names = std::make_shared<NameSet>();
    const auto add = [&](const Store::Entry& entry) { names->add(entry.key, entry.size); };
    tolerate(Fault::kUnreadable, [&] { tolerate(Fault::kDamaged, [&] { listInParts(store_, folder, add); }); });
    names->close();
    return names;
  };
  return folders_.get(folder, load)->contains(key, size);
}

void listInParts(Store& store, const std::string& folder, const std::function<void(const Store::Entry&)>& visit) {
  const std::optional<std::string> reached = store.listSome(folder, {}, kPageKeys, visit);
  parallelFor(reached ? kDigits.size() : 0, kDigits.size(), [&](size_t i) {
    const std::string end = folder + (i + 1 < kDigits.size() ? kDigits[i + 1] : '~');
    for (std::optional<std::string> after = std::max(*reached, folder + kDigits[i]); after && *after < end;) {
      after = store.listSome(folder, *after, kPageKeys, [&](const Store::Entry& entry) {
        if (entry.key < end) visit(entry);
      });
    }
  });
}

void requireOwnObjects(Sealer& sealer, Roll& roll, const Table& table, const std::string& run) {
  forEachObject(roll.store(), sealer, writtenBy(table, run), [&](const Segment& segment) {
    if (wasWrittenBy(segment, run) && !roll.shows(segment.object, segment.objectSize()))
      roll.store().getRange(segment.object, segment.objectSize() - 1, 1);
  });
}

}  // namespace sheaf
