#include "backup/walk/kept_pages.h"

#include <algorithm>

#include "backup/walk/sightings.h"

namespace sheaf {
namespace {

// A first walk takes its entries as they come, and a pass or a review that is cut is not taken up again.
bool mayTakeNights(const ListTask& task) {
  const Policy& policy = task.directory.policy;
  return policy.remove_missing && policy.replace_names && !policy.only_compare && task.part != ListTask::kStream;
}

}  // namespace

void keepPagesFromNowOn(const ListTask& task, uint64_t cookie, Step& step) {
  if (cookie != 0 && mayTakeNights(task)) step.put(kKeptPagesTable, idKey(task.directory.handle.id), {});
}

KeptPages::KeptPages(Walk& walk, const ListTask& task, Directory& directory, Step& step)
    : walk_(walk), directory_(directory), step_(step) {
  if (!hasRows(walk.tables, kKeptPagesTable) || !mayTakeNights(task)) return;
  if (directory.cookies().kind == Cookies::kStream || walk.source.info().trust.ids == Trust::Ids::kByPath) return;
  const Handle& handle = task.directory.handle;
  const Cursor rows = walk.table(kKeptPagesTable).scan(prefixRange(idKey(handle.id)));
  if (!rows.row()) return;
  Capture now;
  if (!walk.source.capture(handle, FileType::kDirectory, {.status_only = true}, now).ok()) return;
  prefix_ = idKey(handle.id) + encode(DirectoryStamp{now.attributes.ctime, now.attributes.mtime});
  if (task.part == ListTask::kWhole) dropOutdated(handle.id);
  if (!now.settled || now.by_path || now.stale_for > 0s) prefix_.clear();
  keeps_more_ = rows.row()->key.size() == kIdBytes;
}

void KeptPages::dropOutdated(ObjectId id) {
  const KeyRange all = prefixRange(idKey(id));
  for (const KeyRange& range : {KeyRange{all.from + '\0', prefix_}, KeyRange{prefixRange(prefix_).to, all.to}}) {
    for (Cursor rows = walk_.table(kKeptPagesTable).scan(range); rows.row(); rows.next(), yieldIfBusy()) {
      step_.erase(kKeptPagesTable, rows.row()->key);
      // Unless it is cut again, a directory that changes is not worth it.
      step_.erase(kKeptPagesTable, all.from);
    }
  }
}

Outcome KeptPages::list(uint64_t cookie, size_t most, DirectoryPage& page) {
  if (prefix_.empty()) return directory_.list(cookie, most, page);
  Bytes key = prefix_;
  Encoder(key).fixed64(cookie);
  if (const std::optional<Bytes> kept = walk_.table(kKeptPagesTable).get(key)) {
    page = decode<DirectoryPage>(*kept);
    unconfirmed_.push_back(std::move(key));
    if (const size_t count = page.entries.size(); count > 0) {
      last_ = page.entries.back();
      last_cookie_ = count > 1 ? page.entries[count - 2].next_cookie : cookie;
    }
    return {};
  }
  Outcome outcome = confirm();
  if (outcome.ok()) outcome = directory_.list(cookie, most, page);
  // The end is always asked for, since a listing can end early with no error.
  if (outcome.ok() && keeps_more_ && page.resume) step_.put(kKeptPagesTable, key, encode(page));
  return outcome;
}

Outcome KeptPages::confirm() {
  // Names with one hash may share a cookie.
  constexpr size_t kProbedEntries = 4;
  if (!last_) return {};
  DirectoryPage page;
  Outcome outcome = directory_.list(last_cookie_, kProbedEntries, page);
  const auto is_last = [&](const DirectoryEntry& entry) {
    return std::tie(entry.name, entry.id, entry.number, entry.next_cookie) ==
           std::tie(last_->name, last_->id, last_->number, last_->next_cookie);
  };
  if (outcome.ok() && std::ranges::none_of(page.entries, is_last)) outcome = {Outcome::kStaleCookie};
  if (outcome.code == Outcome::kStaleCookie) {
    for (const Bytes& key : unconfirmed_) step_.erase(kKeptPagesTable, key);
  }
  if (!outcome.ok()) return outcome;
  unconfirmed_.clear();
  last_.reset();
  return {};
}

}  // namespace sheaf
