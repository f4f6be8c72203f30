#include "browse/skipped.h"

#include "cli/output/browsing.h"

namespace sheaf {
namespace {

struct SkippedOptions {
  SnapshotChoice snapshot;
  bool zero = false;
};

void printSkipped(LinePrinter& out, const EntryStyle& style, const SkippedName& skipped) {
  const auto& [note, place, path, reason, meaning, kept, leaves_gap] = skipped;
  if (style.json) {
    Json line{{"type", "skipped"},   {"reason", reason},        {"error", lackOf(note).is_error},
              {"errno", note.error}, {"id", formatId(note.id)}, {"parent", formatId(place.parent)}};
    setBytes(line, "name", place.name);
    setBytes(line, "path", path);
    line["kept"] = kept;
    out.print(line);
  } else if (style.zero) {
    out.print(path, '\0');
  } else {
    const std::string cause = causeOf(note);
    out.print(fmt::format("{}: {}{}{}", shownPath(path), meaning, cause.empty() ? "" : " (" + cause + ")",
                          kept == "old" ? "; an earlier version is kept" : ""));
  }
}

Exit listSkipped(Session& session, const SkippedOptions& options) {
  OpenSnapshot open(session.repository(), options.snapshot.find(session));
  LinePrinter out;
  forEachSkipped(open.reader, [&](const SkippedName& skipped) {
    printSkipped(out, {.zero = options.zero, .json = session.json}, skipped);
    return true;
  });
  out.flush();
  return Exit::kComplete;
}

const Command kCommand("skipped", "List what a snapshot skipped or could not read, and why",
                       [](CLI::App& app) -> Action {
                         auto options = std::make_shared<SkippedOptions>();
                         addSnapshotChoice(app, options->snapshot);
                         app.add_flag("-0,--null", options->zero, "Print only the exact paths, each ended by a NUL");
                         return [options](Session& session) { return listSkipped(session, *options); };
                       });

}  // namespace
}  // namespace sheaf
