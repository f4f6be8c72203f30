#include "cli/arguments/id_map.h"

#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

constexpr uintmax_t kLargestFile = 256 * kMiB;

// As people and spreadsheets write them: parted by blanks, a comma, a semicolon, a colon or an equals sign.
// False if the line has none.
bool addPair(std::string line, uint32_t (*parse)(const std::string&), std::map<uint32_t, uint32_t>& map) {
  const auto parts_names = boost::is_any_of(" \t\r,;:=\"");
  // What a spreadsheet writes for a lookup that failed is no comment.
  if (boost::trim_copy_if(line, parts_names).starts_with("#N/A")) fail(Fault::kUsage, "#N/A is no id");
  line = boost::trim_copy_if(line.substr(0, line.find('#')), parts_names);
  if (line.empty()) return false;
  std::vector<std::string> names;
  boost::split(names, line, parts_names, boost::token_compress_on);
  if (names.size() != 2) fail(Fault::kUsage, "{} is not a pair such as 1001:2001", sheaf::quoted(line));
  const uint32_t to = parse(names[1]);
  // To chown(2) it means "leave it".
  if (to == UINT32_MAX) fail(Fault::kUsage, "{} is no id", to);
  if (map.emplace(parse(names[0]), to).first->second != to) {
    fail(Fault::kUsage, "{} is mapped to two ids", sheaf::quoted(names[0]));
  }
  return true;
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
  bool any = false;
  for (std::string line; std::getline(file, line);) {
    if (line.find('\r') < line.find_last_not_of('\r') && line.find_last_not_of('\r') != std::string::npos)
      fail(Fault::kUsage, "{} has lines that end in a carriage return alone: save it as UTF-8 text",
           sheaf::quoted(path));
    if (line.find('\0') != std::string::npos)
      fail(Fault::kUsage, "{} is not text: save it as UTF-8", sheaf::quoted(path));
    if (++number == 1 && line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    try {
      any |= addPair(line, parse, map);
    } catch (const Error& error) {
      fail(Fault::kUsage, "{}, line {}: {}", sheaf::quoted(path), number, error.what());
    }
  }
  if (!any) fail(Fault::kUsage, "{} holds no pairs", sheaf::quoted(path));
}

}  // namespace

std::map<uint32_t, uint32_t> parseIdMap(const std::vector<std::string>& values, uint32_t (*parse)(const std::string&)) {
  std::map<uint32_t, uint32_t> map;
  for (const std::string& value : values) {
    const bool is_pair = value.find(':') != std::string::npos && value.find('/') == std::string::npos;
    if (!is_pair) addFile(value, parse, map);
    if (is_pair && !addPair(value, parse, map))
      fail(Fault::kUsage, "{} is not a pair such as 1001:2001", sheaf::quoted(value));
  }
  return map;
}

}  // namespace sheaf
