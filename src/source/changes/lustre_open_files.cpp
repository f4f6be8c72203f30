#include "source/changes/lustre_open_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/error.h"
#include "posix/volume.h"

namespace sheaf::posix {
namespace {

constexpr size_t kLongestLine = 4 * kKiB;
// Of handles, at 16 bytes each.
constexpr size_t kMostFiles = size_t{1} << 26;

std::string_view stripped(std::string_view text) {
  const auto rest = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {rest.data(), rest.size()};
}

// As in "[0x200000401:0x1:0x0]".
std::optional<ObjectId> parseFid(std::string_view text) {
  if (!text.starts_with("[0x") || !text.ends_with(']')) return std::nullopt;
  const std::vector<std::string> parts = absl::StrSplit(std::string(text.substr(1, text.size() - 2)), ':');
  uint64_t sequence = 0;
  uint32_t object = 0;
  uint32_t version = 0;
  const bool is_fid = parts.size() == 3 && absl::SimpleHexAtoi(parts[0], &sequence) &&
                      absl::SimpleHexAtoi(parts[1], &object) && absl::SimpleHexAtoi(parts[2], &version);
  return is_fid ? std::optional(idOfFid(sequence, object, version)) : std::nullopt;
}

}  // namespace

LustreOpenFiles::LustreOpenFiles(const std::vector<Bytes>& targets) {
  for (const Bytes& name : targets) targets_.try_emplace(name);
}

void LustreOpenFiles::read(const ReadSome& input) {
  Bytes buffer;
  for (bool more = true; more;) {
    const Bytes bytes = input();
    more = !bytes.empty();
    buffer += more ? ByteView(bytes) : "\n";
    ByteView rest = buffer;
    for (size_t end = 0; (end = rest.find('\n')) != ByteView::npos || rest.size() > kLongestLine;) {
      take(rest.substr(0, end));
      rest.remove_prefix(end + 1);
    }
    buffer.erase(0, buffer.size() - rest.size());
  }
}

std::vector<ObjectId> LustreOpenFiles::finish() {
  std::vector<Bytes> silent;
  bool are_all_counted = true;
  for (const auto& [name, target] : targets_) {
    if (!target.has_answered) silent.push_back(name);
    are_all_counted &= target.fewest_clients.has_value();
  }
  if (!silent.empty()) fail(Fault::kFailed, "it has no answer from {}", fmt::join(silent, ", "));
  // A client whose address has changed has no directory, and so no list. An answer that is cut short lacks names too.
  for (const auto& [name, target] : targets_) {
    if (target.clients.size() < target.fewest_clients.value_or(0))
      fail(Fault::kFailed, "it shows only {} of the {} clients of {}", target.clients.size(), *target.fewest_clients,
           name);
  }
  if (!has_list_ && !are_all_counted)
    fail(Fault::kFailed, "it has no mdt.*.exports.*.open_files, and no mdt.*.num_exports");
  return std::move(ids_);
}

void LustreOpenFiles::take(std::string_view line) {
  ++line_number_;
  if (line.size() > kLongestLine || line.find('\0') != ByteView::npos) refuse("is no line of text in UTF-8");
  if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
  line = stripped(line);
  // pdsh and clush mix the lines of several servers, and begin each with "host: ". But "error: " is no host.
  std::string_view host = line.substr(0, line.find_first_of(" \t"));
  const std::string_view rest = stripped(line.substr(host.size()));
  if (host.ends_with(':') && (values_.contains(host) || rest.starts_with("mdt."))) {
    line = rest;
  } else {
    host = {};
  }
  Value& value = values_[std::string(host)];
  if (const size_t sign = line.find('='); line.starts_with("mdt.") && sign != ByteView::npos) {
    value = valueOf(line.substr(0, sign));
    line.remove_prefix(sign + 1);
  }
  // Such a line comes before each server's part, if the tool gathers them.
  if (line.starts_with("---")) value = {};
  if (line.empty()) return;
  if (value.kind == Value::kNone) {
    if (line.find("[0x") != ByteView::npos) refuse("has a file, but follows no name of a parameter: omit lctl's -n");
    return;
  }
  const std::optional<ObjectId> id = parseFid(line);
  // Servers that print at once may mix their lines. A file too many costs only a look, so each is taken.
  if (!id && value.kind != Value::kOpenFiles) {
    if (value.kind == Value::kClients && line.find(' ') == ByteView::npos) value.target->clients.emplace(line);
    if (uint64_t count = 0; value.kind == Value::kClientCount && absl::SimpleAtoi(std::string(line), &count))
      value.target->fewest_clients = std::min(count, value.target->fewest_clients.value_or(count));
    return;
  }
  if (!id) refuse(fmt::format("is no FID: {:?}", line.substr(0, 100)));
  if (ids_.size() == kMostFiles) refuse("names more open files than Sheaf takes");
  ids_.push_back(*id);
}

// lctl may print nothing of an empty parameter. So a target with no open file answers by the names of its clients.
LustreOpenFiles::Value LustreOpenFiles::valueOf(std::string_view name) {
  name.remove_prefix(std::string_view("mdt.").size());
  const auto found = targets_.find(name.substr(0, name.find('.')));
  if (found == targets_.end()) return {Value::kOther};
  Target& target = found->second;
  name.remove_prefix(found->first.size());
  if (name == ".num_exports") return {Value::kClientCount, &target};
  const bool is_list = name.ends_with(".open_files");
  if (!name.starts_with(".exports.") || (!is_list && !name.ends_with(".uuid"))) return {Value::kOther};
  target.has_answered = true;
  has_list_ |= is_list;
  return {is_list ? Value::kOpenFiles : Value::kClients, &target};
}

void LustreOpenFiles::refuse(std::string_view why) const { fail(Fault::kFailed, "line {} {}", line_number_, why); }

}  // namespace sheaf::posix
