#include "browse/skipped.h"

#include <array>

#include "base/codec.h"

namespace sheaf {
namespace {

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

}  // namespace

void forEachSkipped(SnapshotReader& snapshot, const std::function<bool(const SkippedName&)>& visit) {
  bool going = true;
  for (Cursor cursor = snapshot.notes().scan({}); going && cursor.row() != nullptr; cursor.next()) {
    const auto note = decode<Note>(cursor.row()->value);
    const ReasonText text =
        note.reason < kReasons.size() ? kReasons[note.reason] : ReasonText{"unknown", "was skipped"};
    const std::string_view kept = keptName(note.id ? snapshot.record(note.id) : std::nullopt);
    bool named = false;
    const auto visit_at = [&](const Place& place) {
      named = true;
      Bytes path = place.parent ? snapshot.pathOf(place) : snapshot.pathOf(note.id);
      if (path.starts_with('<') && !note.path.empty()) path = note.path;
      going = visit({note, place, std::move(path), text.name, text.meaning, kept});
      return going;
    };
    if (!note.place.parent && note.id) snapshot.forEachPlace(note.id, visit_at);
    if (!named) visit_at(note.place);
  }
}

}  // namespace sheaf
