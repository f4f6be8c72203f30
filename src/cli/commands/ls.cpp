#include <charconv>

#include "base/error.h"
#include "browse/id_listing.h"
#include "browse/ordered_listing.h"
#include "cli/output/browsing.h"
#include "repository/contents.h"

namespace sheaf {
namespace {

constexpr size_t kMostParts = 100'000;

struct LsOptions {
  SnapshotChoice snapshot;
  std::string path;
  EntryStyle style;
  bool recursive = false;
  bool by_id = false;
  bool with_lost = false;
  std::string part = "1/1";
};

// The index from 0, and the count.
std::pair<size_t, size_t> parsePart(std::string_view text) {
  size_t index = 0;
  size_t count = 0;
  const char* end = text.data() + text.size();
  const char* slash = std::from_chars(text.data(), end, index).ptr;
  if (slash == end || *slash != '/' || std::from_chars(slash + 1, end, count).ptr != end || index == 0 ||
      index > count || count > kMostParts) {
    fail(Fault::kUsage, "--part takes I/N, with I from 1 to N and N at most {}", kMostParts);
  }
  return {index - 1, count};
}

void printObjectsAsJson(SnapshotReader& snapshot, const KeyRange& part) {
  LinePrinter out;
  for (Cursor cursor = snapshot.objects().scan(part); cursor.row() != nullptr; cursor.next()) {
    const ObjectKey key = parseObjectKey(cursor.row()->key);
    if (key.part == ObjectPart::kBacklink) {
      Json line{{"type", "name"}, {"id", formatId(key.id)}, {"parent", formatId(key.parent)}};
      setBytes(line, "name", key.name);
      out.print(line);
    } else if (key.part == ObjectPart::kRecord) {
      const ObjectRecord record = decodeRecord(cursor.row()->value);
      const Attributes& a = record.attributes;
      Json line{{"type", "object"}, {"id", formatId(key.id)}, {"kind", kindName(a.type)}, {"state", stateName(record)}};
      line.update({{"mode", a.mode}, {"uid", a.uid}, {"gid", a.gid}, {"links", a.links}, {"project", a.project}});
      line.update({{"size", a.size}, {"device", a.device}, {"version", record.version}});
      line.update({{"mtime", formatTime(a.mtime, true)}, {"ctime", formatTime(a.ctime, true)}});
      line.update({{"layout", describeLayout(a.layout)}, {"xattrs", Json::array()}});
      setBytes(line, "target", a.link_target);
      for (const Xattr& xattr : a.xattrs) {
        Json& added = line["xattrs"].emplace_back();
        setBytes(added, "name", xattr.name);
        setBytes(added, "value", xattr.value);
      }
      out.print(line);
    }
  }
  out.flush();
}

void listPath(Session& session, OpenSnapshot& open, const Bytes& path, const LsOptions& options) {
  const SnapshotEntry top = open.reader.resolve(path);
  const EntryFormat format = std::bind_front(formatEntry, options.style);
  if (top.isDirectory()) {
    const WalkOptions walk{options.recursive, options.style.needsRecords()};
    ContentReader contents(session.repository().store(), session.repository().sealer());
    Readers readers{open.reader, contents};
    return listInOrder(open.origin(session), readers, top.id, path, walk, format, writeOutput);
  }
  Bytes line;
  format(path, top, line);
  writeOutput(line);
}

Exit list(Session& session, LsOptions options) {
  options.style.json = session.json;
  const auto [index, count] = parsePart(options.part);
  const ChosenPath chosen =
      options.by_id ? ChosenPath{options.snapshot.find(session)} : options.snapshot.find(session, options.path);
  OpenSnapshot open(session.repository(), chosen.snapshot, options.with_lost);
  if (!options.by_id) {
    listPath(session, open, chosen.path, options);
    return Exit::kComplete;
  }
  const std::optional<KeyRange> part = idPart(open.reader, index, count);
  if (!session.json) {
    listById(open.reader, part, writeOutput);
  } else if (part) {
    printObjectsAsJson(open.reader, *part);
  }
  return Exit::kComplete;
}

const Command kCommand("ls", "List the entries of a snapshot", [](CLI::App& app) -> Action {
  auto options = std::make_shared<LsOptions>();
  addSnapshotChoice(app, options->snapshot);
  CLI::Option* path = app.add_option("PATH", options->path, "Absolute, or from the snapshot's root");
  app.add_flag("-R,--recursive", options->recursive, "Also list the directories below");
  addWithLost(app, options->with_lost);
  addEntryStyle(app, options->style);
  CLI::Option* by_id = app.add_flag("--by-id", options->by_id, "List every object with all its attributes and names");
  by_id->excludes(path);
  app.add_option("--part", options->part, "Only one of N about equal parts")->type_name("I/N")->needs(by_id);
  return [options](Session& session) { return list(session, *options); };
});

}  // namespace
}  // namespace sheaf
