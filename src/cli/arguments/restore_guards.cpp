#include "cli/arguments/restore_guards.h"

#include "base/retry.h"
#include "cli/arguments/exclude_advice.h"
#include "cli/output/browsing.h"

namespace sheaf {
namespace {

// Of a long list, only the first paths are asked whether a pattern was written from them.
constexpr size_t kMostPathsAsked = 200;

bool isAnchored(const Bytes& pattern) {
  return !pattern.starts_with('!') && !pattern.starts_with("**/") && !pattern.starts_with("/**/") &&
         pattern.find('/') < pattern.size() - 1;
}

bool isGlob(ByteView name) { return name.find_first_of("*?[\\") != Bytes::npos; }

// The pattern that matches this path alone.
Bytes escaped(ByteView path) {
  Bytes pattern;
  for (const char each : path) {
    if (ByteView("*?[\\!#").find(each) != ByteView::npos) pattern += '\\';
    pattern += each;
  }
  return pattern;
}

// Whether it could exclude that path, or anything below it.
bool reaches(const ExcludeRules& rule, ByteView path) {
  Bytes state = rule.rootState();
  for (const ByteView name : splitPath(path)) {
    if (rule.match(state, name, /*is_directory=*/true)) return true;
    state = rule.descend(state, name);
  }
  return path.empty() || !state.empty();
}

// Finds out whether an anchored pattern was written from another directory than the source's root.
class PatternCheck {
 public:
  PatternCheck(SnapshotReader& snapshot, const RestoreParameters& parameters, PathList& paths)
      : snapshot_(snapshot), parameters_(parameters), paths_(paths) {}

  void check(const Bytes& pattern) {
    if (!isAnchored(pattern)) return;
    const Bytes below = pattern.substr(pattern.starts_with('/') ? 1 : 0);
    const Bytes first = below.substr(0, below.find('/'));
    const bool starts_in_root = isGlob(first) || has(first);
    if (starts_in_root && (parameters_.overwrite == Overwrite::kNever || reachesSelection(pattern))) return;
    // With neither, it may be one of a backup's, for another part of the source.
    std::optional<Bytes> meant = fromBelowRoot(below, first);
    if (!meant) meant = fromAboveRoot(below, pattern.starts_with('/'));
    if (!meant) return;
    fail(Fault::kUsage,
         "the exclude pattern {} matches nothing that is restored, since it starts at the source's root: write {}",
         sheaf::quoted(pattern), sheaf::quoted('/' + *meant));
  }

 private:
  // What cannot be read is not restored either.
  bool has(ByteView path) {
    bool found = false;
    tolerate(Fault::kDamaged, [&] { found = snapshot_.find(path).has_value(); });
    return found;
  }

  void forEachSelected(const std::function<void(const Bytes&)>& visit) {
    const Bytes& top = parameters_.wishes.top;
    paths_.everything() ? visit(top) : paths_.forEach([&](ByteView path) { visit(joinPath(top, path)); });
  }

  bool reachesSelection(const Bytes& pattern) {
    const ExcludeRules rule({pattern});
    bool any = false;
    forEachSelected([&](const Bytes& path) { any = any || reaches(rule, path); });
    return any;
  }

  // Whether one of the first subdirectories of `path` has the pattern's second name.
  bool fitsAfterGlob(const Bytes& path, const Bytes& pattern) {
    const ByteView rest = ByteView(pattern).substr(pattern.find('/') + 1);
    const ByteView second = rest.substr(0, rest.find('/'));
    bool fits = false;
    tolerate(Fault::kDamaged, [&] {
      const std::optional<SnapshotEntry> entry = snapshot_.find(path);
      if (!entry) return;
      size_t left = kMostPathsAsked * kMostPathsAsked;
      for (Cursor names = snapshot_.names().scan(prefixRange(idKey(entry->id)));
           !fits && names.row() != nullptr && left-- > 0; names.next()) {
        const NameRow row = decodeName(names.row()->value);
        fits = row.type == FileType::kDirectory && (isGlob(second) || snapshot_.lookUp(row.id, second));
      }
    });
    return fits;
  }

  // From a selected directory, or one on the way to it.
  std::optional<Bytes> fromBelowRoot(const Bytes& pattern, const Bytes& first) {
    std::optional<Bytes> meant;
    size_t asked = 0;
    forEachSelected([&](Bytes path) {
      for (++asked; !meant && !path.empty() && asked <= kMostPathsAsked; path = normalPath(joinPath(path, ".."))) {
        if ((isGlob(first) ? fitsAfterGlob(path, pattern) : has(joinPath(path, first))) &&
            reachesSelection(escaped(path) + '/' + pattern))
          meant = joinPath(path, pattern);
      }
    });
    return meant;
  }

  // From a directory that holds the source or the target, as the working directory may.
  std::optional<Bytes> fromAboveRoot(const Bytes& pattern, bool is_absolute) {
    for (size_t slash = pattern.find('/'); slash < pattern.size() - 1; slash = pattern.find('/', slash + 1)) {
      const Bytes start = '/' + pattern.substr(0, slash);
      const Bytes rest = pattern.substr(slash + 1);
      const auto leads_to = [&](const std::string& place) {
        return place.ends_with(start) || isSamePlace(start.substr(is_absolute ? 0 : 1), place);
      };
      const bool from_target = leads_to(parameters_.target.location);
      if (!from_target && !leads_to(parameters_.snapshot.location)) continue;
      const Bytes top = from_target ? parameters_.wishes.top : Bytes();
      if (reachesSelection(escaped(top) + '/' + rest)) return joinPath(top, rest);
    }
    return std::nullopt;
  }

  SnapshotReader& snapshot_;
  const RestoreParameters& parameters_;
  PathList& paths_;
};

}  // namespace

bool choosesByTime(const SnapshotChoice& choice) {
  const std::string which = choice.name.substr(0, choice.name.find(':'));
  return which.find_first_not_of("0123456789abcdef") != std::string::npos;
}

bool leavesSourceOpen(Session& session, const SnapshotChoice& choice, ByteView hint) {
  if (!choice.source.empty() || !choosesByTime(choice) || session.sourceNames().size() < 2) return false;
  const size_t colon = std::min(choice.name.find(":/"), choice.name.find(":simfs://"));
  const std::string path = colon == std::string::npos ? std::string(hint) : choice.name.substr(colon + 1);
  return sourcesAt(session, path, std::nullopt).empty();
}

std::set<std::string> sourcesAt(Session& session, const std::string& target, std::optional<ByteView> path) {
  std::set<std::string> sources;
  if (!isAbsolute(target)) return sources;
  std::set<std::pair<std::string, std::string>> places;
  for (const SnapshotInfo& info : session.repository().snapshots([](const Error& /*damage*/) {})) {
    if (!info.extract_of.empty() || !places.emplace(info.source, info.location).second) continue;
    const std::optional<Bytes> below = belowSource(info, target);
    if (below && (!path || *below == *path)) sources.insert(info.source);
  }
  return sources;
}

void checkSource(Session& session, const RestoreParameters& parameters, ByteView path) {
  const std::string& target = parameters.target.location;
  const SnapshotInfo& snapshot = parameters.snapshot;
  std::set<std::string> there = sourcesAt(session, target, path);
  if (there.empty() && parameters.overwrite != Overwrite::kNever) {
    for (const std::string& source : session.sourceNames()) {
      if (isSamePlace(joinPath(session.findSnapshot("latest", source).location, path), target)) there.insert(source);
    }
  }
  if (there.empty() && parameters.overwrite != Overwrite::kNever) there = sourcesAt(session, target, std::nullopt);
  if (there.empty() || there.contains(snapshot.source) || there.contains(snapshot.extract_of)) return;
  fail(Fault::kUsage, "{} lies in the source {}, and this would restore files of {}: give --source or an id",
       shownPath(target), *there.begin(), snapshot.source);
}

void checkRoot(Session& session, const SnapshotInfo& snapshot, const std::string& target) {
  if (target == snapshot.location) return;
  const std::vector<SnapshotInfo> all = snapshotsOf(session, snapshot.source, {}, [](const Error& /*damage*/) {});
  const auto there = std::ranges::find(all, target, &SnapshotInfo::location);
  if (there == all.end()) return;
  const SourceRoots roots(session.repository(), all, "");
  const Bytes own = roots.rootOf(snapshot);
  const Bytes targets = roots.rootOf(*there);
  if (own == targets) return;
  fail(Fault::kUsage, "snapshot {} is of {}, so its files would not come to their places in {}. Give {}", snapshot.id,
       shownPath(snapshot.location), shownPath(target),
       pathWithin(own, targets) ? shownPath(joinPath(target, normalPath(own.substr(targets.size())))) + " as TARGET"
                                : "the directory that is meant, as in SNAPSHOT:PATH");
}

void checkExcludes(SnapshotReader& snapshot, const RestoreParameters& parameters, const std::string& typed_target,
                   PathList& paths) {
  const RestoreWishes& wishes = parameters.wishes;
  const auto has = [&](ByteView path) { return snapshot.find(normalPath(path)).has_value(); };
  refuseAbsolutePatterns(wishes.excludes, parameters.snapshot.location, {}, has);
  for (const std::string& target : {parameters.target.location, typed_target}) {
    refuseAbsolutePatterns(wishes.excludes, target, wishes.top, has);
  }
  for (const Bytes& pattern : wishes.excludes) PatternCheck(snapshot, parameters, paths).check(pattern);
}

std::vector<std::string> patternsForOldPath(const std::vector<std::string>& patterns, ByteView old_path,
                                            ByteView new_path) {
  const std::vector<ByteView> names = splitPath(new_path);
  std::vector<std::string> all;
  for (const std::string& pattern : patterns) {
    const size_t before = all.size();
    const std::string sign = pattern.starts_with('!') ? "!" : "";
    const std::string bare = pattern.substr(sign.size());
    for (size_t slash = bare.find('/', 1); slash < bare.size() - 1; slash = bare.find('/', slash + 1)) {
      const ExcludeRules start({(bare.starts_with('/') ? "" : "/") + bare.substr(0, slash)});
      Bytes state = start.rootState();
      for (const ByteView name : std::span(names).first(names.size() - 1)) state = start.descend(state, name);
      if (start.match(state, names.back(), /*is_directory=*/true))
        all.push_back(fmt::format("{}/{}{}", sign, escaped(old_path), bare.substr(slash)));
    }
    if (all.size() == before || !isAnchored(bare) || reaches(ExcludeRules({bare}), old_path)) all.push_back(pattern);
  }
  return all;
}

}  // namespace sheaf
