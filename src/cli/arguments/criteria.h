#pragma once

// Owners, sizes and times as users type them. What cannot be understood throws Error(kUsage).

#include <string>

#include "base/error.h"
#include "base/time.h"

namespace sheaf {

// A name that this machine knows, or a number.
uint32_t parseUser(const std::string& text);
uint32_t parseGroup(const std::string& text);
// This machine's name for it, or else the number.
std::string userName(uint32_t uid);
std::string groupName(uint32_t gid);

// "512", "64K", "1.5GiB": units are powers of 1024.
uint64_t parseSize(const std::string& text);
// In seconds: 0, or a number with s, min, h, d or w.
uint64_t parsePeriod(std::string_view option, const std::string& text);
// A date, with or without a time of day, in local time unless it names a zone; or an age, such as "36h".
Time parsePastTime(const std::string& text);

}  // namespace sheaf
