#include "cli/arguments/snapshot_choice.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/blocking.h"
#include "base/location.h"
#include "base/retry.h"
#include "browse/dating.h"
#include "browse/skipped.h"
#include "cli/arguments/criteria.h"
#include "cli/output/browsing.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

constexpr size_t kDateBytes = 10;
constexpr int64_t kNightSeconds = 12h / 1s;

bool isIdOrLatest(ByteView text) { return text == "latest" || text.find_first_not_of("0123456789abcdef") == text.npos; }

bool isDate(ByteView text) {
  return text.size() >= kDateBytes && text.find_first_not_of("0123456789") == 4 && text[4] == '-' && text[7] == '-';
}

// A time of day has colons too, so after a date only ":/" starts a path.
std::pair<std::string, Bytes> splitName(const std::string& name) {
  const size_t colon = isIdOrLatest(name.substr(0, name.find(':'))) ? name.find(':') : name.find(":/");
  return {name.substr(0, colon), colon == name.npos ? "" : name.substr(colon + 1)};
}

std::optional<Bytes> below(ByteView location, ByteView path) {
  if (location.ends_with('/')) location.remove_suffix(1);
  Bytes tidy;
  if (!path.starts_with(location) && path.starts_with('/')) path = tidy = '/' + normalPath(path);
  if (!path.starts_with(location)) return std::nullopt;
  path.remove_prefix(location.size());
  return path.empty() || path.starts_with('/') ? std::optional(normalPath(path)) : std::nullopt;
}

// Empty if it is missing. A source is often restored just because its server is gone: after one wait for that, only
// what has answered before is known.
std::string withoutLinks(const std::string& path) {
  constexpr size_t kMostKnown = 4096;
  static std::map<std::string, std::string> known;
  static bool hangs = false;
  if (const auto found = known.find(path); found != known.end()) return found->second;
  if (hangs) return "";
  const auto answer = answerWithin(kLongestLookup, [path] {
    std::error_code missing;
    return std::filesystem::canonical(path, missing).string();
  });
  if (answer && known.size() == kMostKnown) known.clear();
  if (answer) return known[path] = *answer;
  hangs = true;
  warn(fmt::format("{} has not answered for {} s, so no further links in paths are followed", shownPath(path),
                   kLongestLookup / 1s));
  return "";
}

// Those that were ever backed up from a directory above `typed`, or from itself.
std::set<std::string> sourcesHolding(Session& session, ByteView typed) {
  std::set<std::string> sources;
  if (!isAbsolute(typed)) return sources;
  // It takes the entry of every snapshot, and one command asks several times.
  static std::map<std::pair<std::string, Bytes>, std::set<std::string>> known;
  const std::pair question(session.access().location, Bytes(typed));
  if (const auto found = known.find(question); found != known.end()) return found->second;
  std::set<std::pair<std::string, std::string>> places;
  for (const SnapshotInfo& info : session.repository().snapshots([](const Error& /*damage*/) {})) {
    if (info.extract_of.empty() && places.emplace(info.source, info.location).second && belowSource(info, typed))
      sources.insert(info.source);
  }
  return known[question] = sources;
}

bool isConfigured(const Session& session, const std::string& name) {
  return session.configured_paths.contains(name) || name == session.configuredSourceName();
}

// Of those, the configuration's come first.
std::set<std::string> sourcesMeantBy(Session& session, ByteView typed) {
  std::set<std::string> all = sourcesHolding(session, typed);
  if (all.size() < 2) return all;
  std::set<std::string> configured = all;
  std::erase_if(configured, [&](const std::string& name) { return !isConfigured(session, name); });
  return configured.empty() ? all : configured;
}

// A zone may follow a day or a second.
bool isBareDay(const std::string& date) {
  const size_t rest = date.find_first_not_of(' ', kDateBytes);
  return rest == std::string::npos || rest == date.find_first_of("Z+-", kDateBytes);
}

// The first instant after it.
Time endOf(std::string date) {
  if (isBareDay(date)) date.insert(kDateBytes, " 23:59:59");
  return {parsePastTime(date).seconds + 1};
}

// How a snapshot's contents stand to an instant that is after its time.
enum class Reading : uint8_t {
  kEnded,
  kOvernight,  // its run read on, with no break, for less than a night
  kLater
};

// A run reads a live tree up to its end, which is days after its time if it was resumed, or has gone on with a look.
Reading readingAt(Repository& repository, const SnapshotInfo& info, Time limit) {
  if (info.newest_time >= limit) return Reading::kLater;
  if (info.finished < limit || isDatedByItself(repository, info)) return Reading::kEnded;
  const bool is_later =
      repository.load(info).facts.unbroken_since >= limit || info.finished.seconds >= limit.seconds + kNightSeconds;
  return is_later ? Reading::kLater : Reading::kOvernight;
}

void warnOfLaterContents(const SnapshotInfo& info, const char* fate) {
  warn(fmt::format("snapshot {} {}: its run ended at {}, so it may have later contents", info.id, fate,
                   formatTime(info.finished)));
}

bool cameLate(const SnapshotInfo& info) { return info.arrival && info.arrival->dated > info.nightTime(); }

SnapshotInfo lastBefore(Session& session, const std::string& date, const std::string& source) {
  const Time limit = endOf(date);
  const bool is_day = isBareDay(date);
  const SnapshotInfo newest = session.findSnapshot("latest", source);
  std::optional<SnapshotInfo> found;
  std::optional<SnapshotInfo> passed;
  std::optional<SnapshotInfo> overnight;
  std::optional<SnapshotInfo> late;
  std::optional<SnapshotInfo> beyond;                            // the last so far that is dated after the limit
  std::optional<std::pair<SnapshotInfo, SnapshotInfo>> doubted;  // one that was made after that, and that
  for (const SnapshotInfo& info :
       snapshotsOf(session, newest.source, {}, [](const Error& error) { warn(error.what()); })) {
    if (info.time() >= limit) beyond = info;
    // One that was imported with --time may be older than those before it.
    if (info.time() >= limit || (found && info.time() < found->time())) continue;
    // In a copy, what came later under an earlier date must not take the place of what was there.
    if (found && cameLate(info) && !cameLate(*found)) {
      late = info;
      continue;
    }
    if (beyond && !isDatedByItself(session.repository(), info)) {
      doubted.emplace(info, *beyond);
      continue;
    }
    const bool is_named = !is_day && info.time().seconds + 1 == limit.seconds && !info.newest_time;
    const Reading reading = is_named ? Reading::kEnded : readingAt(session.repository(), info, limit);
    (reading == Reading::kEnded ? found : passed) = info;
    if (is_day && reading == Reading::kOvernight) overnight = info;
  }
  // Where each night crosses midnight, a day has no other, and retention may have left none for a month before it.
  if (overnight && (!found || found->time() < std::min(parsePastTime(date), overnight->time()))) {
    found = overnight;
    warnOfLaterContents(*found, "stands for that day");
  }
  if (late && found && late->time() > found->time()) {
    warn(fmt::format("snapshot {} is passed over: it is dated {}, but came to this copy after a later one", late->id,
                     formatTime(late->time())));
  }
  // Either clock may have been right, so it stands only for a day that has no other.
  if (doubted && (!found || found->time() < doubted->first.time())) {
    const bool stands = !found || found->time().seconds < doubted->first.time().seconds - kNightSeconds;
    warn(fmt::format("snapshot {} {}: it was made after {}, which is dated {}, so a clock was wrong", doubted->first.id,
                     stands ? "may have later contents" : "is passed over", doubted->second.id,
                     formatTime(doubted->second.time())));
    if (stands) found = doubted->first;
  }
  if (passed && (!found || passed->sequence > found->sequence)) warnOfLaterContents(*passed, "is passed over");
  if (!found) fail(Fault::kNotFound, "{} has no snapshot from {} or before", newest.source, date);
  return *found;
}

// Only a snapshot that was finished after the latest one's time can have later contents.
void warnIfImported(Repository& repository, const SnapshotInfo& latest) {
  if (latest.nightTime() >= latest.started || !isDatedByItself(repository, latest)) return;
  const std::vector<Listed> listing = repository.listing(latest.source);
  for (const Listed& listed : listing | std::views::reverse) {
    if (listed.forgotten() || listed.sequence >= latest.sequence) continue;
    for (const SnapshotInfo& info : repository.describe({listed}, [](const Error& /*damage*/) {})) {
      if (info.finished <= latest.nightTime()) return;
      if (info.nightTime() <= latest.nightTime()) continue;
      return warn(fmt::format("the latest snapshot, {}, is dated {}. Snapshot {} has later contents, of {}", latest.id,
                              formatTime(latest.nightTime()), info.id, formatTime(info.nightTime())));
    }
  }
}

SnapshotInfo findIn(Session& session, const std::string& which, const std::string& source) {
  if (isDate(which)) return lastBefore(session, which, source);
  SnapshotInfo info = session.findSnapshot(which, source);
  if (which == "latest") warnIfImported(session.repository(), info);
  return info;
}

bool hasEntries(SnapshotReader& snapshot, ObjectId directory) {
  Cursor names = snapshot.names().scan(prefixRange(idKey(directory)));
  while (names.row() != nullptr && decodeName(names.row()->value).excluded) names.next();
  return names.row() != nullptr;
}

enum class Presence : uint8_t { kAbsent, kListed, kSaved };

// Of a mount that it does not cross, or a directory whose entries it excludes, a source has only the name, or what it
// saved there long ago.
Presence presenceIn(Session& session, const SnapshotInfo& info, ByteView typed) {
  OpenSnapshot open(session.repository(), info);
  const std::optional<SnapshotEntry> entry = open.reader.find(PathsInSource(session, info).find(typed));
  if (!entry) return Presence::kAbsent;
  const std::optional<SkippedName> note = firstNoteOn(open.reader, entry->id, {});
  const bool is_empty = entry->isDirectory() && !hasEntries(open.reader, entry->id);
  const bool is_stale = (note && note->note.reason == Note::kMountPoint) || staleNoteAbove(open.reader, entry->id);
  return is_empty || is_stale ? Presence::kListed : Presence::kSaved;
}

// The newest snapshot that has the path, among one from each of the sources. Of configured ones that were
// saved in the same night, the innermost is the one that is meant for the path.
SnapshotInfo findAmong(Session& session, const std::string& which, const std::set<std::string>& sources,
                       ByteView typed) {
  std::vector<std::pair<Presence, SnapshotInfo>> found;
  for (const std::string& source : sources) {
    tolerate(Fault::kNotFound, [&] {
      const SnapshotInfo info = findIn(session, which, source);
      found.emplace_back(presenceIn(session, info, typed), info);
    });
  }
  if (found.empty()) return findIn(session, which, *sources.begin());
  const Time newest = std::ranges::max(found, {}, [](const auto& each) { return each.second.time(); }).second.time();
  const auto rank = [&](const auto& each) {
    const auto& [presence, info] = each;
    const bool same_night = isConfigured(session, info.source) && newest.seconds - info.time().seconds < kNightSeconds;
    return std::tuple(presence, same_night ? info.location.size() : 0, info.time());
  };
  SnapshotInfo best = std::ranges::max_element(found, {}, rank)->second;
  warn(fmt::format("{} lies in several sources: {}. This is {}, of {}; --source chooses another", shownPath(typed),
                   fmt::join(sources, ", "), best.source, formatTime(best.time())));
  return best;
}

}  // namespace

bool isAbsolute(ByteView typed) { return typed.starts_with('/') || typed.starts_with("simfs://"); }

Bytes fromWorkingDirectory(Session& session, const Bytes& typed, const std::string& source) {
  const Bytes first = typed.substr(0, typed.find('/'));
  if (first != "." && first != "..") return typed;
  std::error_code removed;
  const Bytes absolute = std::filesystem::absolute(typed, removed).lexically_normal();
  const std::set<std::string> holders = sourcesHolding(session, absolute);
  return (source.empty() ? !holders.empty() : holders.contains(session.sourceNamed(source))) ? absolute : typed;
}

bool looksLikeSnapshot(const std::string& text) {
  return isIdOrLatest(text) || (isDate(text) && !std::filesystem::exists(text));
}

std::optional<Bytes> belowSource(const SnapshotInfo& snapshot, ByteView typed) {
  if (!isAbsolute(typed)) return std::nullopt;
  std::optional<Bytes> path = below(snapshot.location, typed);
  if (path || !typed.starts_with('/')) return path;
  // A source is known by its path without links. Those inside it are saved as links, and are not to be followed.
  std::filesystem::path above;
  for (const std::filesystem::path& name : std::filesystem::path(typed)) {
    above /= name;
    const std::string resolved = withoutLinks(above);
    if (std::filesystem::path(resolved) == snapshot.location) return below(above.native(), typed);
    if (resolved.empty()) break;
  }
  return std::nullopt;
}

Bytes pathIn(const SnapshotInfo& snapshot, ByteView typed, ByteView top) {
  const std::optional<Bytes> path = belowSource(snapshot, typed);
  return path ? *path : normalPath(joinPath(top, typed));
}

Bytes PathsInSource::find(ByteView typed, ByteView top) {
  if (!isAbsolute(typed)) return pathIn(snapshot_, typed, top);
  if (std::optional<Bytes> path = belowSource(snapshot_, typed)) return *path;
  if (!all_) {
    all_ = snapshotsOf(session_, snapshot_.source, {}, [](const Error& /*damage*/) {});
    std::set<std::string> known{snapshot_.location};
    for (const SnapshotInfo& info : *all_ | std::views::reverse) {
      if (known.insert(info.location).second) places_.push_back(info);
    }
  }
  for (const SnapshotInfo& place : places_) {
    const std::optional<Bytes> below = belowSource(place, typed);
    if (!below) continue;
    if (!roots_) roots_.emplace(session_.repository(), *all_, "");
    const Bytes path = normalPath(joinPath(roots_->rootOf(place), *below));
    const Bytes root = roots_->rootOf(snapshot_);
    if (pathWithin(path, root)) return normalPath(path.substr(root.size()));
    fail(Fault::kNotFound, "{} lies outside of snapshot {}, which is of {}", shownPath(typed), snapshot_.id,
         shownPath(snapshot_.location));
  }
  return normalPath(joinPath(top, typed));
}

std::vector<SnapshotInfo> snapshotsOf(Session& session, const std::string& source, ByteView typed,
                                      const std::function<void(const Error&)>& damaged) {
  const std::set<std::string> names =
      source.empty() ? sourcesHolding(session, typed) : std::set{session.sourceNamed(source)};
  Repository& repository = session.repository();
  std::vector<SnapshotInfo> snapshots =
      repository.describe(repository.listing(names.size() == 1 ? *names.begin() : ""), damaged);
  std::erase_if(snapshots, [&](const SnapshotInfo& info) { return !names.empty() && !names.contains(info.source); });
  std::ranges::sort(snapshots, {}, [](const SnapshotInfo& info) { return std::tie(info.source, info.sequence); });
  return snapshots;
}

ChosenPath SnapshotChoice::findTop(Session& session, ByteView hint) const {
  const auto [which, typed] = splitName(name);
  const bool by_time = which == "latest" || isDate(which);
  const ByteView path = typed.empty() ? hint : typed;
  const std::set<std::string> meant =
      source.empty() && by_time ? sourcesMeantBy(session, path) : std::set<std::string>();
  const SnapshotInfo snapshot = meant.size() > 1 ? findAmong(session, which, meant, path)
                                                 : findIn(session, which, meant.empty() ? source : *meant.begin());
  if (by_time && warns_if_incomplete && snapshot.verdict == Verdict::kIncomplete) {
    warn(fmt::format("snapshot {0} is incomplete: `sheaf skipped {0}` lists what its backup did not get to",
                     snapshot.id));
  }
  return {snapshot, PathsInSource(session, snapshot).find(typed)};
}

ChosenPath SnapshotChoice::find(Session& session, ByteView typed) const {
  const ChosenPath top = findTop(session, typed);
  return {top.snapshot, PathsInSource(session, top.snapshot).find(typed, top.path)};
}

SnapshotInfo SnapshotChoice::findWhole(Session& session, ByteView hint) const {
  const ChosenPath top = findTop(session, hint);
  if (!top.path.empty()) fail(Fault::kUsage, "this command takes a whole snapshot, and no path in it");
  return top.snapshot;
}

bool SnapshotChoice::isAmbiguous(Session& session, ByteView hint) const {
  const auto [which, typed] = splitName(name);
  if (!source.empty() || (which != "latest" && !isDate(which))) return false;
  const std::set<std::string> meant = sourcesMeantBy(session, typed.empty() ? hint : typed);
  if (meant.empty()) return session.isAmbiguous("latest", source);
  // Without SNAPSHOT:PATH the target stands for the source's root, and so the choice decides where files go.
  return meant.size() > 1 && (typed.empty() || !isConfigured(session, *meant.begin()));
}

CLI::Option* addSnapshotChoice(CLI::App& app, SnapshotChoice& choice) {
  CLI::Option* name =
      app.add_option("SNAPSHOT", choice.name, "An id, a prefix of one, 'latest', or a date: the last one up to then");
  app.add_option("--source", choice.source, "Choose among the snapshots of the source with this name or location");
  return name->required();
}

}  // namespace sheaf
