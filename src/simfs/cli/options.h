#pragma once

// Options that several commands share.

#include <CLI/App.hpp>

#include "simfs/server/config.h"

namespace sheaf::simfs {

// The namespace that a new filesystem starts with.
class ShapeOptions {
 public:
  void define(CLI::App& app);
  // Throws Error(kUsage) if it makes no sense.
  Shape shape(uint32_t metadata_servers, uint32_t data_servers) const;
  // Whether the user chose any.
  bool given() const { return group_->count_all() > 0; }

 private:
  CLI::App* group_ = nullptr;
  std::string preset_ = "tarnwick";
  Shape shape_{.files = 100'000};
  std::optional<uint64_t> big_directory_files_;
  uint32_t big_directory_stripes_ = 4;
};

// Speeds and bad-day switches. What is not given stays as it is.
class SettingsOptions {
 public:
  void define(CLI::App& app);
  void applyTo(Settings& settings, bool metadata_server) const;

 private:
  CLI::App* group_ = nullptr;
  std::optional<double> latency_us_;
  std::optional<uint32_t> slots_;
  std::optional<double> data_latency_us_;
  std::optional<uint32_t> data_slots_;
  std::optional<uint64_t> data_rate_;
  std::optional<double> clock_skew_;
  std::optional<uint32_t> in_flight_;
  std::optional<std::string> cookies_;
  std::optional<uint32_t> hash_bits_;
  std::optional<std::string> change_log_;
  std::optional<uint64_t> log_limit_;
};

}  // namespace sheaf::simfs
