// Whether a path is backed up, as of when, and if not, why.

#include <ranges>

#include "base/retry.h"
#include "browse/skipped.h"
#include "cli/browsing.h"
#include "exclude/exclude.h"

namespace sheaf {
namespace {

struct ExplainOptions {
  std::string path;
  std::string source;
};

struct Explanation {
  std::string_view state;
  std::string text;  // it follows the path
  Json details = Json::object();
};

// Those of the files are read as they are now.
std::vector<std::string> patternsOf(const Snapshot& snapshot) {
  const auto values = [&](const char* option) {
    const auto found = snapshot.facts.configuration.find(option);
    return found == snapshot.facts.configuration.end() ? std::vector<Bytes>() : found->second;
  };
  std::vector<std::string> patterns;
  for (const Bytes& file : values("exclude-file")) {
    try {
      std::ranges::move(readExcludeFile(file), std::back_inserter(patterns));
    } catch (const Error& error) {
      warn(error.what());
    }
  }
  std::ranges::move(values("exclude"), std::back_inserter(patterns));
  return patterns;
}

// Where a path leaves what the snapshot has.
struct Way {
  ObjectId reached;
  Bytes path;            // of that
  ByteView missing;      // the next name, if the path goes on
  bool goes_on = false;  // beyond that name
  Bytes exclude_state;
};

Way follow(SnapshotReader& snapshot, const ExcludeRules& rules, ByteView path) {
  Way way{.reached = snapshot.root(), .exclude_state = rules.rootState()};
  const std::vector<ByteView> names = splitPath(path);
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<NameRow> row = snapshot.lookUp(way.reached, names[i]);
    if (!row) {
      way.missing = names[i];
      way.goes_on = i + 1 < names.size();
      break;
    }
    way = {row->id, joinPath(way.path, names[i]), {}, false, rules.descend(way.exclude_state, names[i])};
  }
  return way;
}

Explanation skippedAs(std::string_view state, const std::string& lead, const SkippedName& skipped) {
  const std::string error = skipped.note.error == 0 ? "" : ": " + std::generic_category().message(skipped.note.error);
  return {state, fmt::format("{} {}{}", lead, skipped.meaning, error), {{"reason", skipped.reason}}};
}

Explanation explainPresent(SnapshotReader& snapshot, ObjectId id) {
  const ObjectRecord record = snapshot.requireRecord(id);
  const std::optional<SkippedName> note = firstNoteOn(snapshot, id, {});
  const std::string modified = formatTime(record.attributes.mtime);
  if (record.data == ObjectRecord::kMissing) {
    return note ? skippedAs("skipped", "is NOT backed up: it", *note) : Explanation{"skipped", "is NOT backed up"};
  }
  if (!note) return {"saved", "is backed up, as it was modified at " + modified, {{"mtime", modified}}};
  return record.old ? skippedAs("old", "is backed up only as it was modified at " + modified + ", since it", *note)
                    : skippedAs("in_part", "is backed up, but it", *note);
}

std::optional<Explanation> explainAbsent(SnapshotReader& snapshot, const Way& way, const ExcludeRules& rules,
                                         const std::vector<std::string>& patterns) {
  const std::string left_out = shownPath(joinPath(way.path, way.missing));
  // Nothing tells whether the last name was a directory's.
  std::optional<size_t> rule = rules.match(way.exclude_state, way.missing, /*is_directory=*/way.goes_on);
  if (!rule) rule = rules.match(way.exclude_state, way.missing, /*is_directory=*/true);
  if (rule) {
    const std::string& pattern = patterns.at(*rule);
    Explanation excluded{"excluded",
                         fmt::format("is NOT backed up: the pattern {} excludes {}", sheaf::quoted(pattern), left_out)};
    setBytes(excluded.details, "pattern", pattern);
    return excluded;
  }
  const auto caches = snapshot.snapshot().facts.configuration.find("exclude-caches");
  const bool skips_caches =
      caches != snapshot.snapshot().facts.configuration.end() && caches->second != std::vector<Bytes>{"false"};
  if (skips_caches && snapshot.lookUp(way.reached, kCacheTagName)) {
    return {{"excluded", fmt::format("is NOT backed up: {} is marked as a cache", shownPath(way.path))}};
  }
  if (const auto note = firstNoteOn(snapshot, {}, {way.reached, Bytes(way.missing)})) {
    return skippedAs("skipped", "is NOT backed up: " + left_out, *note);
  }
  if (const auto note = firstNoteOn(snapshot, way.reached, {})) {
    return skippedAs("skipped", "is NOT backed up: " + shownPath(way.path), *note);
  }
  if (snapshot.requireRecord(way.reached).attributes.type != FileType::kSymlink) return std::nullopt;
  return {{"behind_link", fmt::format("lies behind the link {}, which is saved as a link", shownPath(way.path))}};
}

std::optional<SnapshotInfo> lastToHave(Repository& repository, const std::vector<SnapshotInfo>& snapshots,
                                       ByteView typed) {
  constexpr size_t kAtOnce = 32;
  SegmentCache cache(repository.store(), repository.sealer());
  std::optional<size_t> newest;
  parallelFor(snapshots.size(), kAtOnce, [&](size_t age) {
    const SnapshotInfo& info = snapshots[snapshots.size() - 1 - age];
    if (newest < age && newest) return;
    tolerate(Fault::kDamaged, [&] {
      if (SnapshotReader(cache, repository.load(info)).find(pathIn(info, typed)))
        newest = std::min(age, newest.value_or(age));
    });
  });
  return newest ? std::optional(snapshots[snapshots.size() - 1 - *newest]) : std::nullopt;
}

Explanation explainIn(Session& session, const SnapshotInfo& latest, const ExplainOptions& options) {
  const Bytes path = pathIn(latest, options.path);
  OpenSnapshot open(session.repository(), latest);
  const std::vector<std::string> patterns = patternsOf(open.reader.snapshot());
  const ExcludeRules rules(patterns);
  const Way way = follow(open.reader, rules, path);
  if (way.missing.empty()) return explainPresent(open.reader, way.reached);
  if (options.path.starts_with('/') && way.path.empty() && !belowSource(latest, options.path)) {
    return {"outside", "is NOT backed up: it lies in no source"};
  }
  std::optional<Explanation> found = explainAbsent(open.reader, way, rules, patterns);
  const auto all = snapshotsOf(session, latest.source, {}, [](const Error& error) { warn(error.what()); });
  if (const std::optional<SnapshotInfo> last = lastToHave(session.repository(), all, options.path)) {
    if (!found) found = {"deleted", "has been deleted or moved"};
    found->text += fmt::format(". The last snapshot that has it is {}, of {}", last->id, formatTime(last->time()));
    found->details["last_snapshot"] = last->id;
  }
  return found.value_or(
      Explanation{"unknown", fmt::format("is in no snapshot: {} held no {} at that time, so it is newer or mistyped",
                                         shownPath(way.path), shownPath(way.missing))});
}

Exit explain(Session& session, const ExplainOptions& options) {
  const SnapshotInfo latest = SnapshotChoice{"latest", options.source}.find(session, options.path).snapshot;
  const Explanation explanation = explainIn(session, latest, options);
  if (session.json) {
    Json line{{"type", "explanation"}, {"state", explanation.state}};
    setBytes(line, "path", options.path);
    setBytes(line, "text", explanation.text);
    line.update({{"source", latest.source}, {"snapshot", latest.id}, {"time", formatTime(latest.time())}});
    line.update(explanation.details);
    printJson(line);
  } else {
    writeOutput(fmt::format("{} {}.\nThe latest snapshot of {} is {}, of {}.\n", shownPath(options.path),
                            explanation.text, latest.source, latest.id, formatTime(latest.time())));
  }
  return Exit::kComplete;
}

const Command kCommand("explain", "Tell whether a path is backed up, as of when, and if not, why",
                       [](CLI::App& app) -> Action {
                         auto options = std::make_shared<ExplainOptions>();
                         app.add_option("PATH", options->path, "Absolute, or from the source's root")->required();
                         app.add_option("--source", options->source, "The source with this name or location");
                         return [options](Session& session) { return explain(session, *options); };
                       });

}  // namespace
}  // namespace sheaf
