#pragma once

// Exclude rules in gitignore syntax, relative to the source's root. The last rule that matches an
// entry decides, and nothing below an excluded directory is looked at.
//
// An entry is judged by its name and its directory's *state*: a few bytes that stand for how far the
// directory's path has come in each rule with a slash. Directories with equal states exclude the same
// things below them. The state is empty wherever no such rule is under way.

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace sheaf {

// The patterns of an exclude file, without comments, blank lines, line ends or a byte-order mark.
// Throws an Error that names the file and the cause.
std::vector<std::string> readExcludeFile(const std::string& path);

// For --exclude-caches: a directory is a cache if it holds a regular file of this name whose contents
// pass isCacheTag().
constexpr ByteView kCacheTagName = "CACHEDIR.TAG";
inline bool isCacheTag(ByteView contents) {
  return contents.starts_with("Signature: 8a477f597d28d172789f06886806bc55");
}

class ExcludeRules {
 public:
  ExcludeRules() = default;
  // Throws Error(kUsage) for a pattern that could never match.
  explicit ExcludeRules(const std::vector<std::string>& patterns);

  bool empty() const { return segments_.empty(); }
  // If not, every state is empty, and moving a directory changes nothing below it.
  bool dependsOnPath() const { return !path_ends_.empty(); }
  // If not, an entry of this name is judged alike in every directory.
  bool dependsOnPath(ByteView name) const;

  const Bytes& rootState() const { return root_state_; }
  // The state of the subdirectory `name`.
  Bytes descend(ByteView state, ByteView name) const;
  // The index of the pattern that excludes the entry, if one does.
  std::optional<size_t> match(ByteView state, ByteView name, bool is_directory) const;

 private:
  // What lies between two slashes of a pattern. A state is a sorted list of indexes of these.
  struct Segment {
    uint32_t rule = 0;
    bool last = false;
    bool any_depth = false;  // "**"
    bool negated = false;
    bool directories_only = false;
    bool literal = false;
    std::string glob;
    std::string prefix;  // what every matching name starts with
    std::string suffix;

    bool matches(ByteView name) const;
  };

  void add(uint32_t rule, const std::string& pattern);
  void reach(uint32_t segment, std::vector<uint32_t>& reached) const;
  template <typename Visit>
  void forEachActive(ByteView state, Visit visit) const;

  std::vector<Segment> segments_;
  std::vector<uint32_t> everywhere_;  // the first segments of rules that match at any depth
  std::vector<uint32_t> path_ends_;   // the last segments of rules that depend on the path
  Bytes root_state_;
};

}  // namespace sheaf
