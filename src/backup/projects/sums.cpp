#include "backup/projects/sums.h"

#include <xxhash.h>

#include <algorithm>

#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr size_t kSegmentBytesForAPosting = 256;

// Zero if it is no directory of that catalog.
ObjectId parentAsDirectory(const AuditedObject& object, ObjectId root) {
  if (!object.record || object.record->attributes.type != FileType::kDirectory) return {};
  if (object.id == root) return root;
  return object.parents.empty() ? ObjectId{} : object.parents[0];
}

// Leaves the ids of which the table has neither a row nor a deletion.
void lookUp(TableReader& table, std::vector<ObjectId>& ids, const std::function<void(ObjectId, const Row&)>& take) {
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  std::vector<Bytes> keys(ids.size());
  std::ranges::transform(ids, keys.begin(), idKey);
  Cursor rows = table.scanKeys(keys, Deletions::kShow);
  for (size_t i = 0; i < ids.size() && rows.row(); ++i, yieldIfBusy()) {
    rows.seek(keys[i]);
    if (rows.row() && rows.row()->key == keys[i]) take(std::exchange(ids[i], {}), *rows.row());
  }
  std::erase(ids, ObjectId{});
}

}  // namespace

Sums Sums::operator+(const Sums& more) const {
  return {files + more.files, directories + more.directories, bytes + more.bytes};
}

Sums Sums::operator-(const Sums& less) const {
  return {files - less.files, directories - less.directories, bytes - less.bytes};
}

Marks Marks::operator+(const Marks& more) const {
  return {pending + more.pending,     errors + more.errors,   kept + more.kept,   still_changing + more.still_changing,
          disturbed + more.disturbed, earlier + more.earlier, moved + more.moved, skipped + more.skipped};
}

Marks Marks::operator-(const Marks& less) const {
  return {pending - less.pending,     errors - less.errors,   kept - less.kept,   still_changing - less.still_changing,
          disturbed - less.disturbed, earlier - less.earlier, moved - less.moved, skipped - less.skipped};
}

// There is one for each directory, and few have marks.
void DirectorySums::encodeTo(Encoder& out) const {
  for (const uint64_t number : {parent.high, parent.low, sums.files, sums.directories, sums.bytes.low, sums.bytes.high})
    out.varint(number);
  if (marks != Marks{}) out.put(marks);
}

void DirectorySums::decodeFrom(Decoder& in) {
  for (uint64_t* number :
       {&parent.high, &parent.low, &sums.files, &sums.directories, &sums.bytes.low, &sums.bytes.high})
    *number = in.varint();
  if (!in.done()) in.get(marks);
}

void Posting::add(const Posting& more) {
  sums = sums + more.sums;
  marks = marks + more.marks;
  if (more.parent) parent = more.parent;
  awaited += more.awaited;
}

// It counts as the audit's totals do.
void Postings::addSide(const AuditedObject& object, bool is_new) {
  if (!object.record || object.record->data == ObjectRecord::kMissing) return;
  const bool directory = object.record->attributes.type == FileType::kDirectory;
  ByteSum bytes = ByteSum::of(object.record->attributes.size);
  const auto post = [&](ObjectId to, Sums sums) {
    sums.bytes = std::exchange(bytes, {});
    Sums& posted = postings_[to].sums;
    posted = is_new ? posted + sums : posted - sums;
  };
  if (object.id == root_) return post(root_, {});
  for (const ObjectId parent : object.parents) post(parent, {.files = directory ? 0U : 1U, .directories = directory});
}

void Postings::addChange(const AuditedObject& before, const AuditedObject& after) {
  addSide(before, /*is_new=*/false);
  addSide(after, /*is_new=*/true);
  const ObjectId parent = parentAsDirectory(after, root_);
  if (parent == parentAsDirectory(before, root_)) return;
  postings_[after.id].parent = parent;
  if (parent && parent != after.id) ++postings_[parent].awaited;
}

void Postings::write(ByteView task, Step& step) const {
  Bytes number;
  Encoder(number).fixed64(XXH3_64bits_withSeed(task.data(), task.size(), spills_));
  for (const auto& [id, posting] : postings_) {
    if (posting != Posting{}) step.put(kPostingsTable, idKey(id) + number, encode(posting));
  }
}

void Postings::spill(ByteView task, Step& step) {
  if (postings_.size() < tableShape().segment_bytes / kSegmentBytesForAPosting + 2) return;
  write(task, step);
  postings_.clear();
  ++spills_;
}

Table allSums(const Tables& tables) {
  Tables both{{kSumsTable, tableOf(tables, kSumsTable)}};
  addTables(both, {{kSumsTable, tableOf(tables, kNewSumsTable)}});
  return both[kSumsTable];
}

Climb::Climb(SegmentCache& cache, const Tables& tables, ObjectId root, KeyRange range)
    : postings_(cache, tableOf(tables, inputOf(kPostingsTable))),
      tops_(cache, tableOf(tables, kTopSumsTable)),
      tonights_(cache, tableOf(tables, inputOf(kNewSumsTable))),
      last_(cache, tableOf(tables, kSumsTable)),
      range_(std::move(range)),
      counts_anew_(countsAnew(tables)),
      onward_(root) {}

void Climb::post(ObjectId id, const Posting& posting) {
  if (!owns(id)) return onward_.add(id, posting);
  const auto [directory, is_new] = directories_.try_emplace(id);
  if (is_new) unloaded_.push_back(id);
  directory->second.posting.add(posting);
}

void Climb::loadLastRows(std::vector<ObjectId> ids) {
  lookUp(last_, ids, [this](ObjectId id, const Row& row) {
    if (!row.deleted) directories_.at(id).row.emplace(decode<DirectorySums>(row.value)).marks = {};
  });
}

std::vector<ObjectId> Climb::loadTonightsRows(std::vector<ObjectId> ids) {
  std::vector<ObjectId> unchanged;
  const auto take = [&](ObjectId id, const Row& row) {
    if (row.deleted) return;
    if (row.value.empty()) return unchanged.push_back(id);
    directories_.at(id).row = decode<DirectorySums>(row.value);
  };
  lookUp(tops_, ids, take);
  lookUp(tonights_, ids, take);
  ids.insert(ids.end(), unchanged.begin(), unchanged.end());
  return ids;
}

// All that the audit has posted is in the first stage's input, so the row still has the last snapshot's sums.
void Climb::place(ObjectId id, Directory& directory, Step& step) {
  const ObjectId parent = *directory.posting.parent;
  if (directory.row) {
    post(directory.row->parent, {.sums = Sums{} - directory.row->sums});
    if (parent) post(parent, {.sums = directory.row->sums});
  }
  if (!parent) {
    step.erase(kNewSumsTable, idKey(id));
    return directory.row.reset();
  }
  if (!directory.row) directory.row.emplace();
  directory.row->parent = parent;
  directory.placed = true;
}

// What is posted to a directory that is gone goes no further: its parent has lost all of it at once.
std::optional<ObjectId> Climb::parentOf(ObjectId id, const Directory& directory) const {
  return directory.row && directory.row->parent != id ? std::optional(directory.row->parent) : std::nullopt;
}

void Climb::finish(ObjectId id, Directory& directory, Step& step) {
  const bool reports = counts_anew_ && directory.placed;
  // The last task has all that is left, so nothing could come later.
  const bool is_last = range_.from.empty() && range_.to.empty();
  if (reports && directory.posting.awaited != 0 && !is_last) return onward_.add(id, directory.posting);
  Posting posting{directory.posting.sums, directory.posting.marks};
  directory.row->sums = directory.row->sums + posting.sums;
  directory.row->marks = directory.row->marks + posting.marks;
  if (directory.placed || posting != Posting{}) step.put(kNewSumsTable, idKey(id), encode(*directory.row));
  if (reports) --posting.awaited;
  if (const std::optional<ObjectId> parent = parentOf(id, directory)) post(*parent, posting);
}

// Each directory once, after all below it.
void Climb::passUp(Step& step) {
  std::vector<ObjectId> ready;
  for (const auto& [id, directory] : directories_) {
    if (directory.waits_for == 0) ready.push_back(id);
  }
  for (; !ready.empty(); yieldIfBusy()) {
    const ObjectId id = ready.back();
    ready.pop_back();
    Directory& directory = directories_.at(id);
    if (!directory.row) continue;
    finish(id, directory, step);
    const std::optional<ObjectId> parent = parentOf(id, directory);
    if (parent && owns(*parent) && --directories_.at(*parent).waits_for == 0) ready.push_back(*parent);
  }
}

void Climb::run(Step& step) {
  // A night's tasks are small, and share pages.
  for (Cursor rows = counts_anew_ ? postings_.scanWhole(range_, Deletions::kHide) : postings_.scan(range_); rows.row();
       rows.next(), yieldIfBusy())
    post(keyId(rows.row()->key), decode<Posting>(rows.row()->value));
  while (!unloaded_.empty()) {
    const std::vector<ObjectId> level = std::exchange(unloaded_, {});
    std::vector<ObjectId> known = level;
    if (counts_anew_)
      std::erase_if(known, [this](ObjectId id) { return directories_.at(id).posting.parent.has_value(); });
    loadLastRows(loadTonightsRows(std::move(known)));
    for (const ObjectId id : level) {
      Directory& directory = directories_.at(id);
      if (directory.posting.parent) place(id, directory, step);
      const std::optional<ObjectId> parent = parentOf(id, directory);
      if (!parent || !owns(*parent)) continue;
      post(*parent, {});
      ++directories_.at(*parent).waits_for;
    }
  }
  passUp(step);
  onward_.write(encode(range_), step);
}

std::vector<DirectorySums> Climb::sumsOf(const std::vector<WantedSums>& wanted) {
  for (const WantedSums& each : wanted) post(each.directory, {});
  std::vector<ObjectId> unchanged = loadTonightsRows(std::exchange(unloaded_, {}));
  std::ranges::sort(unchanged);
  for (const auto& [id, last] : wanted) {
    if (last && std::ranges::binary_search(unchanged, id)) directories_.at(id).row = DirectorySums{.sums = *last};
  }
  std::erase_if(unchanged, [this](ObjectId id) { return directories_.at(id).row.has_value(); });
  loadLastRows(std::move(unchanged));
  std::vector<DirectorySums> all;
  all.reserve(wanted.size());
  for (const WantedSums& each : wanted) all.push_back(directories_.at(each.directory).row.value_or(DirectorySums{}));
  return all;
}

}  // namespace sheaf
