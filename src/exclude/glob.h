#pragma once

// Patterns for one name, and an index that finds those that match without trying them all.

#include <string>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"

namespace sheaf {

// Whether the text ends in a backslash that escapes nothing.
bool endsInEscape(ByteView text);

class Glob {
 public:
  // Throws Error(kUsage), about `pattern`, unless git and fnmatch(3) agree on what `text` means.
  Glob(std::string text, ByteView pattern);

  bool matches(ByteView name) const;
  bool isLiteral() const { return literals_.size() == 1; }
  // What lies before, between and after the wildcards. Every matching name holds them all.
  const std::vector<Bytes>& literals() const { return literals_; }

 private:
  std::string text_;
  std::vector<Bytes> literals_;
};

// Many sets of globs, each glob with a number. A glob is filed under a few of its literal bytes, and a name is looked
// up by each of its substrings of those lengths. So a name costs about the same however many globs there are.
class GlobSets {
 public:
  void add(uint32_t set, Glob glob, uint32_t number);
  bool isEmpty(uint32_t set) const { return set >= sets_.size() || sets_[set].unindexed.empty(); }
  // Adds the numbers of the set's globs that match, some perhaps twice.
  void match(uint32_t set, ByteView name, std::vector<uint32_t>& numbers) const;

 private:
  struct Member {
    uint32_t set = 0;
    uint32_t number = 0;
    Glob glob;
  };
  struct Set {
    std::vector<uint32_t> unindexed;  // the first few members, and those with no literal byte
    bool has_literals = false;        // filed under their whole text
    uint32_t key_lengths = 0;         // one bit for each that is in use
  };

  std::vector<Member> members_;
  std::vector<Set> sets_;
  std::unordered_map<uint64_t, std::vector<uint32_t>> index_;  // by a hash of the set and the bytes
};

}  // namespace sheaf
