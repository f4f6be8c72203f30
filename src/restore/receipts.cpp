#include "restore/receipts.h"

#include <algorithm>

#include "base/warnings.h"
#include "format/tagged.h"
#include "repository/sealed_object.h"
#include "restore/worker.h"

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
  }
};

void Receipt::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Receipt::decodeFrom(Decoder& in) { tagged::get(in, *this); }

namespace {

constexpr const char* kFolder = "receipts/";
constexpr size_t kReadAtOnce = 32;

std::string folderOf(const RestoreParameters& parameters) {
  return fmt::format("{}{}-{}/", kFolder, parameters.staging.restore, formatId(parameters.root.handle.id));
}

std::vector<Receipt> readAll(Repository& repository, const std::string& folder) {
  std::vector<std::string> keys;
  // Whoever stores a receipt may have to do so again, and each time it gets a key of its own.
  const auto path_part = [](const std::string& key) { return key.substr(0, key.find('-', key.rfind('/'))); };
  for (std::string& key : listKeys(repository.store(), folder)) {
    if (!keys.empty() && path_part(keys.back()) == path_part(key)) keys.pop_back();
    keys.push_back(std::move(key));
  }
  std::vector<Receipt> receipts(keys.size());
  parallelFor(keys.size(), kReadAtOnce,
              [&](size_t i) { receipts[i] = getSealed<Receipt>(repository.store(), repository.sealer(), keys[i]); });
  return receipts;
}

bool holds(Target& target, ByteView path) {
  std::unique_ptr<TargetObject> object = target.open(target.root(), FileType::kDirectory);
  for (const ByteView name : splitPath(path)) {
    object = object && object->type() == FileType::kDirectory ? object->lookUp(name) : nullptr;
  }
  return object != nullptr;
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
  return readAll(repository, folderOf(parameters));
}

Counters skipWhatIsHandedOver(Repository& repository, Target& target, RestoreParameters& parameters) {
  Counters sum;
  if (parameters.wishes.order.empty()) return sum;
  std::vector<Receipt> receipts = receiptsOf(repository, parameters);
  // Users may remove or rename a path that they have been given. If none is left, the target has been emptied.
  bool any_left = false;
  restoring::insist(parameters, "examine", [&] {
    any_left = std::ranges::any_of(receipts,
                                   [&](const Receipt& each) { return !each.path.empty() && holds(target, each.path); });
  });
  for (const Receipt& receipt : receipts) {
    if (!any_left || receipt.position != parameters.first_wave || receipt.snapshot != receipts.front().snapshot) break;
    addCounters(sum, receipt.counters);
    ++parameters.first_wave;
  }
  if (parameters.first_wave > 0 && receipts.front().snapshot != parameters.snapshot.id) {
    parameters.snapshot = repository.findSnapshot(receipts.front().snapshot);
    SegmentCache cache(repository.store(), repository.sealer());
    SnapshotReader snapshot(cache, repository.load(parameters.snapshot));
    parameters.places = findPlaces(snapshot, parameters.wishes);
  }
  return sum;
}

std::vector<Receipt> allReceipts(Repository& repository) { return readAll(repository, kFolder); }

}  // namespace sheaf
