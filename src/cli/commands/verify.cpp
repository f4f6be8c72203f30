#include "upkeep/verify/verify.h"

#include <charconv>
#include <cmath>

#include "cli/output/browsing.h"
#include "cli/output/costs_output.h"
#include "cli/output/verdicts.h"
#include "cli/side_by_side.h"
#include "cli/upkeep_run.h"
#include "runner/drill_run.h"

namespace sheaf {
namespace {

struct Options {
  SnapshotChoice snapshot;
  std::string sample;
  bool no_compare = false;
  RunnerOptions runner;
};

std::optional<uint64_t> parseSample(const std::string& text) {
  if (text.empty()) return std::nullopt;
  const bool percent = text.ends_with('%');
  const char* end = text.data() + text.size() - (percent ? 1 : 0);
  double share = 0;
  const bool parsed = std::from_chars(text.data(), end, share).ptr == end;
  share /= percent ? 100 : 1;
  if (parsed && share > 0 && share <= 1) return static_cast<uint64_t>(std::ceil(share * kWholeSample));
  fail(Fault::kUsage, "--sample takes a share above 0 and up to 1, such as 0.05 or 5%");
}

void printReport(Session& session, const VerifyParameters& parameters, const RunReport& report,
                 const DrillRecord& drill) {
  const SnapshotInfo& info = parameters.snapshot;
  const uint64_t bytes = counter(report.run.counters, "bytes_read");
  const uint64_t offline = counter(report.run.counters, kPiecesOffline);
  const double share = static_cast<double>(counter(report.run.counters, kSampleDrawn)) / kWholeSample;
  if (session.json) {
    return printJson({{"type", "summary"},
                      {"verdict", drill.failures == 0 ? "passed" : "failed"},
                      {"time", formatTime(drill.started)},
                      {"repository", session.access().id},
                      {"snapshot", info.id},
                      {"source", info.source},
                      {"sample", share},
                      {"pieces", drill.pieces},
                      {"pieces_compared", drill.pieces_compared},
                      {"pieces_offline", offline},
                      {"bytes_read", bytes},
                      {"failures", drill.failures},
                      {"seconds", report.seconds},
                      {"stages", stagesJson(report.costs)}});
  }
  fmt::print("Restore drill of {}, in repository {}\n", formatLocalTime(drill.started), session.access().id);
  fmt::print("Snapshot {} of {}, from {}\n", info.id, info.source, formatLocalTime(info.time()));
  fmt::print("{} {:g}% of it{} {} small files and parts of large ones, {}. Compared {} of those with the source.\n",
             offline > 0 ? "Drew" : "Read", share * 100, offline > 0 ? ", and read" : ":", drill.pieces,
             formatBytes(bytes), drill.pieces_compared);
  if (offline > 0) fmt::print("{} more were not read, since they are offline, on tape.\n", offline);
  const char* passed = offline > 0 ? "It passed for what is online." : "It passed.";
  fmt::print("{}\n", drill.failures == 0 ? passed : fmt::format("It failed for {} files.", drill.failures));
}

Exit drill(Session& session, const Options& options) {
  const SnapshotInfo info = options.snapshot.find(session);
  const DrillRequest request{info, parseSample(options.sample), !options.no_compare};
  ScratchRun scratch(session, options.runner, ScratchRun::isSmall(info.files, info.bytes));
  const RunReport report = runDrill(session.repository(), scratch, request);
  if (report.exit != Exit::kComplete) return reportUnfinished(session, report);

  return tellOfDrill(session, scratch.cache(), report);
}

// The latest is that of each source. One's failure holds up no other.
Exit runVerify(Session& session, Options options) {
  if (!session.only_source.empty()) options.snapshot.source = session.only_source;
  if (options.snapshot.name != "latest" || !options.snapshot.source.empty()) return drill(session, options);
  std::set<std::string> sources;
  for (const auto& [name, path] : session.configured_paths) sources.insert(name);
  if (sources.empty() && session.isAmbiguous("latest", "")) sources = session.sourceNames();
  if (sources.size() < 2) return drill(session, options);
  std::vector<SideSource> all;
  all.reserve(sources.size());
  for (const std::string& source : sources) all.push_back({source, options.runner.stop_at});
  return runSideBySide(session, std::move(all));
}

const Command kCommand("verify", "Drill a restore: read a sample, and compare it with the source",
                       [](CLI::App& app) -> Action {
                         auto options = std::make_shared<Options>();
                         addSnapshotChoice(app, options->snapshot);
                         app.add_option("--sample", options->sample,
                                        "The share to read, such as 5%; by default 1%, or about 1,000 files")
                             ->type_name("SHARE");
                         app.add_flag("--no-compare", options->no_compare, "Leave the source alone");
                         addScratchOptions(app, options->runner);
                         return [options](Session& session) { return runVerify(session, *options); };
                       });

}  // namespace

Exit tellOfDrill(Session& session, SegmentCache& scratch, const RunReport& report) {
  const auto parameters = decode<VerifyParameters>(report.run.parameters);
  LinePrinter out;
  forEachFailure(scratch, report.run.result, [&](ByteView path, ByteView why) {
    if (!session.json) return out.print(fmt::format("failed: {}: {}", shownPath(path), why));
    Json line = {{"type", "failure"}};
    setBytes(line, "path", path);
    setBytes(line, "message", why);
    out.print(line);
  });
  out.flush();
  const std::optional<DrillRecord> drill = drillRecordOf(parameters, scratch, report.run.result, report.run.counters);
  if (!drill && counter(report.run.counters, kSampleDrawn) >= kWholeSample)
    fail(Fault::kFailed, "the snapshot has no contents that are online, so the drill proves nothing");
  if (!drill) fail(Fault::kFailed, "the sample holds no file, so it proves nothing: give a larger --sample");
  printReport(session, parameters, report, *drill);
  return drill->failures == 0 ? Exit::kComplete : Exit::kFailed;
}

}  // namespace sheaf
