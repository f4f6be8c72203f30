#include "exclude/exclude.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <set>

#include "base/codec.h"
#include "base/descriptor.h"

namespace sheaf {
namespace {

constexpr size_t kMostRules = 100'000;
constexpr size_t kLargestFile = 16 * kMiB;

Bytes readWhole(const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) failSystem("cannot open the exclude file " + path);
  Bytes text;
  Bytes part(64 * kKiB, '\0');
  while (const ssize_t got = ::read(file.get(), part.data(), part.size())) {
    if (got < 0) failSystem("cannot read the exclude file " + path);
    text.append(part, 0, got);
    if (text.size() > kLargestFile)
      fail(Fault::kUsage, "the exclude file {} is over {} MiB", path, kLargestFile / kMiB);
  }
  return text;
}

ByteView withoutTrailingSpaces(ByteView line) {
  while (line.ends_with(' ') && !endsInEscape(line.substr(0, line.size() - 1))) line.remove_suffix(1);
  return line;
}

// Git takes tabs and carriage returns for parts of a name, which is seldom what was meant. macOS does have "Icon\r".
void refuseInvisible(ByteView line, const std::string& path, size_t number) {
  if (line.ends_with('\t') && !endsInEscape(line.substr(0, line.size() - 1))) {
    fail(Fault::kUsage, "line {} of the exclude file {} ends in a tab: remove it, or put a backslash before it", number,
         path);
  }
  const size_t inside = line.find('\r');
  if (inside == ByteView::npos || inside + 1 == line.size() || line[inside + 1] == ']') return;
  fail(Fault::kUsage, "line {} of the exclude file {} holds a carriage return: save it with LF or CRLF line ends",
       number, path);
}

}  // namespace

std::vector<std::string> globsOf(ByteView pattern) {
  ByteView text = pattern;
  if (text.starts_with('!')) text.remove_prefix(1);
  if (text.ends_with('/')) text.remove_suffix(1);
  const auto refuse = [&](std::string_view why) { fail(Fault::kUsage, "the exclude pattern '{}' {}", pattern, why); };
  const bool anchored = text.find('/') != ByteView::npos;
  if (text.starts_with('/')) text.remove_prefix(1);
  if (text.empty()) refuse("names nothing");
  std::vector<std::string> globs;
  boost::split(globs, text, boost::is_any_of("/"));
  for (std::string& glob : globs) {
    if (glob.empty()) refuse("has two slashes in a row, so it matches nothing");
    if (glob == "." || glob == "..") refuse("has '.' or '..', so it matches nothing; a slash in front means the root");
    const bool stars = glob.size() > 1 && glob.find_first_not_of('*') == std::string::npos;
    if (stars) glob = "**";
    if (!stars && glob.ends_with("**") && &glob != &globs.back()) {
      refuse("has '**/' right after a name, on which the releases of git disagree; write '*/' or '/**/'");
    }
  }
  if (!anchored) globs.insert(globs.begin(), "**");
  if (globs.back() == "**") globs.emplace_back("*");
  return globs;
}

std::vector<std::string> readExcludeFile(const std::string& path) {
  Bytes text = readWhole(path);
  if (text.find('\0') != Bytes::npos) {
    fail(Fault::kUsage, "the exclude file {} holds NUL bytes, as UTF-16 does; save it as UTF-8", path);
  }
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  std::vector<std::string> patterns;
  size_t number = 0;
  for (ByteView line : lines) {
    ++number;
    // Files that were joined with cat have a mark on a later line too.
    if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
    if (line.ends_with('\r')) line.remove_suffix(1);
    const bool comment = line.starts_with('#') && line.find('\r') == ByteView::npos;
    if (comment || line.find_first_not_of(" \t") == ByteView::npos) continue;
    line = withoutTrailingSpaces(line);
    refuseInvisible(line, path, number);
    if (!line.starts_with('#')) patterns.emplace_back(line);
  }
  return patterns;
}

ExcludeRules::ExcludeRules(const std::vector<std::string>& patterns) {
  if (patterns.size() > kMostRules) fail(Fault::kUsage, "there are more than {} exclude patterns", kMostRules);
  nodes_[kRoot].any_depth = kEverywhere;
  nodes_[kEverywhere].loops = true;
  Edges edges;
  for (const std::string& pattern : patterns) add(pattern, edges);
  root_state_ = encodeState({kRoot});
}

void ExcludeRules::add(const std::string& pattern, Edges& edges) {
  const auto rule = static_cast<uint32_t>(rules_.size());
  rules_.push_back(!pattern.starts_with('!'));
  has_exceptions_ = has_exceptions_ || !rules_.back();
  const bool directories_only = pattern.ends_with('/');
  const std::vector<std::string> globs = globsOf(pattern);
  uint32_t node = kRoot;
  for (size_t i = 0; i + 1 < globs.size(); ++i) node = follow(node, globs[i], pattern, edges);
  if (node != kEverywhere) follow(kPathEnds, globs.back(), pattern, edges);
  node = follow(node, globs.back(), pattern, edges);
  nodes_[node].directories_rule = rule;
  if (!directories_only) nodes_[node].rule = rule;
}

uint32_t ExcludeRules::follow(uint32_t node, const std::string& glob, ByteView pattern, Edges& edges) {
  const auto next = static_cast<uint32_t>(nodes_.size());
  if (glob == "**") {
    if (nodes_[node].loops) return node;
    if (!nodes_[node].any_depth) {
      nodes_[node].any_depth = next;
      nodes_.push_back({.loops = true});
    }
    return *nodes_[node].any_depth;
  }
  const auto [edge, added] = edges.try_emplace({node, glob}, next);
  if (added) {
    nodes_.emplace_back();
    globs_.add(node, Glob(glob, pattern), next);
  }
  return edge->second;
}

// "**" may stand for no directory at all, so whoever reaches a node has also reached its "**".
Bytes ExcludeRules::encodeState(const std::vector<uint32_t>& reached) const {
  std::set<uint32_t> nodes(reached.begin(), reached.end());
  for (const uint32_t node : reached) nodes.insert(nodes_[node].any_depth.value_or(kEverywhere));
  Bytes state;
  for (const uint32_t node : nodes) {
    if (node != kEverywhere && !globs_.isEmpty(node)) Encoder(state).varint(node);
  }
  return state;
}

std::vector<uint32_t> ExcludeRules::step(ByteView state, ByteView name) const {
  std::vector<uint32_t> reached;
  globs_.match(kEverywhere, name, reached);
  for (Decoder in(state); !in.done();) {
    const auto node = static_cast<uint32_t>(in.varint());
    if (node >= nodes_.size()) Decoder::malformed();
    if (nodes_[node].loops) reached.push_back(node);
    globs_.match(node, name, reached);
  }
  return reached;
}

bool ExcludeRules::dependsOnPath(ByteView name) const {
  std::vector<uint32_t> matching;
  globs_.match(kPathEnds, name, matching);
  return !matching.empty();
}

Bytes ExcludeRules::descend(ByteView state, ByteView name) const {
  return dependsOnPath() ? encodeState(step(state, name)) : Bytes();
}

std::optional<size_t> ExcludeRules::lastMatch(ByteView state, ByteView name, bool is_directory) const {
  std::optional<uint32_t> last;
  for (const uint32_t node : step(state, name)) {
    last = std::max(last, is_directory ? nodes_[node].directories_rule : nodes_[node].rule);
  }
  return last;
}

std::optional<size_t> ExcludeRules::match(ByteView state, ByteView name, bool is_directory) const {
  const std::optional<size_t> last = lastMatch(state, name, is_directory);
  return last && rules_[*last] ? last : std::nullopt;
}

std::optional<size_t> ExcludeRules::exception(ByteView state, ByteView name, bool is_directory) const {
  const std::optional<size_t> last = has_exceptions_ ? lastMatch(state, name, is_directory) : std::nullopt;
  return last && !rules_[*last] ? last : std::nullopt;
}

bool ExcludeRules::excludesDirectory(ByteView path) const {
  Bytes state = rootState();
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    if (match(state, name.native(), /*is_directory=*/true)) return true;
    state = descend(state, name.native());
  }
  return false;
}

}  // namespace sheaf
