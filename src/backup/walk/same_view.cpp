#include "backup/walk/same_view.h"

namespace sheaf {
namespace {

// A time in whole seconds may be that of two views.
std::optional<Time> nameOfView(const BackupContext& context, const BackupState& state) {
  const SourceInfo& source = state.wind_down.source;
  const bool is_exact =
      source.made && source.made->nanoseconds != 0 && !isOfUnknownAge(context.parameters.view, source);
  return is_exact && (source.trust.frozen() || source.root_is_frozen) ? source.made : std::nullopt;
}

}  // namespace

std::optional<uint64_t> sameViewSince(BackupContext& context, const BackupState& state) {
  const std::optional<Time> name = nameOfView(context, state);
  if (!name || context.handover(state).view_made != name) return std::nullopt;
  return context.handover(state).view_since;
}

void handOnView(const Planner& run, Handover& next) {
  next.view_made = nameOfView(run.context, run.state);
  if (next.view_made) next.view_since = sameViewSince(run.context, run.state).value_or(run.state.base_stamp);
}

}  // namespace sheaf
