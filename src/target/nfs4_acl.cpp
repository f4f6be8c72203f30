#include "target/nfs4_acl.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

namespace sheaf {
namespace {

using Word = boost::endian::big_uint32_t;

size_t padded(size_t bytes) { return (bytes + sizeof(Word) - 1) / sizeof(Word) * sizeof(Word); }

}  // namespace

std::optional<std::vector<Nfs4Entry>> parseNfs4Acl(ByteView value) {
  const auto take = [&]() -> uint32_t {
    Word word = 0;
    value.remove_prefix(value.copy(reinterpret_cast<char*>(word.data()), sizeof word));
    return word;
  };
  if (value.size() < sizeof(Word)) return std::nullopt;
  std::vector<Nfs4Entry> entries;
  for (uint32_t left = take(); left > 0; --left) {
    if (value.size() < 4 * sizeof(Word)) return std::nullopt;
    Nfs4Entry& entry = entries.emplace_back(Nfs4Entry{take(), take(), take()});
    const size_t length = take();
    if (value.size() < padded(length)) return std::nullopt;
    entry.who = value.substr(0, length);
    value.remove_prefix(padded(length));
  }
  return entries;
}

Bytes encodeNfs4Acl(const std::vector<Nfs4Entry>& entries) {
  Bytes value;
  const auto put = [&](Word word) { value.append(reinterpret_cast<const char*>(word.data()), sizeof word); };
  put(entries.size());
  for (const Nfs4Entry& entry : entries) {
    for (const uint32_t word : {entry.type, entry.flags, entry.rights}) put(word);
    put(entry.who.size());
    value += entry.who;
    value.resize(padded(value.size()));
  }
  return value;
}

bool onlyRestatesMode(const Xattr& xattr) {
  if (xattr.name != kNfs4Acl) return false;
  const std::optional<std::vector<Nfs4Entry>> entries = parseNfs4Acl(xattr.value);
  return entries && std::ranges::all_of(*entries, [](const Nfs4Entry& entry) {
           return !entry.isPassedOn() && (entry.who == "OWNER@" || entry.who == "GROUP@" || entry.who == "EVERYONE@");
         });
}

}  // namespace sheaf
