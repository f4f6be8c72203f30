#pragma once

// Exclude rules in gitignore syntax, relative to the source's root. The last rule that matches an
// entry decides, and nothing below an excluded directory is looked at.
//
// An entry is judged by its name and its directory's *state*: a few bytes that stand for how far the
// directory's path has come in each rule with a slash. Directories with equal states exclude the same
// things below them. The state is empty wherever no such rule is under way.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "exclude/glob.h"
#include "exclude/tags.h"

namespace sheaf {

// The patterns of an exclude file, without comments, blank lines, line ends or a byte-order mark.
// Throws an Error that names the file and the cause.
std::vector<std::string> readExcludeFile(const std::string& path);

// The parts between a pattern's slashes, with "**" where it allows any number of directories. Throws as ExcludeRules.
std::vector<std::string> globsOf(ByteView pattern);

class ExcludeRules {
 public:
  ExcludeRules() = default;
  // Throws Error(kUsage) for a pattern that could never match, or that might mean something else to git.
  explicit ExcludeRules(const std::vector<std::string>& patterns);

  bool empty() const { return rules_.empty(); }
  // If not, every state is empty, and moving a directory changes nothing below it.
  bool dependsOnPath() const { return !globs_.isEmpty(kPathEnds); }
  // If not, an entry of this name is judged alike in every directory.
  bool dependsOnPath(ByteView name) const;

  const Bytes& rootState() const { return root_state_; }
  // The state of the subdirectory `name`.
  Bytes descend(ByteView state, ByteView name) const;
  // The index of the pattern that excludes the entry, if one does.
  std::optional<size_t> match(ByteView state, ByteView name, bool is_directory) const;
  // Likewise of the ! pattern that has the last word on it.
  std::optional<size_t> exception(ByteView state, ByteView name, bool is_directory) const;
  // Whether the directory at this path from the root is excluded, or one above it.
  bool excludesDirectory(ByteView path) const;

 private:
  // The patterns form a tree, whose edges are the globs between their slashes. A state is a sorted list of its nodes.
  struct Node {
    bool loops = false;                        // it stands for "**", so every subdirectory is at it too
    std::optional<uint32_t> any_depth;         // the node that "**" leads to from here
    std::optional<uint32_t> rule;              // the last that ends here
    std::optional<uint32_t> directories_rule;  // the same, also of those that end in a slash
  };
  using Edges = std::map<std::pair<uint32_t, std::string>, uint32_t>;

  // Every directory is at kEverywhere, so states leave it out. The globs of kPathEnds are the last ones of all rules
  // that depend on the path.
  enum : uint32_t { kRoot, kEverywhere, kPathEnds, kFixedNodes };

  void add(const std::string& pattern, Edges& edges);
  uint32_t follow(uint32_t node, const std::string& glob, ByteView pattern, Edges& edges);
  Bytes encodeState(const std::vector<uint32_t>& reached) const;
  // Where the name leads from a directory in that state.
  std::vector<uint32_t> step(ByteView state, ByteView name) const;
  std::optional<size_t> lastMatch(ByteView state, ByteView name, bool is_directory) const;

  bool has_exceptions_ = false;
  std::vector<bool> rules_;  // whether each excludes, and is no exception
  std::vector<Node> nodes_ = std::vector<Node>(kFixedNodes);
  GlobSets globs_;  // a set for each node, whose numbers are nodes
  Bytes root_state_;
};

}  // namespace sheaf
