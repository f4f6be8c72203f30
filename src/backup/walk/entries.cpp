#include "backup/walk/entries.h"

#include <absl/cleanup/cleanup.h>

#include "backup/walk/sightings.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr int kChases = 16;
constexpr size_t kChasePage = 256;
// In a larger directory the next pass finds it sooner.
constexpr size_t kMostChasedEntries = 65536;

}  // namespace

size_t EntryTaker::take(const Entry& entry, const Prefetched& prefetched) {
  Facts facts = listedFacts(walk_.source, walk_.filter, parent_, entry);
  for (;;) {
    const auto next = decide(parent_.policy, walk_.source.info().trust, facts);
    if (const Decision* decision = std::get_if<Decision>(&next)) {
      if (decision->chase && walk_.relists) missed_.insert(entry.listed.number);
      return write(walk_, parent_, facts, *decision, step_);
    }
    observe(std::get<Need>(next), walk_, directory_, parent_, prefetched, facts);
  }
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
    directory_.captureAll({}, captures);
    for (EntryCapture& each : captures) {
      take({*each.entry, walk_.catalog.name({parent_.handle.id, each.entry->name})}, {.capture = &each});
    }
  }
  return missed_;
}

}  // namespace sheaf
