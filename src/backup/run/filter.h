#pragma once

#include "backup/run/tasks.h"
#include "exclude/exclude.h"

namespace sheaf {

constexpr uint64_t kLargestCacheTag = 64 * kKiB;

// Decides what a backup leaves out.
class Filter {
 public:
  explicit Filter(const BackupParameters& parameters);

  const ExcludeRules& rules() const { return rules_; }
  // A directory with any of them is called a cache.
  const Tags& tags() const { return tags_; }
  bool excludesCaches() const { return !tags_.empty(); }
  bool hasRules() const { return !rules_.empty() || excludesCaches(); }
  // The state of the directory at `path`.
  Bytes stateAt(ByteView path) const;
  // Whether the directory's entries are left out, but for its tag. Nothing if that cannot be read.
  // A tag counts only if it belongs to root or to the directory's owner, or anyone could hide what others keep in a
  // directory that all may write to. None counts in the root, which the administrator has asked for by name.
  std::optional<bool> isCache(Source& source, const Handle& handle, Directory& directory) const;
  // The same for one of the names, which also gives that file's handle and version.
  std::optional<bool> hasTag(Source& source, const Handle& handle, Directory& directory, ByteView name,
                             Capture& capture) const;
  // The index in ruleNames() of the rule that leaves the entry out. `id` may be zero.
  std::optional<size_t> match(const Node& parent, ByteView name, FileType type, ObjectId id) const;
  bool isCacheRule(size_t rule) const { return rule == parameters_.excludes.size(); }
  // Anybody can give a directory such a name, so each is listed.
  bool isRestoreRule(size_t rule) const { return rule == parameters_.excludes.size() + 2; }
  std::vector<Bytes> ruleNames() const;

 private:
  const BackupParameters& parameters_;
  ExcludeRules rules_;
  Tags tags_;
};

// For so many of the user's first patterns, the run counts the entries that each leaves out or takes back.
constexpr size_t kCountedRules = 64;
// The name lasts for ever, as a step needs.
std::string_view ruleCounter(size_t rule);

// Filers list their own snapshots in directories of these names. The run counts those that it takes in, each by its
// name.
constexpr std::array<std::string_view, 3> kSnapshotFolders{".snapshot", ".snapshots", ".zfs"};

// Handover::rules.
Bytes describeRules(const BackupParameters& parameters);
// The patterns that only one of the two has, if each of them starts at the root, and all else is alike. An entry that
// none of them matches is then judged as before.
std::optional<std::vector<Bytes>> changedAnchoredPatterns(ByteView described, const BackupParameters& parameters);

}  // namespace sheaf
