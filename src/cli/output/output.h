#pragma once

// Everything that commands print. Users' bytes stay harmless on a terminal, and lossless in JSON.

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/time.h"

namespace sheaf {

using Json = nlohmann::ordered_json;

// Never throws: a log on a full disk must not stop a run. The command fails at its end if output was lost.
void writeOrLose(FILE* stream, std::string_view text);
// One line on standard output, flushed.
void printJson(const Json& line);
// Sets `line[field]` to the bytes as text, with U+FFFD for what is not UTF-8. In that case it also
// sets `line[field + "_hex"]` to the exact bytes.
void setBytes(Json& line, const std::string& field, ByteView bytes);
// "sheaf: <message>" on standard error.
void warn(std::string_view message);
// From now on each names the source.
void prefixWarnings(const std::string& source);

// As it is if it is printable UTF-8; otherwise in double quotes, with backslash escapes.
std::string quoted(ByteView bytes);
// "1.5 GiB"
std::string formatBytes(uint64_t bytes);
// RFC 3339 in UTC, for any year; with nanoseconds if there are any and `exact` is set.
std::string formatTime(Time time, bool exact = false);

// Likewise to the second, in the time zone of TZ or of the machine.
std::string formatLocalTime(Time time);
// "12 s", "5 min", "2 h 10 min" or "14 days"
std::string formatDuration(Duration duration);

}  // namespace sheaf
