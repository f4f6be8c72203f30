#pragma once

#include <string>

namespace sheaf {

// All that a restore needs but contents is stored twice (repository/twins.h). Both objects hold the same bytes.
constexpr std::string_view kTwinFolder = "twin/";

inline std::string twinKey(std::string_view key) { return std::string(kTwinFolder).append(key); }

// Which of the two is read.
enum class Copy : uint8_t { kEither, kFirst, kTwin };

}  // namespace sheaf
