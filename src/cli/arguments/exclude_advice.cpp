#include "cli/arguments/exclude_advice.h"

#include <boost/algorithm/string/predicate.hpp>

#include "backup/run/filter.h"
#include "cli/output/output.h"
#include "exclude/reach.h"

namespace sheaf {
namespace {

constexpr size_t kMaxWarnings = 10;

struct Lookalike {
  bool (*fits)(ByteView pattern);
  const char* advice;
};

bool has(ByteView text, ByteView part) { return text.find(part) != ByteView::npos; }

constexpr Lookalike kLookalikes[] = {
    {[](ByteView text) { return text.starts_with("~/"); }, "~ is not a home here; for every user's, write /*/NAME"},
    {[](ByteView text) {
       return has(text, "${") || (text.starts_with('$') && has(text.substr(0, text.size() - 1), "/"));
     },
     "variables are not expanded"},
    {[](ByteView text) { return text.starts_with("- ") || text.starts_with("+ "); },
     "that is rsync's syntax; write the pattern alone, or with ! to include"},
    {[](ByteView text) { return has(text, "/.../") || (boost::istarts_with(text, "exclude") && has(text, " /")); },
     "that is Storage Protect's syntax; write the pattern alone, and ** for ..."},
    {[](ByteView text) {
       return text.find('{') < text.find(',') && text.find(',') < text.rfind('}') && has(text, "}");
     },
     "braces are not expanded; write one pattern for each"},
    {[](ByteView text) { return text.find(':') == 2 && has("fm: sh: re: pp: pf:", text.substr(0, 3)); },
     "that is Borg's prefix; write the pattern alone, with * and ** for wildcards"},
    {[](ByteView text) {
       return has(text, ", ") || has(text, ",*") || has(text, ",/") || has(text, "/,") || has(text, ";*") ||
              has(text, "; *") || has(text, " *.");
     },
     "a list is not split; write one pattern for each"},
    {[](ByteView text) { return has(text, " #"); }, "a comment needs a line of its own"},
    {[](ByteView text) { return text.size() > 1 && has("\"'", text.substr(0, 1)) && text.back() == text.front(); },
     "the quotes count as part of the name"},
    {[](ByteView text) { return text.starts_with(' ') || text.starts_with('\t'); },
     "the blanks at its start count as part of the name"},
};

// Says the first few, and counts the rest.
void warnOfSome(const std::vector<std::string>& messages) {
  for (size_t i = 0; i < std::min(messages.size(), kMaxWarnings); ++i) warn(messages[i]);
  if (messages.size() > kMaxWarnings) warn(fmt::format("and so for {} more patterns", messages.size() - kMaxWarnings));
}

}  // namespace

void refuseAbsolutePatterns(const std::vector<Bytes>& patterns, std::string root, ByteView top,
                            const std::function<bool(ByteView path)>& has) {
  while (root.ends_with('/')) root.pop_back();
  if (!root.starts_with('/')) return;
  for (const Bytes& pattern : patterns) {
    const size_t start = pattern.starts_with('!') ? 1 : 0;
    if (!pattern.substr(start).starts_with(root + '/') || has(root)) continue;
    const Bytes meant = fmt::format("{}{}{}{}", pattern.substr(0, start), top.empty() ? "" : "/", top,
                                    pattern.substr(start + root.size()));
    fail(Fault::kUsage, "the exclude pattern {} matches nothing, since a leading / stands for the source: write {}",
         sheaf::quoted(pattern), sheaf::quoted(meant));
  }
}

void reviewPatterns(const std::vector<Bytes>& patterns) {
  std::vector<std::string> messages;
  for (const auto& [exception, blocker, directory, wholly] : findBlockedExceptions(patterns)) {
    if (wholly) {
      fail(Fault::kUsage,
           "the exclude pattern '{0}' can take nothing back, since '{1}' leaves out the directory {2}, in which "
           "nothing is then looked at. Put '!{2}/' and '{2}/*' before it, or remove it",
           patterns[exception], patterns[blocker], directory);
    }
    messages.push_back(fmt::format(
        "the exclude pattern '{}' takes nothing back in the directories that '{}' leaves out; '!{}/' would open them",
        patterns[exception], patterns[blocker], directory));
  }
  for (const BlockedException& each : findEmptiedExceptions(patterns)) {
    messages.push_back(fmt::format(
        "the exclude pattern '{}' takes back no contents of a directory, since '{}' leaves those out; add '!{}/**'",
        patterns[each.exception], patterns[each.blocker], each.directory));
  }
  for (const Bytes& pattern : patterns) {
    const auto* found = std::ranges::find_if(kLookalikes, [&](const Lookalike& kind) { return kind.fits(pattern); });
    if (found == std::end(kLookalikes)) continue;
    messages.push_back(
        fmt::format("the exclude pattern '{}' is taken as gitignore takes it: {}", pattern, found->advice));
  }
  warnOfSome(messages);
}

void warnOfSnapshotFolders(const std::vector<Bytes>& patterns, const Counters& counters) {
  for (const std::string_view folder : kSnapshotFolders) {
    const auto names = [&](const Bytes& pattern) {
      return pattern.ends_with(folder) || has(pattern, Bytes(folder) + '/');
    };
    if (counter(counters, folder) == 0 || std::ranges::any_of(patterns, names)) continue;
    warn(fmt::format(
        "the backup includes directories named {0}. If the filer keeps its own snapshots there, each is stored in "
        "full: give --exclude {0}. If they hold users' files, --exclude '!{0}' ends this warning",
        folder));
  }
}

void warnOfIdlePatterns(const std::vector<Bytes>& patterns, const std::vector<Bytes>& earlier,
                        const Counters& counters) {
  std::vector<std::string> messages;
  for (size_t rule = 0; rule < std::min(patterns.size(), kCountedRules); ++rule) {
    const Bytes& pattern = patterns[rule];
    if (counter(counters, ruleCounter(rule)) > 0 || std::ranges::count(earlier, pattern) > 0) continue;
    if (pattern.starts_with('!')) {
      if (std::ranges::count(kSnapshotFolders, pattern.substr(1)) > 0) continue;
      messages.push_back(fmt::format(
          "the exclude pattern '{}' took nothing back; it has no effect below an excluded directory, nor against a "
          "later pattern",
          pattern));
      continue;
    }
    const bool anchored_unawares =
        !pattern.starts_with('/') && !pattern.starts_with("**") && pattern.find('/') < pattern.size() - 1;
    messages.push_back(fmt::format(
        "the exclude pattern '{}' left nothing out{}", pattern,
        anchored_unawares ? fmt::format("; a slash ties it to the source's root, and '**/{}' matches anywhere", pattern)
                          : ""));
  }
  warnOfSome(messages);
}

}  // namespace sheaf
