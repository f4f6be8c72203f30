#include "cli/output/restore_output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "cli/output/costs_output.h"
#include "cli/output/progress.h"
#include "cli/output/verdicts.h"
#include "upkeep/check/damage_met.h"

namespace sheaf {
namespace {

constexpr uint64_t kRemarksShown = 20;  // of each kind, without --json
constexpr std::array<const char*, PlannedAction::kKinds> kActionNames{"create", "replace", "beside",   "attributes",
                                                                      "keep",   "fail",    "unchanged"};

constexpr std::array<const char*, RestoreRemark::kKinds> kRemarkTexts{
    "restored beside what is there, as",
    "restored from an earlier version, since the backup could not read it",
    "restored as far as it was saved, since the backup stopped before it got there",
    "not restored, since no backup could read it",
    "left as the target has it, which differs in",
    "restored, but differs in",
    "not in the snapshot",
    "not restored, since the store could not serve it",
    "damaged in the repository",
    "could not be restored",
};

const char* textOf(const RestoreRemark& remark) {
  if (remark.may_have_come)
    return "left, since a directory above it may have been moved there since the restore began. It differs in";
  if (remark.changed_since) return "changed since the restore began, and left so. It differs in";
  const bool lacks_a_part = remark.kind == RestoreRemark::kMissing && !remark.cause.empty();
  return lacks_a_part ? "restored as far as it was saved, but the snapshot lacks" : kRemarkTexts.at(remark.kind);
}

Bytes remarkPath(SnapshotReader& snapshot, const Bytes& top, const Place& place) {
  if (!place.parent) return place.name.empty() ? top : joinPath(top, place.name);
  try {
    return snapshot.pathOf(place);
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    return joinPath("<" + formatId(place.parent) + ">", place.name);
  }
}

// What would help, said once however many remarks call for it.
void noteAdvice(const RestoreRemark& remark, const RestoreParameters& parameters, std::set<std::string_view>& advice) {
  const auto names = [&](const char* field) { return remark.cause.find(field) != std::string::npos; };
  if (remark.kind == RestoreRemark::kKept && parameters.overwrite == Overwrite::kNever && !parameters.may_keep) {
    advice.insert("nothing is replaced without --overwrite, and --suffix restores beside what is there");
  }
  if (remark.changed_since && parameters.overwrite != Overwrite::kNever) {
    advice.insert(parameters.wishes.order.empty()
                      ? "--overwrite covers only what was there when the restore began. Once no restore to this target "
                        "is open, the same command replaces those changes too"
                      : "--overwrite covers only what was there when the restore first began. To replace those changes "
                        "too, give another list, or no --in-order");
  }
  if (remark.may_have_come)
    advice.insert("below directories that are always busy, name what is to be replaced with --path");
  if (!remark.offline.empty()) {
    advice.insert(
        "the same command with --recall brings what is offline, and with --dry-run it tells how much that is");
  } else if (remark.kind == RestoreRemark::kUnread) {
    advice.insert(
        "nothing is known to be damaged of what the store could not serve: give the command again once it can");
  }
  if (remark.kind != RestoreRemark::kInexact) return;
  if (::geteuid() != 0 && (names("owner") || names("group"))) {
    advice.insert("only root can give files to other users and groups");
  }
  if (names("servers")) advice.insert("where any data servers will do, there is --any-servers");
  if (names("layout") || names("project")) {
    advice.insert("for a target without striping or project ids, there is --no-layouts");
  }
}

void addCounts(Json& line, const Counters& counters) {
  for (const char* name : {"files", "directories", "bytes", "placed_anew"}) line[name] = counter(counters, name);
  for (uint8_t kind = 0; kind < RestoreRemark::kKinds; ++kind) {
    const std::string_view name = remarkName(RestoreRemark::Kind{kind});
    line[std::string(name)] = counter(counters, name);
  }
}

std::string countsText(const Counters& counters) {
  return fmt::format("{} files, {} directories and {}", counter(counters, "files"), counter(counters, "directories"),
                     formatBytes(counter(counters, "bytes")));
}

void printEach(Session& session, const RestoreParameters& parameters,
               const std::function<void(const VisitRemark&)>& for_each) {
  std::optional<OpenSnapshot> open;
  LinePrinter out;
  std::array<uint64_t, RestoreRemark::kKinds> counts{};
  std::set<std::string_view> advice;
  DamageMet damage;
  const auto reader = [&]() -> SnapshotReader& {
    return (open ? *open : open.emplace(session.repository(), parameters.snapshot, parameters.wishes.with_lost)).reader;
  };
  for_each([&](const RestoreRemark& remark) {
    const auto find_path = [&] { return remarkPath(reader(), parameters.wishes.top, remark.place); };
    noteAdvice(remark, parameters, advice);
    if (remark.kind == RestoreRemark::kDamaged) damage.add(reader(), find_path);
    if (++counts.at(remark.kind) > kRemarksShown && !session.json) return;
    const Bytes path = find_path();
    if (!session.json) {
      return warn(fmt::format("{}: {}{}{}", shownPath(path), textOf(remark), remark.cause.empty() ? "" : ": ",
                              sheaf::quoted(remark.cause)));
    }
    Json line{{"type", "remark"}, {"kind", remarkName(remark.kind)}};
    setBytes(line, "path", path);
    setBytes(line, "cause", remark.cause);
    if (remark.changed_since) line["changed_since"] = true;
    out.print(line);
  });
  out.flush();
  for (size_t kind = 0; kind < counts.size() && !session.json; ++kind) {
    if (counts[kind] <= kRemarksShown) continue;
    warn(fmt::format("{} more of the kind '{}' (--json lists them all)", counts[kind] - kRemarksShown,
                     remarkName(static_cast<RestoreRemark::Kind>(kind))));
  }
  for (const std::string_view each : advice) warn(std::string(each));
  damage.tell(session.repository());
}

void printSummary(Session& session, const RestoreOutcome& summary) {
  const RestoreParameters& parameters = summary.parameters;
  const Exit exit = summary.exit;
  const char* verdict = exit == Exit::kComplete ? "complete" : (exit == Exit::kPartial ? "partial" : "incomplete");
  const Time checked{static_cast<int64_t>(counter(summary.counters, kCheckedSince))};
  if (session.json) {
    Json line{{"type", "summary"}, {"verdict", verdict}, {"snapshot", parameters.snapshot.id}};
    addCounts(line, summary.counters);
    line.update({{"files_written", summary.files_written}, {"seconds", summary.seconds}});
    if (checked != Time{}) line["checked_since"] = formatTime(checked);
    line["haste"] = counter(summary.counters, kHasteCounter);
    line["stages"] = stagesJson(summary.costs);
    // This throws if the verdict cannot be told.
    LinePrinter out;
    out.print(line);
    return out.flush();
  }
  if (session.quiet) return;
  std::string target = parameters.target.location;
  if (const auto& file = parameters.wishes.only_file) target += (target.ends_with('/') ? "" : "/") + file->to;
  std::string text =
      fmt::format("{}: {} of snapshot {} restored to {} in {:.1f} s\n", verdict, countsText(summary.counters),
                  parameters.snapshot.id, shownPath(target), summary.seconds);
  if (const uint64_t anew = counter(summary.counters, "placed_anew"); anew > 0) {
    text += fmt::format("{} files have their saved striping, but on data servers that the target chose\n", anew);
  }
  text += hasteText(summary.counters);
  // Otherwise the verdict is as of now.
  if (checked != Time{} &&
      static_cast<double>(wallClock().seconds - checked.seconds) > std::min(summary.seconds + 2, 60.0))
    text += fmt::format("each name was last checked at {} or later\n", formatTime(checked));
  writeOutput(text);
}

}  // namespace

ShowRemarks remarkPrinter(Session& session) { return std::bind_front(printEach, std::ref(session)); }

Exit printOutcome(Session& session, const RestoreOutcome& outcome) {
  if (!outcome.parameters.wishes.order.empty() && !session.quiet) {
    for (const Receipt& receipt : receiptsOf(session.repository(), outcome.parameters)) printReceipt(session, receipt);
  }
  printSummary(session, outcome);
  closeRestore(session, outcome);
  return outcome.exit;
}

Exit tellOfRestore(Session& session, SegmentCache& scratch, const RunReport& report) {
  return printOutcome(session, concludeUnattended(session.repository(), scratch, report, remarkPrinter(session)));
}

void printReceipt(const Session& session, const Receipt& receipt) {
  const char* verdict = receipt.complete ? "complete" : "partial";
  if (session.json) {
    Json line{{"type", "receipt"}, {"verdict", verdict}, {"snapshot", receipt.snapshot}};
    setBytes(line, "target", receipt.target);
    setBytes(line, "path", receipt.path);
    line.update({{"number", receipt.position + 1}, {"of", receipt.paths}, {"time", formatTime(receipt.handed_over)}});
    addCounts(line, receipt.counters);
    return printJson(line);
  }
  writeOutput(fmt::format("{}  {}/{}  {}: {}, {} of snapshot {} in {}\n", formatTime(receipt.handed_over),
                          receipt.position + 1, receipt.paths,
                          receipt.path.empty() ? "(the rest)" : shownPath(receipt.path), verdict,
                          countsText(receipt.counters), receipt.snapshot, shownPath(receipt.target)));
}

void PlanPrinter::addOffline(const Store::Entry& bundle) {
  if (!offline_.insert(bundle.key).second) return;
  offline_bytes_ += bundle.size;
  if (lines_ != kObjects) return;
  const std::string name = session_.repository().store().outsideName(bundle.key);
  if (!session_.json) return out_.print(name);
  Json line{{"type", "object"}, {"size", bundle.size}};
  setBytes(line, "name", name);
  out_.print(line);
}

void PlanPrinter::print(const PlannedAction& action) {
  for (const Store::Entry& bundle : action.offline) addOffline(bundle);
  ++counts_.at(action.kind);
  if (action.kind <= PlannedAction::kBeside) bytes_ += action.size;
  if (action.kind == PlannedAction::kNothing || lines_ != kActions) return;
  const Bytes path = joinPath(parameters_.wishes.top, action.path);
  if (session_.json) {
    Json line{{"type", "action"}, {"action", kActionNames.at(action.kind)}};
    setBytes(line, "path", path);
    setBytes(line, "cause", action.cause);
    if (action.type != FileType::kUnknown) line.update({{"kind", kindName(action.type)}, {"size", action.size}});
    return out_.print(line);
  }
  out_.print(fmt::format("{:<10}  {}{}{}", kActionNames.at(action.kind), shownPath(path),
                         action.type == FileType::kDirectory ? "/" : "",
                         action.cause.empty() ? "" : " (" + action.cause + ")"));
}

void PlanPrinter::finish() {
  Json line{{"type", "summary"}, {"dry_run", true}, {"snapshot", parameters_.snapshot.id}, {"bytes", bytes_}};
  std::vector<std::string> parts;
  for (size_t kind = 0; kind < counts_.size(); ++kind) {
    line[kActionNames.at(kind)] = counts_.at(kind);
    if (counts_.at(kind) > 0) parts.push_back(fmt::format("{}: {}", kActionNames.at(kind), counts_.at(kind)));
  }
  line.update({{"recall_objects", offline_.size()}, {"recall_bytes", offline_bytes_}});
  if (session_.json) {
    out_.print(line);
  } else if (!session_.quiet && lines_ == kActions) {
    if (!offline_.empty())
      out_.print(fmt::format("{} bundles with {} are offline, and need --recall", offline_.size(),
                             formatBytes(offline_bytes_)));
    out_.print(fmt::format("dry run of snapshot {}, with {} to write. {}", parameters_.snapshot.id, formatBytes(bytes_),
                           fmt::join(parts, ", ")));
  }
  out_.flush();
}

}  // namespace sheaf
