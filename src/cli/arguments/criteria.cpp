#include "cli/arguments/criteria.h"

#include <grp.h>
#include <pwd.h>

#include <charconv>
#include <cmath>
#include <ctime>
#include <map>

#include "base/fiber.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

uint32_t parseId(const std::string& text, const char* what) {
  uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  if (error != std::errc() || end != text.data() + text.size()) {
    fail(Fault::kUsage, "this machine knows no {} {}: give the number", what, sheaf::quoted(text));
  }
  return id;
}

// A number followed by one of the units, which are in lower case.
std::optional<uint64_t> parseQuantity(const std::string& text, const std::map<std::string, uint64_t>& units) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed);
  std::string unit;
  for (const char c : std::string_view(end)) {
    if (c != ' ') unit.push_back(static_cast<char>(std::tolower(static_cast<unsigned char>(c))));
  }
  if (error != std::errc() || !units.contains(unit)) return std::nullopt;
  const double value = number * static_cast<double>(units.at(unit));
  if (!(value >= 0 && value < 0x1p63)) return std::nullopt;
  return std::llround(value);
}

}  // namespace

uint32_t parseUser(const std::string& text) {
  const passwd* user = ::getpwnam(text.c_str());
  return user != nullptr ? user->pw_uid : parseId(text, "user");
}

uint32_t parseGroup(const std::string& text) {
  const group* found = ::getgrnam(text.c_str());
  return found != nullptr ? found->gr_gid : parseId(text, "group");
}

std::string userName(uint32_t uid) {
  const passwd* user = ::getpwuid(uid);
  return user != nullptr ? user->pw_name : std::to_string(uid);
}

std::string groupName(uint32_t gid) {
  const group* found = ::getgrgid(gid);
  return found != nullptr ? found->gr_name : std::to_string(gid);
}

uint64_t parseSize(const std::string& text) {
  std::map<std::string, uint64_t> units{{"", 1}, {"b", 1}};
  uint64_t scale = 1;
  for (const std::string prefix : {"k", "m", "g", "t", "p"}) {
    scale *= kKiB;
    for (const char* suffix : {"", "b", "ib"}) units[prefix + suffix] = scale;
  }
  const std::optional<uint64_t> size = parseQuantity(text, units);
  if (!size) fail(Fault::kUsage, "{} is not a size such as 512, 64K or 1.5G", sheaf::quoted(text));
  return *size;
}

uint64_t parsePeriod(std::string_view option, const std::string& text) {
  // `forget` has m for months.
  const std::map<std::string_view, uint64_t> units{{"s", 1}, {"min", 60}, {"h", 3600}, {"d", 86400}, {"w", 604800}};
  uint16_t number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const auto unit = units.find(rest);
  if (text == "0") return 0;
  if (error == std::errc() && unit != units.end()) return number * unit->second;
  fail(Fault::kUsage, "{} takes 0, or up to 65535 with s, min, h, d or w, as in 7d; not {}", option,
       sheaf::quoted(text));
}

Time parsePastTime(const std::string& text) {
  constexpr uint64_t kDay = 86400;
  const auto age = parseQuantity(text, {{"s", 1}, {"h", 3600}, {"d", kDay}, {"w", 7 * kDay}, {"y", 365 * kDay}});
  if (age) return {wallClock().seconds - static_cast<int64_t>(*age)};
  // strptime() would take 24-12-31 for a day of antiquity.
  const bool has_whole_year = text.find_first_not_of("0123456789") == 4;
  for (const std::string format : {"%F", "%FT%R", "%F %R", "%FT%T", "%F %T"}) {
    for (const bool zoned : {false, true}) {
      std::tm parts{.tm_isdst = -1};
      const char* end = ::strptime(text.c_str(), (zoned ? format + "%z" : format).c_str(), &parts);
      if (!has_whole_year || end == nullptr || *end != '\0') continue;
      const std::tm typed = parts;
      const int64_t seconds = zoned ? ::timegm(&parts) - typed.tm_gmtoff : std::mktime(&parts);
      if (parts.tm_mday == typed.tm_mday) return {seconds};
    }
  }
  fail(Fault::kUsage, "{} is not a time such as 2026-01-31 or 2026-01-31T18:00:00Z, or an age such as 36h or 7d",
       sheaf::quoted(text));
}

}  // namespace sheaf
