#include "exclude/exclude.h"

#include <fcntl.h>
#include <fnmatch.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/codec.h"
#include "base/descriptor.h"

namespace sheaf {
namespace {

constexpr size_t kMostRules = 100'000;
constexpr size_t kLargestFile = 16 * kMiB;
constexpr const char* kWildcards = "*?[]\\";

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

bool endsInEscape(ByteView text) { return (text.size() - (text.find_last_not_of('\\') + 1)) % 2 == 1; }

ByteView withoutTrailingBlanks(ByteView line) {
  while ((line.ends_with(' ') || line.ends_with('\t')) && !endsInEscape(line.substr(0, line.size() - 1))) {
    line.remove_suffix(1);
  }
  return line;
}

Bytes encodeState(std::vector<uint32_t>& segments) {
  std::sort(segments.begin(), segments.end());
  segments.erase(std::unique(segments.begin(), segments.end()), segments.end());
  Bytes state;
  for (const uint32_t segment : segments) Encoder(state).varint(segment);
  return state;
}

}  // namespace

std::vector<std::string> readExcludeFile(const std::string& path) {
  Bytes text = readWhole(path);
  if (text.find('\0') != Bytes::npos) {
    fail(Fault::kUsage, "the exclude file {} holds NUL bytes, as UTF-16 does; save it as UTF-8", path);
  }
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\r\n"));
  std::vector<std::string> patterns;
  for (ByteView line : lines) {
    // Files that were joined with cat have a mark on a later line too.
    if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
    line = withoutTrailingBlanks(line);
    if (!line.empty() && !line.starts_with('#')) patterns.emplace_back(line);
  }
  return patterns;
}

bool ExcludeRules::Segment::matches(ByteView name) const {
  if (literal) return name == glob;
  return name.starts_with(prefix) && name.ends_with(suffix) && ::fnmatch(glob.c_str(), Bytes(name).c_str(), 0) == 0;
}

ExcludeRules::ExcludeRules(const std::vector<std::string>& patterns) {
  if (patterns.size() > kMostRules) fail(Fault::kUsage, "there are more than {} exclude patterns", kMostRules);
  std::vector<uint32_t> at_root;
  for (uint32_t rule = 0; rule < patterns.size(); ++rule) {
    const auto first = static_cast<uint32_t>(segments_.size());
    add(rule, patterns[rule]);
    const bool floating = segments_[first].any_depth && !segments_[first].last;
    if (floating) {
      everywhere_.push_back(first + 1);
    } else {
      reach(first, at_root);
    }
    if (!floating || !segments_[first + 1].last) path_ends_.push_back(segments_.size() - 1);
  }
  root_state_ = encodeState(at_root);
}

void ExcludeRules::add(uint32_t rule, const std::string& pattern) {
  ByteView text = pattern;
  Segment segment{.rule = rule, .negated = text.starts_with('!'), .directories_only = text.ends_with('/')};
  if (segment.negated) text.remove_prefix(1);
  text = text.substr(0, text.find_last_not_of('/') + 1);

  std::vector<std::string> globs;
  boost::split(globs, text, boost::is_any_of("/"));
  if (globs.size() == 1) globs.insert(globs.begin(), "**");
  std::erase_if(globs, [](const std::string& glob) { return glob.empty() || glob == "."; });
  const auto both_any_depth = [](const std::string& a, const std::string& b) { return a == "**" && b == "**"; };
  globs.erase(std::unique(globs.begin(), globs.end(), both_any_depth), globs.end());
  if (text.empty() || text == "." || globs.empty())
    fail(Fault::kUsage, "the exclude pattern '{}' names nothing", pattern);

  for (const std::string& glob : globs) {
    if (glob == "..") fail(Fault::kUsage, "the exclude pattern '{}' has '..', which no entry is called", pattern);
    if (endsInEscape(glob))
      fail(Fault::kUsage, "the exclude pattern '{}' has a backslash that escapes nothing", pattern);
    segment.last = &glob == &globs.back();
    segment.any_depth = glob == "**";
    segment.literal = glob.find_first_of(kWildcards) == std::string::npos;
    segment.glob = glob;
    segment.prefix = glob.substr(0, glob.find_first_of(kWildcards));
    segment.suffix = glob.substr(glob.find_last_of(kWildcards) + 1);
    segments_.push_back(segment);
  }
}

// "**" may stand for no directory at all, so whoever reaches it has also reached what follows.
void ExcludeRules::reach(uint32_t segment, std::vector<uint32_t>& reached) const {
  reached.push_back(segment);
  if (segments_[segment].any_depth && !segments_[segment].last) reached.push_back(segment + 1);
}

template <typename Visit>
void ExcludeRules::forEachActive(ByteView state, Visit visit) const {
  for (const uint32_t segment : everywhere_) visit(segment);
  for (Decoder in(state); !in.done();) {
    const uint64_t segment = in.varint();
    if (segment >= segments_.size()) Decoder::malformed();
    visit(static_cast<uint32_t>(segment));
  }
}

bool ExcludeRules::dependsOnPath(ByteView name) const {
  return std::ranges::any_of(path_ends_, [&](uint32_t index) { return segments_[index].matches(name); });
}

Bytes ExcludeRules::descend(ByteView state, ByteView name) const {
  if (!dependsOnPath()) return {};
  std::vector<uint32_t> reached;
  forEachActive(state, [&](uint32_t index) {
    const Segment& segment = segments_[index];
    if (segment.any_depth) {
      reach(index, reached);
    } else if (!segment.last && segment.matches(name)) {
      reach(index + 1, reached);
    }
  });
  return encodeState(reached);
}

std::optional<size_t> ExcludeRules::match(ByteView state, ByteView name, bool is_directory) const {
  const Segment* winner = nullptr;
  forEachActive(state, [&](uint32_t index) {
    const Segment& segment = segments_[index];
    if (!segment.last || (segment.directories_only && !is_directory)) return;
    if ((winner == nullptr || segment.rule > winner->rule) && segment.matches(name)) winner = &segment;
  });
  if (winner == nullptr || winner->negated) return std::nullopt;
  return winner->rule;
}

}  // namespace sheaf
