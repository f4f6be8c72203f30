#include "browse/ordered_listing.h"

#include <ranges>
#include <span>

namespace sheaf {
namespace {

constexpr size_t kStretchEntries = 8192;
// The first stretch is short, so that the first lines come at once.
constexpr size_t kFirstStretchEntries = 2048;
// Of its paths, and likewise of its records.
constexpr size_t kStretchBytes = 4 * kMiB;
constexpr size_t kStretchDepth = 64;
constexpr size_t kFanOut = 32;

// A stretch may wait at every level of a deep tree, so they share what their paths have in common.
struct SharedPath {
  SharedPath(std::shared_ptr<SharedPath> above, Bytes rest) : above(std::move(above)), rest(std::move(rest)) {}
  // Without recursion.
  ~SharedPath() {
    while (above.use_count() == 1) above = std::shared_ptr(above->above);
  }

  Bytes whole() const {
    std::vector<ByteView> parts;
    for (const SharedPath* part = this; part != nullptr; part = part->above.get()) parts.emplace_back(part->rest);
    Bytes path;
    for (const ByteView part : std::views::reverse(parts)) path += part;
    return path;
  }

  std::shared_ptr<SharedPath> above;
  Bytes rest;
};

// Some names of one directory, with all below them.
struct Stretch {
  std::shared_ptr<SharedPath> path;
  KeyRange names;
};

// Walks a stretch until it has had its share, and leaves the rest as smaller stretches in between the entries.
struct StretchWalk {
  // Entries that follow each other, and the stretch that comes after them.
  struct Run {
    std::vector<ListedEntry> entries;
    std::optional<Stretch> rest;
  };

  SnapshotReader& snapshot;
  bool recursive = true;
  size_t share = 0;
  size_t entries = 0;
  size_t bytes = 0;
  std::vector<Run> runs = std::vector<Run>(1);

  void leave(Stretch stretch) {
    runs.back().rest = std::move(stretch);
    runs.emplace_back();
  }

  bool full() const { return entries >= share || bytes >= kStretchBytes; }

  // `above` is the whole of the stretch's path.
  void walk(Stretch stretch, const Bytes& above, size_t depth) {
    // What follows on the way up would have to wait as text, with its whole path at each level.
    if (depth == kStretchDepth) bytes = kStretchBytes;
    if (full()) return leave(std::move(stretch));
    std::vector<ListedName> page;
    const std::optional<KeyRange> rest = listPage(snapshot, stretch.names, share - entries, false, page);
    size_t next = 0;
    size_t subtrees = 0;
    size_t subtree_entries = 0;
    for (; next < page.size() && !full(); ++next) {
      const NameRow row = page[next].row;
      const Bytes path = joinPath(above, page[next].name);
      runs.back().entries.push_back({path, keyId(stretch.names.from), std::move(page[next])});
      const size_t before = entries++;
      bytes += path.size();
      if (!descends(row)) continue;
      walk({std::make_shared<SharedPath>(stretch.path, path.substr(above.size())), prefixRange(idKey(row.id))}, path,
           depth + 1);
      subtrees += full() ? 0 : 1;
      subtree_entries += full() ? 0 : entries - before;
    }
    leaveNames(stretch.path, {stretch.names.from, rest ? rest->from : stretch.names.to}, std::span(page).subspan(next),
               subtrees == 0 ? kStretchEntries : subtree_entries / subtrees);
    if (!rest) return;
    for (const KeyRange& names : snapshot.names().divide(*rest, kStretchEntries / 2, kFanOut, 0)) {
      leave({stretch.path, names});
    }
  }

  bool descends(const NameRow& row) const { return recursive && row.type == FileType::kDirectory; }

  // The last names of `page`, in stretches of about a share, since neighbours are in the same blocks.
  void leaveNames(const std::shared_ptr<SharedPath>& path, const KeyRange& page, std::span<const ListedName> names,
                  size_t subtree_entries) {
    const auto keyAt = [&](size_t i) { return i < names.size() ? nameKey(keyId(page.from), names[i].name) : page.to; };
    for (size_t from = 0, to = 0; from < names.size(); from = to) {
      for (size_t guess = 0; to < names.size() && guess < kStretchEntries / 2; ++to) {
        guess += descends(names[to].row) ? subtree_entries : 1;
      }
      leave({path, {keyAt(from), keyAt(to)}});
    }
  }

  // For all directories at once: a cursor for each of them would cost more than all else.
  bool addRecords() {
    std::vector<ListedName*> names;
    for (Run& run : runs) {
      for (ListedEntry& entry : run.entries) names.push_back(&entry.listed);
    }
    return joinRecords(snapshot, std::move(names), kStretchBytes);
  }
};

Part stretchWork(Stretch stretch, size_t first_share, WalkOptions options, const Render& render) {
  const size_t held_bytes = stretch.path->rest.size();
  auto work = [stretch = std::move(stretch), first_share, options, &render](Readers& readers) {
    // A share of one always fits.
    for (size_t share = first_share;; share = (share + 3) / 4) {
      StretchWalk walk{readers.snapshot, options.recursive, share};
      walk.walk(stretch, stretch.path->whole(), 0);
      if (options.records && !walk.addRecords()) continue;
      std::vector<Part> parts;
      for (StretchWalk::Run& run : walk.runs) {
        if (!run.entries.empty()) render(readers, std::move(run.entries), parts);
        if (run.rest) parts.push_back(stretchWork(std::move(*run.rest), kStretchEntries, options, render));
      }
      return parts;
    }
  };
  return {.work = std::move(work), .held_bytes = held_bytes};
}

}  // namespace

Part listingWork(ObjectId directory, const Bytes& path, WalkOptions options, const Render& render) {
  return stretchWork({std::make_shared<SharedPath>(nullptr, path), prefixRange(idKey(directory))}, kFirstStretchEntries,
                     options, render);
}

void listInOrder(const Origin& origin, Readers& readers, ObjectId directory, const Bytes& path, WalkOptions options,
                 const EntryFormat& format, const Write& write) {
  const Render render = [&](Readers& /*readers*/, const std::vector<ListedEntry>& entries, std::vector<Part>& out) {
    Bytes& text = out.emplace_back().text;
    SnapshotEntry entry;
    for (const ListedEntry& each : entries) {
      entry.place.parent = each.parent;
      fillEntry(each.listed, options, entry);
      format(each.path, entry, text);
    }
  };
  writeInOrder(origin, readers, {listingWork(directory, path, options, render)}, write);
}

}  // namespace sheaf
