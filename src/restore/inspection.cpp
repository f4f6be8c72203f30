// Whoever gives the verdict has looked at every name. Checkpoints save the copying, but they do not vouch for a target
// that others may have changed since.

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "browse/difference.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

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
  if (match == Match::kTorn || match == Match::kDifferent) return {"contents"};
  return {};
}

// For one fiber.
class Inspector {
 public:
  Inspector(Context& context, Step& step) : context_(context), step_(step) {}

  void inspect(const Place& place, const PlacedName& placed) {
    std::optional<RestoreRemark> finding;
    if (const auto trouble = catchTrouble(place, [&] { finding = examine(place, placed); })) finding = trouble;
    if (finding && !isRemarkedAsLacking(context_.table(kRemarks), place)) remark(step_, *finding);
  }

 private:
  std::optional<RestoreRemark> examine(const Place& place, const PlacedName& placed) try {
    if (isAsItWas(place, placed)) return std::nullopt;
    const std::unique_ptr<TargetObject> object = find(place, placed);
    if (!object) return RestoreRemark{RestoreRemark::kFailed, place, "it has been moved or removed since"};
    const std::vector<std::string> changes = changesIn(context_, *object, placed, step_);
    if (changes.empty()) return std::nullopt;
    return changedSince(place, listOf(changes));
  } catch (const TargetError& failure) {
    // An inspection that is repeated finds the directories closed that their owner may not enter.
    if (failure.error != EACCES) throw;
    return std::nullopt;
  }

  static const Bytes& nameOf(const Place& place, const PlacedName& placed) {
    return placed.other_name.empty() ? place.name : placed.other_name;
  }

  // Nearly every file is, which one call shows.
  bool isAsItWas(const Place& place, const PlacedName& placed) {
    if (placed.kind != PlacedName::kFile || !enter(placed.directory)) return false;
    const std::optional<Attributes> status = directory_->statusOf(nameOf(place, placed));
    return status && Sighting::of(*status) == placed.seen;
  }

  std::unique_ptr<TargetObject> find(const Place& place, const PlacedName& placed) {
    if (!placed.directory.id) return context_.target.open(context_.target.root(), FileType::kDirectory);
    return enter(placed.directory) ? directory_->lookUp(nameOf(place, placed)) : nullptr;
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
  const size_t lanes = std::min(context.callsAtOnce(), rows.size());
  parallelFor(lanes, context.callsAtOnce(), [&](size_t lane) {
    Inspector inspector(context, step);
    for (size_t i = rows.size() * lane / lanes; i < rows.size() * (lane + 1) / lanes; ++i) {
      inspector.inspect(parseNameKey(rows[i].key), decode<PlacedName>(rows[i].value));
    }
  });
}

}  // namespace sheaf::restoring
