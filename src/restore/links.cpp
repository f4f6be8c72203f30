// The passes over names in id order: picking the name of each file that gets its contents, picking another where that
// one could not be restored, and linking the rest to it.

#include <algorithm>

#include "browse/difference.h"
#include "restore/entering.h"
#include "restore/placement.h"

namespace sheaf::restoring {
namespace {

// Each costs lookups in the catalog and in the target, within one task.
constexpr size_t kMostOtherNames = 16 * kBatchRows;

// A name that is likely to hold the file already.
struct Candidate {
  FileWork work;
  ObjectId holder;
  size_t differences = 0;
  uint32_t links = 0;
  bool veiled = false;  // an earlier attempt's copy, which nobody has seen
  bool handed_over = false;
};

// Throws TargetError.
std::optional<Candidate> lookAt(Context& context, FileWork work, const Attributes& saved) {
  if (work.directory.origin == Origin::kNew) return std::nullopt;
  const auto holder = openObject(context.target, work.directory.handle, FileType::kDirectory)->lookUp(work.name());
  if (!holder) return std::nullopt;
  const Attributes found = holder->attributes();
  const auto glance = [](const Attributes& a) { return std::tie(a.type, a.size, a.mtime.seconds); };
  if (glance(found) != glance(saved)) return std::nullopt;
  // Nothing can show that it has the saved bytes.
  if (work.mode == FileWork::kAdopt && isClosed(context, saved) && !context.parameters.record.isRecent(found)) {
    throw TargetError{EACCES};
  }
  const bool veiled = context.isVeiled(work.directory);
  return Candidate{std::move(work), holder->handle().id, differingFields(saved, found).size(), found.links, veiled};
}

// Returns whether it is worth looking for a better one.
bool keepBetter(std::optional<Candidate>& best, std::optional<Candidate> other) {
  const auto rank = [](const Candidate& each) { return std::tuple(each.differences, each.veiled, !each.handed_over); };
  if (other && (!best || rank(*other) < rank(*best))) best = std::move(other);
  return !best || best->differences > 0 || best->veiled;
}

// The directory of the target that stands where the snapshot has `path`.
std::optional<TargetDirectory> findInTarget(Context& context, const Bytes& path) {
  std::unique_ptr<TargetObject> directory = openObject(context.target, context.target.root(), FileType::kDirectory);
  const Bytes& top = context.parameters.wishes.top;
  if (!pathWithin(path, top)) return std::nullopt;
  for (const ByteView name : splitPath(ByteView(path).substr(top.size()))) {
    directory = directory->lookUp(name);
    if (!directory || directory->type() != FileType::kDirectory) return std::nullopt;
  }
  return TargetDirectory{directory->handle(), Origin::kForeign, /*stages_locally=*/true};
}

bool isHandedOver(const Context& context, ByteView path) {
  const RestoreWishes& wishes = context.parameters.wishes;
  return std::ranges::any_of(std::span(wishes.order).first(context.moment.wave),
                             [&](const Bytes& done) { return pathWithin(path, joinPath(wishes.top, done)); });
}

struct OtherNames {
  std::optional<Candidate> best;
  bool cut_short = false;
};

// Among the names of the file that are not in the group, as from an earlier restore of another path.
OtherNames searchOtherNames(Context& context, const FileWork& first, const RowGroup& group, const Attributes& saved) {
  OtherNames others;
  const auto damage = catchTrouble({}, [&] {
    std::vector<Place> places;
    context.snapshot.forEachPlace(first.id, [&](const Place& place) {
      const Bytes key = idKey(first.id) + nameKey(place.parent, place.name);
      if (std::ranges::binary_search(group.rows, key, {}, &Batch::Entry::key)) return true;
      others.cut_short = places.size() == kMostOtherNames;
      if (!others.cut_short) places.push_back(place);
      return !others.cut_short;
    });
    std::optional<TargetDirectory> directory;
    Bytes above;
    bool goes_on = true;
    for (size_t i = 0; i < places.size() && goes_on; ++i) {
      const auto trouble = catchTrouble({}, [&] {
        if (i == 0 || places[i].parent != places[i - 1].parent) {
          directory.reset();
          above = context.snapshot.pathOf(places[i].parent);
          directory = findInTarget(context, above);
          // Nothing outside the target is looked at.
          others.cut_short |= !pathWithin(above, context.parameters.wishes.top) && isInPlace(context.parameters);
        }
        if (!directory) return;
        FileWork work{first.id, places[i], *directory, first.record, /*linked=*/true, FileWork::kAdopt};
        std::optional<Candidate> found = lookAt(context, std::move(work), saved);
        if (found) found->handed_over = isHandedOver(context, joinPath(above, places[i].name));
        // The target may hold several copies, and only one that was handed over is sure to stay.
        goes_on = keepBetter(others.best, std::move(found)) || (context.moment.wave > 0 && !others.best->handed_over);
      });
      others.cut_short |= trouble.has_value();
    }
  });
  others.cut_short |= damage.has_value();
  return others;
}

// A name that holds the file already keeps it, so that a lost name comes back as a link to it.
FileWork pickName(Context& context, const RowGroup& group, const Bytes& encoded) {
  const ObjectRecord record = context.wanted(encoded);
  const Attributes& saved = record.attributes;
  const RestoreParameters& parameters = context.parameters;
  const bool several = group.rows.size() > 1 || group.goes_on;
  const std::optional<RestoreWishes::Renaming>& only_file = parameters.wishes.only_file;
  const bool in_old_tree = (several || saved.links > 1) && !parameters.wishes.top.empty() && isInPlace(parameters);
  const bool is_copy = only_file && (only_file->from != only_file->to || !isInPlace(parameters));
  // A kept version has the count of links that it had then.
  const bool omits_names = (parameters.selective || context.scope.mayOmitNames()) && !is_copy &&
                           (saved.links > group.rows.size() || record.old);
  const bool has_others = (omits_names || group.goes_on) &&
                          (parameters.root.origin != Origin::kNew || context.moment.wave > 0 || in_old_tree);
  FileWork first = workOf(context, group.rows.front(), encoded);
  first.linked = several;
  if (!several && !has_others) return first;
  std::optional<Candidate> best;
  for (const Batch::Entry& row : group.rows) {
    FileWork work = workOf(context, row, encoded);
    work.linked = several;
    bool goes_on = true;
    std::ignore = catchTrouble({}, [&] { goes_on = keepBetter(best, lookAt(context, std::move(work), saved)); });
    if (!goes_on) break;
  }
  const bool seems_whole = best && best->differences == 0 && best->links >= saved.links;
  if (!has_others || (seems_whole && context.moment.wave == 0)) return best ? best->work : first;
  const auto [other, cut_short] = searchOtherNames(context, first, group, saved);
  // Of two that are as good, the one that is not this restore's to replace must be the one that stays.
  const bool wins_ties =
      other && (other->handed_over || (best && best->veiled) || (other->differences == 0 && !seems_whole));
  const bool better = other && (!best || other->differences < best->differences + (wins_ties ? 1 : 0));
  if (better && (!best || other->holder != best->holder)) return other->work;
  FileWork picked = best ? best->work : first;
  picked.may_lack_links = cut_short && !other && omits_names && (!best || best->links < saved.links);
  return picked;
}

// A source whose objects are known by their paths cannot tell which names are one file.
bool wasSavedApart(Context& context, ObjectId id, const ObjectRecord& record) {
  const RunFacts& facts = context.manifest.facts;
  if (record.attributes.links < 2 || facts.release.empty() || facts.trust.ids != Trust::Ids::kByPath) return false;
  size_t names = 0;
  const auto count = [&] { context.snapshot.forEachPlace(id, [&](const Place&) { return ++names < 2; }); };
  return catchTrouble({}, count) || names == 1;
}

// Two walkers that overwrite one name each make a file, and the one that was committed may not be the last.
std::unique_ptr<TargetObject> openMadeFile(Context& context, const RestoredFile& made, const Attributes& saved) {
  const FileWork& work = made.work;
  const auto directory = openObject(context.target, work.directory.handle, FileType::kDirectory);
  // From there a late walker could replace the file by a copy, which would lack the new names.
  if (work.directory.stages_locally && work.mode != FileWork::kAdopt) {
    context.staging.removeLocal(Area::kFiles, *directory);
  }
  std::unique_ptr<TargetObject> file = directory->lookUp(work.name());
  const bool is_it =
      file && (file->handle().id == made.target_id || differingFields(saved, file->attributes()) == made.differences);
  requireSuccess(is_it ? 0 : ENOENT);
  return file;
}

// A walker may have died while the file had the project of a directory.
void mendProject(Context& context, TargetObject& file, const RestoredFile& made, const ObjectRecord& record) {
  const bool had_project = std::ranges::find(made.differences, "project") == made.differences.end();
  if (!had_project || !context.target.habits().has_borders || record.data == ObjectRecord::kNone) return;
  if (file.attributes().project == record.attributes.project) return;
  file.adjust({.project = record.attributes.project});
  file.close();
}

void linkGroup(Context& context, const RowGroup& group, Step& step) {
  const std::optional<Bytes> row = context.table(inputOf(kMade)).get(idKey(keyId(group.rows.front().key)));
  SHEAF_ASSERT(row.has_value());
  auto made = decode<RestoredFile>(*row);
  const ObjectRecord record = context.wanted(made.work.record);
  std::unique_ptr<TargetObject> file;
  bool untouched = false;
  OpenDirectory directory(context, Area::kLinks);
  for (const Batch::Entry& name : group.rows) {
    const FileWork work = workOf(context, name);
    attempt(context, step, work.place, [&] {
      if (!file) {
        file = openMadeFile(context, made, record.attributes);
        untouched = made.work.mode != FileWork::kAdopt && Sighting::of(file->status()) == made.seen;
      }
      directory.at(work.directory);
      // Likewise it could link this name to a copy.
      if (work.directory.stages_locally && context.parameters.overwrite != Overwrite::kNever) {
        context.staging.removeLocal(Area::kFiles, directory.object());
      }
      Placement(context, directory, work, record, step).link(*file, made.seen);
    });
  }
  // Another pass gives the contents to one of these names.
  if (!file) return step.count(kRemoved);
  attempt(context, step, made.work.place, [&] { mendProject(context, *file, made, record); });
  // The links have moved its ctime, which would make the inspection read it.
  if (untouched && !catchTrouble({}, [&] { made.seen.ctime = file->status().ctime; })) notePlaced(step, made);
}

// An earlier attempt may have picked this name for the contents. Its copy may be half written, and in sight it would
// count as somebody's. It goes by way of the area, so that a late walker cannot remove the link in its place.
void removeHiddenCopy(Context& context, OpenDirectory& directory, const FileWork& work, Step& step) {
  if (!context.isVeiled(work.directory) || work.directory.origin == Origin::kNew) return;
  attempt(context, step, work.place, [&] {
    if (!directory.at(work.directory).object().lookUp(work.name())) return;
    const Staging::Slot slot = directory.stage(work.name());
    const int error = directory.object().move(work.name(), slot.directory(), slot.name(), TargetObject::IfTaken::kFail);
    requireSuccess(error == ENOENT ? 0 : error);
    slot.discard();
  });
}

// That must not wait for the links: a walker that came late could replace the file once it had further names.
void substituteInGroup(Context& context, RowGroup& group, Step& step) {
  const ObjectId id = keyId(group.rows.front().key);
  group.continued = group.continued || context.table(kMade).get(idKey(id));
  JoinCursor objects(context.snapshot.objects(), id);
  OpenDirectory directory(context, Area::kFiles);
  for (const Batch::Entry& row : group.rows) {
    FileWork work = workOf(context, row);
    if (group.continued) {
      removeHiddenCopy(context, directory, work, step);
      continue;
    }
    step.erase(kLinks, row.key);
    const std::optional<Bytes> encoded = joinRecord(objects, id, work.place, step);
    if (!encoded) continue;
    work.record = *encoded;
    work.linked = true;
    const ObjectRecord record = context.wanted(*encoded);
    attempt(context, step, work.place, [&] {
      group.continued = Placement(context, directory.at(work.directory), work, record, step).restoreNow();
    });
  }
}

}  // namespace

std::optional<std::string> differenceInLinks(Context& context, ObjectId id, TargetObject& file) {
  const RestoreParameters& parameters = context.parameters;
  const uint32_t saved_links = context.snapshot.requireRecord(id).attributes.links;
  std::vector<Place> places;
  context.snapshot.forEachPlace(id, [&](const Place& place) {
    places.push_back(place);
    return places.size() <= kMostOtherNames;
  });
  // Those outside the source, or beyond the bound, are taken to be as they were.
  size_t explained = saved_links - std::min<size_t>(saved_links, places.size());
  bool has_unseen = false;
  for (const Place& place : places) {
    if (context.table(kPlaced).get(nameKey(place.parent, place.name))) {
      ++explained;
      continue;
    }
    const Bytes above = context.snapshot.pathOf(place.parent);
    if (!pathWithin(above, parameters.wishes.top)) {
      ++explained;
      has_unseen |= isInPlace(parameters);
      continue;
    }
    const std::optional<TargetDirectory> directory = findInTarget(context, above);
    const auto holder = directory ? openDirectory(context, *directory)->lookUp(place.name) : nullptr;
    if (!holder || holder->type() == FileType::kDirectory) continue;
    const bool comes_later =
        context.moment.wave < parameters.wishes.order.size() && !isHandedOver(context, joinPath(above, place.name));
    if (holder->handle().id == file.handle().id) {
      ++explained;
    } else if (!comes_later && !isRemarkedAsLacking(context.table(kRemarks), place)) {
      return fmt::format("link: it was one file with {}", joinPath(above, place.name));
    }
  }
  const uint32_t links = file.status().links;
  if (links > explained) return "link: it has a name that the snapshot does not give it";
  return has_unseen && links < saved_links ? std::optional<std::string>(kMayLackLinks) : std::nullopt;
}

void planFiles(Context& context, const RangeTask& task, Step& step) {
  takeGroups(context.table(inputOf(kWanted)), TaskKind::kPlan, task, step, [&](std::span<RowGroup>& groups) {
    JoinCursor objects(context.snapshot.objects(), keyId(groups.back().rows.front().key));
    JoinCursor notes(context.snapshot.notes(), keyId(groups.back().rows.front().key));
    std::vector<std::optional<Bytes>> records;
    size_t bytes = 0;
    for (const RowGroup& group : groups) {
      if (bytes >= kBatchBytes) break;
      const ByteView key = group.rows.front().key;
      const Place place = parseNameKey(key.substr(kIdBytes));
      records.push_back(group.continued ? std::nullopt : joinRecord(objects, keyId(key), place, step));
      if (records.back()) remarkOnNotes(notes, keyId(key), *records.back(), place, step);
      bytes += records.back() ? records.back()->size() : 0;
    }
    groups = groups.first(records.size());
    parallelFor(groups.size(), context.callsAtOnce(), [&](size_t i) {
      RowGroup& group = groups[i];
      // Without a record, the first name has its remark, and the others get theirs when they are to stand in.
      Bytes picked = group.continued ? Bytes() : group.rows.front().key;
      if (records[i]) {
        const ObjectRecord record = decodeRecord(*records[i]);
        const FileWork work = pickName(context, group, *records[i]);
        if (wasSavedApart(context, work.id, record)) {
          remark(step, {RestoreRemark::kInexact, work.place, "link (the source's names were saved as separate files)"});
        }
        step.put(kWork, workKey(work, record), encode(work));
        picked = idKey(work.id) + nameKey(work.place.parent, work.place.name);
      }
      for (const auto& [key, value] : group.rows) {
        if (key != picked) step.put(kLinks, key, value);
      }
      group.continued = true;
    });
  });
}

void separateFiles(Context& context, const RangeTask& task, Step& step) {
  takeGroups(context.table(inputOf(kShared)), TaskKind::kSeparate, task, step, [&](std::span<RowGroup> groups) {
    for (RowGroup& group : groups) {
      for (const Batch::Entry& row : group.rows) {
        const auto file = decode<RestoredFile>(row.value);
        const FileWork& work = file.work;
        const ObjectRecord record = context.wanted(work.record);
        if (!group.continued) {
          attempt(context, step, work.place, [&] { countRestored(context, file, record, step); });
        } else if (work.mode == FileWork::kAdopt) {
          continue;
        } else if (mayReplace(ruleIn(work.directory, context.parameters), record.attributes, record.attributes)) {
          replaceLater(work, record, file.seen, step);
        } else if (const std::optional<FileWork> beside = keepOrGoBeside(context, work, "link", step)) {
          step.put(kWork, workKey(*beside, record), encode(*beside));
        }
        group.continued = true;
      }
    }
  });
}

void substituteNames(Context& context, const RangeTask& task, Step& step) {
  takeGroups(context.table(kLinks), TaskKind::kSubstitute, task, step, [&](std::span<RowGroup> groups) {
    parallelFor(groups.size(), context.callsAtOnce(), [&](size_t i) { substituteInGroup(context, groups[i], step); });
  });
}

void linkNames(Context& context, const RangeTask& task, Step& step) {
  takeGroups(context.table(inputOf(kLinks)), TaskKind::kLink, task, step, [&](std::span<RowGroup> groups) {
    parallelFor(groups.size(), context.callsAtOnce(), [&](size_t i) { linkGroup(context, groups[i], step); });
  });
}

}  // namespace sheaf::restoring
