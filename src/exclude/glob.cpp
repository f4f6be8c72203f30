#include "exclude/glob.h"

#include <fnmatch.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/error.h"

namespace sheaf {
namespace {

// So few are quicker to try than to look up.
constexpr size_t kTriedInTurn = 8;
constexpr size_t kLongestKey = 8;
constexpr std::array<ByteView, 12> kClasses{"[:alnum:]", "[:alpha:]", "[:blank:]", "[:cntrl:]",
                                            "[:digit:]", "[:graph:]", "[:lower:]", "[:print:]",
                                            "[:punct:]", "[:space:]", "[:upper:]", "[:xdigit:]"};

[[noreturn]] void refuse(ByteView pattern, std::string_view why) {
  fail(Fault::kUsage, "the exclude pattern '{}' {}", pattern, why);
}

// Takes one character of a bracket expression off the text. Nothing if it is a class.
std::optional<uint8_t> takeMember(ByteView& text, ByteView pattern) {
  if (text.starts_with("[:") || text.starts_with("[.") || text.starts_with("[=")) {
    const auto* const known = std::ranges::find_if(kClasses, [&](ByteView name) { return text.starts_with(name); });
    if (known == kClasses.end()) refuse(pattern, "has a character class that git does not know");
    text.remove_prefix(known->size());
    return std::nullopt;
  }
  if (text.starts_with('\\')) text.remove_prefix(1);
  if (text.empty()) refuse(pattern, "has a '[' that is not closed; write '\\[' for the character");
  const auto member = static_cast<uint8_t>(text[0]);
  text.remove_prefix(1);
  return member;
}

// `text` is what follows a '['. Returns what follows its ']'.
ByteView skipBrackets(ByteView text, ByteView pattern) {
  if (text.starts_with('!') || text.starts_with('^')) text.remove_prefix(1);
  do {
    const std::optional<uint8_t> low = takeMember(text, pattern);
    if (!text.starts_with('-') || text.starts_with("-]")) continue;
    text.remove_prefix(1);
    const std::optional<uint8_t> high = takeMember(text, pattern);
    if (!low || !high || *high < *low) refuse(pattern, "has a range that does not go from one character up to another");
  } while (!text.starts_with(']'));
  return text.substr(1);
}

uint64_t keyOf(uint32_t set, ByteView bytes) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), set); }

}  // namespace

bool endsInEscape(ByteView text) { return (text.size() - (text.find_last_not_of('\\') + 1)) % 2 == 1; }

Glob::Glob(std::string text, ByteView pattern) : text_(std::move(text)), literals_(1) {
  if (endsInEscape(text_)) refuse(pattern, "has a backslash that escapes nothing");
  for (ByteView rest = text_; !rest.empty();) {
    const char first = rest[0];
    if (first == '*' || first == '?' || first == '[') {
      literals_.emplace_back();
      // With POSIXLY_CORRECT set, fnmatch() takes the caret for itself.
      if (rest.starts_with("[^")) text_[text_.size() - rest.size() + 1] = '!';
      rest = first == '[' ? skipBrackets(rest.substr(1), pattern) : rest.substr(1);
    } else {
      if (first == '\\') rest.remove_prefix(1);
      literals_.back() += rest[0];
      rest.remove_prefix(1);
    }
  }
}

bool Glob::matches(ByteView name) const {
  if (isLiteral()) return name == literals_[0];
  return name.starts_with(literals_.front()) && name.ends_with(literals_.back()) &&
         ::fnmatch(text_.c_str(), Bytes(name).c_str(), 0) == 0;
}

void GlobSets::add(uint32_t set, Glob glob, uint32_t number) {
  if (set >= sets_.size()) sets_.resize(set + 1);
  Set& into = sets_[set];
  const auto member = static_cast<uint32_t>(members_.size());
  const Glob& added = members_.emplace_back(set, number, std::move(glob)).glob;
  if (into.unindexed.size() < kTriedInTurn) return into.unindexed.push_back(member);
  if (added.isLiteral()) {
    into.has_literals = true;
    return index_[keyOf(set, added.literals()[0])].push_back(member);
  }
  // The bytes that the fewest others are filed under, so that a long common part does no harm.
  ByteView best;
  size_t fewest = SIZE_MAX;
  for (const ByteView literal : added.literals()) {
    const size_t length = std::min(literal.size(), kLongestKey);
    for (size_t at = 0; length > 0 && at + length <= literal.size(); ++at) {
      const auto others = index_.find(keyOf(set, literal.substr(at, length)));
      const size_t count = others == index_.end() ? 0 : others->second.size();
      if (count > fewest || (count == fewest && length < best.size())) continue;
      fewest = count;
      best = literal.substr(at, length);
    }
  }
  if (best.empty()) return into.unindexed.push_back(member);
  into.key_lengths |= 1U << best.size();
  index_[keyOf(set, best)].push_back(member);
}

void GlobSets::match(uint32_t set, ByteView name, std::vector<uint32_t>& numbers) const {
  if (isEmpty(set)) return;
  const auto test = [&](const std::vector<uint32_t>& candidates) {
    for (const uint32_t candidate : candidates) {
      const Member& member = members_[candidate];
      if (member.set == set && member.glob.matches(name)) numbers.push_back(member.number);
    }
  };
  const auto look_up = [&](ByteView bytes) {
    if (const auto found = index_.find(keyOf(set, bytes)); found != index_.end()) test(found->second);
  };
  const Set& from = sets_[set];
  test(from.unindexed);
  if (from.has_literals) look_up(name);
  for (size_t length = 1; length <= kLongestKey; ++length) {
    if ((from.key_lengths >> length & 1) == 0) continue;
    for (size_t at = 0; at + length <= name.size(); ++at) look_up(name.substr(at, length));
  }
}

}  // namespace sheaf
