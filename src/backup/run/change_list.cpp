#include "backup/run/change_list.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>

#include "table/buffered_sink.h"

namespace sheaf {
namespace {

constexpr size_t kLongestLine = 1 * kMiB;
constexpr size_t kLongestToken = 4 * kKiB;
constexpr size_t kSegmentBytes = 64 * kMiB;

// With no empty, "." or ".." part, and no slash at either end. Nothing if the text is no such path.
std::optional<Bytes> parsePath(ByteView text) {
  Bytes path;
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t byte = text[at];
    if (byte == '%') {
      const ByteView digits = text.substr(at + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) return std::nullopt;
      at += 2;
    }
    path += static_cast<char>(byte);
  }
  std::vector<Bytes> names;
  boost::split(names, path, boost::is_any_of("/"));
  std::erase_if(names, [](const Bytes& name) { return name.empty() || name == "."; });
  // An absolute path would silently name nothing.
  const bool relative = !path.empty() && !path.starts_with('/') && std::ranges::count(names, "..") == 0;
  return relative && path.find('\0') == Bytes::npos ? std::optional(boost::join(names, "/")) : std::nullopt;
}

class FolderSink final : public BufferedSink {
 public:
  explicit FolderSink(std::string folder) : folder_(std::move(folder)) {}
  std::string newKey(const ObjectKind& /*kind*/) override { return folder_ + randomName(); }

 private:
  std::string folder_;
};

class ListReader {
 public:
  ListReader(Store& store, Sealer& sealer, std::string folder)
      : store_(store), sealer_(sealer), sink_(std::move(folder)) {}

  // What is wrong with the line, if anything.
  std::string take(ByteView line) {
    if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (!begun_ && line.find('\r') != ByteView::npos) return "ends in a carriage return alone";
    if (line.find_first_not_of(" \t") == ByteView::npos || line.starts_with('#')) return {};
    const ByteView word = line.substr(0, line.find(' '));
    const ByteView rest = line.substr(std::min(line.size(), word.size() + 1));
    if (!list_.next.empty()) return "follows the end";
    if (!begun_ && word != "from") return "is not `from TOKEN`";
    if (!begun_ || word == "end") {
      if (rest.size() > kLongestToken || (begun_ && rest.empty())) return "has no token of 1 to 4096 bytes";
      (begun_ ? list_.next : list_.from) = rest;
      begun_ = true;
      return {};
    }
    if (line == "exact" || line == "links") {
      (line == "exact" ? list_.is_exact : list_.omits_links) = true;
      return {};
    }
    if (word != "look" && word != "below") return "is not `look PATH`, `below PATH`, `exact`, `links` or `end TOKEN`";
    const std::optional<Bytes> path = parsePath(rest);
    if (!path) return "has no path from the source's root, with % written as %25";
    rows_.add({hintKey(*path, word == "look" ? Hint::kEntry : Hint::kBelow), {}, 1});
    if (rows_.memoryBytes() > kSegmentBytes) flush();
    return {};
  }

  ChangeList finish() {
    if (list_.next.empty()) return {.flaw = "the list of changes has no end"};
    flush();
    return std::move(list_);
  }

 private:
  void flush() {
    std::ranges::move(rows_.drain(sealer_, sink_), std::back_inserter(list_.hints));
    sink_.storeIn(store_);
  }

  Store& store_;
  Sealer& sealer_;
  FolderSink sink_;
  RowBuffer rows_;
  ChangeList list_{.made = wallClock()};
  bool begun_ = false;
};

}  // namespace

Bytes hintKey(ByteView path, Hint hint) { return Bytes(path) + '\0' + static_cast<char>(hint); }

std::pair<ByteView, ByteView> splitOffName(ByteView path) {
  const size_t slash = path.rfind('/');
  return slash == ByteView::npos ? std::pair(ByteView(), path)
                                 : std::pair(path.substr(0, slash), path.substr(slash + 1));
}

std::string listFolder(const std::string& source) { return stored::kParameters.folder("list-" + source); }

ChangeList readChangeList(const ReadSome& read, Store& store, Sealer& sealer, const std::string& source) {
  ListReader reader(store, sealer, listFolder(source));
  Bytes buffer;
  uint64_t number = 0;
  for (bool more = true; more;) {
    const Bytes bytes = read();
    more = !bytes.empty();
    buffer += more ? ByteView(bytes) : "\n";
    ByteView rest = buffer;
    for (size_t end = 0; (end = rest.find('\n')) != ByteView::npos || rest.size() > kLongestLine;) {
      ++number;
      const ByteView line = rest.substr(0, end);
      const bool sound = line.size() <= kLongestLine && line.find('\0') == ByteView::npos;
      const std::string flaw = sound ? reader.take(line) : "is over 1 MiB, or holds a NUL as UTF-16 does";
      if (!flaw.empty()) return {.flaw = fmt::format("line {} of the list of changes {}", number, flaw)};
      rest.remove_prefix(end + 1);
    }
    buffer.erase(0, buffer.size() - rest.size());
  }
  return reader.finish();
}

}  // namespace sheaf
