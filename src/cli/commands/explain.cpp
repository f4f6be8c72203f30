// Whether a path is backed up, as of when, and if not, why.

#include <fmt/ranges.h>

#include <filesystem>
#include <ranges>

#include "backup/saved_rules.h"
#include "base/blocking.h"
#include "base/retry.h"
#include "browse/damage.h"
#include "browse/file_reader.h"
#include "browse/gaps.h"
#include "browse/lacking.h"
#include "cli/arguments/source_roots.h"
#include "cli/last_seen.h"
#include "cli/output/browsing.h"
#include "cli/output/project_output.h"
#include "exclude/exclude.h"
#include "upkeep/check/notes.h"

namespace sheaf {
namespace {

constexpr const char* kWholeDirectory = "is backed up, with all below it that is not excluded";

struct ExplainOptions {
  std::string path;
  std::string source;
  bool means_directory = false;
};

struct Explanation {
  std::string_view state;
  std::string text;  // it follows the path
  Json details = Json::object();
  std::optional<Project> project;  // that the path lies in
};

// Where a path leaves what the snapshot has.
struct Way {
  ObjectId reached;
  Bytes path;            // of that
  ByteView missing;      // the next name, if the path goes on
  bool goes_on = false;  // beyond that name
  Bytes exclude_state;
  ObjectId parent;  // of what was reached
};

struct Rules {
  explicit Rules(const Snapshot& snapshot)
      : saved(rulesOf(snapshot)), patterns(saved.allPatterns()), compiled(patterns) {}

  SavedRules saved;
  std::vector<Bytes> patterns;
  ExcludeRules compiled;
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
    way = {row->id, joinPath(way.path, names[i]), {}, false, rules.descend(way.exclude_state, names[i]), way.reached};
  }
  return way;
}

Explanation skippedAs(std::string_view state, const std::string& lead, const SkippedName& skipped) {
  const std::string cause = causeOf(skipped.note);
  return {state,
          fmt::format("{} {}{}{}", lead, skipped.meaning, cause.empty() ? "" : ": ", cause),
          {{"reason", skipped.reason}}};
}

// What says that the run did not look at all that lies below the directory.
std::optional<SkippedName> staleAbove(SnapshotReader& snapshot, ObjectId directory) {
  const std::optional<Note> note = staleNoteFor(snapshot, directory);
  return note ? firstNoteOn(snapshot, note->id, note->place) : std::nullopt;
}

// By its own notes, and those above it.
Explanation explainDirectoryItself(SnapshotReader& snapshot, const Way& way, const ObjectRecord& record) {
  if (const std::optional<SkippedName> note = firstNoteOn(snapshot, way.reached, {})) {
    const Lack lack = lackOf(note->note);
    if ((lack.leaves_tree_stale || lack.explains_skip) && !hasSavedFiles(snapshot, way.reached))
      return skippedAs("skipped", "is NOT backed up: it", *note);
    return record.old ? skippedAs("old", "is backed up only as an earlier run left it, since it", *note)
                      : skippedAs("in_part", "is backed up only in part: it", *note);
  }
  if (const std::optional<SkippedName> above = staleAbove(snapshot, way.reached)) {
    if (!hasSavedFiles(snapshot, way.reached))
      return skippedAs("skipped", "is NOT backed up: " + shownPath(above->path), *above);
    return skippedAs("old", "is backed up, and may have changed since: " + shownPath(above->path), *above);
  }
  return {"saved", kWholeDirectory, {{"mtime", formatTime(record.attributes.mtime)}}};
}

void addCounts(Explanation& explanation, const Tally& names, const SkippedName& example) {
  struct Kind {
    Lack::Why why;
    const char* field;
    const char* word;
  };
  constexpr Kind kKinds[] = {{Lack::kError, "errors", "unreadable"},
                             {Lack::kPending, "pending", "pending"},
                             {Lack::kOutOfReach, "out_of_reach", "out of reach"},
                             {Lack::kUnproved, "unproved", "unproved"},
                             {Lack::kSkipped, "skipped", "skipped"}};
  std::vector<std::string> counts;
  for (const Kind& kind : kKinds) {
    explanation.details["below"][kind.field] = names.of(kind.why);
    if (names.of(kind.why) > 0) counts.push_back(fmt::format("{} {}", names.of(kind.why), kind.word));
  }
  explanation.text += fmt::format(". Below it: {}. For one, {} {}; `sheaf skipped` lists them all",
                                  fmt::join(counts, ", "), shownPath(example.path), example.meaning);
}

Explanation explainDirectory(SnapshotReader& snapshot, const Way& way, const ObjectRecord& record) {
  Explanation explanation = explainDirectoryItself(snapshot, way, record);
  const Lacking lacking = lackingBelow(snapshot, way.path);
  if (explanation.state == "saved" && lacking.example) {
    explanation = hasSavedFiles(snapshot, way.reached)
                      ? Explanation{"in_part", "is backed up only in part"}
                      : Explanation{"skipped", "is NOT backed up: no file in it is saved"};
  } else if (explanation.state == "saved" && lacking.unproved && !isProvedAt(snapshot, way.path)) {
    explanation =
        skippedAs("in_part", "may be backed up only in part: " + shownPath(lacking.unproved->path), *lacking.unproved);
  }
  if (lacking.example) addCounts(explanation, lacking.names, *lacking.example);
  return explanation;
}

Explanation explainPresent(SnapshotReader& snapshot, const Way& way) {
  const ObjectId id = way.reached;
  const ObjectRecord record = snapshot.requireRecord(id);
  const std::optional<SkippedName> note = firstNoteOn(snapshot, id, {});
  const std::string modified = formatLocalTime(record.attributes.mtime);
  if (record.data == ObjectRecord::kMissing) {
    return note ? skippedAs("skipped", "is NOT backed up: it", *note) : Explanation{"skipped", "is NOT backed up"};
  }
  if (record.attributes.type == FileType::kDirectory) return explainDirectory(snapshot, way, record);
  if (const auto above = note ? std::nullopt : staleAbove(snapshot, way.parent)) {
    const std::string lead = "is backed up as it was modified at " + modified + ", and may have changed since: ";
    return skippedAs("old", lead + shownPath(above->path), *above);
  }
  if (!note) {
    const bool is_link = record.attributes.type == FileType::kSymlink;
    const std::string form = is_link ? " only as a link to " + sheaf::quoted(record.attributes.link_target) : "";
    return {"saved",
            fmt::format("is backed up{}, as it was modified at {}", form, modified),
            {{"mtime", formatTime(record.attributes.mtime)}}};
  }
  return record.old ? skippedAs("old", "is backed up only as it was modified at " + modified + ", since it", *note)
                    : skippedAs("in_part", "is backed up, but it", *note);
}

// What is known of the damage to an object, as a sentence. Nothing if it is sound.
std::string damageOf(Repository& repository, const SnapshotInfo& info, ObjectId id) {
  const CheckRecord noted = loadCheckRecord(repository).value_or(CheckRecord{});
  if (noted.damaged_packs.empty() && repository.damagedFiles(info.source).empty()) return "";
  OpenSnapshot open(repository, info);
  DamageSearch search(repository, noted.damaged_packs);
  const ObjectRecord record = open.reader.requireRecord(id);
  if (record.attributes.type != FileType::kDirectory)
    return search.isDamaged(open.reader, id, record) ? "that copy is DAMAGED" : "";
  const Bytes path = open.reader.pathOf(id);
  const ReportedFiles reported = reportedFilesOf(repository, open.reader);
  bool has = false;
  for (const ObjectId file : reported.ids) {
    open.reader.forEachPlace(file, [&](const Place& place) {
      has = pathWithin(open.reader.pathOf(place), path) &&
            search.isDamaged(open.reader, file, open.reader.requireRecord(file));
      return !has;
    });
    if (has) break;
  }
  // A whole report, or a check that found the snapshot sound, saves listing all of it.
  const auto isIn = [&](const DamagedStretch& each) { return each.has(info.source, info.sequence); };
  const bool may_have_more = reported.may_be_any || !noted.untraced_packs.empty() ||
                             (reported.ids.empty() && std::ranges::any_of(noted.stretches, isIn));
  return has || (may_have_more && search.hasDamageBelow(open.reader, path)) ? "a part of that copy is DAMAGED" : "";
}

Explanation withDamage(Explanation explanation, const std::string& damage) {
  if (damage.empty()) return explanation;
  if (explanation.text == kWholeDirectory) explanation = {"in_part", "is backed up", explanation.details};
  explanation.text += ". But " + damage;
  explanation.details["damaged"] = true;
  return explanation;
}

bool hasTag(Repository& repository, SnapshotReader& snapshot, ObjectId directory, ByteView name, bool is_signed) {
  const std::optional<NameRow> row = snapshot.lookUp(directory, name);
  if (!row) return false;
  const ObjectRecord tag = snapshot.requireRecord(row->id);
  if (is_signed ? tag.data != ObjectRecord::kWhole : row->type != FileType::kRegular) return false;
  if (tag.attributes.uid != 0 && tag.attributes.uid != snapshot.requireRecord(directory).attributes.uid) return false;
  ContentReader contents(repository.store(), repository.sealer());
  return !is_signed || isCacheTag(readRange(snapshot, contents, row->id, tag, {0, kKiB}));
}

// `was_directory` is what the last snapshot to have the path says.
std::optional<Explanation> explainAbsent(Repository& repository, SnapshotReader& snapshot, const Way& way,
                                         const Rules& rules, std::optional<bool> was_directory) {
  const std::string left_out = shownPath(joinPath(way.path, way.missing));
  const auto match = [&](bool is_directory) {
    return rules.compiled.match(way.exclude_state, way.missing, is_directory);
  };
  if (const auto type = snapshot.excludedType(way.reached, way.missing); type && *type != FileType::kUnknown)
    was_directory = *type == FileType::kDirectory;
  const bool is_directory = way.goes_on || was_directory.value_or(false);
  std::optional<size_t> rule = match(is_directory);
  const bool only_as_directory = !rule && !is_directory && !was_directory;
  if (only_as_directory) rule = match(true);
  if (rule && *rule >= rules.saved.excludes.size()) {
    return {{"excluded", fmt::format("is NOT backed up: {} belongs to the repository", left_out)}};
  }
  if (rule) {
    const std::string& pattern = rules.patterns.at(*rule);
    Explanation excluded{"excluded",
                         fmt::format("is NOT backed up: the pattern {} excludes {}{}", sheaf::quoted(pattern), left_out,
                                     only_as_directory ? ", if that is a directory" : "")};
    setBytes(excluded.details, "pattern", pattern);
    return excluded;
  }
  for (const Tags tags = rules.saved.tags(); const Bytes& name : tags.names()) {
    if (!hasTag(repository, snapshot, way.reached, name, tags.needsSignature(name))) continue;
    return {{"excluded", fmt::format("is NOT backed up: {} is marked {}", shownPath(way.path),
                                     tags.needsSignature(name) ? "as a cache" : "by " + sheaf::quoted(name))}};
  }
  if (const auto note = firstNoteOn(snapshot, {}, {way.reached, Bytes(way.missing)})) {
    return skippedAs("skipped", "is NOT backed up: " + left_out, *note);
  }
  if (const auto note = firstNoteOn(snapshot, way.reached, {})) {
    return skippedAs("skipped", "is NOT backed up: " + shownPath(way.path), *note);
  }
  if (snapshot.requireRecord(way.reached).attributes.type != FileType::kSymlink) {
    const std::optional<SkippedName> above = staleAbove(snapshot, way.reached);
    if (!above) return std::nullopt;
    return skippedAs("skipped", "is NOT backed up, if it exists: " + shownPath(above->path), *above);
  }
  return {{"behind_link", fmt::format("lies behind the link {}, which is saved as a link", shownPath(way.path))}};
}

Explanation withLastSeen(Repository& repository, Explanation explanation, const std::optional<LastSeen>& seen) {
  if (!seen) return explanation;
  explanation.text +=
      fmt::format(". The last snapshot that has it is {}, of {}", seen->info.id, formatLocalTime(seen->info.time()));
  explanation.details["last_snapshot"] = seen->info.id;
  if (!seen->info.extract_of.empty()) {
    explanation.text += fmt::format(", an extract: give `--source {}` for more", seen->info.source);
    explanation.details["last_source"] = seen->info.source;
  }
  return withDamage(std::move(explanation), damageOf(repository, seen->info, seen->id));
}

std::optional<Explanation> explainLost(Repository& repository, const SnapshotInfo& latest, const Bytes& path) {
  const std::optional<Bytes> newest = findInLost(repository, latest, path);
  if (!newest) return std::nullopt;
  Explanation lost{"deleted", fmt::format("has been deleted or moved. For now, `restore --with-lost` gives it as {}",
                                          shownPath(*newest))};
  setBytes(lost.details, "lost", *newest);
  return lost;
}

// For a path of which no snapshot has a copy. `snapshots` are the oldest first.
std::optional<Explanation> explainNeverSaved(Repository& repository, const std::vector<SnapshotInfo>& snapshots,
                                             const SourceRoots& roots) {
  for (const SnapshotInfo& info : snapshots | std::views::reverse) {
    const std::optional<Bytes> path = roots.pathIn(info);
    if (!path || info.skipped + info.errors + info.pending == 0) continue;
    std::optional<SkippedName> note;
    tolerate(Fault::kDamaged, [&] {
      OpenSnapshot open(repository, info);
      const Way way = follow(open.reader, ExcludeRules(std::vector<std::string>()), *path);
      if (way.missing.empty()) note = firstNoteOn(open.reader, way.reached, {});
      if (!way.missing.empty() && !way.goes_on) note = firstNoteOn(open.reader, {}, {way.reached, Bytes(way.missing)});
    });
    if (note)
      return skippedAs("skipped", fmt::format("is in no snapshot, and has gone since. In {}, it", info.id), *note);
  }
  return std::nullopt;
}

// An absolute path outside all sources counts from a snapshot's root, unless this machine has something there.
bool isLocalPath(const ExplainOptions& options) {
  constexpr Duration kPatience = 5s;
  if (!options.source.empty() || normalPath(options.path).empty()) return false;
  const auto exists = [path = options.path] {
    std::error_code unused;
    return std::filesystem::symlink_status(path, unused).type() != std::filesystem::file_type::not_found;
  };
  return answerWithin(kPatience, exists).value_or(true);
}

Explanation explainIn(Session& session, const SnapshotInfo& latest, const ExplainOptions& options) {
  std::vector<SnapshotInfo> all;
  const auto readRoots = [&] {
    if (all.empty()) all = snapshotsOf(session, latest.source, {}, [](const Error& error) { warn(error.what()); });
    return SourceRoots(session.repository(), all, options.path);
  };
  const auto findLast = [&] {
    const SourceRoots roots = readRoots();
    const std::optional<LastSeen> own = lastToHave(session.repository(), all, roots);
    return own ? own : lastExtractToHave(session.repository(), latest.source, options.path);
  };
  const auto holds = [&](const SnapshotInfo& info) { return belowSource(info, options.path).has_value(); };
  const bool is_plain = !isAbsolute(options.path) || belowSource(latest, options.path);
  const std::optional<Bytes> path = is_plain ? pathIn(latest, options.path) : readRoots().pathIn(latest);
  if (!path) {
    return withLastSeen(session.repository(), {"outside", "is NOT backed up: its source no longer holds it"},
                        findLast());
  }
  if (!is_plain && std::ranges::none_of(all, holds) && isLocalPath(options))
    return {"outside", "is NOT backed up: it lies in no source"};
  OpenSnapshot open(session.repository(), latest);
  const Rules rules(open.reader.snapshot());
  const Way way = follow(open.reader, rules.compiled, *path);
  if (way.missing.empty()) {
    const Attributes saved = open.reader.requireRecord(way.reached).attributes;
    if (options.means_directory && saved.type == FileType::kSymlink)
      return {"behind_link", fmt::format("is saved only as a link to {}, without what lies behind it",
                                         sheaf::quoted(saved.link_target))};
    Explanation present =
        withDamage(explainPresent(open.reader, way), damageOf(session.repository(), latest, way.reached));
    if (!is_plain) present.text += ". In the source, it is " + shownPath(joinPath(latest.location, *path));
    present.project = projectAt(open.reader, *path);
    if (present.project && !session.repository().damagedFiles(latest.source).empty())
      present.project = projectNamed(readProjectsWithDamage(session.repository(), latest), '/' + present.project->path);
    return present;
  }
  const std::optional<LastSeen> seen = findLast();
  if (std::optional<Explanation> lost = explainLost(session.repository(), latest, *path))
    return withLastSeen(session.repository(), std::move(*lost), seen);
  if (options.path.starts_with('/') && way.path.empty() && !seen && std::ranges::none_of(all, holds)) {
    return {"outside", "is NOT backed up: it lies in no source"};
  }
  std::optional<Explanation> found = explainAbsent(session.repository(), open.reader, way, rules,
                                                   seen ? std::optional(seen->is_directory) : std::nullopt);
  if (!found && std::ranges::count(rules.saved.excludes, kErasedPattern) > 0)
    found = {"unknown", "is NOT backed up, if it exists: it is newer, or a pattern that has been erased excludes it"};
  if (!found && latest.unproved > 0) {
    found = {"skipped",
             "is NOT backed up, if it exists: the tree did not hold still, so what moved may be missing",
             {{"reason", "unproved"}}};
  }
  if (found || seen)
    return withLastSeen(session.repository(), found.value_or(Explanation{"deleted", "has been deleted or moved"}),
                        seen);
  if (std::optional<Explanation> skipped = explainNeverSaved(session.repository(), all, readRoots())) return *skipped;
  return {"unknown", fmt::format("is in no snapshot: {} held no {} at that time, so it is newer or mistyped",
                                 shownPath(way.path), shownPath(way.missing))};
}

void print(const Session& session, const ExplainOptions& options, const SnapshotInfo& latest,
           const Explanation& explanation) {
  if (session.json) {
    Json line{{"type", "explanation"}, {"state", explanation.state}};
    setBytes(line, "path", options.path);
    setBytes(line, "text", explanation.text);
    line.update({{"source", latest.source}, {"snapshot", latest.id}, {"time", formatTime(latest.time())}});
    line.update(explanation.details);
    if (explanation.project) line["project"] = projectJson(*explanation.project, usualDueTime());
    printJson(line);
  } else {
    writeOutput(fmt::format("{} {}.\nThe latest snapshot of {} is {}, of {}.\n", shownPath(options.path),
                            explanation.text, latest.source, latest.id, formatLocalTime(latest.time())));
    if (const std::optional<Project>& project = explanation.project)
      writeOutput(fmt::format("The project {} is {}.\n", shownProject(project->path), projectSentence(project->row)));
  }
}

// A relative path may be of any source. Each that knows something of it answers, or else all do.
Exit explain(Session& session, ExplainOptions options) {
  options.means_directory = options.path.ends_with('/') || options.path.ends_with("/.");
  options.path = fromWorkingDirectory(session, options.path, options.source);
  const bool of_any = !isAbsolute(options.path) && session.isAmbiguous("latest", options.source);
  std::vector<std::pair<SnapshotInfo, Explanation>> answers;
  for (const std::string& source : of_any ? session.sourceNames() : std::set{options.source}) {
    const SnapshotInfo latest = SnapshotChoice{"latest", source}.findWhole(session, options.path);
    answers.emplace_back(latest, explainIn(session, latest, options));
  }
  const auto knowsNothing = [](const auto& answer) { return answer.second.state == "unknown"; };
  if (!std::ranges::all_of(answers, knowsNothing)) std::erase_if(answers, knowsNothing);
  for (const auto& [latest, explanation] : answers) print(session, options, latest, explanation);
  return Exit::kComplete;
}

const Command kCommand(
    "explain", "Tell whether a path is backed up, as of when, and if not, why", [](CLI::App& app) -> Action {
      auto options = std::make_shared<ExplainOptions>();
      app.add_option("PATH", options->path, "Absolute, from the source's root, or from here with ./")->required();
      app.add_option("--source", options->source, "The source with this name or location");
      return [options](Session& session) { return explain(session, *options); };
    });

}  // namespace
}  // namespace sheaf
