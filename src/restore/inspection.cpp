// Whoever gives the verdict has looked at every name. Checkpoints save the copying, but they do not vouch for a target
// that others may have changed since.

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "browse/difference.h"
#include "restore/entering.h"
#include "restore/placement.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

constexpr size_t kLeastRun = 16;
constexpr Duration kLongestCapped = 250ms;

// What has changed in it since it was restored. Harmless things move a ctime too, so that only calls for a comparison.
std::vector<std::string> changesIn(Context& context, TargetObject& object, const PlacedName& placed, Step& step) {
  const Sighting seen = Sighting::of(object.status());
  const bool same_looks = seen.looks == placed.seen.looks;
  if (same_looks && placed.target_id && object.handle().id != placed.target_id)
    return {placed.kind == PlacedName::kDirectory ? "inode" : "link"};
  if (seen == placed.seen || (same_looks && placed.kind == PlacedName::kFurtherName)) return {};
  const ObjectRecord record = context.wanted(encodeRecord(context.snapshot.requireRecord(placed.id)));
  const Attributes& saved = record.attributes;
  if (same_looks && context.parameters.own_user != 0 && (saved.mode & S_IRUSR) == 0) return {};
  std::vector<std::string> changes = differingFields(saved, object.attributes());
  if (placed.kind == PlacedName::kDirectory) std::erase(changes, "mtime");
  if (same_looks)
    std::erase_if(changes, [&](const auto& each) { return std::ranges::count(placed.differences, each) > 0; });
  if (!changes.empty() || saved.size == 0) return changes;
  Span all{0, saved.size};
  const Match match = compareContents(context.saved(placed.id, record, step), object, all);
  if (match == Match::kSame) return {};
  return {match == Match::kUnreadable ? "contents, which cannot be read" : "contents"};
}

// An inspection that is repeated finds the directories closed that their owner may not enter.
bool liesInClosedDirectory(Context& context, ObjectId directory) {
  while (directory && (context.snapshot.requireRecord(directory).attributes.mode & S_IXUSR) != 0) {
    context.snapshot.forEachPlace(std::exchange(directory, {}), [&](const Place& place) {
      directory = place.parent;
      return false;
    });
  }
  return static_cast<bool>(directory);
}

struct Name {
  const Bytes& inTarget() const { return placed.other_name.empty() ? place.name : placed.other_name; }

  Place place;
  PlacedName placed;
};

// For one fiber.
class Inspector {
 public:
  Inspector(Context& context, Step& step) : context_(context), step_(step) {}

  // They are of one directory.
  void inspectAll(std::span<const Name> names) {
    const std::vector<FoundStatus> found = lookAtAll(names);
    for (size_t i = 0; i < names.size(); ++i) {
      const bool is_found = !found.empty() && names[i].placed.directory.id == names.front().placed.directory.id;
      inspect(names[i], is_found ? &found[i] : nullptr);
    }
  }

 private:
  // Empty if they must be looked up one by one. A listing gives up on a directory that has many more.
  std::vector<FoundStatus> lookAtAll(std::span<const Name> names) {
    constexpr size_t kFewNames = 3;
    std::vector<FoundStatus> found;
    std::vector<ByteView> spellings(names.size());
    std::ranges::transform(names, spellings.begin(), &Name::inTarget);
    const Handle& directory = names.front().placed.directory;
    std::ignore = catchTrouble({}, [&] {
      if (!directory.id || !enter(directory)) return;
      if (context_.target.habits().listing_saves_lookups && names.size() >= kFewNames)
        directory_->list([left = 2 * names.size()](ByteView) mutable { return --left > 0; });
      found = directory_->statusesOf(spellings);
    });
    return found;
  }

  void inspect(const Name& name, const FoundStatus* found) {
    const auto& [place, placed] = name;
    std::optional<RestoreRemark> finding;
    const auto look = [&] {
      int error = 0;
      try {
        if (!isAsItWas(name, found)) finding = examine(name);
        if (!finding) finding = examineLinks(name);
      } catch (const TargetError& failure) {
        error = failure.error;
      }
      if (error != EACCES || !liesInClosedDirectory(context_, place.parent)) requireSuccess(error);
    };
    if (const auto trouble = catchTrouble(place, look)) finding = trouble;
    if (finding && !isRemarkedAsLacking(context_.table(kRemarks), place)) remark(step_, *finding);
  }

  std::optional<RestoreRemark> examine(const Name& name) {
    const std::unique_ptr<TargetObject> object = find(name);
    if (!object) return RestoreRemark{RestoreRemark::kFailed, name.place, "it has been moved or removed since"};
    const std::vector<std::string> changes = changesIn(context_, *object, name.placed, step_);
    if (changes.empty()) return std::nullopt;
    return changedSince(name.place, listOf(changes));
  }

  // The stages before have linked and separated only the names that this wave restores.
  std::optional<RestoreRemark> examineLinks(const Name& name) {
    const auto& [place, placed] = name;
    if (!placed.has_links || !seesOnlySomeNames(context_.parameters) || name.inTarget() != place.name ||
        context_.table(kRemarks).get(remarkKey(RestoreRemark::kInexact, place)))
      return std::nullopt;
    const std::unique_ptr<TargetObject> file = find(name);
    std::optional<std::string> difference;
    if (file && catchTrouble({}, [&] { difference = differenceInLinks(context_, placed.id, *file); })) {
      const bool has_all = file->status().links == context_.snapshot.requireRecord(placed.id).attributes.links;
      if (!has_all) difference = kMayLackLinks;
    }
    return difference ? std::optional(RestoreRemark{RestoreRemark::kInexact, place, *difference}) : std::nullopt;
  }

  // Nearly every name is, which one call shows of a file.
  bool isAsItWas(const Name& name, const FoundStatus* found) {
    const PlacedName& placed = name.placed;
    if (found != nullptr)
      return Sighting::of(found->status) == placed.seen && (!placed.target_id || found->id == placed.target_id);
    if (placed.kind != PlacedName::kFile || !enter(placed.directory)) return false;
    const std::optional<Attributes> status = directory_->statusOf(name.inTarget());
    return status && Sighting::of(*status) == placed.seen;
  }

  std::unique_ptr<TargetObject> find(const Name& name) {
    const Handle& directory = name.placed.directory;
    if (!directory.id) return context_.target.open(context_.target.root(), FileType::kDirectory);
    return enter(directory) ? directory_->lookUp(name.inTarget()) : nullptr;
  }

  bool enter(const Handle& directory) {
    if (!directory_ || directory_->handle().id != directory.id)
      directory_ = context_.target.open(directory, FileType::kDirectory);
    return directory_ != nullptr;
  }

  Context& context_;
  Step& step_;
  std::unique_ptr<TargetObject> directory_;
};

void inspectRows(Context& context, std::span<const Batch::Entry> rows, Step& step) {
  // The names of a directory stay together, unless that would leave calls unused.
  const size_t longest_run = std::max(rows.size() / context.callsAtOnce(), kLeastRun);
  std::vector<std::span<const Batch::Entry>> runs;
  for (size_t i = 0; i < rows.size(); ++i) {
    const bool goes_on = i > 0 && keyId(rows[i].key) == keyId(rows[i - 1].key) && runs.back().size() < longest_run;
    if (!goes_on) runs.emplace_back(&rows[i], 0);
    runs.back() = {runs.back().data(), runs.back().size() + 1};
  }
  parallelFor(runs.size(), context.callsAtOnce(), [&](size_t i) {
    std::vector<Name> names;
    names.reserve(runs[i].size());
    for (const Batch::Entry& row : runs[i]) names.push_back({parseNameKey(row.key), decode<PlacedName>(row.value)});
    Inspector(context, step).inspectAll(names);
  });
}

}  // namespace

Sighting Sighting::of(const Attributes& status) {
  Bytes looks = encode(status.type) + encode(status.uid) + encode(status.gid);
  if (status.type != FileType::kSymlink) looks += encode(status.mode);
  if (status.type != FileType::kDirectory) looks += encode(status.mtime);
  if (status.type == FileType::kRegular) looks += encode(status.size);
  return {XXH3_64bits(looks.data(), looks.size()), status.ctime};
}

void notePlaced(Step& step, const Place& place, const PlacedName& placed) {
  step.put(kPlaced, nameKey(place.parent, place.name), encode(placed));
}

void inspectPlaced(Context& context, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> rows = takeBatch(context.table(kPlaced), TaskKind::kInspect, task, step);
  // Under a cap a whole batch may take longer than the time between two stops, and what has not ended is lost.
  const Instant until = now() + kLongestCapped;
  std::span<const Batch::Entry> left = rows;
  for (size_t most = context.target.throttle().caps(meterOfServer(0)) ? kLeastRun : rows.size(); !left.empty();
       most *= 2) {
    if (now() > until) return spawnRest(step, TaskKind::kInspect, {left.front().key, rows.back().key + '\0'});
    const size_t count = std::min(most, left.size());
    inspectRows(context, left.first(count), step);
    left = left.subspan(count);
  }
}

}  // namespace sheaf::restoring
