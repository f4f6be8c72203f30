#include "restore/extras.h"

#include <xxhash.h>

#include <algorithm>

#include "backup/run/filter.h"
#include "browse/gaps.h"
#include "browse/projects.h"
#include "format/lost.h"
#include "restore/entering.h"

namespace sheaf::restoring {
namespace {

uint64_t hashOf(ByteView name) { return XXH3_64bits(name.data(), name.size()); }

// A filesystem's or a restore's own.
bool isReserved(ByteView name) {
  constexpr std::array<std::string_view, 3> kOfFilesystems{".snap", ".lustre", "lost+found"};
  return name.find(kStagingPrefix) != ByteView::npos || std::ranges::count(kSnapshotFolders, name) > 0 ||
         std::ranges::count(kOfFilesystems, name) > 0;
}

bool excludes(const ExcludeRules& rules, ByteView directory, ByteView name, bool is_directory) {
  Bytes state = rules.rootState();
  for (const ByteView part : splitPath(directory)) {
    if (rules.match(state, part, /*is_directory=*/true)) return true;
    state = rules.descend(state, part);
  }
  return rules.match(state, name, is_directory).has_value();
}

}  // namespace

Extras::Extras(SnapshotReader& snapshot, const RestoreParameters& parameters)
    : snapshot_(snapshot), parameters_(parameters), projects_(parameters.sparing.projects) {
  excludes_.emplace_back(parameters.wishes.excludes);
  for (const std::vector<Bytes>& patterns : parameters.sparing.excludes) excludes_.emplace_back(patterns);
}

std::vector<Bytes> Extras::unknownNames(const ExtrasDirectory& directory, TargetObject& opened) {
  std::vector<uint64_t> known;
  if (directory.below.empty()) {
    if (isInLost(directory.saved) || substituteFor(snapshot_, directory.saved) != Substitute::kNone) return {};
    const Bytes prefix = idKey(directory.saved);
    for (Cursor rows = snapshot_.names().scan(prefixRange(prefix)); rows.row(); rows.next(), yieldIfBusy())
      known.push_back(hashOf(rows.row()->key.substr(kIdBytes)));
    for (Cursor rows = snapshot_.notes().scan(prefixRange(idKey({}) + prefix)); rows.row(); rows.next())
      known.push_back(hashOf(decode<Note>(rows.row()->value).place.name));
    std::ranges::sort(known);
  }
  std::vector<Bytes> names;
  opened.list([&](ByteView name) {
    if (!std::ranges::binary_search(known, hashOf(name)) && !isReserved(name)) names.emplace_back(name);
    return names.size() <= kMost;
  });
  std::ranges::sort(names);
  return !names.empty() && holdsTag(opened) ? std::vector<Bytes>() : names;
}

std::optional<Extra> Extras::examine(const ExtrasDirectory& directory, TargetObject& opened, ByteView name) {
  Extra extra{opened.lookUp(name)};
  if (!extra.object || extra.object->liesApartFrom(opened)) return std::nullopt;
  const bool is_directory = extra.object->type() == FileType::kDirectory;
  const std::optional<NameRow> saved = directory.below.empty() ? snapshot_.lookUp(directory.saved, name) : std::nullopt;
  if (saved && (!is_directory || saved->type == FileType::kDirectory)) return std::nullopt;
  if (isSpared(directory, name, is_directory) || (is_directory && holdsTag(*extra.object))) return std::nullopt;
  extra.seen = extra.object->look();
  extra.doubt = doubtAbout(directory, name);
  if (!is_directory) return extra;
  TargetDirectory inside = directory.target;
  inside.handle = extra.object->handle();
  inside.origin = Origin::kForeign;
  inside.has_token = false;
  extra.inside = {std::move(inside), directory.saved, joinPath(directory.below, name)};
  return extra;
}

Bytes Extras::pathOf(const ExtrasDirectory& directory, ByteView name) {
  return normalPath(ByteView(snapshot_.pathOf(directory.placeOf(name))).substr(parameters_.wishes.top.size()));
}

bool Extras::isSpared(const ExtrasDirectory& directory, ByteView name, bool is_directory) {
  const Bytes above = normalPath(joinPath(snapshot_.pathOf(directory.saved), directory.below));
  if (!snapshot_.snapshot().info.extract_of.empty() && !projects_.excludesDirectory(above)) return true;
  return std::ranges::count(parameters_.sparing.paths, pathOf(directory, name)) > 0 ||
         std::ranges::any_of(excludes_, [&](const auto& rules) { return excludes(rules, above, name, is_directory); });
}

bool Extras::holdsTag(TargetObject& directory) const {
  return std::ranges::any_of(parameters_.sparing.tags,
                             [&](const Bytes& tag) { return directory.statusOf(tag).has_value(); });
}

std::string Extras::doubtAbout(const ExtrasDirectory& directory, ByteView name) {
  if (directory.target.on_other_mount) return "it is on another mount";
  // What lies in an extra shares its lot.
  if (!directory.below.empty()) return "";
  const SnapshotInfo& info = snapshot_.snapshot().info;
  const Bytes path = snapshot_.pathOf(directory.saved);
  const ProjectRow project = projectAt(snapshot_, joinPath(path, name)).value_or(Project{}).row;
  const bool is_proved = info.verdict == Verdict::kComplete || (project.proved && project.errors == 0);
  const bool has_notes = hasRows(snapshot_.snapshot().tables, kNotesTable);
  return is_proved && (!has_notes || gapsAt(snapshot_, path).empty()) ? "" : "the snapshot is not proved there";
}

bool isOriginal(Originals& originals, const ExtrasDirectory& in, ByteView name, const Extra& extra) {
  return originals.ruleFor(in.target, name, *extra.object, extra.seen.status) != Overwrite::kNever;
}

bool wasInPlace(Originals& originals, const ExtrasDirectory& in, TargetObject& opened, ByteView name,
                const Extra& extra) {
  const CensusEntry entry = CensusEntry::ofName(opened.handle().id, name, *extra.object, extra.seen.status);
  return !in.target.came_later && originals.census().find(entry) != Census::kAbsent &&
         !originals.mayHaveCome(in.target, opened, name, *extra.object, extra.seen.status);
}

}  // namespace sheaf::restoring
