#include "simfs/cli/options.h"

#include "base/error.h"

namespace sheaf::simfs {
namespace {

constexpr uint64_t kBigDirectoryShare = 30;

// Takes 64K, 4MiB, 1G and the like; the units are powers of 1024.
const CLI::AsSizeValue& byteSize() {
  static const CLI::AsSizeValue validator(false);
  return validator;
}

}  // namespace

void ShapeOptions::define(CLI::App& app) {
  group_ = app.add_option_group("Namespace");
  group_->option_defaults()->always_capture_default();
  group_->add_option("--preset", preset_, "What it starts with")->check(CLI::IsMember({"tarnwick", "empty"}));
  group_->add_option("--files", shape_.files, "How many files, links and special files")->check(CLI::NonNegativeNumber);
  const std::map<std::string, Sizes> sizes{
      {"real", Sizes::kReal}, {"small", Sizes::kSmall}, {"tiny", Sizes::kTiny}, {"large", Sizes::kLarge}};
  group_
      ->add_option_function<std::string>(
          "--sizes", [this, sizes](const std::string& name) { shape_.sizes = sizes.at(name); },
          "Their sizes; large is multi-GiB, sparse and of several extents (default: small)")
      ->check(CLI::IsMember(sizes));
  const std::map<std::string, Filling> fillings{
      {"half", Filling::kHalf}, {"floats", Filling::kFloats}, {"random", Filling::kRandom}};
  group_
      ->add_option_function<std::string>(
          "--contents", [this, fillings](const std::string& name) { shape_.filling = fillings.at(name); },
          "How they compress: 2:1, about 1.1:1, or not at all (default: half)")
      ->check(CLI::IsMember(fillings));
  group_->add_option("--seed", shape_.seed, "What it is computed from");
  group_->add_option("--big-directory", big_directory_files_,
                     "How many of the files are in /big (default: a thirtieth)");
  group_->add_option("--big-stripes", big_directory_stripes_,
                     "How many metadata servers /big is striped over, at most");
  group_->add_option("--directory-files", shape_.directory_files, "Files in most other directories");
  group_->add_option("--fanout", shape_.fanout, "Subdirectories of a directory that has any");
  group_->add_option("--skew", shape_.skew_percent, "Percent of directories put on mds0 before the rest are spread");
  group_->add_option("--huge-file", shape_.huge_file_bytes, "The size of the first file")->transform(byteSize());
  group_->add_option("--name-bytes", shape_.name_bytes, "The length of every name, 40 to 255");
  group_->add_option("--xattr-bytes", shape_.xattr_bytes, "An xattr of this size on every file")->transform(byteSize());
}

Shape ShapeOptions::shape(uint32_t metadata_servers, uint32_t data_servers) const {
  Shape shape = shape_;
  shape.metadata_servers = metadata_servers;
  shape.data_servers = data_servers;
  if (preset_ == "empty") {
    if (group_->count("--files") > 0 && shape.files > 0) fail(Fault::kUsage, "the preset 'empty' has no files");
    shape.files = 0;
  }
  shape.big_directory_files = big_directory_files_.value_or(shape.files / kBigDirectoryShare);
  shape.big_directory_stripes = std::min(big_directory_stripes_, metadata_servers);
  return Generator(shape).shape();
}

void SettingsOptions::define(CLI::App& app) {
  group_ = app.add_option_group("Speeds and switches");
  const CLI::Range latency(0.0, 60e6);
  const CLI::Range slots(1, 1'000'000);
  group_->add_option("--latency-us", latency_us_, "The time of a metadata operation (at first 150)")->check(latency);
  group_->add_option("--slots", slots_, "Operations at once on a metadata server (at first 32)")->check(slots);
  group_->add_option("--oss-latency-us", data_latency_us_, "The time of a data operation (at first 100)")
      ->check(latency);
  group_->add_option("--oss-slots", data_slots_, "Operations at once on a data server (at first 128)")->check(slots);
  group_->add_option("--oss-rate", data_rate_, "Bytes a second of a data server; 0 for no cap (at first 5 GB)")
      ->transform(CLI::AsSizeValue(true));
  group_
      ->add_option("--clock-skew", clock_skew_,
                   "Seconds that a server's clock is ahead (at first within 2, by the seed)")
      ->check(CLI::Range(-1e9, 1e9));
  group_->add_option("--in-flight", in_flight_, "Requests of one client at one server; Lustre has 8 (at first 0: any)");
  group_->add_option("--cookies", cookies_, "Whether directory cookies can be computed")
      ->check(CLI::IsMember({"computed", "opaque"}));
  group_->add_option("--hash-bits", hash_bits_, "Bits of a cookie; few make names collide")->check(CLI::Range(8, 63));
  group_->add_option("--change-log", change_log_, "Whether changes are logged")
      ->check(CLI::IsMember({"on", "off", "mute"}));
  group_->add_option("--log-limit", log_limit_, "Records that a reader may lag before it loses its registration");
}

void SettingsOptions::applyTo(Settings& settings, bool metadata_server) const {
  if (const auto latency = metadata_server ? latency_us_ : data_latency_us_) {
    settings.latency_ns = static_cast<uint64_t>(*latency * 1000);
  }
  settings.slots = (metadata_server ? slots_ : data_slots_).value_or(settings.slots);
  if (!metadata_server) settings.bytes_per_second = data_rate_.value_or(settings.bytes_per_second);
  if (clock_skew_) settings.clock_skew_ms = static_cast<int64_t>(*clock_skew_ * 1000);
  settings.in_flight = in_flight_.value_or(settings.in_flight);
  if (cookies_) settings.opaque_cookies = *cookies_ == "opaque";
  settings.hash_bits = hash_bits_.value_or(settings.hash_bits);
  if (change_log_)
    settings.change_log = *change_log_ == "on" ? LogMode::kOn : *change_log_ == "off" ? LogMode::kOff : LogMode::kMute;
  settings.log_limit = log_limit_.value_or(settings.log_limit);
}

}  // namespace sheaf::simfs
