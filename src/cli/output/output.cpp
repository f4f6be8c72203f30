#include "cli/output/output.h"

#include <fmt/compile.h>
#include <fmt/core.h>
#include <unistd.h>

#include <boost/locale/utf.hpp>
#include <cstdio>

#include "base/error.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

std::string warning_prefix;

// Calls visit(bytes, code point) for each character, and with nothing for each byte that is not UTF-8.
template <typename Visit>
void forEachCharacter(ByteView bytes, const Visit& visit) {
  namespace utf = boost::locale::utf;
  for (const char* at = bytes.begin(); at != bytes.end();) {
    const char* next = at;
    const utf::code_point point = utf::utf_traits<char>::decode(next, bytes.end());
    const bool valid = point != utf::illegal && point != utf::incomplete;
    if (!valid) next = at + 1;
    visit(ByteView(at, next), valid ? std::optional(point) : std::nullopt);
    at = next;
  }
}

// Control characters, and those that reorder or break a line.
bool isPrintable(uint32_t point) {
  return point >= 0x20 && (point < 0x7f || point >= 0xa0) && (point < 0x2028 || point > 0x202e) &&
         (point < 0x2066 || point > 0x2069);
}

std::string escape(ByteView bytes, ByteView also) {
  std::string text;
  forEachCharacter(bytes, [&](ByteView character, std::optional<uint32_t> point) {
    if (point && isPrintable(*point)) {
      if (also.find(character) != ByteView::npos) text += '\\';
      text += character;
    } else if (character == "\n" || character == "\t") {
      text += character == "\n" ? "\\n" : "\\t";
    } else {
      for (const char byte : character) text += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
  });
  return text;
}

}  // namespace

void writeOrLose(FILE* stream, std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

void printJson(const Json& line) {
  writeOrLose(stdout, line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n');
}

void setBytes(Json& line, const std::string& field, ByteView bytes) {
  std::string text;
  forEachCharacter(bytes,
                   [&](ByteView character, std::optional<uint32_t> point) { text += point ? character : "\ufffd"; });
  line[field] = text;
  if (text != bytes) line[field + "_hex"] = toHex(bytes);
}

void prefixWarnings(const std::string& source) { warning_prefix = source + ": "; }

void warn(std::string_view message) {
  // On a terminal, a progress line may be in the way.
  writeOrLose(stderr, fmt::format("{}sheaf: {}{}\n", isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "", warning_prefix,
                                  escape(message, "")));
}

std::string quoted(ByteView bytes) {
  if (!bytes.starts_with('"') && escape(bytes, "") == bytes) return std::string(bytes);
  return '"' + escape(bytes, "\"\\") + '"';
}

std::string formatBytes(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  double amount = static_cast<double>(bytes) / kKiB;
  const char* unit = "KMGTPE";
  for (; amount >= kKiB; amount /= kKiB) ++unit;
  return fmt::format("{:.1f} {}iB", amount, *unit);
}

std::string formatTime(Time time, bool exact) {
  // The calendar repeats every 400 years, which brings any time within the reach of <chrono>.
  constexpr int64_t kCycleSeconds = int64_t{146097} * 86400;
  const std::chrono::sys_seconds near{std::chrono::seconds(time.seconds % kCycleSeconds)};
  const auto midnight = std::chrono::floor<std::chrono::days>(near);
  const std::chrono::year_month_day date(midnight);
  const std::chrono::hh_mm_ss clock(near - midnight);
  const int64_t year = static_cast<int>(date.year()) + time.seconds / kCycleSeconds * 400;
  const char* sign = year < 0 ? "-" : (year > 9999 ? "+" : "");
  return fmt::format(FMT_COMPILE("{}{:04}-{:02}-{:02}T{:02}:{:02}:{:02}{}Z"), sign, std::abs(year),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()), clock.hours().count(),
                     clock.minutes().count(), clock.seconds().count(),
                     exact && time.nanoseconds != 0 ? fmt::format(".{:09}", time.nanoseconds) : "");
}

std::string formatLocalTime(Time time) {
  tm parts{};
  if (localtime_r(&time.seconds, &parts) == nullptr || parts.tm_gmtoff == 0) return formatTime(time);
  std::string text = formatTime({time.seconds + parts.tm_gmtoff});
  text.back() = parts.tm_gmtoff < 0 ? '-' : '+';
  const int64_t minutes = std::abs(parts.tm_gmtoff) / 60;
  return text + fmt::format("{:02}:{:02}", minutes / 60, minutes % 60);
}

std::string formatDuration(Duration duration) {
  if (duration < 2min) return fmt::format("{} s", duration / 1s);
  if (duration < 2h) return fmt::format("{} min", duration / 1min);
  if (duration >= 72h) return fmt::format("{} days", duration / 24h);
  if (duration % 1h < 1min) return fmt::format("{} h", duration / 1h);
  return fmt::format("{} h {} min", duration / 1h, duration % 1h / 1min);
}

}  // namespace sheaf
