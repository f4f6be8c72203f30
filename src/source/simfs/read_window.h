#pragma once

// How many bytes of large files one process has asked of one data server. It keeps that server's queue to a fraction of
// a second, by asking for smaller pieces when answers are late (journal/a-slow-data-server.md).

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/fiber.h"

namespace sheaf {

class ReadWindow {
 public:
  // Waits for room, and calls read(bytes) for as many of `wanted` as fit. Returns their number.
  template <typename Read>
  uint64_t run(uint64_t wanted, const Read& read) {
    const auto piece = [&] { return std::min(wanted, window_ / kLeast * kLeast); };
    freed_.await([&] { return in_flight_ + piece() <= window_; });
    const uint64_t bytes = piece();
    in_flight_ += bytes;
    const absl::Cleanup leave = [&] {
      in_flight_ -= bytes;
      freed_.notifyAll();
    };
    const uint64_t ahead = in_flight_;
    const Instant sent = now();
    read(bytes);
    // What this process would have got within the aim. It grows slowly enough to see the others' queue build.
    const double factor = std::min(kAimSeconds / std::max(toSeconds(now() - sent), 1e-6), kMostGrowth);
    const auto fitting = kLeast + static_cast<uint64_t>(static_cast<double>(ahead) * factor);
    window_ = factor < 1 ? fitting : std::max(window_, fitting);
    return bytes;
  }

 private:
  static constexpr uint64_t kLeast = 64 * kKiB;
  static constexpr double kAimSeconds = 0.2;
  static constexpr double kMostGrowth = 2;

  uint64_t window_ = 4 * kLeast;
  uint64_t in_flight_ = 0;
  Signal freed_;
};

}  // namespace sheaf
