#include "upkeep/filter/options.h"

#include "backup/run/handover.h"
#include "backup/saved_rules.h"
#include "base/retry.h"
#include "browse/snapshot_reader.h"
#include "upkeep/filter/erased.h"

namespace sheaf::filter {
namespace {

// What one value spells out.
struct Mention {
  Bytes* value = nullptr;
  Bytes blank = Bytes("/").append(kErasedPattern);
  Bytes path;                // from the root, up to the first wildcard
  std::vector<Bytes> names;  // all that is literal after that
};

Mention ofPattern(Bytes& pattern) {
  Mention mention{&pattern};
  // An older release may have taken a pattern that this one refuses.
  tolerate(Fault::kUsage, [&] {
    bool is_path = true;
    for (const std::string& part : globsOf(pattern)) {
      const Glob glob(part == "**" ? "*" : part, pattern);
      is_path = is_path && glob.isLiteral();
      if (is_path) mention.path = normalPath(joinPath(mention.path, glob.literals().front()));
      if (!is_path) std::ranges::copy(glob.literals(), std::back_inserter(mention.names));
    }
  });
  return mention;
}

std::vector<Mention> mentionsIn(Snapshot& snapshot, std::vector<Bytes>& excludes, std::vector<Bytes>& projects) {
  std::vector<Mention> mentions;
  std::ranges::transform(projects, std::back_inserter(mentions), ofPattern);
  for (Bytes& pattern : excludes) mentions.emplace_back(ofPattern(pattern)).blank = kErasedPattern;
  for (auto& [option, values] : snapshot.facts.configuration) {
    for (Bytes& value : values) {
      if (option == "exclude" || option == "projects") mentions.push_back(ofPattern(value));
      // `forget` goes by these, and one with a wildcard may also keep other projects.
      if (option.starts_with("class ")) mentions.emplace_back(ofPattern(value)).names.clear();
      if (option != "first") continue;
      const Bytes root = snapshot.info.location + '/';
      const Bytes path = value.starts_with(root) ? value.substr(root.size()) : value;
      tolerate(Fault::kUsage, [&] { mentions.push_back({.value = &value, .path = normalPath(path)}); });
    }
  }
  return mentions;
}

}  // namespace

// Whether it, or a directory above it, is chosen in a snapshot or was erased before, and stays in none. The snapshot
// that excludes it cannot tell by itself whose it is.
bool OptionEraser::goes(const Bytes& path) {
  std::map<ObjectId, SnapshotSet> reached;
  for (size_t place = 0; const Subject& subject : tools_.state.snapshots) reached[subject.root].add(place++);
  for (const ByteView name : splitPath(path)) {
    bool is_chosen = false;
    for (const auto& [directory, snapshots] : std::exchange(reached, {})) {
      const Bytes key = nameKey(directory, name);
      const SnapshotSet chosen = marksAt(tools_.table(kChosenNames), key);
      is_chosen |= chosen.meets(snapshots) || tools_.table(kTops).get(topKey(tools_, directory, name));
      for (VersionCursor rows = tools_.history().names().scan({key, key + '\0'}); rows.row(); rows.next()) {
        const NameRow entry = decodeName(rows.row()->value);
        const SnapshotSet stays = (rows.won() & snapshots) - chosen;
        if (!entry.excluded && !stays.empty()) reached[entry.id].add(stays);
      }
    }
    if (reached.empty()) return is_chosen;
  }
  return false;
}

void OptionEraser::findTops(const std::set<Bytes, std::less<>>& names, Step& step) {
  if (names.empty()) return;
  std::map<Bytes, bool> is_top;
  const std::vector<Bytes>& path = tools_.selection.path;
  for (const Bytes& name : names) {
    // Or a common pattern such as `core` would have every later pull write whole catalogs.
    const bool was_top = tools_.state.mode == Mode::kSelect &&
                         tools_.table(kTops).scan(prefixRange(topPrefix(tools_, name))).row() != nullptr;
    is_top[name] = was_top || (!path.empty() && path.back() == digestOfName(tools_.repository.sealer(), name));
  }
  for (MarkCursor chosen(tools_.table(kChosenNames), {}); !chosen.ended(); chosen.next(), yieldIfBusy()) {
    step.noteProgress();
    const ByteView name = ByteView(chosen.key()).substr(kIdBytes);
    if (name.empty() || !names.contains(name)) continue;
    if (!marksAt(tools_.table(kChosenObjects), idKey(keyId(chosen.key()))).holds(chosen.snapshots()))
      is_top[Bytes(name)] = true;
  }
  is_top_.merge(is_top);
}

bool OptionEraser::apply(Snapshot& snapshot, Step& step) {
  if (tools_.selection.extracts()) return false;
  const std::vector<Bytes> saved = snapshot.resume.empty() ? std::vector<Bytes>() : rulesOf(snapshot).excludes;
  std::vector<Bytes> excludes = saved;
  std::vector<Bytes> projects;
  editHandover(snapshot, [&](const Handover& handover) { projects = handover.projects; });
  const std::vector<Mention> mentions = mentionsIn(snapshot, excludes, projects);
  const Budget::Lease turn = turn_.take();
  std::set<Bytes, std::less<>> new_names;
  for (const Mention& mention : mentions) {
    if (!path_goes_.contains(mention.path)) path_goes_.emplace(mention.path, goes(mention.path));
    for (const Bytes& name : mention.names) {
      if (!is_top_.contains(name)) new_names.insert(name);
    }
    step.noteProgress();
    yieldIfBusy();
  }
  findTops(new_names, step);
  bool has_changed = false;
  for (const Mention& mention : mentions) {
    if (path_goes_.at(mention.path) || tools_.matcher.covers(mention.path, snapshot.info.location) ||
        std::ranges::any_of(mention.names, [&](const Bytes& name) { return is_top_.at(name); }))
      has_changed |= std::exchange(*mention.value, mention.blank) != mention.blank;
  }
  if (excludes != saved) replaceSavedExcludes(snapshot, excludes);
  editHandover(snapshot, [&](Handover& handover) { handover.projects = projects; });
  return has_changed;
}

}  // namespace sheaf::filter
