#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "backup/saved_rules.h"
#include "base/fiber.h"
#include "browse/parallel_scan.h"
#include "browse/path_diff.h"
#include "browse/snapshot_diff.h"
#include "browse/source_diff.h"
#include "catalog/lineage.h"
#include "cli/arguments/runner_options.h"
#include "cli/output/browsing.h"
#include "cli/output/verdicts.h"
#include "repository/contents.h"
#include "runner/scratch_run.h"
#include "upkeep/check/damage_met.h"

namespace sheaf {
namespace {

// Each change takes several lookups, so even a few are worth a thread.
constexpr uint64_t kLeastRangeRows = 64;
// A thread looks things up in two snapshots.
constexpr ThreadCaches kCaches{12 * kMiB, 4 * kChunkBytes};
// So few lines are held back and sorted. More come in no order.
constexpr size_t kLinesSorted = 100'000;
constexpr size_t kBytesSorted = 64 * kMiB;

struct DiffOptions {
  SnapshotChoice before;
  std::string after;
  bool read_data = false;
  RunnerOptions runner;
};

std::string formatDifference(const Difference& difference, bool json) {
  if (json) {
    Json line{{"type", "difference"}, {"change", differenceName(difference.kind)}, {"kind", kindName(difference.type)}};
    setBytes(line, "path", difference.path);
    if (difference.kind == Difference::kMoved) setBytes(line, "from", difference.from);
    line["detail"] = difference.detail;
    return line.dump();
  }
  constexpr std::array<char, Difference::kKinds> kMarks{'+', '-', 'R', 'M', 'A', '?'};
  const auto show = [&](const Bytes& path) {
    return shownPath(path) + (difference.type == FileType::kDirectory ? "/" : "");
  };
  std::string line{kMarks.at(difference.kind), ' '};
  if (difference.kind == Difference::kMoved) line += show(difference.from) + " -> ";
  line += show(difference.path);
  if (!difference.detail.empty()) line += fmt::format(" ({})", fmt::join(difference.detail, ", "));
  return line;
}

// For any number of threads.
class DifferencePrinter {
 public:
  explicit DifferencePrinter(const Session& session) : session_(session) {}

  void print(const Difference& difference) {
    std::string line = formatDifference(difference, session_.json);
    const std::scoped_lock lock(mutex_);
    ++counts_.at(difference.kind);
    if (!sorts()) return out_.print(line);
    ++lines_;
    bytes_ += difference.path.size() + line.size();
    held_.emplace_back(difference.path, std::move(line));
    if (!sorts()) printHeld();
  }

  Exit finish(uint64_t unread = 0) {
    printHeld();
    Json summary{{"type", "summary"}, {"unread", unread}};
    std::vector<std::string> parts;
    for (uint8_t kind = 0; kind < Difference::kKinds; ++kind) {
      const std::string name(differenceName(Difference::Kind{kind}));
      summary[name] = counts_[kind];
      if (counts_[kind] > 0) parts.push_back(fmt::format("{}: {}", name, counts_[kind]));
    }
    if (session_.json) {
      out_.print(summary);
    } else if (!session_.quiet) {
      out_.print(parts.empty() ? "no differences" : fmt::format("{}", fmt::join(parts, ", ")));
    }
    out_.flush();
    if (unread > 0 && !session_.json) {
      warn(
          fmt::format("the bytes of {} files were not compared, only their sizes and times. --read-data reads all that "
                      "are at rest and on disk",
                      unread));
    }
    return counts_[Difference::kUnreadable] == 0 ? Exit::kComplete : Exit::kPartial;
  }

 private:
  bool sorts() const { return lines_ < kLinesSorted && bytes_ < kBytesSorted; }

  void printHeld() {
    std::ranges::sort(held_);
    for (const auto& [path, line] : std::exchange(held_, {})) out_.print(line);
  }

  const Session& session_;
  std::mutex mutex_;
  LinePrinter out_;
  std::vector<std::pair<Bytes, std::string>> held_;
  uint64_t lines_ = 0;
  uint64_t bytes_ = 0;
  std::array<uint64_t, Difference::kKinds> counts_{};
};

Exit diffWithSnapshot(Session& session, const DiffOptions& options) {
  if (options.read_data) fail(Fault::kUsage, "--read-data is for comparing with a live tree");
  OpenSnapshot before(session.repository(), options.before.find(session));
  const Snapshot& first = before.reader.snapshot();
  const SnapshotChoice choice{options.after, options.after == "latest" || options.after.find('-') != std::string::npos
                                                 ? first.info.source
                                                 : options.before.source};
  const OpenSnapshot after(session.repository(), choice.find(session));
  const Snapshot& second = after.reader.snapshot();
  if (first.root != second.root && first.info.location != second.info.location) {
    fail(Fault::kUsage, "snapshots {} and {} are not of one directory", first.info.id, second.info.id);
  }
  for (const SnapshotInfo* info : {&first.info, &second.info}) {
    if (info->verdict == Verdict::kComplete) continue;
    warn(fmt::format("snapshot {0} is not complete, and what it lacks is not compared: `sheaf skipped {0}` lists it",
                     info->id));
  }
  DifferencePrinter printer(session);
  DamagedReads damage;
  if (!comparesByIds(first, second)) {
    SnapshotReader later(before.cache, second);
    before.copy.add(second);
    ContentReader contents(session.repository().store(), session.repository().sealer());
    contents.on_damage = damage.listener();
    diffByPaths(before.reader, later, contents, [&](const Difference& difference) { printer.print(difference); });
    damage.report(session.repository());
    return printer.finish();
  }
  const Table unshared = unsharedObjects(first, second);
  TableReader divided(before.cache, unshared);
  RangeQueue ranges(divided, kLeastRangeRows);
  before.copy.add(second);
  ranges.drain(before.origin(session), kCaches, [&](SegmentCache& cache, ContentReader& contents) {
    contents.on_damage = damage.listener();
    SnapshotReader old_snapshot(cache, first);
    SnapshotReader new_snapshot(cache, second);
    TableReader candidates(cache, unshared);
    while (const KeyRange* range = ranges.take()) {
      diffSnapshots(old_snapshot, new_snapshot, contents, candidates, *range,
                    [&](const Difference& difference) { printer.print(difference); });
    }
  });
  damage.report(session.repository());
  return printer.finish();
}

// It is not resumed, since what it had found would be out of date.
Exit diffWithSource(Session& session, const DiffOptions& options) {
  const SnapshotInfo saved = options.before.findWhole(session, absoluteLocation(options.after));
  const SavedRules rules = rulesOf(session.repository().load(saved));
  const SourceDiffParameters parameters{.snapshot = saved,
                                        .source = {absoluteLocation(options.after), rules.cross_mounts},
                                        .read_data = options.read_data,
                                        .tags = rules.tags().names()};
  openSource(parameters.source);
  const SnapshotInfo& info = parameters.snapshot;
  ScratchRun scratch(session, options.runner,
                     ScratchRun::isSmall(info.files + info.directories, options.read_data ? info.bytes : 0));
  const RunReport report = scratch.drive({"diff-" + randomName(), "diff", encode(parameters)});
  if (report.exit != Exit::kComplete) {
    scratch.abandon();
    throw Error(Fault::kFailed, report.failure);
  }
  return tellOfDiff(session, scratch.cache(), report);
}

const Command kCommand("diff", "Compare a snapshot with another, or with a live tree", [](CLI::App& app) -> Action {
  auto options = std::make_shared<DiffOptions>();
  addSnapshotChoice(app, options->before);
  app.add_option("OTHER", options->after, "A later snapshot; or a path or simfs://host:port/path")->required();
  app.add_flag("--read-data", options->read_data, "Compare the bytes of all live files, even if they seem unchanged");
  addScratchOptions(app, options->runner);
  return [options](Session& session) {
    return looksLikeSnapshot(options->after) ? diffWithSnapshot(session, *options) : diffWithSource(session, *options);
  };
});

}  // namespace

Exit tellOfDiff(Session& session, SegmentCache& scratch, const RunReport& report) {
  DifferencePrinter printer(session);
  forEachDifference(scratch, report.run.result, [&](const Difference& difference) { printer.print(difference); });
  return printer.finish(counter(report.run.counters, kUnreadCounter));
}

}  // namespace sheaf
