#include "backup/run/filter.h"

#include <algorithm>

namespace sheaf {
namespace {

// Where an open restore keeps its unfinished files (restore/staging.h).
bool isRestoreStaging(ByteView name) {
  constexpr ByteView kPrefix = ".sheaf-";
  constexpr size_t kDigits = 16;
  return name.starts_with(kPrefix) && name.size() >= kPrefix.size() + kDigits &&
         name.substr(kPrefix.size(), kDigits).find_first_not_of("0123456789abcdef") == ByteView::npos;
}

// The repository's directories come last, so that no pattern of the user's brings them back.
std::vector<Bytes> allPatterns(const BackupParameters& parameters) {
  std::vector<Bytes> patterns = parameters.excludes;
  patterns.insert(patterns.end(), parameters.own_directories.begin(), parameters.own_directories.end());
  return patterns;
}

}  // namespace

Filter::Filter(const BackupParameters& parameters) : parameters_(parameters), rules_(allPatterns(parameters)) {}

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
  if (!parameters_.exclude_caches) return false;
  Capture capture;
  return isCache(source, handle, directory, capture);
}

std::optional<bool> Filter::isCache(Source& source, const Handle& handle, Directory& directory,
                                    Capture& capture) const {
  DirectoryEntry tag{Bytes(kCacheTagName)};
  Handle found;
  Outcome outcome = directory.lookUp(tag.name, found, tag.type);
  tag.id = found.id;
  if (outcome.ok() && tag.type == FileType::kRegular) {
    outcome = directory.capture(tag, {.read_limit = kLargestCacheTag}, capture);
  }
  capture.handle = std::move(found);
  if (!outcome.ok() && !outcome.gone()) return std::nullopt;
  if (!capture.contents || !isCacheTag(capture.contents->bytes)) return false;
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
  if (parent.cache && name != kCacheTagName) return parameters_.excludes.size();
  if (directory && isRestoreStaging(name)) return parameters_.excludes.size() + 2;
  return std::nullopt;
}

std::vector<Bytes> Filter::ruleNames() const {
  std::vector<Bytes> names = parameters_.excludes;
  names.insert(names.end(), {"--exclude-caches", "(the repository)", "(an open restore)"});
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
         encode(parameters.own_directories);
}

}  // namespace sheaf
