#include <array>
#include <system_error>

#include "base/codec.h"
#include "cli/browsing.h"

namespace sheaf {
namespace {

struct SkippedOptions {
  SnapshotChoice snapshot;
  bool zero = false;
};

struct ReasonText {
  const char* name;
  const char* meaning;
};

constexpr std::array<ReasonText, 9> kReasons{{
    {"busy", "kept changing while it was read"},
    {"vanished", "was deleted before it was read"},
    {"offline", "is on tape"},
    {"mount_point", "is another filesystem"},
    {"renamed", "is stored under this name, since its own was taken"},
    {"still_changing", "was still changing at the end"},
    {"unreadable", "could not be read"},
    {"unlisted", "could not be listed in full"},
    {"lookup_failed", "could not be looked up"},
}};

std::string_view keptName(const std::optional<ObjectRecord>& record) {
  if (!record || record->data == ObjectRecord::kMissing) return "none";
  return record->old ? "old" : "current";
}

void printNote(LinePrinter& out, const EntryStyle& style, const Note& note, const Place& place, const Bytes& path,
               std::string_view kept) {
  const ReasonText reason =
      note.reason < kReasons.size() ? kReasons[note.reason] : ReasonText{"unknown", "was skipped"};
  if (style.json) {
    Json line{{"type", "skipped"},   {"reason", reason.name},   {"error", note.isError()},
              {"errno", note.error}, {"id", formatId(note.id)}, {"parent", formatId(place.parent)}};
    setBytes(line, "name", place.name);
    setBytes(line, "path", path);
    line["kept"] = kept;
    out.print(line);
  } else if (style.zero) {
    out.print(path, '\0');
  } else {
    out.print(fmt::format("{}: {}{}{}", shownPath(path), reason.meaning,
                          note.error == 0 ? "" : " (" + std::generic_category().message(note.error) + ")",
                          kept == "old" ? "; an earlier version is kept" : ""));
  }
}

Exit listSkipped(Session& session, const SkippedOptions& options) {
  OpenSnapshot open(session.repository(), options.snapshot.find(session));
  SnapshotReader& snapshot = open.reader;
  const EntryStyle style{.zero = options.zero, .json = session.json};
  LinePrinter out;
  for (Cursor cursor = snapshot.notes().scan({}); cursor.row() != nullptr; cursor.next()) {
    const auto note = decode<Note>(cursor.row()->value);
    const std::string_view kept = keptName(note.id ? snapshot.record(note.id) : std::nullopt);
    bool printed = false;
    const auto print = [&](const Place& place) {
      const Bytes path = snapshot.pathOf(place);
      printNote(out, style, note, place, path.starts_with('<') && !note.path.empty() ? note.path : path, kept);
      printed = true;
      return true;
    };
    if (note.place.parent) {
      print(note.place);
    } else if (note.id) {
      snapshot.forEachPlace(note.id, print);
    }
    if (!printed) printNote(out, style, note, {}, note.path.empty() ? snapshot.pathOf(note.id) : note.path, kept);
  }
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
