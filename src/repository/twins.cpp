#include "repository/twins.h"

#include "base/retry.h"
#include "base/warnings.h"
#include "store/side_by_side.h"

namespace sheaf {
namespace {

// Whether the twin could be given to `parse` at once. If not, only waiting can tell what is lost.
bool readTwinOfStuck(Store& store, const std::string& key, const std::function<void(ByteView)>& parse) {
  bool read = false;
  const auto readTwin = [&] {
    const std::optional<Bytes> bytes = store.getUnlessStuck(twinKey(key));
    if (bytes) parse(*bytes);
    read = bytes.has_value();
  };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, readTwin); });
  return read;
}

}  // namespace

bool isWhole(Store& store, const std::string& key, uint64_t size) {
  bool found = false;
  const auto probe = [&] { requireLength(store, key, size); };
  return tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, probe); }) && found;
}

bool hasTwin(std::string_view key) { return kindOfKey(key).twinned; }

std::string_view firstKey(std::string_view key) {
  return key.starts_with(kTwinFolder) ? key.substr(kTwinFolder.size()) : key;
}

void putWithTwin(Store& store, const std::string& key, ByteView bytes) {
  store.put(key, bytes);
  if (hasTwin(key)) store.put(twinKey(key), bytes);
}

void removeWithTwins(Store& store, const std::vector<std::string>& keys) {
  std::vector<std::string> twins;
  for (const std::string& key : keys) {
    if (hasTwin(key)) twins.push_back(twinKey(key));
  }
  std::exception_ptr damage;
  try {
    if (!twins.empty()) store.remove(twins);
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    damage = std::current_exception();
  }
  if (!keys.empty()) store.remove(keys);
  if (damage) std::rethrow_exception(damage);
}

void readEither(Store& store, const std::string& key, const std::function<void(ByteView)>& parse) {
  try {
    if (!hasTwin(key)) return parse(store.get(key));
    if (const std::optional<Bytes> bytes = store.getUnlessStuck(key)) return parse(*bytes);
    if (!readTwinOfStuck(store, key, parse)) return parse(store.get(key));
  } catch (const Error& error) {
    const bool may_be_sound = error.fault() == Fault::kUnreadable;
    if (!hasTwin(key) || (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound && !may_be_sound))
      throw;
    bool read = false;
    const auto readTwin = [&] { read = tolerate(Fault::kNotFound, [&] { parse(store.get(twinKey(key))); }); };
    may_be_sound ? void(tolerate(Fault::kDamaged, readTwin)) : readTwin();
    if (!read) throw;
  }
  warnOfTwin(key);
}

void warnOfTwin(const std::string& key) {
  warnUser(fmt::format("{} is missing or damaged, so its twin was read; `sheaf check --repair` mends it", key));
}

void completePair(Store& store, const std::string& key, uint64_t size, const std::function<void(const Bytes&)>& check) {
  const std::string twin = twinKey(key);
  bool has_first = false;
  bool has_twin = false;
  try {
    askAtOnce({[&] { has_first = isWhole(store, key, size); }, [&] { has_twin = isWhole(store, twin, size); }});
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreadable || !(has_first || isWhole(store, twin, size))) throw;
    if (check) check(store.get(has_first ? key : twin));
    return warnUser(error.what());
  }
  if (!has_first && !has_twin) fail(Fault::kNotFound, "{} is missing", key);
  if (has_first == has_twin) return;
  const Bytes bytes = store.get(has_first ? key : twin);
  if (check) check(bytes);
  const std::string& lost = has_first ? twin : key;
  if (!tolerate(Fault::kDamaged, [&] { store.put(lost, bytes); }))
    warnUser(fmt::format("{} is damaged, and cannot be replaced until the store's filesystem has been repaired", lost));
}

}  // namespace sheaf
