#include "runner/drill_run.h"

#include <algorithm>

#include "backup/run/handover.h"
#include "backup/saved_rules.h"
#include "base/location.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "repository/places.h"
#include "upkeep/verify/verify.h"

namespace sheaf {
namespace {

constexpr uint64_t kUsualSample = kWholeSample / 100;
constexpr uint64_t kLeastFiles = 1000;

// The drill goes on without a source that is not there, as after a disaster.
void chooseLiveSource(Repository& repository, VerifyParameters& parameters) {
  const SnapshotInfo& info = parameters.snapshot;
  const Snapshot snapshot = repository.load(info);
  const Bytes identity = savedIdentity(snapshot);
  std::string why = "it is another filesystem now";
  try {
    if (info.arrival && !parseLocation(info.location).isPath())
      fail(Fault::kFailed, "a copy asks no server that its origin has named");
    if (const Location place = parseLocation(info.location); place.isPath() && !lookUp(place))
      fail(Fault::kUnavailable, "it has not answered for {} s", kLongestLookup / 1s);
    const bool same = openSource({info.location})->source_match(identity) == SourceMatch::kSame;
    parameters.by_times = !same && info.proof == Proof::kFrozen;
    if (same || parameters.by_times) {
      parameters.source = SourceOptions{info.location, rulesOf(snapshot).cross_mounts};
      return;
    }
  } catch (const Error& error) {
    why = error.what();
  }
  warnUser(fmt::format("nothing is compared with {}: {}", info.location, why));
}

}  // namespace

RunReport runDrill(Repository& repository, ScratchRun& scratch, const DrillRequest& request) {
  const SnapshotInfo& info = request.snapshot;
  const uint64_t usual = std::clamp(kWholeSample * kLeastFiles / (info.files + 1), kUsualSample, kWholeSample);
  VerifyParameters parameters{.snapshot = info,
                              .sample = request.sample.value_or(usual),
                              .seed = randomNumber(),
                              .location = describePlace(repository),
                              .least_pieces = request.sample ? 0 : kLeastFiles,
                              .started = wallClock()};
  // A vault's origin says where a source is.
  if (request.compare && !isSet(repository.store(), kVaultSetting)) chooseLiveSource(repository, parameters);
  return scratch.drive({"verify-" + info.source, kVerifyKind, encode(parameters)});
}

}  // namespace sheaf
