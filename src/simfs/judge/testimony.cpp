#include "simfs/judge/testimony.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "base/descriptor.h"
#include "base/error.h"
#include "model/layout_text.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

using layout_text::take;
using nlohmann::json;

constexpr size_t kReadBytes = 64 * kKiB;

[[noreturn]] void garbled(ByteView text) {
  fail(Fault::kDamaged, "cannot make sense of '{}' in Sheaf's output", text.substr(0, 200));
}

template <typename Number>
void parse(ByteView text, Number& number, int base = 10) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  if (error != std::errc() || end != text.data() + text.size()) garbled(text);
}

ObjectId parseId(ByteView text) {
  if (text.size() != 32) garbled(text);
  ObjectId id;
  parse(text.substr(0, 16), id.high, 16);
  parse(text.substr(16), id.low, 16);
  return id;
}

Bytes unescape(ByteView text) {
  Bytes bytes;
  for (size_t escape = 0; (escape = text.find('%')) != ByteView::npos; text.remove_prefix(escape + 3)) {
    if (escape + 3 > text.size()) garbled(text);
    uint8_t byte = 0;
    parse(text.substr(escape + 1, 2), byte, 16);
    bytes.append(text, 0, escape).push_back(static_cast<char>(byte));
  }
  return bytes += text;
}

Time parseTime(ByteView text) {
  Time time;
  parse(take(text, '.'), time.seconds);
  parse(text, time.nanoseconds);
  return time;
}

Stamp parseRfc3339(const std::string& text) {
  std::tm fields{};
  const char* rest = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  if (rest == nullptr) garbled(text);
  const double fraction = *rest == '.' ? std::strtod(rest, nullptr) : 0;
  return Truth::stampAt({::timegm(&fields), static_cast<uint32_t>(fraction * 1e9)});
}

void parseListedLayout(ByteView text, Layout& layout) {
  if (text.empty()) return;
  parse(take(text, ';'), layout.directory_stripes);
  parse(take(text, ';'), layout.default_directory_stripes);
  layout.native = unescape(take(text, ';'));
  while (!text.empty()) {
    LayoutExtent& extent = layout.extents.emplace_back();
    if (const ByteView field = take(text, ';'); !layout_text::parse(field, extent)) garbled(field);
    extent.pool = unescape(extent.pool);
  }
}

void parseObject(ByteView line, Listed& object) {
  const auto next = [&line] { return take(line, '\t'); };
  Attributes& attributes = object.attributes;
  const ByteView type = next();
  const size_t index = ByteView("?fdlpscb").find(type);
  if (type.size() != 1 || index == ByteView::npos) garbled(type);
  attributes.type = static_cast<FileType>(index);
  const ByteView state = next();
  if (state != "ok" && state != "old" && state != "missing") garbled(state);
  object.state = state == "ok" ? Listed::kOk : state == "old" ? Listed::kOld : Listed::kMissing;
  parse(next(), attributes.mode, 8);
  for (uint32_t* field : {&attributes.uid, &attributes.gid, &attributes.links, &attributes.project})
    parse(next(), *field);
  for (uint64_t* field : {&attributes.size, &attributes.device}) parse(next(), *field);
  attributes.mtime = parseTime(next());
  attributes.ctime = parseTime(next());
  parse(next(), object.version);
  attributes.link_target = unescape(next());
  for (ByteView xattrs = next(); !xattrs.empty();) {
    ByteView value = take(xattrs, ',');
    const ByteView name = take(value, '=');
    attributes.xattrs.push_back({unescape(name), unescape(value)});
  }
  parseListedLayout(next(), attributes.layout);
}

class ListingParser {
 public:
  explicit ListingParser(const std::function<void(const Listed&)>& visit) : visit_(visit) {}

  void add(ByteView line) {
    const ByteView tag = take(line, '\t');
    if (tag == "o") {
      start(parseId(take(line, '\t')));
      parseObject(line, *object_);
      ++objects_;
    } else if (tag == "n") {
      const ObjectId id = parseId(take(line, '\t'));
      if (!object_ || object_->id != id) start(id);
      const ObjectId parent = parseId(take(line, '\t'));
      object_->names.push_back({parent, unescape(line)});
      ++names_;
    } else if (tag == "part") {
      range_.root = parseId(take(line, '\t'));
      range_.from = parseId(take(line, '\t'));
      if (line != "-") range_.to = parseId(line);
    } else if (tag == "end") {
      ended_ = line == fmt::format("{}\t{}", objects_, names_);
    } else {
      garbled(tag);
    }
  }

  ListedRange finish() {
    if (object_) visit_(*object_);
    if (!ended_) fail(Fault::kDamaged, "Sheaf's listing does not end with the count of its lines");
    return range_;
  }

 private:
  void start(ObjectId id) {
    if (object_) visit_(*object_);
    object_.emplace(Listed{id, Listed::kNoRecord});
  }

  const std::function<void(const Listed&)>& visit_;
  std::optional<Listed> object_;
  ListedRange range_;
  uint64_t objects_ = 0;
  uint64_t names_ = 0;
  bool ended_ = false;
};

pid_t spawn(std::vector<std::string>& arguments, int output) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  pid_t child = 0;
  const int error = ::posix_spawnp(&child, pointers[0], &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) failSystem("cannot run " + arguments[0], error);
  return child;
}

}  // namespace

bool Testimony::run(std::vector<std::string> arguments, const std::function<void(ByteView line)>& visit) const {
  arguments.insert(arguments.begin(), program_);
  if (!repository_.empty()) arguments.insert(arguments.end(), {"-r", repository_});
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) failSystem("cannot make a pipe");
  const Descriptor output(ends[0]);
  const pid_t child = spawn(arguments, Descriptor(ends[1]).get());

  Bytes pending;
  Bytes piece(kReadBytes, '\0');
  for (ssize_t size = 0; (size = ::read(output.get(), piece.data(), piece.size())) != 0;) {
    if (size < 0) failSystem("cannot read from " + program_);
    pending.append(piece, 0, size);
    const size_t whole = pending.rfind('\n') + 1;
    for (ByteView lines = ByteView(pending).substr(0, whole); !lines.empty();) visit(take(lines, '\n'));
    pending.erase(0, whole);
  }
  int status = 0;
  return ::waitpid(child, &status, 0) == child && status == 0;
}

void Testimony::ask(const std::vector<std::string>& arguments, const std::function<void(ByteView line)>& visit) const {
  if (!run(arguments, visit)) fail(Fault::kFailed, "'{} {}' failed", program_, fmt::join(arguments, " "));
}

void Testimony::restore(const std::string& snapshot, const std::string& paths_file, const std::string& target) const {
  run({"restore", snapshot, target, "--paths-from", paths_file, "--no-layouts", "--json"}, [](ByteView) {});
}

SnapshotFacts Testimony::facts(const std::string& snapshot) const {
  std::vector<SnapshotFacts> found;
  std::map<std::string, SnapshotFacts> last;  // of each source
  ask({"snapshots", "--json"}, [&](ByteView text) {
    const json line = json::parse(text);
    if (line.at("type") != "snapshot") return;
    SnapshotFacts& facts = last[line.at("source")];
    facts = {line.at("id"),
             line.at("verdict"),
             line.at("files"),
             line.at("directories"),
             {parseRfc3339(line.at("started")), parseRfc3339(line.at("finished"))},
             line.at("proof") == "log",
             facts.id,
             facts.window.from};
    if (snapshot == "latest" || facts.id.starts_with(snapshot)) found.push_back(facts);
  });
  if (found.empty() || (snapshot != "latest" && found.size() > 1)) {
    fail(Fault::kNotFound, "{} snapshots match '{}'", found.size(), snapshot);
  }
  return found.back();
}

std::vector<Skip> Testimony::skipped(const std::string& snapshot) const {
  std::vector<Skip> skips;
  ask({"skipped", snapshot, "--json"}, [&](ByteView text) {
    const json line = json::parse(text);
    if (line.at("type") != "skipped") return;
    const auto id = [&line](const char* field) { return parseId(line.at(field).get<std::string>()); };
    skips.push_back(
        {line.at("reason"), line.at("error"), line.at("errno"), id("id").low, id("parent").low,
         isStandIn(id("id") ? id("id") : id("parent")),
         line.contains("name_hex") ? fromHex(line.at("name_hex").get<std::string>()) : line.value("name", "")});
  });
  return skips;
}

ListedRange Testimony::list(const std::string& snapshot, uint64_t part, uint64_t parts,
                            const std::function<void(const Listed&)>& visit) const {
  ListingParser parser(visit);
  ask({"ls", snapshot, "--by-id", "--part", fmt::format("{}/{}", part + 1, parts)},
      [&](ByteView line) { parser.add(line); });
  return parser.finish();
}

void Testimony::listLost(const std::string& snapshot, const std::function<void(const Listed&)>& visit) const {
  const std::function<void(const Listed&)> visit_lost = [&](const Listed& object) {
    const bool is_lost = !object.names.empty() && object.names[0].parent.high >> 24 == (UINT64_MAX >> 24) - 1;
    if (is_lost && object.attributes.type != FileType::kDirectory) visit(object);
  };
  ListingParser parser(visit_lost);
  ask({"ls", snapshot, "--by-id", "--with-lost"}, [&](ByteView line) { parser.add(line); });
  parser.finish();
}

void Testimony::listAll(const std::string& snapshot, unsigned threads,
                        const std::function<void(const Listed&)>& visit) const {
  std::mutex mutex;
  runOnThreads(threads, [&](unsigned part) {
    list(snapshot, part, threads, [&](const Listed& object) {
      const std::scoped_lock lock(mutex);
      visit(object);
    });
  });
}

}  // namespace sheaf::simfs
