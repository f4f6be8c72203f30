// From a decision about an entry to the rows of its name.

#include "backup/walk/sightings.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

using Name = Decision::Name;
using Object = Decision::Object;

void setName(const Policy& policy, const Place& place, const Facts& facts, const NameRow& row, Step& step) {
  const std::optional<NameRow>& held = facts.entry->held;
  if (held == row) return;
  if (held) removeName(policy, place, *held, step);
  putName(step, place, row);
}

// In a pass the names table follows the listings, and backlinks remember where each object has been.
void addSighting(const Place& place, const Facts& facts, const Decision& decision, Step& step) {
  const NameRow row{facts.id, facts.type};
  if (facts.entry->held == row) return;
  step.count(kChangesCounter);
  if (facts.type == FileType::kDirectory) noteParent(facts.id, place.parent, step);
  if (facts.entry->held) removeName(kPass, place, *facts.entry->held, step);
  if (facts.type == FileType::kDirectory && decision.name == Name::kPutKnown) {
    return noteLaterPlace(facts.id, place, step);
  }
  putName(step, place, row);
  markUnsettled(facts.id, facts.capture.attributes.links, step);
}

void writeName(Walk& walk, const Node& parent, const Facts& facts, const Decision& decision, Step& step) {
  const Entry& entry = *facts.entry;
  const Policy& policy = parent.policy;
  const bool by_path = walk.filter.rules().dependsOnPath();
  const Place place{parent.handle.id, entry.listed.name};
  const NameRow row{facts.id, facts.type};
  switch (decision.name) {
    case Name::kKeep:
      return;
    case Name::kPut:
    case Name::kPutKnown:
      if (!policy.replace_names) return addSighting(place, facts, decision, step);
      if (decision.name == Name::kPutKnown && row.type == FileType::kDirectory && by_path && entry.held != row) {
        step.put(kMovedDirectories, idKey(row.id), {});
      }
      return setName(policy, place, facts, row, step);
    case Name::kStubIfFree:
      if ((parent.cache || by_path) && walk.catalog.name(place)) return;
      [[fallthrough]];
    case Name::kStub:
      return setName(policy, place, facts, {entry.listed.id, row.type, true}, step);
    case Name::kErase:
      if (!entry.held) return;
      if (!policy.replace_names && entry.held->type == FileType::kDirectory) noteLoss(walk, entry.held->id, step);
      return removeName(policy, place, *entry.held, step);
    case Name::kLookupFailed:
      return failEntry(walk, parent, entry, *facts.captured, step);
  }
}

Node childOf(const Walk& walk, const Node& parent, const Facts& facts) {
  Node child{facts.capture.handle, parent.policy};
  if (facts.type != FileType::kDirectory) return child;
  child.rules = walk.filter.rules().descend(parent.rules, facts.entry->listed.name);
  child.distrusted = parent.distrusted;
  return child;
}

}  // namespace

size_t write(Walk& walk, const Node& parent, Facts& facts, const Decision& decision, Step& step) {
  writeName(walk, parent, facts, decision, step);
  if (decision.note == Note::kHidden) {
    putNote(step, {.reason = Note::kHidden, .id = parent.handle.id});
  } else if (decision.note) {
    putNote(step, {.reason = *decision.note, .place = {parent.handle.id, facts.entry->listed.name}});
  }
  switch (decision.object) {
    case Object::kNone:
      break;
    case Object::kUnchanged:
      step.count("files");
      break;
    case Object::kTake:
      if (facts.recalled != facts.id) facts.previous.reset();
      return takeObject(walk, {.node = childOf(walk, parent, facts), .type = facts.type, .counts = true},
                        *facts.captured, facts.capture, facts.previous, step);
    case Object::kRevisit:
      spawnRevisit(walk, visitOf(childOf(walk, parent, facts), facts.capture), step);
      break;
    case Object::kHideHeld:
      skipObject(walk, {{{facts.entry->held->id}, parent.policy}, facts.type}, {Outcome::kHidden}, {}, step);
      break;
  }
  return 0;
}

void removeName(const Policy& policy, const Place& place, const NameRow& held, Step& step) {
  if (held.excluded) return eraseName(step, place, held);
  if (policy.replace_names) {
    eraseName(step, place, held);
    dropIfNameless(step, held.id);
    return;
  }
  step.erase(kNamesTable, nameKey(place.parent, place.name));
  markUnsettled(held.id, 0, step);
  if (held.type == FileType::kDirectory) noteParent(held.id, {}, step);
}

void failEntry(Walk& walk, const Node& parent, const Entry& entry, Outcome outcome, Step& step) {
  const std::optional<NameRow>& held = entry.held;
  const Place place{parent.handle.id, entry.listed.name};
  const bool unheld = !held || held->excluded;
  if (walk.state.logged && (unheld || held->id != entry.listed.id)) {
    failLookup(step, place, held, outcome.error);
  } else if (unheld) {
    putNote(step, {.reason = Note::kLookupFailed, .place = place, .error = outcome.error});
  }
  if (unheld || !parent.policy.replace_names) return;
  if (held->type == FileType::kDirectory) {
    putUnlisted(step, held->id, outcome.error);
  } else {
    skipObject(walk, {{{held->id}, parent.policy}, held->type}, outcome, {}, step);
  }
}

}  // namespace sheaf
