#include "simfs/judge/trial.h"

#include <algorithm>

#include "base/error.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

Bytes aclOf(const Attributes& attributes) {
  const auto acl = std::ranges::find(attributes.xattrs, kAccessAcl, &Xattr::name);
  return acl == attributes.xattrs.end() ? Bytes{} : acl->value;
}

auto rightsOf(const Attributes& state) { return std::tuple(state.mode, state.uid, state.gid, aclOf(state)); }

bool isOpenToAll(const Attributes& directory) { return (directory.mode & 055) == 055 && aclOf(directory).empty(); }

bool wasClosedAndChanged(const States& states) {
  const auto differs = [&](const Attributes& state) { return rightsOf(state) != rightsOf(states[0]); };
  return std::ranges::any_of(states, differs) && states[0].type == FileType::kDirectory &&
         !std::ranges::all_of(states, isOpenToAll);
}

// Whether a directory got new attributes, which a log does not spell out. A subdirectory changes only its links.
bool wasSet(const States& states) { return std::ranges::adjacent_find(states, {}, &Attributes::links) != states.end(); }

bool hadXattrs(const History& history, Id id, Window window) {
  return std::ranges::any_of(statesOf(history, id, {0, window.to}),
                             [](const Attributes& state) { return !state.xattrs.empty(); });
}

bool lackedAServer(const History& history, Id id, Window window) {
  if (id == 0) return false;
  const uint32_t metadata_servers = history.generator().shape().metadata_servers;
  std::vector<size_t> servers;
  for (uint32_t stripe = stripesOf(id); stripe-- > 0;) servers.push_back((serverOf(id) + stripe) % metadata_servers);
  for (const Attributes& state : statesOf(history, id, {0, window.to})) {
    if (state.type != FileType::kRegular) continue;
    for (const LayoutExtent& extent : state.layout.extents) {
      for (const uint32_t server : extent.servers) servers.push_back(metadata_servers + server);
    }
  }
  return std::ranges::any_of(servers, [&](size_t server) { return history.wasDown(server, window); });
}

}  // namespace

Gaps gapsBefore(const Testimony& testimony, SnapshotFacts facts) {
  Gaps gaps{.began = facts.window.from};
  while (!facts.predecessor.empty()) {
    facts = testimony.facts(facts.predecessor);
    if (facts.verdict == "complete") break;
    gaps.began = facts.window.from;
    for (const Skip& skip : testimony.skipped(facts.id)) {
      if (skip.error || skip.reason == "pending") gaps.unread.insert(skip.id);
    }
  }
  return gaps;
}

Trial::Trial(const History& history, const Circumstances& circumstances, const std::vector<Skip>& skips,
             Findings& findings)
    : Circumstances(circumstances), history(history), findings(findings) {
  // Whether something is hidden depends on the errors, and whether it may be closed on all else.
  const auto turn_of = [](const Skip& skip) {
    return skip.reason == "closed" ? 2 : skip.error || skip.reason == "pending" ? 0 : 1;
  };
  for (const int turn : {0, 1, 2}) {
    for (const Skip& skip : skips) {
      if (turn_of(skip) == turn) weigh(skip);
    }
  }
}

void Trial::weigh(const Skip& skip) {
  if (skip.of_stand_in) {
    skipped_stand_ins_.insert(skip.id);
    stand_in_parents_.insert(skip.parent);
    return;
  }
  // A late rolling rescan excuses nothing, since these logs leave nothing out.
  if (skip.reason == "unproved" && skip.error_number == ETIMEDOUT) return;
  const Id subject = skip.id != 0 ? skip.id : skip.parent;
  if (subject != 0 && !history.numberOf(subject))
    return object(subject, {"stray", "it is listed as skipped, and never existed"});
  if (!wasTrue(skip))
    return object(subject, {"excuse", fmt::format("it is listed as {}, which it was not", skip.reason)});
  if (skip.reason == "lacks_attributes" || skip.reason == "closed") {
    (skip.reason == "closed" ? closed_ : guarded_).insert(subject);
    return;
  }
  if (skip.reason == "pending") pending_.insert(subject);
  if (skip.reason == "prefix") prefixes_.insert(skip.id);
  if (skip.reason == "hidden" && skip.id != 0 && unseen(skip.id)) {
    history.anyAbove(skip.id, root, {0, window.to}, [this](Id above) {
      if (above != root && history.tenures(above, {window.to, window.to}).empty()) guards_.insert(above);
      return false;
    });
  }
  if (skip.reason == "unproved" && skip.error_number == 0) return;
  if (skip.error || skip.reason == "pending") failed_.insert(subject);
  if (skip.id == 0 || skip.reason == "still_changing" || skip.reason == "slipped" || skip.reason == "prefix") return;
  (skip.reason == "renamed" ? renamed_ : skipped_).insert(skip.id);
}

bool Trial::wasTrue(const Skip& skip) const {
  if (skip.reason == "pending" || (skip.reason == "hidden" && !skip.error && unseen(skip.id))) return true;
  if (skip.error && skip.error_number == EHOSTDOWN)
    return lackedAServer(history, skip.id, window) || lackedAServer(history, skip.parent, window);
  if (skip.error && skip.error_number == EIO) {
    if (history.wasFailing(skip.id, window) || history.wasFailing(skip.parent, window)) return true;
    // A failed listing stands until one succeeds, and none can once the directory is removed.
    const Window lately{predecessor_began, window.to};
    return skip.reason == "unlisted" && history.wasFailing(skip.id, lately) &&
           !history.tenures(skip.id, lately).empty() && history.tenures(skip.id, {window.to, window.to}).empty();
  }
  if (skip.reason == "lacks_attributes") return skip.error_number == EBUSY && mayHideXattrs(skip.id);
  if (skip.reason == "closed")
    return cameLate(skip.id) || mayHoldSecrets(skip.id) || leftAGuard(skip.id) || mayBeMisplaced(skip.id);
  // Any other error must be that of a directory which could not be caught standing still.
  if (skip.error || skip.id == 0 || skip.reason == "still_changing") return stirred(skip.id) || stirred(skip.parent);
  if (skip.reason == "busy" && mayBeHeldBack(skip.id)) return true;
  if (skip.reason == "busy" || skip.reason == "prefix") {
    const Trail* trail = history.trail(skip.id);
    return trail != nullptr && std::ranges::any_of(trail->writes, [this](const Trail::Write& write) {
             return window.meets(write.stamp, write.stamp);
           });
  }
  // A record from just before the run may be all that tells of a file, so one that was gone by then counts.
  const Tenures tenures = history.tenures(skip.id, window);
  return tenures.empty() || !unmoved(tenures);
}

// Whether it, a name in it or a directory above it moved. Clocks are coarse, so the moments before the run count.
bool Trial::stirred(Id directory) const {
  constexpr Stamp kJustBefore = 60'000'000'000;
  const Window lately{window.from - std::min(window.from, kJustBefore), window.to};
  if (directory == 0) return false;
  const Trail* trail = history.trail(directory);
  const auto recent = [&](const Trail::Mtime& time) { return lately.meets(time.stamp, time.stamp); };
  if (trail != nullptr && std::ranges::any_of(trail->mtimes, recent)) return true;
  return history.anyAbove(directory, root, window, [&](Id above) {
    const Tenures tenures = history.tenures(above, window);
    return above != root && (tenures.empty() || !unmoved(tenures));
  });
}

bool Trial::unseen(Id id) const {
  return !failed_.empty() &&
         history.anyAbove(id, root, {0, window.to}, [this](Id above) { return failed_.contains(above); });
}

// Whether a way to `directory` had a guard that the one to `other` may lack. What the snapshot need not know counts as
// a guard. A move within a private home passes none.
bool Trial::hasFurtherGuard(Id directory, Id other) const {
  absl::flat_hash_set<Id> shared{other};
  for (Tenures up = history.tenures(other, window); other != root && up.size() == 1 && unmoved(up);) {
    shared.insert(other = up[0].parent);
    up = history.tenures(other, window);
  }
  return history.anyAbove(directory, root, window, [&](Id above) {
    return !shared.contains(above) && (!owed(above) || unseen(above) || gaps.unread.contains(above) ||
                                       !std::ranges::all_of(statesOf(history, above, window), isOpenToAll));
  });
}

// Whether people may have lost their way to it during the run: a directory on that way was closed, or something on it
// went behind a further guard.
bool Trial::mayBeHidden(Id id) const {
  const auto went_behind = [this](const Tenures& tenures) {
    return std::ranges::any_of(tenures, [&](const Tenure& late) {
      return late.from > window.from && std::ranges::any_of(tenures, [&](const Tenure& other) {
               return hasFurtherGuard(late.parent, other.parent);
             });
    });
  };
  return history.anyAbove(id, root, window, [&](Id above) {
    const States states = statesOf(history, above, window);
    // Nobody can ask any more what that change was.
    const bool changed_and_died =
        states.size() > 2 && states[0].type == FileType::kDirectory && states.back().links == 0;
    return wasClosedAndChanged(states) || changed_and_died || went_behind(history.tenures(above, window));
  });
}

// It is hidden, and was open for writing or has changed.
bool Trial::mayHoldSecrets(Id file) const {
  const Tenures tenures = history.tenures(file, window);
  // A link that is lost leaves the file to its others, which may be anywhere.
  const bool lost_link = tenures.size() > 1 && std::ranges::any_of(tenures, [this](const Tenure& tenure) {
                           return tenure.until <= window.to;
                         });
  const States states = statesOf(history, file, window);
  const auto has_links = [](const Attributes& state) { return state.links > 1; };
  const bool is_touched = states.size() > 1 || !unmoved(tenures) || history.hadWriter(file, window);
  return is_touched && (mayBeHidden(file) || (lost_link && std::ranges::any_of(states, has_links)));
}

// Only what was truly changed during the run may be left out, whatever its servers' clocks say.
bool Trial::mayBeHeldBack(Id file) const {
  return mayHoldSecrets(file) &&
         (statesOf(history, file, window).size() > 1 || !unmoved(history.tenures(file, window)));
}

// It left a place during the run, and either that place may have lost a guard, or the new one lacks it.
bool Trial::leftAGuard(Id id) const {
  const Window lately{predecessor_began, window.to};
  const auto may_have_opened = [&](Id above) {
    return wasSet(statesOf(history, above, window)) || wasClosedAndChanged(statesOf(history, above, lately)) ||
           gaps.unread.contains(above) || !unmoved(history.tenures(above, lately));
  };
  const Tenures tenures = history.tenures(id, window);
  return std::ranges::any_of(tenures, [&](const Tenure& left) {
    const auto is_less_guarded = [&](const Tenure& other) { return hasFurtherGuard(left.parent, other.parent); };
    return left.until <= window.to && (std::ranges::any_of(tenures, is_less_guarded) ||
                                       history.anyAbove(left.parent, root, lately, may_have_opened));
  });
}

bool Trial::mayHideXattrs(Id id) const {
  return statesOf(history, id, window).size() > 1 && mayBeHidden(id) && hadXattrs(history, id, window);
}

// Whether the directory was made during the run, or came from where the snapshot need not have it, in a hidden place.
bool Trial::cameLate(Id directory) const {
  const Tenures tenures = history.tenures(directory, window);
  const auto is_late = [this](const Tenure& tenure) { return tenure.from > window.from && mayBeHidden(tenure.parent); };
  const auto was_known = [this](const Tenure& tenure) { return owed(tenure.parent); };
  const auto was_there = [this](const Tenure& tenure) { return tenure.from <= window.from; };
  return std::ranges::any_of(tenures, is_late) &&
         !(std::ranges::any_of(tenures, was_there) && std::ranges::all_of(tenures, was_known));
}

bool Trial::mayHaveStandIn(Id id) const {
  return std::ranges::any_of(history.tenures(id, window),
                             [this](const Tenure& tenure) { return stand_in_parents_.contains(tenure.parent); });
}

// Whether a short night or an error may have kept it at a place that it had left, or kept a copy without its guard.
bool Trial::mayBeMisplaced(Id id) const {
  // The last copy of a skipped file may be an earlier night's, which had closed it.
  const bool after_short_night = (skipped(id) || unseen(id)) && predecessor_began != 0;
  if (!after_short_night && !unseen(id)) return false;
  const auto has_left = [this](Id object) {
    const auto has_ended = [this](const Tenure& tenure) { return tenure.until <= window.to; };
    return std::ranges::any_of(history.tenures(object, {0, window.to}), has_ended);
  };
  if (has_left(id)) return true;
  if (!after_short_night && pending_.empty()) return false;
  // A night that loses its log cannot know where a file was as it was written.
  constexpr int64_t kMostLagSeconds = 10;
  const int64_t earliest = static_cast<int64_t>(std::min(gaps.began, window.from) / 1'000'000'000) - kMostLagSeconds;
  const Trail* trail = history.trail(id);
  const bool was_written =
      trail != nullptr &&
      (std::ranges::any_of(trail->writes, [&](const Trail::Write& write) { return write.event.time >= earliest; }) ||
       (wasCreated(id) && std::ranges::any_of(statesOf(history, id, {0, window.to}), [&](const Attributes& state) {
          return state.ctime.seconds >= earliest;
        })));
  // A last copy is closed if a directory that guarded it has other rights now. One that was not read counts as closed.
  const auto was_guard = [&](Id above) {
    return (above != id && gaps.unread.contains(above)) ||
           wasClosedAndChanged(statesOf(history, above, {0, window.to}));
  };
  if (after_short_night && history.anyAbove(id, root, {0, window.to}, was_guard)) return true;
  return was_written || history.anyAbove(id, root, {0, window.to}, has_left);
}

bool Trial::unmoved(const Tenures& tenures) const {
  return std::ranges::all_of(tenures,
                             [this](const Tenure& tenure) { return window.liesWithin(tenure.from, tenure.until); });
}

bool Trial::standIn(Id id, const Attributes& claimed) const {
  if (claimed.type != FileType::kDirectory || !skipped(id)) return false;
  if (failed_.contains(id) && claimed.mode == 0700 && claimed.uid == 0) return true;
  const States states = statesOf(history, id, window);
  return !states.empty() && states.back().type == FileType::kDirectory && states.back().links == 0;
}

std::optional<Objection> Trial::examine(const Listed& listed, Window when, Claim claim) const {
  const Id id = listed.id.low;
  claim.may_be_closed = mayBeClosed(id);
  claim.earlier_xattrs = mayHaveEarlierXattrs(id);
  return listed.isHeir() ? examineAsHeir(id, when, claim) : simfs::examine(history, id, when, claim);
}

std::optional<Objection> Trial::examineAsHeir(Id id, Window when, Claim claim) const {
  claim.any_version = true;
  for (const Tenure& tenure : history.tenures(id, when)) {
    for (const Id holder : history.holders(tenure.parent, tenure.name)) {
      if (!simfs::examine(history, holder, when, claim)) return std::nullopt;
    }
  }
  return Objection{"torn", "it has a copy of nothing that had its name"};
}

bool Trial::owed(Id id) const {
  if (id == root) return true;
  const Tenures tenures = history.tenures(id, window);
  const bool existed =
      std::ranges::any_of(tenures, [this](const Tenure& tenure) { return tenure.from <= window.from; });
  const bool survived = std::ranges::any_of(tenures, [this](const Tenure& tenure) { return tenure.until > window.to; });
  if (!existed || !survived) return false;
  const Id top = history.generator().root();
  if (root == top && proved) return true;
  return !history.anyAbove(id, root, window, [&](Id above) {
    return above != root && (above == top || (!proved && !unmoved(history.tenures(above, window))));
  });
}

bool Trial::excuses(Id id, const Objection& objection) const {
  if (objection.kind == "stale" && guards(id)) return true;
  return (objection.kind == "lost" || objection.kind == "stale") && unseen(id);
}

void Trial::object(Id id, const Objection& objection, ByteView where) const {
  if (!history.numberOf(id)) return findings.add(objection.kind, fmt::format("<{:x}>", id), objection.detail);
  if (excuses(id, objection)) return;
  findings.add(objection.kind, where.empty() ? history.pathOf(id, window) : where,
               fmt::format("{}; id {:016x}{:016x}", objection.detail, filesystem, id));
}

void Trial::forAbsent(const Census& census, Id from, Id to, const std::function<void(Id, uint64_t)>& visit) const {
  runOnThreads(threads, [&](unsigned thread) {
    history.forNumbers(from, to, thread, threads, [&](uint64_t number) {
      const Id id = census.has(number) ? 0 : history.objectNumbered(number);
      if (id != 0 && id >= from && id <= to) visit(id, number);
    });
  });
}

}  // namespace sheaf::simfs
