#include "cli/source_order.h"

#include <algorithm>
#include <map>

#include "runner/options.h"
#include "runner/slots.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

std::string stopAtOf(const Session& session, const Configuration& configuration, const ConfiguredSource& source) {
  if (session.typed_options.contains("stop-at")) return session.typed_options.at("stop-at").front();
  const std::string own = Configuration{source.settings}.value("backup", "stop-at");
  return own.empty() ? configuration.value("backup", "stop-at") : own;
}

}  // namespace

bool Shift::hasTime() const { return stop_at.empty() || timeUntil(stop_at) > 0s; }

Shift overtimeAfter(const Shift& last) {
  return {last.stop_at.empty() ? "" : fmt::format("{}s", (lengthOfNight(last.stop_at) + kOvertime) / 1s)};
}

std::vector<Shift> shiftsOf(const Session& session, const Configuration& configuration,
                            const std::vector<const ConfiguredSource*>& sources) {
  std::map<Duration, Shift> by_end;
  for (const ConfiguredSource* source : sources) {
    const std::string stop_at = stopAtOf(session, configuration, *source);
    Shift& shift = by_end[stop_at.empty() ? Duration::max() : lengthOfNight(stop_at)];
    shift.stop_at = stop_at;
    shift.sources.push_back(source);
  }
  std::vector<Shift> shifts;
  shifts.reserve(by_end.size());
  for (auto& [end, shift] : by_end) shifts.push_back(std::move(shift));
  return shifts;
}

std::vector<const ConfiguredSource*> quickOnesFirst(Session& session,
                                                    const std::vector<const ConfiguredSource*>& sources) {
  std::vector<std::string> names;
  std::ranges::transform(sources, std::back_inserter(names), &ConfiguredSource::name);
  std::vector<const ConfiguredSource*> ordered;
  for (const std::string& name : orderSlots(session.repository(), names))
    ordered.push_back(*std::ranges::find(sources, name, &ConfiguredSource::name));
  return ordered;
}

void timeSlot(Session& session, const Shift& shift, const ConfiguredSource& source, const std::function<void()>& turn) {
  if (!shift.is_ordered || shift.sources.size() < 2) return turn();
  takeTimedSlot(session.repository(), source.name, shift.stop_at, turn);
}

}  // namespace sheaf
