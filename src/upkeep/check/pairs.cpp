#include "upkeep/check/pairs.h"

#include "base/retry.h"
#include "upkeep/scratch.h"

namespace sheaf::check {
namespace {

// `damageOf` says what is wrong with one of the two. The order of the looks tells a loss from a removal meanwhile.
PairState checkPair(Store& store, const std::string& key,
                    const std::function<std::optional<std::string>(Copy)>& damageOf, Repair repair) {
  const std::string twin = twinKey(key);
  std::exception_ptr unreadable;
  const auto look = [&](Copy copy) -> std::optional<std::string> {
    try {
      return damageOf(copy);
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnreadable) throw;
      unreadable = std::current_exception();
      return error.what();
    }
  };
  const std::optional<std::string> first = look(Copy::kFirst);
  const std::optional<std::string> second = look(Copy::kTwin);
  if (first && second && unreadable) std::rethrow_exception(unreadable);
  if (first && second)
    return {PairState::kLost, first->ends_with(" is missing") && !second->ends_with(" is missing") ? *second : *first};
  if (!first && !second) return {};
  const bool never_had_twin = second && second->ends_with(" is missing");
  if (repair == Repair::kNo) {
    return {never_had_twin ? PairState::kWithoutTwin : PairState::kHalfLost,
            fmt::format("{}; {} is sound, and `sheaf check --repair` mends it from that", first ? *first : *second,
                        first ? twin : key)};
  }
  bool found = true;
  const auto mend = [&] { store.put(first ? key : twin, store.get(first ? twin : key)); };
  if (const auto damage = damageIn([&] { found = tolerate(Fault::kNotFound, mend); }))
    return {PairState::kHalfLost, *damage + "; it cannot be replaced until the store's filesystem has been repaired"};
  if (!found) return {};
  // A removal that has passed the twin meanwhile must not be undone.
  if (!tolerate(Fault::kNotFound, [&] { store.size(key); })) {
    store.remove({twin});
    return {};
  }
  if (const auto still = look(first ? Copy::kFirst : Copy::kTwin))
    return {PairState::kHalfLost, *still + ", also after it was written again"};
  return {PairState::kMended, never_had_twin ? "" : first ? *first : *second};
}

}  // namespace

PairState checkSegmentPair(Repository& repository, const Segment& segment, Repair repair) {
  const auto damageOf = [&](Copy copy) {
    const auto damage = damageIn([&] { verifySegment(repository.store(), repository.sealer(), segment, copy); });
    return damage && copy == Copy::kTwin ? std::optional(twinKey(*damage)) : damage;
  };
  return checkPair(repository.store(), segment.object, damageOf, repair);
}

PairState checkObjectPair(Store& store, const std::string& key, const std::function<void(ByteView)>& parse,
                          Repair repair) {
  const auto damageOf = [&](Copy copy) -> std::optional<std::string> {
    const std::string name = copy == Copy::kTwin ? twinKey(key) : key;
    Bytes bytes;
    bool found = true;
    if (auto unreadable = damageIn([&] { found = tolerate(Fault::kNotFound, [&] { bytes = store.get(name); }); }))
      return unreadable;
    if (!found) return name + " is missing";
    return damageIn([&] { parse(bytes); }) ? std::optional(name + " is damaged") : std::nullopt;
  };
  return checkPair(store, key, damageOf, repair);
}

}  // namespace sheaf::check
