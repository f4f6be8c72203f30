#include "store/key.h"

#include <algorithm>

#include "base/error.h"
#include "store/http/message.h"
#include "store/layout.h"

namespace sheaf {
namespace {

// Below S3's 1,024 bytes for a key and a filesystem's 255 for a name, with room for what is added.
constexpr size_t kMaxKeyBytes = 512;
constexpr size_t kMaxPartBytes = 240;

bool isKeyByte(char c) { return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || c == '.' || c == '_' || c == '-'; }

[[noreturn]] void refuse(std::string_view key) { fail(Fault::kDamaged, "\"{}\" is not a valid key", printable(key)); }

}  // namespace

bool isKeyPart(std::string_view part) {
  return !part.empty() && part.size() <= kMaxPartBytes && part != "." && part != ".." &&
         std::ranges::all_of(part, isKeyByte);
}

bool isKey(std::string_view key) {
  if (key.size() > kMaxKeyBytes) return false;
  for (size_t slash = key.find('/'); slash != std::string_view::npos; slash = key.find('/')) {
    if (!isKeyPart(key.substr(0, slash))) return false;
    key.remove_prefix(slash + 1);
  }
  return isKeyPart(key);
}

void checkKey(std::string_view key) {
  if (!isKey(key)) refuse(key);
}

void checkFolder(std::string_view folder) {
  if (!folder.empty() && !(folder.ends_with('/') && isKey(folder.substr(0, folder.size() - 1)))) refuse(folder);
}

// A restore's few keys with fixed names have a dash.
bool isPassingState(std::string_view key) { return stored::kRunStates.has(key) && key.find('-') == std::string::npos; }

bool isWorkingSegment(std::string_view key) { return stored::kSegments.has(key) && key.ends_with(kWorkingSuffix); }

}  // namespace sheaf
