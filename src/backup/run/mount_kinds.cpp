#include "backup/run/mount_kinds.h"

#include <set>

#include "catalog/lineage.h"

namespace sheaf {
namespace {

// The mount's number follows.
constexpr std::string_view kByPath = "mount_by_path_";
constexpr std::string_view kImage = "mount_of_image_";
constexpr std::string_view kStamped = "mount_stamped_";
constexpr std::string_view kRenumbered = "mount_renumbered_";

void addCounted(const Counters& counters, std::string_view kind, std::vector<uint32_t>& mounts) {
  std::set<uint32_t> all(mounts.begin(), mounts.end());
  for (const auto& [name, count] : counters) {
    if (name.starts_with(kind)) all.insert(std::stoul(name.substr(kind.size())));
  }
  mounts.assign(all.begin(), all.end());
}

}  // namespace

void noteKindOfMount(const Capture& capture, Step& step) {
  const std::string_view kind = capture.by_path               ? kByPath
                                : capture.in_image            ? kImage
                                : capture.misses_young_writes ? kStamped
                                                              : "";
  const std::optional<uint32_t> mount = kind.empty() ? std::nullopt : mountOfId(capture.handle.id);
  // A counter's name must outlast its step.
  thread_local std::set<std::string> names;
  if (mount) step.count(*names.insert(fmt::format("{}{}", kind, *mount)).first);
  if (capture.former_mount != 0)
    step.count(*names.insert(fmt::format("{}{}", kRenumbered, capture.former_mount)).first);
}

Lineage kindsOfMounts(const Planner& run) {
  const Lineage& base = run.context.base(run.state).facts.lineage;
  Lineage kinds{.by_path = base.by_path, .images = base.images};
  addCounted(run.stage.counters, kByPath, kinds.by_path);
  addCounted(run.stage.counters, kImage, kinds.images);
  return kinds;
}

std::vector<uint32_t> stampedMounts(const Planner& run) {
  std::vector<uint32_t> mounts = run.handover().stamped_mounts;
  addCounted(run.stage.counters, kStamped, mounts);
  if (mounts.empty()) return mounts;
  TableReader objects(run.cache, tableOf(run.stage.tables, kObjectsTable));
  const std::map<uint32_t, ObjectId> present = mountsIn(objects);
  std::erase_if(mounts, [&](uint32_t mount) { return !present.contains(mount); });
  return mounts;
}

std::vector<uint32_t> renumberedMounts(const Planner& run) {
  std::vector<uint32_t> mounts;
  addCounted(run.stage.counters, kRenumbered, mounts);
  return mounts;
}

bool idsMayRecur(const Planner& run) {
  const SourceInfo& source = run.context.source.info();
  return source.trust.ids == Trust::Ids::kByPath || isImage(source.identity) || !kindsOfMounts(run).by_path.empty();
}

}  // namespace sheaf
