#include "cli/snapshot_choice.h"

#include <algorithm>
#include <filesystem>

#include "browse/snapshot_reader.h"
#include "cli/criteria.h"
#include "cli/output.h"

namespace sheaf {
namespace {

constexpr size_t kDateBytes = 10;

bool isIdOrLatest(ByteView text) { return text == "latest" || text.find_first_not_of("0123456789abcdef") == text.npos; }

bool isDate(ByteView text) {
  return text.size() >= kDateBytes && text.find_first_not_of("0123456789") == 4 && text[4] == '-' && text[7] == '-';
}

bool isAbsolute(ByteView typed) { return typed.starts_with('/') || typed.starts_with("simfs://"); }

// A time of day has colons too, so after a date only ":/" starts a path.
std::pair<std::string, Bytes> splitName(const std::string& name) {
  const size_t colon = isIdOrLatest(name.substr(0, name.find(':'))) ? name.find(':') : name.find(":/");
  return {name.substr(0, colon), colon == name.npos ? "" : name.substr(colon + 1)};
}

std::optional<Bytes> below(ByteView location, ByteView path) {
  if (location.ends_with('/')) location.remove_suffix(1);
  if (!path.starts_with(location)) return std::nullopt;
  path.remove_prefix(location.size());
  return path.empty() || path.starts_with('/') ? std::optional(normalPath(path)) : std::nullopt;
}

// The innermost that does, or none.
std::string sourceHolding(Session& session, ByteView typed) {
  if (!isAbsolute(typed)) return {};
  SnapshotInfo best;
  for (const SnapshotInfo& info : session.repository().snapshots([](const Error& /*damage*/) {})) {
    if (info.location.size() >= best.location.size() && belowSource(info, typed)) best = info;
  }
  return best.source;
}

SnapshotInfo lastBefore(Session& session, const std::string& date, const std::string& source) {
  Time limit = parsePastTime(date.size() == kDateBytes ? date + " 23:59:59" : date);
  ++limit.seconds;
  const SnapshotInfo newest = session.findSnapshot("latest", source);
  std::optional<SnapshotInfo> found;
  for (const SnapshotInfo& info :
       snapshotsOf(session, newest.source, {}, [](const Error& error) { warn(error.what()); })) {
    if (info.time() < limit) found = info;
  }
  if (!found) fail(Fault::kNotFound, "{} has no snapshot from {} or before", newest.source, date);
  return *found;
}

}  // namespace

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
    std::error_code missing;
    above /= name;
    if (std::filesystem::canonical(above, missing) == snapshot.location) return below(above.native(), typed);
    if (missing) break;
  }
  return std::nullopt;
}

Bytes pathIn(const SnapshotInfo& snapshot, ByteView typed, ByteView top) {
  const std::optional<Bytes> path = belowSource(snapshot, typed);
  return path ? *path : normalPath(joinPath(top, typed));
}

std::vector<SnapshotInfo> snapshotsOf(Session& session, const std::string& source, ByteView typed,
                                      const std::function<void(const Error&)>& damaged) {
  const std::string name = source.empty() ? sourceHolding(session, typed) : session.sourceNamed(source);
  std::vector<SnapshotInfo> snapshots = session.repository().snapshots(damaged);
  std::erase_if(snapshots, [&](const SnapshotInfo& info) { return !name.empty() && info.source != name; });
  std::ranges::sort(snapshots, {}, [](const SnapshotInfo& info) { return std::tie(info.source, info.sequence); });
  return snapshots;
}

ChosenPath SnapshotChoice::findTop(Session& session, ByteView hint) const {
  const auto [which, typed] = splitName(name);
  const bool by_time = which == "latest" || isDate(which);
  const std::string of = source.empty() && by_time ? sourceHolding(session, typed.empty() ? hint : typed) : source;
  const SnapshotInfo snapshot = isDate(which) ? lastBefore(session, which, of) : session.findSnapshot(which, of);
  if (by_time && snapshot.verdict == Verdict::kIncomplete) {
    warn(fmt::format("snapshot {0} is incomplete: `sheaf skipped {0}` lists what is pending", snapshot.id));
  }
  return {snapshot, pathIn(snapshot, typed)};
}

ChosenPath SnapshotChoice::find(Session& session, ByteView typed) const {
  const ChosenPath top = findTop(session, typed);
  return {top.snapshot, pathIn(top.snapshot, typed, top.path)};
}

SnapshotInfo SnapshotChoice::find(Session& session) const {
  const ChosenPath top = findTop(session, {});
  if (!top.path.empty()) fail(Fault::kUsage, "this command takes a whole snapshot, and no path in it");
  return top.snapshot;
}

bool SnapshotChoice::isAmbiguous(Session& session, ByteView hint) const {
  const auto [which, typed] = splitName(name);
  return session.isAmbiguous(isDate(which) ? "latest" : which, source) &&
         sourceHolding(session, typed.empty() ? hint : typed).empty();
}

CLI::Option* addSnapshotChoice(CLI::App& app, SnapshotChoice& choice) {
  CLI::Option* name =
      app.add_option("SNAPSHOT", choice.name, "An id, a prefix of one, 'latest', or a date: the last one up to then");
  app.add_option("--source", choice.source, "Choose among the snapshots of the source with this name or location");
  return name->required();
}

}  // namespace sheaf
