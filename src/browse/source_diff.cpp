#include "browse/source_diff.h"

#include <xxhash.h>

#include <algorithm>
#include <system_error>

#include "base/fiber.h"
#include "base/retry.h"
#include "browse/file_reader.h"
#include "browse/skipped.h"
#include "browse/tree_walk.h"
#include "engine/merge.h"
#include "engine/partition.h"
#include "repository/contents.h"

namespace sheaf {
namespace {

constexpr TableId kFound = kFirstScratchTable;
// The names of files with several. Each has two rows, by its id on one side and then its id on the other.
constexpr TableId kLinked = kFound + 1;
constexpr size_t kSideAndIdBytes = 1 + kIdBytes;
constexpr size_t kFoundDepth = 32;
constexpr uint32_t kWidth = 64;
constexpr uint32_t kBytesWeight = kWidth / 8;
constexpr size_t kPageNames = 4096;
constexpr size_t kLeastPageNames = 4;
constexpr size_t kFanOut = 32;
// A directory that can be listed only in one go is listed by one task, however long that takes.
constexpr size_t kPagesPerTask = 16;

enum class TaskKind : uint8_t {
  kRoot,
  kSaved,  // the snapshot's names in `range`: are they still there, and the same?
  kLive,   // the live names from cookie `position` on: are they new?
  kBytes,  // a file, from offset `position` on
  kLinks,  // LinksTask
};

// One path, in the snapshot or the live tree or both.
struct Pair {
  Bytes path;
  ObjectId saved;
  std::optional<Handle> live;
  KeyRange range;
  uint64_t position = 0;
  uint64_t version = 0;  // of the live file
};

struct LinksTask {
  KeyRange range;
  Bytes first;  // the first key of the group that the range starts in, if it starts inside one
};

Partitioning linksPartitioning() {
  return {
      .kind = TaskKind::kLinks, .rows = kPageNames, .group_bytes = kSideAndIdBytes, .state = [](const KeyRange& part) {
        return encode(LinksTask{part});
      }};
}

// A table's indexes are held in memory, and have whole keys. Longer paths come in no order among themselves.
Bytes keyOf(const Bytes& path) {
  constexpr size_t kLongestInOrder = 4 * kKiB;
  if (path.size() <= kLongestInOrder) return path;
  const XXH128_hash_t hash = XXH3_128bits(path.data(), path.size());
  return path.substr(0, kLongestInOrder) + idKey({hash.high64, hash.low64});
}

bool isChange(const Difference& difference) {
  return difference.kind == Difference::kModified || difference.kind == Difference::kAttributes;
}

class SourceDiffWorker final : public Worker {
 public:
  SourceDiffWorker(SnapshotReader& snapshot, ContentReader& contents, Source& source, bool read_data,
                   std::vector<Bytes> tags, SegmentCache& scratch, Table linked)
      : snapshot_(snapshot),
        contents_(contents),
        source_(source),
        read_data_(read_data),
        tags_(std::move(tags)),
        linked_(scratch, std::move(linked)) {}

  size_t width() const override { return kWidth; }
  Throttle* throttle() override { return &source_.throttle(); }

  void run(const Task& task, Step& step) override {
    const auto kind = static_cast<TaskKind>(task.kind);
    if (kind == TaskKind::kLinks) return compareLinks(decode<LinksTask>(task.state), step);
    Pair pair = decode<Pair>(task.state);
    if (kind == TaskKind::kRoot) return compareRoots(pair, step);
    if (kind == TaskKind::kBytes) return compareBytes(std::move(pair), step);
    std::unique_ptr<Directory> directory;
    if (pair.live && !check(source_.openDirectory(*pair.live, directory), pair.path, step)) return;
    if (kind == TaskKind::kLive) return findAdded(std::move(pair), *directory, step);
    compareNames(pair, directory.get(), step);
  }

 private:
  static void spawnDirectory(Pair pair, Step& step) {
    pair.range = prefixRange(idKey(pair.saved));
    if (pair.live) step.spawn(makeTask(TaskKind::kLive, pair));
    if (pair.saved) step.spawn(makeTask(TaskKind::kSaved, pair));
  }

  // Each name may become two tasks, which hold its path, and often again in their handles.
  static size_t namesAtOnce(const Pair& pair) {
    return std::clamp<size_t>(kMiB / (pair.path.size() + 1), kLeastPageNames, kPageNames);
  }

  size_t lanes() const { return std::max<size_t>(1, source_.info().width / 8); }

  static void report(const Difference& difference, Step& step) {
    Bytes key = keyOf(difference.path);
    // One line for a file whose attributes and contents both differ: the greater value wins.
    key.append(
        {'\0', static_cast<char>(isChange(difference) ? Difference::kKinds : Difference::kKinds - difference.kind)});
    step.put(kFound, key, encode(std::pair(difference.kind == Difference::kModified, difference)));
  }

  static bool check(Outcome outcome, const Bytes& path, Step& step) {
    if (outcome.ok()) return true;
    const std::string cause = outcome.code == Outcome::kFailed ? std::generic_category().message(outcome.error)
                                                               : "it changed or went away while it was compared";
    report({Difference::kUnreadable, FileType::kUnknown, path, {}, {cause}}, step);
    return false;
  }

  // Reports a name that only one side has, and then all below it.
  static void reportAlone(const Pair& pair, FileType type, Step& step) {
    report({pair.live ? Difference::kAdded : Difference::kRemoved, type, pair.path}, step);
    if (type == FileType::kDirectory) spawnDirectory(pair, step);
  }

  void compareRoots(const Pair& pair, Step& step) {
    Capture live;
    if (!check(source_.capture(*pair.live, FileType::kDirectory, {}, live), pair.path, step)) return;
    compareObjects(pair, snapshot_.requireRecord(pair.saved), live, true, step);
  }

  void compareNames(const Pair& pair, Directory* directory, Step& step) {
    const auto state = [&](const KeyRange& range) { return encode(Pair{pair.path, pair.saved, pair.live, range}); };
    const Partitioning how{TaskKind::kSaved, kPageNames / 2, 0, kBytesWeight, kFanOut, Partitioning::kRows, state};
    if (spawnPartitions(snapshot_.names(), pair.range, how, step)) return;
    std::vector<ListedName> page;
    if (const auto rest = listPage(snapshot_, pair.range, namesAtOnce(pair), true, page)) {
      step.spawn({how.kind.value, kBytesWeight, state(*rest)});
    }
    parallelFor(page.size(), lanes(), [&](size_t i) { compareName(pair, directory, page[i], step); });
  }

  void compareName(const Pair& parent, Directory* directory, const ListedName& saved, Step& step) {
    Pair pair{joinPath(parent.path, saved.name), saved.row.id};
    step.count(saved.row.type == FileType::kDirectory ? "directories" : "files");
    Capture live;
    const Outcome outcome =
        directory != nullptr ? directory->capture({saved.name}, {}, live) : Outcome{Outcome::kAbsent};
    if (outcome.gone()) return reportAlone(pair, saved.row.type, step);
    if (outcome.code == Outcome::kMountPoint) {
      const std::optional<SkippedName> note = firstNoteOn(snapshot_, pair.saved, {});
      if (note && note->note.reason == Note::kMountPoint) return;
      return report({Difference::kUnreadable, saved.row.type, pair.path, {}, {"another filesystem is mounted there"}},
                    step);
    }
    if (outcome.code != Outcome::kBusy && outcome.code != Outcome::kOffline && !check(outcome, pair.path, step)) return;
    if (live.attributes.type != saved.row.type) {
      reportAlone(pair, saved.row.type, step);
      return reportAlone({pair.path, {}, live.handle}, live.attributes.type, step);
    }
    pair.live = live.handle;
    pair.version = live.version;
    const ObjectRecord record = decodeRecord(saved.record);
    if (saved.row.type != FileType::kDirectory && std::max(record.attributes.links, live.attributes.links) > 1 &&
        source_.info().trust.ids != Trust::Ids::kByPath) {
      // A path can be very long, and a place cannot.
      const Bytes place = nameKey(parent.saved, saved.name);
      step.put(kLinked, "s" + idKey(pair.saved) + idKey(live.handle.id) + place, encode(saved.row.type));
      step.put(kLinked, "l" + idKey(live.handle.id) + idKey(pair.saved) + place, encode(saved.row.type));
    }
    compareObjects(pair, record, live, outcome.ok(), step);
  }

  void compareObjects(const Pair& pair, const ObjectRecord& record, const Capture& live, bool readable, Step& step) {
    const bool one_object = pair.saved == live.handle.id;
    const Likeness likeness = compareUnread(record, live.attributes, live.version, one_object);
    if (auto difference = compareAttributes(record.attributes, live.attributes, likeness != Likeness::kDifferent)) {
      difference->path = pair.path;
      report(*difference, step);
    }
    if (live.attributes.type == FileType::kDirectory) return spawnDirectory(pair, step);
    if (likeness == Likeness::kDifferent || live.attributes.size == 0) return;
    // In a copy every file is another object, and only --read-data reads them all.
    const bool is_source = source_.info().root.id == snapshot_.root();
    if (readable && (read_data_ || (likeness == Likeness::kUnknown && (one_object || is_source)))) {
      step.spawn(makeTask(TaskKind::kBytes, pair, live.attributes.size > kMiB ? kBytesWeight : 1));
    } else if (read_data_ || likeness == Likeness::kUnknown) {
      step.count(kUnreadCounter);
    }
  }

  // Names that are one file on one side must be one file on the other.
  void compareLinks(LinksTask task, Step& step) {
    if (task.first.empty() && spawnPartitions(linked_, task.range, linksPartitioning(), step)) return;
    size_t rows = 0;
    for (Cursor cursor = linked_.scan(task.range); cursor.row() != nullptr; cursor.next()) {
      const ByteView key = cursor.row()->key;
      if (++rows > 4 * kPageNames) {
        return step.spawn(makeTask(TaskKind::kLinks, LinksTask{{Bytes(key), task.range.to}, task.first}));
      }
      if (!task.first.starts_with(key.substr(0, kSideAndIdBytes))) task.first = key;
      if (!task.first.starts_with(key.substr(0, kSideAndIdBytes + kIdBytes))) {
        const Place place = parseNameKey(key.substr(kSideAndIdBytes + kIdBytes));
        const Bytes path = joinPath(snapshot_.pathOf(place.parent), place.name);
        const Difference link{Difference::kAttributes, decode<FileType>(cursor.row()->value), path, {}, {"link"}};
        // A row of this stage would replace the one that the path may have already.
        step.put(kFound, keyOf(link.path) + Bytes{'\0', Difference::kKinds + 1}, encode(std::pair(false, link)));
      }
    }
  }

  void findAdded(Pair pair, Directory& directory, Step& step) {
    const size_t names = namesAtOnce(pair);
    const bool has_lost_tag = pair.saved && hasLostTag(pair.saved, directory);
    size_t added_names = 0;
    for (size_t pages = 0;
         (pages < kPagesPerTask && added_names < names) || directory.cookies().kind == Cookies::kStream; ++pages) {
      DirectoryPage page;
      if (!check(directory.list(pair.position, names, page), pair.path, step)) return;
      std::ranges::sort(page.entries, {}, &DirectoryEntry::name);
      if (pair.saved) dropSaved(pair.saved, has_lost_tag, page.entries);
      added_names += page.entries.size();
      parallelFor(page.entries.size(), lanes(), [&](size_t i) {
        Pair added{joinPath(pair.path, page.entries[i].name), {}, Handle{}};
        FileType type = FileType::kUnknown;
        const Outcome outcome = directory.lookUp(page.entries[i].name, *added.live, type);
        if (outcome.gone() || outcome.code == Outcome::kMountPoint) return;
        if (check(outcome, added.path, step)) reportAlone(added, type, step);
      });
      if (!page.resume) return;
      pair.position = *page.resume;
    }
    step.spawn(makeTask(TaskKind::kLive, pair));
  }

  bool hasLostTag(ObjectId saved, Directory& live) {
    bool had_one = false;
    for (const Bytes& name : tags_) {
      if (!snapshot_.lookUp(saved, name)) continue;
      had_one = true;
      Handle handle;
      FileType type = FileType::kUnknown;
      if (!live.lookUp(name, handle, type).gone()) return false;
    }
    return had_one;
  }

  // A name that is still excluded is not new. That of a file which was never read is.
  void dropSaved(ObjectId directory, bool has_lost_tag, std::vector<DirectoryEntry>& entries) {
    const bool any_skipped = !snapshot_.snapshot().tables.at(kNotesTable).empty();
    Cursor names = snapshot_.names().scan(prefixRange(idKey(directory)));
    std::erase_if(entries, [&](const DirectoryEntry& entry) {
      const Bytes key = nameKey(directory, entry.name);
      names.seek(key);
      if (names.row() == nullptr || names.row()->key != key) return false;
      const NameRow row = decodeName(names.row()->value);
      const bool has_types = row.type != FileType::kUnknown && entry.type != FileType::kUnknown;
      if (row.excluded) return !has_lost_tag && (!has_types || row.type == entry.type);
      return !any_skipped || !isNoted(row.id) || snapshot_.requireRecord(row.id).data != ObjectRecord::kMissing;
    });
  }

  bool isNoted(ObjectId id) { return snapshot_.notes().scan(prefixRange(idKey(id))).row() != nullptr; }

  void compareBytes(Pair pair, Step& step) {
    const ObjectRecord record = snapshot_.requireRecord(pair.saved);
    const uint64_t size = record.attributes.size;
    const Span range{pair.position, std::min(kChunkBytes, size - pair.position)};
    Contents contents;
    uint64_t next_data = 0;
    if (!check(source_.read(*pair.live, pair.version, range, contents, next_data), pair.path, step)) return;
    step.count("bytes_read", contents.bytes.size());
    Bytes live(range.size, '\0');
    overlay(contents, range.offset, live);
    Bytes saved;
    if (!tolerate(Fault::kDamaged, [&] { saved = readRange(snapshot_, contents_, pair.saved, record, range); }))
      return report({Difference::kUnreadable, FileType::kRegular, pair.path, {}, {"its saved copy is damaged"}}, step);
    if (live != saved) return report({Difference::kModified, FileType::kRegular, pair.path}, step);
    pair.position += range.size;
    pair.position =
        std::max(pair.position, std::min(next_data, nextData(snapshot_, pair.saved, record, pair.position)));
    if (pair.position < size) step.spawn(makeTask(TaskKind::kBytes, pair, kBytesWeight));
  }

  SnapshotReader& snapshot_;
  ContentReader& contents_;
  Source& source_;
  bool read_data_;
  std::vector<Bytes> tags_;
  TableReader linked_;
};

class SourceDiffProgram final : public Program {
 public:
  SourceDiffProgram(Repository& repository, const SourceDiffParameters& parameters, std::unique_ptr<Source> source,
                    SegmentCache& scratch, DamageListener on_damage)
      : scratch_(scratch),
        catalog_(repository.store(), repository.sealer()),
        contents_(repository.store(), repository.sealer()),
        snapshot_(catalog_, repository.load(parameters.snapshot)),
        source_(std::move(source)),
        read_data_(parameters.read_data),
        tags_(parameters.tags) {
    contents_.on_damage = std::move(on_damage);
  }

  // What it had found would be out of date.
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {Resumption::kReplace}; }

  void advance(Stage& stage) override {
    if (stage.state.empty()) {
      stage.name = stage.state = "comparing";
      stage.tasks = {makeTask(TaskKind::kRoot, Pair{{}, snapshot_.root(), source_->info().root})};
      return;
    }
    stage.name = "sorting";
    if (stage.state == "comparing") {
      if (planMerge(stage, kLinked, kFoundDepth)) return;
      stage.name = stage.state = "links";
      return planPartitions(scratch_, tableOf(stage.tables, kLinked), linksPartitioning(), stage.tasks);
    }
    if (planMerge(stage, kFound, kFoundDepth)) return;
    stage.state = encode(stage.tables[kFound]);
    stage.last = true;
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    return std::make_unique<SourceDiffWorker>(snapshot_, contents_, *source_, read_data_, tags_, scratch_,
                                              tableOf(stage.tables, kLinked));
  }

 private:
  SegmentCache& scratch_;
  SegmentCache catalog_;
  ContentReader contents_;
  SnapshotReader snapshot_;
  std::unique_ptr<Source> source_;
  bool read_data_;
  std::vector<Bytes> tags_;
};

}  // namespace

std::unique_ptr<Program> makeSourceDiffProgram(Repository& repository, const SourceDiffParameters& parameters,
                                               std::unique_ptr<Source> source, SegmentCache& scratch,
                                               DamageListener on_damage) {
  return std::make_unique<SourceDiffProgram>(repository, parameters, std::move(source), scratch, std::move(on_damage));
}

void forEachDifference(SegmentCache& cache, ByteView result, const std::function<void(const Difference&)>& visit) {
  TableReader found(cache, decode<Table>(result));
  std::optional<Difference> held;
  for (Cursor cursor = found.scan({}); cursor.row() != nullptr; cursor.next()) {
    Difference next = decode<std::pair<bool, Difference>>(cursor.row()->value).second;
    // Only the row about its links follows a path's change.
    if (held && isChange(*held) && held->path == next.path) {
      std::ranges::move(next.detail, std::back_inserter(held->detail));
      continue;
    }
    if (held) visit(*held);
    held = std::move(next);
  }
  if (held) visit(*held);
}

}  // namespace sheaf
