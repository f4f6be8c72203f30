#include "format/projects.h"

#include <array>

#include "base/fiber.h"
#include "format/tagged.h"

namespace sheaf {

// format/schema.cpp says how to add a field.
template <>
struct tagged::Schema<Vanishing> {
  static void fields(const auto& visit) {
    visit(optional(1), &Vanishing::noticed);
    visit(optional(2), &Vanishing::last_in);
    visit(optional(3), &Vanishing::projects);
  }
};

template <>
struct tagged::Schema<ProjectRow> {
  static void fields(const auto& visit) {
    visit(required(1), &ProjectRow::id);
    visit(optional(2), &ProjectRow::files);
    visit(optional(3), &ProjectRow::directories);
    visit(optional(4), &ProjectRow::bytes);
    visit(required(5), &ProjectRow::saved);
    visit(required(6), &ProjectRow::proved);
    visit(optional(7), &ProjectRow::last_proved);
    visit(optional(8), &ProjectRow::last_proved_in);
    visit(required(9), &ProjectRow::pending);
    visit(required(10), &ProjectRow::errors);
    visit(optional(11), &ProjectRow::kept);
    visit(required(12), &ProjectRow::gone);
    visit(required(13), &ProjectRow::disturbed);
    visit(optional(14), &ProjectRow::turn_began);
    visit(required(15), &ProjectRow::lacks_history);
    visit(optional(16), &ProjectRow::vanishings);
    visit(optional(17), &ProjectRow::skipped);
    visit(optional(18), &ProjectRow::mounts);
  }
};

void ProjectRow::encodeTo(Encoder& out) const { tagged::put(out, *this); }
void ProjectRow::decodeFrom(Decoder& in) { tagged::get(in, *this); }

bool isInTheFuture(Time time) {
  constexpr int64_t kClocksMayDifferSeconds = 3600;
  return time.seconds - kClocksMayDifferSeconds > wallClock().seconds;
}

ProjectState stateOf(const ProjectRow& row, Time due) {
  if (row.gone) return ProjectState::kGone;
  if (!row.saved || row.mounts > 0 || row.has_empty_source) return ProjectState::kUnsaved;
  if (due != Time{} && (*row.saved < due || isInTheFuture(*row.saved))) return ProjectState::kLate;
  if (row.errors + row.skipped > 0 || row.is_only_in_lost) return ProjectState::kInPart;
  return row.proved ? ProjectState::kProved : ProjectState::kSaved;
}

const char* projectStateName(ProjectState state) {
  return std::array{"unsaved", "late", "in_part", "saved", "proved", "gone"}.at(static_cast<size_t>(state));
}

void ProjectCounts::add(ByteView path, ProjectState state) {
  if (!path.empty() || state < ProjectState::kSaved) ++by_state.at(static_cast<size_t>(state));
}

}  // namespace sheaf
