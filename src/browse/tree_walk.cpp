#include "browse/tree_walk.h"

#include <algorithm>

#include "base/error.h"

namespace sheaf {
namespace {

// The ids of a large directory are in no order, so each page may cost a pass over all of their
// records. Pages start small, for the first lines to come at once, and then grow.
constexpr size_t kFirstPageNames = 256;
constexpr size_t kPageGrowth = 16;
constexpr size_t kNamesHeld = size_t{1} << 20;  // by the pages of all open directories together
constexpr size_t kPageBytes = 64 * kMiB;

KeyRange sortById(std::vector<ListedName*>& names) {
  std::ranges::sort(names, {}, [](const ListedName* listed) { return listed->row.id; });
  return {idKey(names.front()->row.id), prefixRange(idKey(names.back()->row.id)).to};
}

// Without `all`, only the names of files that a note mentions, since no other can be missing.
std::vector<ListedName*> needingRecords(SnapshotReader& snapshot, bool all, std::vector<ListedName>& page) {
  if (page.empty() || (!all && snapshot.snapshot().tables.at(kNotesTable).empty())) return {};
  std::vector<ListedName*> names;
  names.reserve(page.size());
  for (ListedName& listed : page) names.push_back(&listed);
  if (all) return names;
  Cursor notes = snapshot.notes().scan(sortById(names));
  std::erase_if(names, [&](const ListedName* listed) {
    notes.seek(idKey(listed->row.id));
    return notes.row() == nullptr || keyId(notes.row()->key) != listed->row.id;
  });
  return names;
}

struct OpenDirectory {
  ObjectId id;
  size_t path_size = 0;
  std::optional<KeyRange> resume = prefixRange(idKey(id));
  size_t page_names = kFirstPageNames;
  std::vector<ListedName> page;
  size_t next = 0;
};

}  // namespace

bool joinRecords(SnapshotReader& snapshot, std::vector<ListedName*> names, size_t most_bytes) {
  if (names.empty()) return true;
  size_t bytes = 0;
  Cursor objects = snapshot.objects().scan(sortById(names));
  for (ListedName* listed : names) {
    const std::optional<ByteView> record = seekEncodedRecord(objects, listed->row.id);
    if (!record) fail(Fault::kDamaged, "the catalog has no record of object {}", formatId(listed->row.id));
    listed->record = *record;
    bytes += record->size();
    if (bytes > most_bytes && names.size() > 1) return false;
  }
  return true;
}

std::optional<KeyRange> listPage(SnapshotReader& snapshot, const KeyRange& range, size_t most, bool records,
                                 std::vector<ListedName>& page) {
  page.clear();
  std::optional<KeyRange> resume;
  size_t bytes = 0;
  Cursor cursor = snapshot.names().scan(range);
  for (; cursor.row() != nullptr; cursor.next()) {
    const ByteView name = cursor.row()->key.substr(kIdBytes);
    if (page.size() == most || bytes > kPageBytes) {
      resume = {Bytes(cursor.row()->key), range.to};
      break;
    }
    const NameRow row = decodeName(cursor.row()->value);
    if (!row.excluded) page.push_back({Bytes(name), row});
    bytes += name.size();
  }
  while (!joinRecords(snapshot, needingRecords(snapshot, records, page), kPageBytes)) {
    resume = {nameKey(keyId(range.from), page[page.size() / 2].name), range.to};
    page.resize(page.size() / 2);
    for (ListedName& listed : page) Bytes().swap(listed.record);
  }
  if (!snapshot.snapshot().tables.at(kNotesTable).empty()) {
    std::erase_if(page, [](const ListedName& listed) {
      return !listed.record.empty() && decodeRecord(listed.record).data == ObjectRecord::kMissing;
    });
  }
  return resume;
}

void fillEntry(const ListedName& listed, WalkOptions options, SnapshotEntry& entry) {
  entry.place.name = listed.name;
  entry.id = listed.row.id;
  if (options.records) {
    entry.record = decodeRecord(listed.record);
  } else {
    entry.record.attributes.type = listed.row.type;
  }
}

void walkTree(SnapshotReader& snapshot, ObjectId directory, Bytes path, WalkOptions options,
              const std::function<bool(const Bytes&, const SnapshotEntry&)>& visit) {
  std::vector<OpenDirectory> open{{directory, path.size()}};
  size_t held = 0;
  SnapshotEntry entry;
  while (!open.empty()) {
    OpenDirectory& top = open.back();
    if (top.next == top.page.size()) {
      held -= top.page.size();
      if (!top.resume) {
        open.pop_back();
        continue;
      }
      const size_t room = std::max(kFirstPageNames, kNamesHeld - std::min(held, kNamesHeld));
      top.resume = listPage(snapshot, *top.resume, std::min(top.page_names, room), options.records, top.page);
      if (options.records) top.page_names = std::min(top.page_names * kPageGrowth, kNamesHeld);
      top.next = 0;
      held += top.page.size();
      continue;
    }
    const ListedName& listed = top.page[top.next++];
    entry.place.parent = top.id;
    fillEntry(listed, options, entry);
    path.resize(top.path_size);
    if (!path.empty()) path.push_back('/');
    path.append(listed.name);
    if (!visit(path, entry)) return;
    if (options.recursive && entry.isDirectory()) open.push_back({entry.id, path.size()});
  }
}

}  // namespace sheaf
