#include "cli/id_map.h"

#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "cli/output.h"

namespace sheaf {
namespace {

constexpr uintmax_t kLargestFile = 256 * kMiB;

// As people and spreadsheets write them: parted by blanks, a comma, a semicolon, a colon or an equals sign.
void addPair(std::string line, uint32_t (*parse)(const std::string&), std::map<uint32_t, uint32_t>& map) {
  const auto parts_names = boost::is_any_of(" \t\r,;:=\"");
  line = boost::trim_copy_if(line.substr(0, line.find('#')), parts_names);
  if (line.empty()) return;
  std::vector<std::string> names;
  boost::split(names, line, parts_names, boost::token_compress_on);
  if (names.size() != 2) fail(Fault::kUsage, "{} is not a pair such as 1001:2001", sheaf::quoted(line));
  const uint32_t to = parse(names[1]);
  // To chown(2) it means "leave it".
  if (to == UINT32_MAX) fail(Fault::kUsage, "{} is no id", to);
  if (map.emplace(parse(names[0]), to).first->second != to) {
    fail(Fault::kUsage, "{} is mapped to two ids", sheaf::quoted(names[0]));
  }
}

void addFile(const std::string& path, uint32_t (*parse)(const std::string&), std::map<uint32_t, uint32_t>& map) {
  std::ifstream file(path);
  std::error_code not_regular;
  if (!file || std::filesystem::is_directory(path))
    failSystem("cannot read " + sheaf::quoted(path), file ? EISDIR : errno);
  if (const uintmax_t size = std::filesystem::file_size(path, not_regular); !not_regular && size > kLargestFile) {
    fail(Fault::kUsage, "{} has over {}", sheaf::quoted(path), formatBytes(kLargestFile));
  }
  size_t number = 0;
  for (std::string line; std::getline(file, line);) {
    if (line.find('\0') != std::string::npos)
      fail(Fault::kUsage, "{} is not text: save it as UTF-8", sheaf::quoted(path));
    if (++number == 1 && line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    try {
      addPair(line, parse, map);
    } catch (const Error& error) {
      fail(Fault::kUsage, "{}, line {}: {}", sheaf::quoted(path), number, error.what());
    }
  }
}

}  // namespace

std::map<uint32_t, uint32_t> parseIdMap(const std::vector<std::string>& values, uint32_t (*parse)(const std::string&)) {
  std::map<uint32_t, uint32_t> map;
  for (const std::string& value : values) {
    const bool is_pair = value.find(':') != std::string::npos && value.find('/') == std::string::npos;
    (is_pair ? addPair(value, parse, map) : addFile(value, parse, map));
  }
  return map;
}

}  // namespace sheaf
