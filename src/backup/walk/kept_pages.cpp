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

// The furthest page comes first.
Bytes pageKey(Bytes prefix, uint64_t cookie) {
  Encoder(prefix).fixed64(~cookie);
  return prefix;
}

// kStaleCookie if the page's last entry has another place by now, as after a repair of the filesystem.
Outcome checkOrder(Directory& directory, const KeptPage& kept) {
  // Names with one hash may share a cookie.
  constexpr size_t kAskedEntries = 4;
  const std::vector<DirectoryEntry>& entries = kept.page.entries;
  const uint64_t cookie = entries.size() > 1 ? entries[entries.size() - 2].next_cookie : kept.cookie;
  DirectoryPage page;
  const Outcome outcome = directory.list(cookie, kAskedEntries, page);
  const auto is_last = [&](const DirectoryEntry& entry) { return encode(entry) == encode(entries.back()); };
  return outcome.ok() && std::ranges::none_of(page.entries, is_last) ? Outcome{Outcome::kStaleCookie} : outcome;
}

}  // namespace

void keepPagesFromNowOn(const ListTask& task, uint64_t cookie, Step& step) {
  if (cookie != 0 && mayTakeNights(task)) step.put(kKeptPagesTable, idKey(task.directory.handle.id), {});
}

Bytes checkKeptPages(Walk& walk, const ListTask& task, Directory& directory, Step& step) {
  if (!hasRows(walk.tables, kKeptPagesTable) || !mayTakeNights(task)) return {};
  if (directory.cookies().kind == Cookies::kStream || walk.source.info().trust.ids == Trust::Ids::kByPath) return {};
  const Handle& handle = task.directory.handle;
  const Bytes mark = idKey(handle.id);
  Cursor rows = walk.table(kKeptPagesTable).scan(prefixRange(mark));
  Capture now;
  if (!rows.row() || !walk.source.capture(handle, FileType::kDirectory, {.status_only = true}, now).ok()) return {};
  Bytes prefix = mark + encode(now.attributes.ctime) + encode(now.attributes.mtime);
  bool holds = now.settled && !now.by_path && now.stale_for == 0s;
  if (rows.row()->key == mark) rows.next();
  if (rows.row()) holds &= rows.row()->key.starts_with(prefix);
  if (rows.row() && holds) {
    const Outcome outcome = checkOrder(directory, decode<KeptPage>(rows.row()->value));
    if (isPostponed(outcome)) return {};
    holds = outcome.ok();
  }
  if (holds) return prefix;
  // Unless it is cut again, a directory that changes is not worth it.
  step.erase(kKeptPagesTable, mark);
  for (; rows.row(); rows.next(), yieldIfBusy()) step.erase(kKeptPagesTable, rows.row()->key);
  return {};
}

std::optional<KeptPage> findKeptPage(Walk& walk, const ListTask& task, uint64_t cookie) {
  if (task.kept_under.empty()) return std::nullopt;
  const std::optional<Bytes> row = walk.table(kKeptPagesTable).get(pageKey(task.kept_under, cookie));
  return row ? std::optional(decode<KeptPage>(*row)) : std::nullopt;
}

void keepPage(const ListTask& task, uint64_t cookie, const DirectoryPage& page, const Cookies& cookies, Step& step) {
  // The end is always asked for, since a listing can end early with no error.
  if (task.kept_under.empty() || !page.resume || page.entries.empty()) return;
  step.put(kKeptPagesTable, pageKey(task.kept_under, cookie), encode(KeptPage{cookie, page, cookies}));
}

}  // namespace sheaf
