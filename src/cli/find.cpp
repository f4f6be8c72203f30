#include <fnmatch.h>

#include <algorithm>
#include <clocale>

#include "browse/id_listing.h"
#include "browse/parallel_scan.h"
#include "cli/browsing.h"
#include "cli/criteria.h"

namespace sheaf {
namespace {

struct FindOptions {
  SnapshotChoice snapshot;
  std::string path;
  EntryStyle style;
  std::vector<std::string> names;
  bool ignore_case = false;
  std::string types;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  uint64_t min_size = 0;
  uint64_t max_size = UINT64_MAX;
  std::optional<Time> newer;
  std::optional<Time> older;
};

class Finder final : public EntryVisitor {
 public:
  explicit Finder(const FindOptions& options) : options_(options) {}

  bool wants(const SnapshotEntry& entry) override {
    const FindOptions& o = options_;
    const Attributes& a = entry.record.attributes;
    if (a.uid != o.uid.value_or(a.uid) || a.gid != o.gid.value_or(a.gid)) return false;
    if (a.size < o.min_size || a.size > o.max_size) return false;
    if ((o.newer && a.mtime < *o.newer) || (o.older && a.mtime >= *o.older)) return false;
    if (!o.types.empty() && o.types.find(typeLetter(a.type)) == std::string::npos) return false;
    return o.names.empty() || std::ranges::any_of(o.names, [&](const std::string& pattern) {
             return ::fnmatch(pattern.c_str(), entry.place.name.c_str(), o.ignore_case ? FNM_CASEFOLD : 0) == 0;
           });
  }

  void visit(ByteView directory, const SnapshotEntry& entry, bool /*first*/) override {
    out_.print(options_.style, joinPath(directory, entry.place.name), entry);
  }

  void finish() override { out_.flush(); }

 private:
  const FindOptions& options_;
  LinePrinter out_;
};

Exit find(Session& session, FindOptions options) {
  if (options.types.find_first_not_of("fdlpscb,") != std::string::npos) {
    fail(Fault::kUsage, "--type takes letters out of f, d, l, p, s, c and b");
  }
  for (const std::string& pattern : options.names) {
    if (pattern.find('/') != std::string::npos) fail(Fault::kUsage, "a name has no '/': give the directory as PATH");
    // Only patterns that count or fold characters need the slower matching of UTF-8.
    if (options.ignore_case || pattern.find_first_of("?[") != std::string::npos) std::setlocale(LC_CTYPE, "C.UTF-8");
  }
  options.style.json = session.json;
  OpenSnapshot open(session.repository(), options.snapshot.find(session));
  scanEntries(open.origin(session), open.reader, normalPath(options.path),
              [&] { return std::make_unique<Finder>(options); });
  return Exit::kComplete;
}

const Command kCommand("find", "Search a snapshot by name, owner, size and time", [](CLI::App& app) -> Action {
  auto options = std::make_shared<FindOptions>();
  addSnapshotChoice(app, options->snapshot);
  app.add_option("PATH", options->path, "Search only below this directory");
  app.add_option("--name", options->names, "A shell pattern for the name; any of several may match")
      ->allow_extra_args(false);
  app.add_flag("-i,--ignore-case", options->ignore_case, "Match names in either case");
  app.add_option("--type", options->types, "Any of these types: f, d, l, p, s, c, b");
  auto texts = std::make_shared<std::map<std::string, std::optional<std::string>>>();
  const auto add = [&](const char* name, const char* help) { app.add_option(name, (*texts)[name], help); };
  add("--owner", "A user's name or number");
  add("--group", "A group's name or number");
  add("--min-size", "At least this size, such as 512, 64K or 2G");
  add("--max-size", "At most this size");
  add("--newer", "Modified at or after this time: 2026-01-31, 2026-01-31T18:00:00Z, or an age such as 7d");
  add("--older", "Modified before this time");
  addEntryStyle(app, options->style);
  return [options, texts](Session& session) {
    if (const auto& text = texts->at("--owner")) options->uid = parseUser(*text);
    if (const auto& text = texts->at("--group")) options->gid = parseGroup(*text);
    if (const auto& text = texts->at("--min-size")) options->min_size = parseSize(*text);
    if (const auto& text = texts->at("--max-size")) options->max_size = parseSize(*text);
    if (const auto& text = texts->at("--newer")) options->newer = parsePastTime(*text);
    if (const auto& text = texts->at("--older")) options->older = parsePastTime(*text);
    return find(session, *options);
  };
});

}  // namespace
}  // namespace sheaf
