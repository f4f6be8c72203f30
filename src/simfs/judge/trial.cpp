#include "simfs/judge/trial.h"

#include <algorithm>

#include "base/error.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

bool wasOpened(const History& history, Id id, Window window) {
  const States now = statesOf(history, id, window);
  return std::ranges::any_of(statesOf(history, id, {0, window.to}),
                             [&](const Attributes& older) { return isNarrowerThanAny(older, now); });
}

bool wasOpenedMeanwhile(const History& history, Id id, Window window) {
  const States now = statesOf(history, id, window);
  return std::ranges::any_of(
      now, [&](const Attributes& state) { return state.uid != now[0].uid || isNarrowerThanAny(now[0], {state}); });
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

Trial::Trial(const History& history, const Circumstances& circumstances, const std::vector<Skip>& skips,
             Findings& findings)
    : Circumstances(circumstances),
      history(history),
      findings(findings),
      lists_older_rights_(std::ranges::count(skips, "older_rights", &Skip::reason) > 0) {
  // Whether something is hidden depends on the errors.
  for (const bool is_failure : {true, false}) {
    for (const Skip& skip : skips) {
      if ((skip.error || skip.reason == "pending") == is_failure) weigh(skip);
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
  if (skip.error || skip.reason == "pending") noteAboveUnread(subject);
  if (!wasTrue(skip))
    return object(subject, {"excuse", fmt::format("it is listed as {}, which it was not", skip.reason)});
  if (skip.reason == "older_rights") return void(older_rights_.insert(skip.id));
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

void Trial::noteAboveUnread(Id id) {
  if (id == 0 || !lists_older_rights_) return;
  history.anyAbove(id, root, {0, window.to}, [this](Id above) {
    above_unread_.insert(above);
    return false;
  });
}

bool Trial::wasTrue(const Skip& skip) const {
  if (skip.reason == "pending" || (skip.reason == "hidden" && !skip.error && unseen(skip.id))) return true;
  if (skip.error && skip.error_number == EHOSTDOWN) {
    // A lookup also asks the servers of what it finds.
    const auto wasFoundAway = [&](Id id) {
      const auto isTheName = [&](const Tenure& each) { return each.parent == skip.parent && each.name == skip.name; };
      return std::ranges::any_of(history.tenures(id, window), isTheName) && lackedAServer(history, id, window);
    };
    return lackedAServer(history, skip.id, window) || lackedAServer(history, skip.parent, window) ||
           (skip.reason == "lookup_failed" &&
            std::ranges::any_of(history.holders(skip.parent, skip.name), wasFoundAway));
  }
  if (skip.error && skip.error_number == EIO) {
    if (history.wasFailing(skip.id, window) || history.wasFailing(skip.parent, window)) return true;
    // A failed listing stands until one succeeds, and none can once the directory is removed.
    const Window lately{predecessor_began, window.to};
    return skip.reason == "unlisted" && history.wasFailing(skip.id, lately) &&
           !history.tenures(skip.id, lately).empty() && history.tenures(skip.id, {window.to, window.to}).empty();
  }
  if (skip.reason == "lacks_attributes" || skip.reason == "closed") return false;
  if (skip.reason == "older_rights") return above_unread_.contains(skip.id) && wasOpened(history, skip.id, window);
  if (skip.reason == "still_changing" && skip.id != 0 && wasOpenedMeanwhile(history, skip.id, window)) return true;
  // Any other error must be that of a directory which could not be caught standing still.
  if (skip.error || skip.id == 0 || skip.reason == "still_changing") return stirred(skip.id) || stirred(skip.parent);
  if (skip.reason == "busy" && isNewFile(skip.id) && hasNewWay(skip.id)) return true;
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

// Making a file is its first write.
bool Trial::isNewFile(Id id) const {
  const States states = statesOf(history, id, window);
  return !states.empty() && states[0].type == FileType::kRegular && statesOf(history, id, {0, window.from}).empty();
}

// Whether the file or a directory above it has moved during the run, or such a directory has got new rights.
bool Trial::hasNewWay(Id file) const {
  return history.anyAbove(file, root, window, [&](Id above) {
    const Tenures tenures = history.tenures(above, window);
    if (above == file) return tenures.size() > 1;
    const States states = statesOf(history, above, window);
    return !unmoved(tenures) || std::ranges::any_of(states, [&](const Attributes& state) {
      return state.mode != states[0].mode || state.uid != states[0].uid || state.gid != states[0].gid ||
             state.xattrs != states[0].xattrs;
    });
  });
}

bool Trial::mayHaveStandIn(Id id) const {
  return std::ranges::any_of(history.tenures(id, window),
                             [this](const Tenure& tenure) { return stand_in_parents_.contains(tenure.parent); });
}

bool Trial::unmoved(const Tenures& tenures) const {
  return std::ranges::all_of(tenures,
                             [this](const Tenure& tenure) { return window.liesWithin(tenure.from, tenure.until); });
}

bool Trial::standIn(Id id, const Attributes& claimed) const {
  if (claimed.type != FileType::kDirectory || !skipped(id) || claimed.mode != 0700 || claimed.uid != 0) return false;
  if (failed_.contains(id)) return true;
  const States states = statesOf(history, id, window);
  return !states.empty() && states.back().type == FileType::kDirectory && states.back().links == 0;
}

std::optional<Objection> Trial::examine(const Listed& listed, Window when, Claim claim) const {
  const Id id = listed.id.low;
  claim.older_rights = hasOlderRights(id);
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

bool Trial::outstanding(Id id) const {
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
