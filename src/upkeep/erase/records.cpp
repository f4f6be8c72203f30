#include "upkeep/erase/records.h"

#include "base/retry.h"
#include "base/warnings.h"
#include "format/tagged.h"
#include "repository/sealed_object.h"
#include "upkeep/filter/erased.h"
#include "upkeep/scratch.h"

namespace sheaf {

// format/schema.cpp says how to add a field.
template <>
struct tagged::Schema<Erasure> {
  static void fields(const auto& visit) {
    visit(required(1), &Erasure::id);
    visit(required(2), &Erasure::source);
    visit(required(3), &Erasure::subject);
    visit(optional(4), &Erasure::reason);
    visit(optional(5), &Erasure::by);
    visit(optional(6), &Erasure::time);
    visit(optional(7), &Erasure::everywhere);
    visit(optional(8), &Erasure::shares);
    visit(optional(9), &Erasure::snapshots);
    visit(optional(10), &Erasure::was_in_newest);
    visit(optional(11), &Erasure::cold_objects);
    visit(optional(12), &Erasure::cold);
    visit(required(13), &Erasure::is_finished);
    visit(optional(14), &Erasure::last_sequence);
    visit(optional(15), &Erasure::followed);
    visit(optional(16), &Erasure::uncompared);
  }
};

void Erasure::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void Erasure::decodeFrom(Decoder& in) { tagged::get(in, *this); }

namespace {

// A store that serves reads and blocks writes must not hold up a copy.
constexpr Duration kNotePatience = 10s;

// What follows erasedPrefix() in the key of a list of accepted guesses.
constexpr const char* kAcceptedName = "accepted-";

template <typename Record>
void forEachRecord(Repository& repository, const std::vector<std::string>& keys,
                   const std::function<void(Record)>& visit) {
  for (const std::string& key : keys) {
    const auto read = [&] { visit(getSealed<Record>(repository.store(), repository.sealer(), key)); };
    if (const auto damage = damageIn([&] { tolerate(Fault::kNotFound, read); })) warnUser(*damage);
  }
}

std::vector<std::string> startingWith(std::vector<std::string> keys, const std::string& prefix) {
  std::erase_if(keys, [&](const std::string& key) { return !key.starts_with(prefix); });
  return keys;
}

}  // namespace

void storeErasure(Repository& repository, const Erasure& erasure) {
  const std::string start =
      stored::kErasures.folder(erasure.source) + erasure.id + (erasure.is_finished ? "-finished-" : "-begun-");
  for (const std::string& key : listKeys(repository.store(), stored::kErasures.folder(erasure.source))) {
    if (key.starts_with(start)) return completePair(repository.store(), key);
  }
  putSealed(repository.store(), repository.sealer(), start + randomName(), erasure);
}

std::vector<Erasure> listErasures(Repository& repository, const std::string& source) {
  std::vector<Erasure> all;
  const std::string folder = source.empty() ? stored::kErasures.folder() : stored::kErasures.folder(source);
  forEachRecord<Erasure>(repository, listKeys(repository.store(), folder), [&](Erasure erasure) {
    if (!all.empty() && all.back().id == erasure.id) all.pop_back();
    all.push_back(std::move(erasure));
  });
  std::ranges::sort(all, {}, &Erasure::time);
  return all;
}

std::string unprunedKey(const Erasure& erasure) {
  return stored::kUnprunedErasures.folder(erasure.source) + erasure.id;
}

std::string sourceOfUnpruned(std::string_view key) {
  key.remove_prefix(stored::kUnprunedErasures.prefix.size());
  return std::string(key.substr(0, key.find('/')));
}

bool hasUnfinishedErasure(Repository& repository, const std::string& source, const std::string& subject) {
  bool is_unfinished = false;
  for (const Erasure& erasure : listErasures(repository, source)) {
    if (erasure.subject == subject) is_unfinished = !erasure.leavesNothing();
  }
  return is_unfinished;
}

std::string trailPrefix(const std::string& source, const std::string& subject, const std::string& run) {
  return fmt::format("{}{}/{}-", stored::kTrails.folder(source), subject, run);
}

std::string runOfTrail(std::string_view key) {
  key.remove_prefix(key.rfind('/') + 1);
  return std::string(key.substr(0, key.find('-')));
}

std::vector<std::string> openTrails(Repository& repository, const std::string& source, const std::string& subject) {
  std::set<std::string> ended;
  for (const Erasure& erasure : listErasures(repository, source)) {
    if (!erasure.leavesNothing()) continue;
    ended.insert(erasure.id);
    ended.insert(erasure.followed.begin(), erasure.followed.end());
  }
  std::vector<std::string> keys = listKeys(repository.store(), stored::kTrails.folder(source) + subject + '/');
  std::erase_if(keys, [&](const std::string& key) { return ended.contains(runOfTrail(key)); });
  return keys;
}

std::vector<std::string> trailOf(Repository& repository, const Erasure& erasure) {
  return startingWith(listKeys(repository.store(), stored::kTrails.folder(erasure.source)),
                      trailPrefix(erasure.source, erasure.subject, erasure.id));
}

std::string erasedPrefix(const std::string& source, const std::string& run) {
  return stored::kErased.folder(source) + run + '-';
}

std::vector<RememberedErasure> rememberedErasures(Repository& copy, const std::string& source) {
  std::vector<RememberedErasure> remembered;
  const std::vector<Erasure> receipts = listErasures(copy, source);
  if (receipts.empty()) return remembered;
  const std::vector<std::string> keys = listKeys(copy.store(), stored::kErased.folder(source));
  for (const Erasure& receipt : receipts) {
    const auto named = [&](std::string_view name) {
      return startingWith(keys, erasedPrefix(source, receipt.id).append(name));
    };
    const std::vector<std::string> selections = named(filter::kErasedSelectionName);
    if (selections.empty()) continue;
    std::set<std::string> guesses;
    for (const std::string_view name : {filter::kErasedPartName, filter::kLeftPartName})
      std::ranges::move(named(std::string(name).append(filter::kGuessMark)), std::inserter(guesses, guesses.end()));
    forEachRecord<std::set<std::string>>(copy, named(kAcceptedName), [&](const std::set<std::string>& accepted) {
      for (const std::string& key : accepted) guesses.erase(key);
    });
    remembered.push_back({receipt, selections.front(), named(filter::kErasedPartName), named(filter::kLeftPartName),
                          std::move(guesses)});
  }
  return remembered;
}

bool acceptGuesses(Repository& copy, const std::string& source, const std::string& subject,
                   const std::function<void()>& before_writing) {
  std::vector<RememberedErasure> erasures = rememberedErasures(copy, source);
  std::erase_if(erasures, [&](const auto& each) { return each.receipt.subject != subject || each.guesses.empty(); });
  for (const RememberedErasure& each : erasures) {
    before_writing();
    putSealed(copy.store(), copy.sealer(), erasedPrefix(source, each.receipt.id) + kAcceptedName + randomName(),
              each.guesses);
  }
  return !erasures.empty();
}

std::vector<Erasure> unrememberedErasures(Repository& copy, const std::string& source) {
  std::vector<Erasure> receipts = listErasures(copy, source);
  if (receipts.empty()) return receipts;
  for (const RememberedErasure& each : rememberedErasures(copy, source))
    std::erase_if(receipts, [&](const Erasure& receipt) { return receipt.id == each.receipt.id; });
  return receipts;
}

std::vector<std::string> topsOf(Repository& repository, const std::string& source, const std::string& subject) {
  std::vector<std::string> tops;
  const std::vector<std::string> keys = listKeys(repository.store(), stored::kErased.folder(source));
  for (const Erasure& receipt : keys.empty() ? std::vector<Erasure>() : listErasures(repository, source)) {
    if (subject.empty() || receipt.subject == subject)
      std::ranges::move(startingWith(keys, erasedPrefix(source, receipt.id).append(filter::kErasedTopsName)),
                        std::back_inserter(tops));
  }
  return tops;
}

void noteCopy(Repository& origin, const RepositoryAccess& copy) try {
  const std::string folder =
      stored::kCopies.folder(toHex(origin.sealer().digest("copy " + copy.location).substr(0, 8)));
  within(kNotePatience, [&] {
    if (listKeys(origin.store(), folder).empty())
      putSealed(origin.store(), origin.sealer(), folder + randomName(), copy.location);
  });
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): a vault may only read its origin, and receipts say so
}

std::set<std::string> knownCopies(Repository& repository) {
  std::vector<std::string> keys = listKeys(repository.store(), stored::kCopies.folder());
  // Release 0.4.0 left empty objects here, in no folder.
  std::erase_if(keys, [](const std::string& key) { return std::ranges::count(key, '/') < 2; });
  std::set<std::string> locations;
  forEachRecord<std::string>(repository, keys, [&](std::string location) { locations.insert(std::move(location)); });
  return locations;
}

}  // namespace sheaf
