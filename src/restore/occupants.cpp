// The part of Placement that judges what holds a name already, and leaves it there if it is to stay.

#include <algorithm>

#include "browse/difference.h"
#include "restore/entering.h"
#include "restore/placement.h"

namespace sheaf::restoring {
namespace {

// Whether this restore also brings `name` to the directory of `work`.
bool isToBeRestored(Context& context, const FileWork& work, const Bytes& name) {
  const ObjectId parent = work.place.parent;
  if (context.parameters.wishes.only_file || !context.snapshot.lookUp(parent, name)) return false;
  TableReader& chosen = context.table(kChosen);
  return !chosen.get(nameKey(parent, work.place.name)) || chosen.get(nameKey(parent, name));
}

}  // namespace

std::optional<FileWork> keepOrGoBeside(Context& context, const FileWork& work, std::string cause, Step& step) {
  const Bytes& suffix = context.parameters.wishes.suffix;
  if (work.mode == FileWork::kAdopt) return std::nullopt;
  const bool taken = work.beside || (!suffix.empty() && isToBeRestored(context, work, work.name() + suffix));
  if (suffix.empty() || taken) {
    const RestoreRemark kept{RestoreRemark::kKept, work.place, std::move(cause)};
    remark(step,
           taken ? RestoreRemark{RestoreRemark::kFailed, work.place, "its name with the suffix is taken too"} : kept);
    return std::nullopt;
  }
  FileWork beside = work;
  beside.mode = FileWork::kRestore;
  beside.other_name = work.name() + suffix;
  beside.beside = true;
  return beside;
}

std::optional<Placement::Occupant> Placement::examine(std::unique_ptr<TargetObject> object,
                                                      std::optional<Match> compared) {
  if (!object) return std::nullopt;
  Occupant occupant{.found = object->attributes()};
  if (putProjectBack(*object, occupant.found.project)) occupant.found = object->attributes();
  occupant.object = std::move(object);
  const std::optional<PlacedName> earlier = fromEarlierPass();
  // What this restore has made whole and closed even to its owner, it cannot read back. In the veil a name does not
  // show that it is whole.
  const bool closed = isClosed(context_, saved_) && !context_.isVeiled(work_.directory) &&
                      context_.parameters.record.isRecent(occupant.found);
  if (closed && (!earlier || earlier->differences.empty())) {
    std::tie(occupant.found.xattrs, occupant.found.project) = std::tie(saved_.xattrs, saved_.project);
  }
  occupant.differences = differingFields(saved_, occupant.found);
  Evidence& evidence = occupant.evidence;
  evidence = {.directory = work_.directory.origin,
              .looks_restored = occupant.differences.empty() || isAsGoodAsNew(occupant.found),
              .dear_to_read =
                  isLarge() && context_.moment.pass == 0 && work_.mode != FileWork::kAdopt && occupant.found.links == 1,
              .contents = compared};
  // A restore in order reads it back all the same.
  const bool is_known =
      earlier && earlier->seen == Sighting::of(occupant.found) && context_.parameters.wishes.order.empty();
  if (!compared && evidence.looks_restored && is_known) evidence.contents = Match::kSame;
  const auto decide = [&](Overwrite by) {
    if (decideOnFile(by, saved_, occupant.found, evidence) == Decision::kCompare && (!isLarge() || at_once_)) {
      Span all{0, saved_.size};
      evidence.contents = compareContents(context_.saved(work_.id, record_, step_), *occupant.object, all);
    }
    if (closed && evidence.contents == Match::kUnreadable) evidence.contents = Match::kSame;
    return occupant.decision = decideOnFile(by, saved_, occupant.found, evidence);
  };
  // Whether it is an original costs requests, and matters only if it would go.
  if (decide(rule()) != Decision::kReplace) return occupant;
  const Overwrite its_rule = ruleFor(*occupant.object, occupant.found);
  occupant.changed_since = its_rule != rule() && mayReplace(rule(), saved_, occupant.found);
  occupant.goes_by_rule = mayReplace(its_rule, saved_, occupant.found);
  decide(its_rule);
  return occupant;
}

// Learns what this target makes of the saved attributes, by giving them to an empty file.
bool Placement::isAsGoodAsNew(const Attributes& found) {
  const auto substance = [](const Attributes& a) { return std::tie(a.type, a.size, a.link_target); };
  if (substance(found) != substance(saved_) || work_.mode == FileWork::kAdopt) return false;
  try {
    const Staging::Slot slot = directory_.stage(name());
    const std::unique_ptr<TargetObject> probe = create(slot);
    probe->setAttributes(given_);
    probe->close();
    // As the occupant was looked at, since its mode may hide some of them.
    Attributes made = openObject(context_.target, probe->handle(), saved_.type)->attributes();
    slot.discard();
    made.size = found.size;
    if (saved_.layout == Layout{}) made.layout = {};
    return differingFields(made, found).empty();
  } catch (const TargetError&) {
    return false;  // nothing can be made here, so what is there stays or fails to be replaced
  }
}

std::optional<PlacedName> Placement::fromEarlierPass() {
  const std::optional<Bytes> row = context_.table(kEarlierPlaced).get(nameKey(work_.place.parent, work_.place.name));
  return row ? std::optional(decode<PlacedName>(*row)) : std::nullopt;
}

// False if the occupant is to be replaced.
bool Placement::settle(const Occupant& occupant) {
  if (occupant.decision == Decision::kReplace) return false;
  if (occupant.decision != Decision::kAccept) {
    const bool unreadable = occupant.evidence.contents == Match::kUnreadable;
    keep(occupant, !occupant.evidence.looks_restored ? listOf(occupant.differences)
                   : unreadable                      ? "contents, which cannot be read"
                                                     : "contents");
    return true;
  }
  // Its other names may be those of another saved file, which this wave does not see.
  const bool may_be_joined = occupant.found.links > 1 && saved_.links <= 1 && seesOnlySomeNames(context_.parameters);
  if (may_be_joined && work_.mode != FileWork::kAdopt &&
      mayReplace(ruleFor(*occupant.object, occupant.found), saved_, occupant.found))
    return false;
  const RestoredFile file = describe(occupant.object->handle().id, {occupant.found});
  if (occupant.found.links > 1 && !at_once_) {
    step_.put(kShared, idKey(file.target_id) + idKey(work_.id), encode(file));
  } else if (occupant.found.links > std::max(saved_.links, 1U) && !isOwn(work_.directory.origin)) {
    // It is too late to find out whose its other names are.
    if (mayReplace(rule(), saved_, occupant.found)) return false;
    keep(occupant, "link");
  } else {
    count(file);
  }
  return true;
}

void Placement::keep(const Occupant& occupant, std::string cause) {
  if (occupant.changed_since && work_.mode != FileWork::kAdopt) {
    RestoreRemark kept = changedSince(work_.place, std::move(cause));
    kept.may_have_come = directory_.directory().came_later;
    return remark(step_, kept);
  }
  beside_ = keepOrGoBeside(context_, work_, std::move(cause), step_);
}

}  // namespace sheaf::restoring
