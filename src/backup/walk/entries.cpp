#include "backup/walk/entries.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "backup/walk/absences.h"
#include "backup/walk/shared_ids.h"
#include "backup/walk/sightings.h"
#include "backup/walk/write.h"
#include "base/prefetch.h"

namespace sheaf {
namespace {

// What one batch lists for its doubts. It costs about as much as the batch itself.
constexpr size_t kMostListedForBatch = 4096;
constexpr int kChases = 16;
constexpr size_t kChasePage = 256;
// In a larger directory the next pass finds it sooner.
constexpr size_t kMostChasedEntries = 65536;

void prefetchParts(const EntryCapture& each) {
  prefetch(&each);
  prefetch(each.entry);
  prefetch(each.capture.attributes.layout.extents.data());
  if (!each.capture.contents) return;
  prefetch(each.capture.contents->spans.data());
  prefetch(each.capture.contents->bytes.view().data());
}

void prefetchServers(const EntryCapture& each) {
  for (const LayoutExtent& extent : each.capture.attributes.layout.extents) prefetch(extent.servers.data());
}

}  // namespace

Decision EntryTaker::decideOn(Facts& facts, const Prefetched& prefetched) {
  for (;;) {
    const auto next = decide(parent_.policy, walk_.source.info().trust, facts);
    if (const Decision* decision = std::get_if<Decision>(&next)) return *decision;
    observe(std::get<Need>(next), walk_, directory_, parent_, prefetched, facts);
  }
}

size_t EntryTaker::carryOut(Facts& facts, const Decision& decision) {
  const bool is_named = decision.name == Decision::Name::kPut || decision.name == Decision::Name::kPutKnown;
  const bool is_roots = decision.name == Decision::Name::kLookupFailed && facts.captured->error == kSharedId.error;
  if (is_roots || (is_named && hasIdOfAnother(walk_, parent_, facts))) {
    failListedEntry(walk_, parent_, *facts.entry, kSharedId, step_);
    listOwnerOfId(is_roots ? walk_.catalog.root : facts.id, step_);
    return 0;
  }
  if (decision.chase && walk_.relists) missed_.insert(facts.entry->listed.number);
  return write(walk_, parent_, facts, decision, step_);
}

bool EntryTaker::isDoubtful(const Facts& facts) const {
  if (!facts.captured || !facts.captured->gone() || !walk_.source.info().listings_may_be_short) return false;
  const Entry& entry = *facts.entry;
  if (!entry.shown && (!entry.held || entry.held->excluded)) return false;
  // Its type may never be known, and a pattern must still be able to leave it out.
  const FileType type = facts.type == FileType::kUnknown ? FileType::kDirectory : facts.type;
  return !walk_.filter.match(parent_, entry.listed.name, type, {});
}

bool EntryTaker::needs(const Facts& facts, Need need) const {
  const auto next = decide(parent_.policy, walk_.source.info().trust, facts);
  return std::holds_alternative<Need>(next) && std::get<Need>(next) == need;
}

size_t EntryTaker::take(Facts& facts, const Prefetched& prefetched) {
  const Decision decision = decideOn(facts, prefetched);
  if (!isDoubtful(facts)) return carryOut(facts, decision);
  doubts_.insert({facts.entry->listed.name, {*facts.entry, *facts.captured}});
  return 0;
}

size_t EntryTaker::take(const Entry& entry, const Prefetched& prefetched) {
  Facts facts = listedFacts(walk_.source, walk_.filter, parent_, entry);
  return take(facts, prefetched);
}

std::vector<bool> EntryTaker::takeUnchanged(std::span<const Entry> entries, std::span<Prefetched> prefetched) {
  std::vector<Facts> asked;
  std::vector<KnownFile> files;
  asked.reserve(entries.size());
  files.reserve(entries.size());
  for (size_t i = 0; i < entries.size(); ++i) {
    if (prefetched[i].record.value_or("").empty()) continue;
    Facts& facts = asked.emplace_back(listedFacts(walk_.source, walk_.filter, parent_, entries[i]));
    if (needs(facts, Need::kRecord)) observe(Need::kRecord, walk_, directory_, parent_, prefetched[i], facts);
    needs(facts, Need::kStatus) ? files.push_back(knownFile(facts)) : asked.pop_back();
  }
  if (!files.empty()) directory_.confirm(files);
  std::vector<bool> taken(entries.size());
  for (size_t k = 0; k < asked.size(); ++k) {
    const size_t i = asked[k].entry - entries.data();
    prefetched[i].unchanged = files[k].unchanged;
    taken[i] = files[k].unchanged.value_or(false);
    if (taken[i]) take(asked[k], prefetched[i]);
  }
  return taken;
}

// Facts are made anew after the call: kept through it, they would have left the processor's cache.
void EntryTaker::takeRun(std::span<const Entry> entries, std::span<Prefetched> prefetched, size_t width,
                         absl::FunctionRef<void(size_t)> spend) {
  const std::optional<CaptureRequest> request = requestForNew(walk_, parent_);
  const bool is_first = parent_.policy == kFirstWalk;
  const auto is_new = [&](const Entry& entry) {
    const DirectoryEntry& listed = entry.listed;
    const bool is_plain = listed.id ? listed.type != FileType::kUnknown : listed.type == FileType::kRegular;
    if (!request || !is_plain || !entry.shown || !entry.isUnheld()) return false;
    if (is_first && !parent_.filled) return !walk_.filter.match(parent_, listed.name, listed.type, listed.id);
    return needs(listedFacts(walk_.source, walk_.filter, parent_, entry), Need::kCapture);
  };
  std::vector<EntryCapture> captures;
  captures.reserve(entries.size());
  for (size_t i = 0; i < entries.size(); ++i) {
    if (is_new(entries[i])) (prefetched[i].capture = &captures.emplace_back())->entry = &entries[i].listed;
  }
  if (!captures.empty()) directory_.captureAll(*request, captures);
  std::ranges::for_each(captures, prefetchParts);
  std::ranges::for_each(captures, prefetchServers);
  // In a first walk nothing is looked up after a capture.
  std::vector<size_t> waiting;
  for (size_t i = 0; i < entries.size(); ++i)
    is_first&& prefetched[i].capture != nullptr ? spend(take(entries[i], prefetched[i])) : waiting.push_back(i);
  parallelFor(waiting.size(), width, [&](size_t k) { spend(take(entries[waiting[k]], prefetched[waiting[k]])); });
}

void EntryTaker::finish() {
  settleDoubts(kMostListedForBatch);
  chase();
}

void EntryTaker::settle(std::vector<UnfoundEntry> doubts) {
  for (UnfoundEntry& doubt : doubts) doubts_.emplace(Bytes(doubt.entry.listed.name), std::move(doubt));
  settleDoubts(SIZE_MAX);
  chase();
}

void EntryTaker::retry(Names& names) {
  const std::vector each(names.begin(), names.end());
  const auto extract = [&](size_t i) { return std::move(doubts_.extract(each[i]).mapped().entry); };
  std::vector<Entry> left;
  for (size_t i = takeSome(walk_, each.size(), [&](size_t i) { return take(extract(i)); }); i < each.size(); ++i)
    left.push_back(extract(i));
  spawnBatches(walk_, parent_, std::move(left), nullptr, step_);
  std::erase_if(names, [&](const Bytes& name) { return !doubts_.contains(name); });
}

void EntryTaker::settleDoubts(size_t most) {
  if (doubts_.empty()) return;
  const auto names = std::views::keys(doubts_);
  const std::optional<Unfound> unfound = confirmUnfound(walk_, parent_.handle, directory_, {names.begin(), names.end()},
                                                        most, [&](Names& shown) { retry(shown); });
  std::vector<Entry> gone;
  for (const auto& [name, doubt] : std::exchange(doubts_, {})) {
    if (!unfound) {
      deferDoubt(parent_, doubt, step_);
    } else if (unfound->names.contains(name)) {
      failListedEntry(walk_, parent_, doubt.entry, unfound->outcome, step_);
    } else {
      Facts facts = listedFacts(walk_.source, walk_.filter, parent_, doubt.entry);
      learnFromCapture(walk_.filter, parent_, doubt.outcome, facts);
      carryOut(facts, decideOn(facts, {}));
      if (doubt.entry.held && !doubt.entry.held->excluded) gone.push_back(doubt.entry);
    }
  }
  checkUnfound(walk_, parent_, gone, step_);
}

void EntryTaker::takeAsCaptured(const Entry& entry, EntryCapture& capture) {
  Facts facts = listedFacts(walk_.source, walk_.filter, parent_, entry);
  const Decision decision = decideOn(facts, {.capture = &capture});
  carryOut(facts, decision);
}

void EntryTaker::chase() {
  if (missed_.empty()) return;
  // Whatever time passes between a listing and its lookup lets the directory move again.
  directory_.setUrgent(true);
  const absl::Cleanup calm = [&] { directory_.setUrgent(false); };
  std::set<uint64_t> wanted = missed_;
  for (int chases = 0; chases < kChases && !wanted.empty(); ++chases) wanted = catchSome(wanted);
  for (const uint64_t number : wanted) noteUncaught(walk_, parent_.handle.id, number, step_);
}

// Lists the directory once more. Returns the numbers that it showed, and that again could not be opened.
std::set<uint64_t> EntryTaker::catchSome(const std::set<uint64_t>& wanted) {
  missed_.clear();
  size_t listed = 0;
  for (std::optional<uint64_t> cookie = 0; cookie && listed < kMostChasedEntries;) {
    DirectoryPage page;
    if (!directory_.list(*cookie, kChasePage, page).ok()) break;
    cookie = page.resume;
    listed += page.entries.size();
    std::vector<EntryCapture> captures;
    for (const DirectoryEntry& entry : page.entries) {
      const bool may_be_directory = entry.type == FileType::kDirectory || entry.type == FileType::kUnknown;
      if (may_be_directory && wanted.contains(entry.number)) captures.emplace_back().entry = &entry;
    }
    directory_.captureAll({.run_began = walk_.run_began}, captures);
    for (EntryCapture& each : captures) {
      takeAsCaptured({*each.entry, walk_.catalog.name({parent_.handle.id, each.entry->name})}, each);
    }
  }
  return missed_;
}

}  // namespace sheaf
