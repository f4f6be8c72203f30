#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "restore/worker.h"
#include "store/offline.h"
#include "store/unserved.h"

namespace sheaf {

std::string_view remarkName(RestoreRemark::Kind kind) {
  constexpr std::array<std::string_view, RestoreRemark::kKinds> kNames{
      "beside", "old", "pending", "missing", "kept", "inexact", "not_found", "unread", "damaged", "failed"};
  return kNames.at(kind);
}

bool isComplete(const RestoreParameters& parameters, const Counters& counters) {
  const auto any = [&](RestoreRemark::Kind kind) { return counter(counters, remarkName(kind)) > 0; };
  return !any(RestoreRemark::kFailed) && !any(RestoreRemark::kDamaged) && !any(RestoreRemark::kNotFound) &&
         !any(RestoreRemark::kInexact) && !any(RestoreRemark::kMissing) && !any(RestoreRemark::kPending) &&
         !any(RestoreRemark::kOld) && !any(RestoreRemark::kUnread) &&
         (!any(RestoreRemark::kKept) || parameters.may_keep) && counter(counters, kChangedSince) == 0;
}

void forEachRemark(SegmentCache& cache, ByteView result, const VisitRemark& visit) {
  TableReader remarks(cache, decode<Table>(result));
  for (Cursor cursor = remarks.scan({}); cursor.row() != nullptr; cursor.next()) {
    visit(decode<RestoreRemark>(cursor.row()->value));
  }
}

namespace restoring {

// The gravest come first.
Bytes remarkKey(RestoreRemark::Kind kind, const Place& place) {
  return static_cast<char>(RestoreRemark::kKinds - kind) + nameKey(place.parent, place.name);
}

void remark(Step& step, const RestoreRemark& remark) {
  step.put(kRemarks, remarkKey(remark.kind, remark.place), encode(remark));
  step.count(remarkName(remark.kind));
  if (remark.over_quota) step.count(kOverQuota);
  if (remark.went_missing) step.count(kRemoved);
  if (remark.changed_since) step.count(kChangedSince);
}

RestoreRemark changedSince(const Place& place, std::string differences) {
  return {.kind = RestoreRemark::kKept, .place = place, .cause = std::move(differences), .changed_since = true};
}

std::string listOf(const std::vector<std::string>& differences) {
  return fmt::format("{}", fmt::join(differences, ", "));
}

std::string whyStayOut(const Attributes& directory) {
  return fmt::format("a directory of user {} has the name, who could read what is put there", directory.uid);
}

void remarkIfInexact(Step& step, const Place& place, const std::vector<std::string>& differences, int error) {
  if (differences.empty()) return;
  const std::string why = error == 0 ? "" : fmt::format(" ({})", std::generic_category().message(error));
  remark(step, {RestoreRemark::kInexact, place, listOf(differences) + why});
}

bool isRemarkedAsLacking(TableReader& remarks, const Place& place) {
  constexpr RestoreRemark::Kind kLacking[] = {RestoreRemark::kMissing, RestoreRemark::kDamaged, RestoreRemark::kFailed,
                                              RestoreRemark::kKept, RestoreRemark::kUnread};
  return std::ranges::any_of(kLacking, [&](auto kind) { return remarks.get(remarkKey(kind, place)).has_value(); });
}

void failAsFull() { fail(Fault::kNoSpace, "the target is full"); }

namespace {

// The trouble of this machine or of a server is not a file's. ENOTCONN may be for good, as from a user's dead FUSE
// mount. If the target itself has died so, its sync fails before anything is reported.
void failIfOutage(int error) {
  const bool is_cut_off = error == ESHUTDOWN || error == ECONNABORTED;
  if (!is_cut_off && error != ETIMEDOUT && error != EHOSTDOWN) return;
  fail(is_cut_off ? Fault::kAway : Fault::kUnavailable, "the target is out of reach: {}",
       std::generic_category().message(error));
}

}  // namespace

std::optional<RestoreRemark> catchTrouble(const Place& place, absl::FunctionRef<void()> work) {
  try {
    work();
    return std::nullopt;
  } catch (const TargetError& failure) {
    if (failure.error == ENOSPC) failAsFull();
    failIfOutage(failure.error);
    if (failure.error == kDirectoryFull)
      return RestoreRemark{RestoreRemark::kFailed, place, "its directory takes no more names"};
    return RestoreRemark{.kind = RestoreRemark::kFailed,
                         .place = place,
                         .cause = std::generic_category().message(failure.error),
                         .over_quota = failure.error == EDQUOT,
                         .went_missing = failure.error == ENOENT || failure.error == ESTALE};
  } catch (const Offline& offline) {
    return RestoreRemark{
        .kind = RestoreRemark::kUnread, .place = place, .cause = offline.what(), .offline = offline.bundles()};
  } catch (const Error& error) {
    if (isUnserved(error)) return RestoreRemark{RestoreRemark::kUnread, place, error.what()};
    if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
    return RestoreRemark{RestoreRemark::kDamaged, place, error.what()};
  }
}

void stopIfQuotaSpoilsPath(Context& context, const RestoreRemark& trouble, ObjectId file) {
  if (!trouble.over_quota || context.moment.wave == context.parameters.wishes.order.size()) return;
  const Place& place = trouble.place;
  const Bytes path = place.parent ? context.snapshot.pathOf(place)
                                  : context.snapshot.pathOf(file ? file : context.parameters.places.top);
  fail(Fault::kNoSpace, "a quota of the target has no room for {:?}", path);
}

bool attempt(Context& context, Step& step, const Place& place, absl::FunctionRef<void()> work) {
  const std::optional<RestoreRemark> trouble = catchTrouble(place, work);
  if (trouble && context.waitsOut(*trouble, step)) return false;
  if (trouble) stopIfQuotaSpoilsPath(context, *trouble);
  if (trouble) remark(step, *trouble);
  return !trouble;
}

void insist(const RestoreParameters& parameters, std::string_view verb, const std::function<void()>& call) {
  try {
    call();
  } catch (const TargetError& failure) {
    failIfOutage(failure.error);
    failSystem(fmt::format("cannot {} the target {}", verb, parameters.target.location), failure.error);
  }
}

}  // namespace restoring
}  // namespace sheaf
