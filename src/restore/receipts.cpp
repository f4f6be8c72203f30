#include "restore/receipts.h"

#include <algorithm>
#include <set>

#include "base/retry.h"
#include "base/warnings.h"
#include "format/tagged.h"
#include "repository/sealed_object.h"
#include "restore/worker.h"
#include "target/xattrs.h"

namespace sheaf {

template <>
struct tagged::Schema<Receipt> {
  static void fields(const auto& visit) {
    visit(required(1), &Receipt::snapshot);
    visit(required(2), &Receipt::target);
    visit(required(3), &Receipt::path);
    visit(optional(4), &Receipt::position);
    visit(optional(5), &Receipt::paths);
    visit(optional(6), &Receipt::handed_over);
    visit(optional(7), &Receipt::complete);
    visit(optional(8), &Receipt::counters);
    visit(optional(9), &Receipt::series);
    visit(optional(10), &Receipt::filesystem);
    visit(optional(11), &Receipt::ends_series);
    visit(optional(12), &Receipt::given_up);
    visit(optional(13), &Receipt::began);
    visit(optional(14), &Receipt::top);
  }
};

void Receipt::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Receipt::decodeFrom(Decoder& in) { tagged::get(in, *this); }

namespace {

constexpr size_t kReadAtOnce = 32;
constexpr size_t kMostNamesSearched = 10'000;

std::string folderOf(const RestoreParameters& parameters) {
  return fmt::format("{}{}-{}/", stored::kReceipts.folder(), parameters.staging.restore,
                     formatId(parameters.root.handle.id));
}

using Series = std::map<uint64_t, Receipt>;  // by position
using Restores = std::map<std::string, std::map<uint64_t, Series>>;

// The roots of all ext4 have one id, and so one folder. A `filesystem` that is not empty picks its own.
Restores readAll(Repository& repository, const std::string& folder, const Bytes& filesystem) {
  const std::vector<std::string> keys = listKeys(repository.store(), folder);
  std::vector<Receipt> stored(keys.size());
  parallelFor(keys.size(), kReadAtOnce,
              [&](size_t i) { stored[i] = getSealed<Receipt>(repository.store(), repository.sealer(), keys[i]); });
  // Whoever stores a receipt may have to do so again, and each time it gets a key of its own.
  Restores restores;
  for (size_t i = 0; i < keys.size(); ++i) {
    const Bytes& its = stored[i].filesystem;
    if (!filesystem.empty() && !its.empty() && its != filesystem) continue;
    const std::string restore =
        keys[i].substr(0, keys[i].rfind('/')) + (folder == stored::kReceipts.folder() ? its : "");
    Receipt& last = restores[restore][stored[i].series][stored[i].position];
    stored[i].ends_series |= last.ends_series;
    stored[i].given_up |= last.given_up;
    last = stored[i];
  }
  return restores;
}

std::vector<Receipt> ofLastSeries(const Restores& restores) {
  std::vector<Receipt> receipts;
  for (const auto& [restore, by_series] : restores) {
    for (const auto& [position, receipt] : by_series.rbegin()->second) receipts.push_back(receipt);
  }
  return receipts;
}

// Release 0.3.0 numbered no series, and noted no end.
bool endsSeries(const Receipt& receipt) { return receipt.path.empty() && (receipt.ends_series || receipt.series == 0); }

// Whether it is a file, or has one below it. A tree that is too large to tell counts as having one.
// `passed` are paths from it that do not count.
bool hasFiles(Target& target, const TargetObject& top, const std::set<Bytes>& passed = {}) {
  if (top.type() != FileType::kDirectory) return true;
  size_t searched = 0;
  for (std::vector<std::pair<Handle, Bytes>> left{{top.handle(), ""}}; !left.empty();) {
    const auto directory = restoring::openObject(target, left.back().first, FileType::kDirectory);
    const Bytes path = left.back().second;
    left.pop_back();
    bool found = false;
    directory->list([&](ByteView name) {
      const std::unique_ptr<TargetObject> child =
          name.starts_with(restoring::kStagingPrefix) || passed.contains(joinPath(path, name))
              ? nullptr
              : directory->lookUp(name);
      found = ++searched > kMostNamesSearched || (child && child->type() != FileType::kDirectory);
      if (child) left.emplace_back(child->handle(), joinPath(path, name));
      return !found;
    });
    if (found) return true;
  }
  return false;
}

// Whether the path is there, finished, and not emptied of the files that it had.
bool holds(Target& target, ByteView path, bool had_files, const std::set<Bytes>& passed = {}) try {
  std::unique_ptr<TargetObject> object = target.open(target.root(), FileType::kDirectory);
  for (const ByteView name : splitPath(path)) {
    object = object && object->type() == FileType::kDirectory ? object->lookUp(name) : nullptr;
  }
  if (!object) return false;
  const bool unfinished = object->type() == FileType::kDirectory && restoring::hasUnfinishedMode(object->status()) &&
                          isMarked(object->attributes());
  return !unfinished && (!had_files || hasFiles(target, *object, passed));
} catch (const TargetError& failure) {
  // It is its users' now, who may have closed it, or be at work in it.
  if (failure.error != EACCES && failure.error != ENOENT) throw;
  return true;
}

bool holds(Target& target, const Receipt& receipt) {
  return holds(target, receipt.path, counter(receipt.counters, "files") > 0);
}

}  // namespace

void storeReceipt(Repository& repository, const RestoreParameters& parameters, const Receipt& receipt) {
  try {
    putSealed(repository.store(), repository.sealer(),
              fmt::format("{}{:04}-{:012}-{}", folderOf(parameters), receipt.position, receipt.handed_over.seconds,
                          randomName()),
              receipt);
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnavailable) throw;
    warnUser(fmt::format("cannot store a receipt: {}", error.what()));
  }
}

std::vector<Receipt> receiptsOf(Repository& repository, const RestoreParameters& parameters) {
  return ofLastSeries(readAll(repository, folderOf(parameters), parameters.filesystem));
}

std::vector<std::vector<Receipt>> seriesOf(Repository& repository, const RestoreParameters& parameters) {
  std::vector<std::vector<Receipt>> all;
  for (const auto& [restore, by_number] : readAll(repository, folderOf(parameters), parameters.filesystem)) {
    for (const auto& [number, series] : by_number) {
      all.emplace_back();
      for (const auto& [position, receipt] : series) all.back().push_back(receipt);
    }
  }
  return all;
}

bool hasEnded(const std::vector<Receipt>& series) { return std::ranges::any_of(series, endsSeries); }

bool holdsAnyOf(Target& target, const RestoreParameters& parameters, const std::vector<Receipt>& series) {
  bool any = false;
  restoring::insist(parameters, "examine", [&] {
    any = std::ranges::any_of(series, [&](const Receipt& each) { return !each.path.empty() && holds(target, each); });
  });
  return any;
}

void endSeries(Repository& repository, const RestoreParameters& parameters) {
  if (parameters.wishes.order.empty()) return;
  for (Receipt& receipt : receiptsOf(repository, parameters)) {
    if (!receipt.path.empty() || receipt.series != parameters.record.series) continue;
    receipt.ends_series = true;
    storeReceipt(repository, parameters, receipt);
  }
}

void giveUpSeries(Repository& repository, const RestoreParameters& parameters) {
  if (parameters.wishes.order.empty()) return;
  std::vector<Receipt> receipts = receiptsOf(repository, parameters);
  if (receipts.empty()) return;
  receipts.back().given_up = true;
  storeReceipt(repository, parameters, receipts.back());
}

bool holdsAnyHandedOver(Target& target, const RestoreParameters& parameters, size_t paths) {
  return std::ranges::any_of(std::span(parameters.wishes.order).first(paths),
                             [&](const Bytes& path) { return holds(target, path, /*had_files=*/false); });
}

std::vector<RestoreRemark> pathsGoneSince(Repository& repository, Target& target, const RestoreParameters& parameters) {
  const std::vector<Bytes>& order = parameters.wishes.order;
  std::vector<RestoreRemark> gone;
  if (order.empty()) return gone;
  // A store that cannot be written to has no receipts.
  std::map<uint64_t, Receipt> receipts;
  for (const Receipt& receipt : receiptsOf(repository, parameters)) {
    if (receipt.series == parameters.record.series) receipts[receipt.position] = receipt;
  }
  restoring::insist(parameters, "examine", [&] {
    for (size_t i = 0; i < order.size(); ++i) {
      const Receipt receipt =
          receipts.contains(i) ? receipts[i] : Receipt{.path = order[i], .counters = {{"directories", 1}}};
      if (counter(receipt.counters, "files") + counter(receipt.counters, "directories") == 0) continue;
      if (holds(target, receipt)) continue;
      gone.push_back({RestoreRemark::kFailed,
                      {{}, order[i]},
                      "it was handed over, and has been removed or emptied since. --path restores it again"});
    }
    const bool rest_had_files = counter(receipts[order.size()].counters, "files") > 0;
    if (!rest_had_files || holds(target, "", rest_had_files, {order.begin(), order.end()})) return;
    gone.push_back({RestoreRemark::kFailed,
                    {{}, "."},
                    "all but the listed paths has been removed since it was handed over. Leave out --in-order"});
  });
  return gone;
}

std::vector<Receipt> allReceipts(Repository& repository) {
  return ofLastSeries(readAll(repository, stored::kReceipts.folder(), {}));
}

}  // namespace sheaf
