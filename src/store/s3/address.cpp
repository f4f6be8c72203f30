#include "store/s3/address.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "base/error.h"
#include "store/key.h"

namespace sheaf {
namespace {

constexpr size_t kMaxPrefixBytes = 500;

bool usesVirtualHosts(const std::string& endpoint, const std::string& bucket, const AwsProfile& profile) {
  const auto isLabel = [&](std::string_view more) {
    return std::ranges::all_of(bucket,
                               [&](char c) { return std::islower(c) || std::isdigit(c) || more.find(c) != more.npos; });
  };
  std::string style = profile.setting({"SHEAF_S3_ADDRESSING"}, "s3.addressing_style");
  if (style.empty()) style = profile["addressing_style"];
  if (style == "path") return false;
  if (style.empty() || style == "auto") {
    // No certificate covers a bucket's name with dots.
    return (endpoint.ends_with(".amazonaws.com") || endpoint.ends_with(".aliyuncs.com")) && isLabel("-");
  }
  if (style != "virtual") {
    fail(Fault::kUsage,
         "SHEAF_S3_ADDRESSING, or the AWS profile's addressing_style, is {:?}: give auto, path or virtual", style);
  }
  if (!isLabel("-.")) fail(Fault::kUsage, "the bucket {:?} cannot be part of a host's name", bucket);
  return true;
}

}  // namespace

std::string S3Address::objectTarget(const std::string& key) const {
  checkKey(key);
  return fmt::format("{}/{}{}", bucket_path, boost::replace_all_copy(escapeUrlPart(prefix), "%2F", "/"), key);
}

std::pair<std::string, std::string> splitS3Location(std::string_view text) {
  size_t slash = text.find('/');
  while (slash != std::string_view::npos && slash > 0 && text.substr(slash - 1).starts_with("://")) {
    slash = text.find('/', slash + 2);
  }
  return {std::string(text.substr(0, slash)), std::string(text.substr(std::min(slash, text.size())))};
}

std::vector<std::string> locationsByEndpoint(std::string_view text) {
  const auto [hosts, rest] = splitS3Location(text);
  std::vector<std::string> locations = parseEndpoints(hosts, "https://");
  for (std::string& location : locations) location = fmt::format("s3:{}{}", location, rest);
  return locations;
}

S3Address parseS3Address(std::string_view text, const AwsProfile& profile) {
  if (text.starts_with("//")) fail(Fault::kUsage, "an S3 location names its server: write s3:URL/BUCKET/PREFIX");
  const auto [hosts, rest] = splitS3Location(text);
  S3Address address{.endpoints = parseEndpoints(hosts, "https://")};
  std::string bucket;
  std::istringstream path(rest);
  for (std::string part; std::getline(path, part, '/');) {
    if (part == "." || part == "..") fail(Fault::kUsage, "an S3 location can't hold \"{}\"", part);
    if (bucket.empty()) {
      bucket = part;
    } else if (!part.empty()) {
      address.prefix += part + '/';
    }
  }
  if (bucket.empty()) fail(Fault::kUsage, "the S3 location names no bucket: write s3:URL/BUCKET/PREFIX");
  if (address.prefix.size() > kMaxPrefixBytes)
    fail(Fault::kUsage, "an S3 prefix has {} bytes at most", kMaxPrefixBytes);
  if (usesVirtualHosts(address.endpoints.front(), bucket, profile)) {
    for (std::string& url : address.endpoints) boost::replace_first(url, "://", "://" + bucket + '.');
  } else {
    address.bucket_path = '/' + escapeUrlPart(bucket);
  }
  return address;
}

}  // namespace sheaf
