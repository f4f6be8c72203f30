#include "backup/run/filter.h"

#include <algorithm>
#include <set>

#include "model/unfinished.h"

namespace sheaf {
namespace {

// The repository's directories come last, so that no pattern of the user's brings them back.
std::vector<Bytes> allPatterns(const BackupParameters& parameters) {
  std::vector<Bytes> patterns = parameters.excludes;
  patterns.insert(patterns.end(), parameters.own_directories.begin(), parameters.own_directories.end());
  return patterns;
}

}  // namespace

Filter::Filter(const BackupParameters& parameters)
    : parameters_(parameters), rules_(allPatterns(parameters)), tags_(parameters.exclude_caches, parameters.markers) {}

Bytes Filter::stateAt(ByteView path) const {
  Bytes state = rules_.rootState();
  while (!path.empty()) {
    const size_t slash = std::min(path.find('/'), path.size());
    state = rules_.descend(state, path.substr(0, slash));
    path.remove_prefix(std::min(slash + 1, path.size()));
  }
  return state;
}

std::optional<bool> Filter::isCache(Source& source, const Handle& handle, Directory& directory) const {
  std::optional<bool> answer = false;
  for (const Bytes& name : tags_.names()) {
    Capture capture;
    const std::optional<bool> has = hasTag(source, handle, directory, name, capture);
    if (has == true) return true;
    if (!has) answer.reset();
  }
  return answer;
}

std::optional<bool> Filter::hasTag(Source& source, const Handle& handle, Directory& directory, ByteView name,
                                   Capture& capture) const {
  if (handle.id == source.info().root.id) return false;
  const bool is_signed = tags_.needsSignature(name);
  DirectoryEntry tag{Bytes(name)};
  Handle found;
  Outcome outcome = directory.lookUp(tag.name, found, tag.type);
  tag.id = found.id;
  if (outcome.ok() && tag.type == FileType::kRegular) {
    outcome = directory.capture(tag, {.read_limit = is_signed ? kLargestCacheTag : 0}, capture);
  }
  capture.handle = std::move(found);
  if (!outcome.ok() && !outcome.gone()) return std::nullopt;
  if (!outcome.ok() || capture.attributes.type != FileType::kRegular) return false;
  if (is_signed && (!capture.contents || !isCacheTag(capture.contents->bytes))) return false;
  // An owner that cannot be seen is shown as the overflow id, which equals every other.
  if (capture.lacks == EOVERFLOW) return false;
  if (capture.attributes.uid == 0) return true;
  Capture own;
  if (!source.capture(handle, FileType::kDirectory, {}, own).ok()) return std::nullopt;
  return own.lacks != EOVERFLOW && own.attributes.uid == capture.attributes.uid;
}

std::optional<size_t> Filter::match(const Node& parent, ByteView name, FileType type, ObjectId /*id*/) const {
  const bool directory = type == FileType::kDirectory;
  if (!rules_.empty()) {
    if (const auto rule = rules_.match(parent.rules, name, directory)) {
      return *rule < parameters_.excludes.size() ? *rule : parameters_.excludes.size() + 1;
    }
  }
  if (parent.cache && !tags_.has(name)) return parameters_.excludes.size();
  if (directory && isRestoreStaging(name)) return parameters_.excludes.size() + 2;
  return std::nullopt;
}

std::vector<Bytes> Filter::ruleNames() const {
  std::vector<Bytes> names = parameters_.excludes;
  const char* tags = parameters_.markers.empty()  ? "--exclude-caches"
                     : parameters_.exclude_caches ? "--exclude-caches or --exclude-if-present"
                                                  : "--exclude-if-present";
  names.insert(names.end(), {tags, "(the repository)", "(an open restore)"});
  return names;
}

std::string_view ruleCounter(size_t rule) {
  static const auto kNames = [] {
    std::array<std::string, kCountedRules> names;
    for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("left_out_by_{}", i);
    return names;
  }();
  return kNames.at(rule);
}

Bytes describeRules(const BackupParameters& parameters) {
  return encode(parameters.excludes) + encode(parameters.exclude_caches) + encode(parameters.cross_mounts) +
         encode(parameters.own_directories) + (parameters.markers.empty() ? "" : encode(parameters.markers));
}

std::optional<std::vector<Bytes>> changedAnchoredPatterns(ByteView described, const BackupParameters& parameters) {
  Decoder in(described);
  auto before = in.get<std::vector<Bytes>>();
  std::vector<Bytes> after = parameters.excludes;
  if (in.rest() != describeRules(parameters).substr(encode(after).size())) return std::nullopt;
  const std::set<Bytes> had(before.begin(), before.end());
  const std::set<Bytes> has(after.begin(), after.end());
  std::vector<Bytes> changed;
  std::ranges::set_symmetric_difference(had, has, std::back_inserter(changed));
  const auto has_changed = [&](const Bytes& pattern) { return std::ranges::binary_search(changed, pattern); };
  std::erase_if(before, has_changed);
  std::erase_if(after, has_changed);
  // The last one that matches decides.
  if (before != after) return std::nullopt;
  const auto is_anchored = [](const Bytes& pattern) { return globsOf(pattern).front() != "**"; };
  return std::ranges::all_of(changed, is_anchored) ? std::optional(changed) : std::nullopt;
}

}  // namespace sheaf
