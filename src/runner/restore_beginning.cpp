#include "runner/restore_beginning.h"

#include "base/codec.h"
#include "base/process.h"
#include "base/retry.h"
#include "repository/sealed_object.h"
#include "runner/restore_scratch.h"

namespace sheaf {
namespace {

const std::string kUnheld = "unheld/";

struct Unheld {
  OpenRestore restore;
  Time lapses;
};

}  // namespace

NotedBeginning::NotedBeginning(Caller& caller, const RestoreParameters& parameters)
    : overwrites_(parameters.overwrite != Overwrite::kNever),
      folder_(cacheFolder(caller)),
      sealer_(caller.repository().sealer()) {
  if (!folder_.empty()) folder_ += "/begun";
  const OpenRestore restore = OpenRestore::of(parameters);
  const auto key_of = [&](const Bytes& place) {
    return toHex(caller.repository().sealer().digest(caller.access().id + restore.name + place));
  };
  root_ = restore.root;
  key_ = key_of(root_);
  // Machines may share the cache, and each have a disk of its own at that path.
  root_key_ = key_of(hostName());
}

std::optional<std::string> NotedBeginning::inCache(const std::function<void(Store&)>& call) const {
  if (!overwrites_) return std::nullopt;
  if (folder_.empty()) return "neither HOME nor XDG_CACHE_HOME is set";
  try {
    call(*openStore(folder_));
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

std::optional<Time> NotedBeginning::read() const {
  std::optional<Time> began;
  inCache([&](Store& cache) { began = decode<Time>(cache.get(key_)); });
  return began;
}

bool NotedBeginning::wasInAnother() const {
  bool was = false;
  inCache([&](Store& cache) { was = cache.get(root_key_) != root_; });
  return was;
}

void NotedBeginning::makeRoom() const {
  inCache([&](Store& cache) { cache.put("folder", {}); });
}

void NotedBeginning::write(const RestoreParameters& prepared) const {
  const auto failure = inCache([&](Store& cache) {
    cache.put(key_, encode(prepared.began.value_or(Time{})));
    if (!prepared.root.came_later) cache.put(root_key_, root_);
  });
  if (!failure || !prepared.staging.attempt.empty()) return;
  fail(Fault::kUsage,
       "you can write neither to {} nor to Sheaf's cache ({}), and --overwrite must note when it began. Set "
       "XDG_CACHE_HOME to a directory of your own",
       prepared.target.location, *failure);
}

void NotedBeginning::writeAsUnheld(const RestoreParameters& prepared) const {
  Unheld unheld{OpenRestore::of(prepared), {wallClock().seconds + kSmallRestoreLasts / 1s}};
  unheld.restore.is_small = true;
  inCache([&](Store& cache) { cache.put(kUnheld + key_, sealer_.seal(kUnheld, encode(unheld))); });
}

std::vector<OpenRestore> NotedBeginning::unheldRestores() const {
  std::vector<OpenRestore> restores;
  inCache([&](Store& cache) {
    for (const std::string& key : listKeys(cache, kUnheld)) {
      // Or it is another repository's.
      tolerate(Fault::kDamaged, [&] {
        const auto unheld = decode<Unheld>(sealer_.open(kUnheld, cache.get(key)));
        if (key != kUnheld + key_ && unheld.lapses > wallClock()) restores.push_back(unheld.restore);
      });
    }
  });
  return restores;
}

void NotedBeginning::remove() const {
  inCache([&](Store& cache) { cache.remove({key_, root_key_, kUnheld + key_}); });
}

}  // namespace sheaf
