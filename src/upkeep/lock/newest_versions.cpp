#include "upkeep/lock/newest_versions.h"

#include <algorithm>
#include <set>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr size_t kKeysInPage = 1000;

constexpr std::array kNotLocked{stored::kRunStates,   stored::kParameters, stored::kResumePoints, stored::kLogCopies,
                                stored::kMarkers,     stored::kReserve,    stored::kReserveFiles, stored::kOpenRestores,
                                stored::kInventories, stored::kBallots};

// The keys of the plain listing that are to be locked, in their order.
class PlainKeys {
 public:
  explicit PlainKeys(Store& store) : store_(store) {
    for (const ObjectKind& kind : stored::kAll) {
      if (!isNeverLocked(kind.prefix)) prefixes_.emplace(kind.prefix);
    }
  }

  // Null at the end.
  const std::string* first() {
    while (page_.empty() && !prefixes_.empty()) readPage(*prefixes_.begin());
    return page_.empty() ? nullptr : &*page_.begin();
  }

  std::string take() { return std::move(page_.extract(page_.begin()).value()); }

 private:
  void readPage(const std::string& prefix) {
    const auto add = [&](const Store::Entry& entry) { page_.insert(entry.key); };
    std::optional<std::string> reached;
    if (prefix.ends_with('/')) {
      reached = store_.listSome(prefix, after_, kKeysInPage, add);
    } else {
      add({prefix});
    }
    after_ = reached.value_or("");
    if (!reached) prefixes_.erase(prefixes_.begin());
  }

  Store& store_;
  std::set<std::string> prefixes_{std::string(kTwinFolder)};
  std::string after_;
  std::set<std::string> page_;
};

}  // namespace

bool isNeverLocked(std::string_view key) {
  return std::ranges::any_of(kNotLocked, [&](const ObjectKind& kind) { return kind.has(firstOfPair(key)); });
}

void listNewestVersions(Store& store, BucketVersions& versions,
                        const std::function<void(const StoredVersion&)>& visit) {
  PlainKeys plain(store);
  const auto askForNext = [&] {
    const std::optional<StoredVersion> found = versions.newestOf(plain.take());
    if (found) visit(*found);
    return found.has_value();
  };
  std::string last;
  versions.listNewest("", [&](const std::vector<StoredVersion>& page) {
    for (const StoredVersion& newest : page) {
      if (newest.key < last) fail(Fault::kFailed, "the store lists {} after {}", newest.key, last);
      if (std::exchange(last, newest.key) == newest.key) continue;
      while (plain.first() != nullptr && *plain.first() < newest.key) askForNext();
      const bool is_plain = plain.first() != nullptr && *plain.first() == newest.key;
      if (is_plain && newest.removes && askForNext()) continue;
      if (is_plain && !newest.removes) plain.take();
      visit(newest);
    }
  });
  while (plain.first() != nullptr) askForNext();
}

}  // namespace sheaf
