#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace sheaf {

// Names, keys and contents are bytes, never text in some encoding.
using Bytes = std::string;
using ByteView = std::string_view;

constexpr size_t kKiB = size_t{1} << 10;
constexpr size_t kMiB = size_t{1} << 20;
constexpr size_t kGiB = size_t{1} << 30;

std::string toHex(ByteView bytes);
// Throws Error(kUsage) unless `hex` is whole pairs of hexadecimal digits.
Bytes fromHex(std::string_view hex);

}  // namespace sheaf
