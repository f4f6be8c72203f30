#include "exclude/reach.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "exclude/exclude.h"

namespace sheaf {
namespace {

// It stands for whatever a wildcard may match: no pattern spells it, so only another wildcard matches it.
constexpr std::string_view kAnyText = "\1\2\3";
// For "**": past what patterns from the root usually count.
constexpr size_t kManyLevels = 8;

struct Block {
  size_t rule = 0;
  size_t depth = 0;  // the index of the glob
  std::string directory;
  bool is_literal = true;  // no other way leads there
};

// Goes down one of the paths that the globs match, with so many directories for each "**".
std::optional<Block> firstBlock(const ExcludeRules& rules, const std::vector<std::string>& globs, size_t levels) {
  Block block;
  Bytes state = rules.rootState();
  for (size_t i = 0; i + 1 < globs.size(); ++i) {
    const bool any_depth = globs[i] == "**";
    const Glob glob(any_depth ? "*" : globs[i], globs[i]);
    const Bytes name = fmt::to_string(fmt::join(glob.literals(), kAnyText));
    block.directory += '/' + globs[i];
    block.is_literal = block.is_literal && glob.isLiteral();
    for (size_t level = 0; level < (any_depth ? levels : 1); ++level) {
      if (const std::optional<size_t> rule = rules.match(state, name, /*is_directory=*/true)) {
        block.rule = *rule;
        block.depth = i;
        return block;
      }
      state = rules.descend(state, name);
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<BlockedException> findBlockedExceptions(const std::vector<std::string>& patterns) {
  std::vector<size_t> exceptions;
  for (size_t rule = 0; rule < patterns.size(); ++rule) {
    if (patterns[rule].starts_with('!')) exceptions.push_back(rule);
  }
  if (exceptions.empty()) return {};
  const ExcludeRules rules(patterns);
  std::vector<BlockedException> found;
  for (const size_t exception : exceptions) {
    const std::vector<std::string> globs = globsOf(patterns[exception]);
    const std::optional<Block> deep = firstBlock(rules, globs, kManyLevels);
    if (!deep || deep->rule > exception) continue;
    // One path stands for all if only stars have matched it, and no other exception can open another.
    const auto holdsForAll = [&](const std::optional<Block>& block) {
      return block && patterns[block->rule].find_first_of("?[") == std::string::npos && block->rule < exception &&
             exceptions.end() - std::ranges::upper_bound(exceptions, block->rule) == 1;
    };
    const bool at_any_depth = globsOf(patterns[deep->rule]).front() == "**";
    const bool wholly = deep->is_literal || (holdsForAll(deep) && holdsForAll(firstBlock(rules, globs, 0)) &&
                                             holdsForAll(firstBlock(rules, globs, 1)));
    if (wholly || at_any_depth) found.push_back({exception, deep->rule, deep->directory, wholly});
  }
  return found;
}

std::vector<BlockedException> findEmptiedExceptions(const std::vector<std::string>& patterns) {
  const ExcludeRules rules(patterns);
  std::vector<BlockedException> found;
  std::optional<size_t> last_for_files;
  for (size_t rule = 0; rule < patterns.size(); ++rule) {
    if (!patterns[rule].starts_with('!')) continue;
    std::vector<std::string> globs = globsOf(patterns[rule]);
    const bool is_named = Glob(globs.back(), patterns[rule]).isLiteral();
    if (!patterns[rule].ends_with('/') && (!is_named || globs.back().find('.') != std::string::npos)) {
      last_for_files = rule;
    } else if (is_named) {
      const std::string directory = fmt::format("/{}", fmt::join(globs, "/"));
      const size_t depth = globs.size();
      globs.insert(globs.end(), {"*", "*"});
      const std::optional<Block> block = firstBlock(rules, globs, 0);
      if (block && block->depth == depth && block->rule < rule) found.push_back({rule, block->rule, directory});
    }
  }
  // Another exception may take the files back.
  std::erase_if(found, [&](const BlockedException& each) { return last_for_files > each.blocker; });
  return found;
}

}  // namespace sheaf
