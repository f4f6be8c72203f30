#include <unistd.h>

#include <ranges>

#include "base/network.h"
#include "browse/snapshot_reader.h"
#include "cli/arguments/criteria.h"
#include "cli/arguments/erased_path.h"
#include "cli/arguments/runner_options.h"
#include "cli/arguments/source_name.h"
#include "cli/arguments/source_roots.h"
#include "cli/command.h"
#include "cli/output/erase_output.h"
#include "cli/output/output.h"
#include "cli/output/verdicts.h"
#include "cli/upkeep_run.h"
#include "runner/erase_run.h"
#include "store/listing_lag.h"

namespace sheaf {
namespace {

using Elsewhere = filter::Selection::Elsewhere;

struct Options {
  EraseParameters parameters;
  std::string path;
  std::string owner;
  bool everywhere = false;
  bool keep_elsewhere = false;
  bool list = false;
  RunnerOptions runner;
};

// How often a path begins with "../", which leads to what a wider root once had, and the rest of it.
std::pair<size_t, ByteView> splitAscent(ByteView path) {
  constexpr ByteView kUp = "../";
  size_t levels = 0;
  for (; path.starts_with(kUp); path.remove_prefix(kUp.size())) ++levels;
  return {levels, path};
}

// The path starts at the source's present root, or so many levels above it.
void addRoots(Repository& repository, const std::string& source, size_t levels, filter::Selection& selection) {
  std::vector<SnapshotInfo> all = repository.snapshots([](const Error& /*damage*/) {});
  std::set<std::string> locations;
  for (const SnapshotInfo& info : all) {
    if (info.source == source) locations.insert(info.location);
  }
  // Extracts may be all that is left of an earlier place.
  std::erase_if(all, [&](const SnapshotInfo& info) {
    return info.source != source && (info.extract_of != source || locations.contains(info.location));
  });
  std::ranges::sort(all, {}, [](const auto& info) { return std::pair(info.extract_of.empty(), info.sequence); });
  for (uint64_t number = 0; SnapshotInfo & info : all) info.sequence = ++number;
  const SourceRoots roots(repository, all, "");
  for (const SnapshotInfo& info : all) {
    const Bytes root = roots.rootOf(info);
    selection.start = root.empty() ? std::vector<Bytes>() : selectionOfPath(repository.sealer(), root).path;
    if (!root.empty()) selection.roots[info.location] = selection.start;
  }
  if (levels > selection.start.size()) fail(Fault::kUsage, "that path leads above every root that {} has had", source);
  selection.start.resize(selection.start.size() - levels);
}

// A source's extracts may have outlived it.
void requireSource(const std::vector<SnapshotInfo>& heads, const std::string& source) {
  const auto isOfIt = [&](const SnapshotInfo& head) { return head.source == source || head.extract_of == source; };
  if (std::ranges::none_of(heads, isOfIt))
    fail(Fault::kNotFound, "there is no source {}: `sheaf snapshots` lists them", sheaf::quoted(source));
}

Exit listReceipts(Session& session, const std::string& source) {
  Repository& repository = session.repository();
  const std::vector<Erasure> receipts = listErasures(repository, source);
  if (receipts.empty() && !source.empty()) requireSource(repository.newestFor(repository.heads()), source);
  return printErasures(session, receipts);
}

EraseParameters parametersOf(Session& session, const Options& options) {
  EraseParameters parameters = options.parameters;
  if (parameters.source.empty()) fail(Fault::kUsage, "--source is required");
  if (options.path.empty() && options.owner.empty()) fail(Fault::kUsage, "give --path or --owner");
  if (parameters.reason.empty() && !parameters.dry_run) fail(Fault::kUsage, "--reason is required, for the receipt");
  const auto [levels, path] = splitAscent(options.path);
  if (options.owner.empty() && splitPath(path).empty())
    fail(Fault::kUsage, "that path is the whole source, which `sheaf forget --source {} --all` removes",
         parameters.source);
  parameters.selection = options.owner.empty() ? selectionOfPath(session.repository().sealer(), path)
                                               : filter::Selection{.owner = parseUser(options.owner)};
  if (options.everywhere) parameters.selection.elsewhere = Elsewhere::kChoose;
  if (options.keep_elsewhere) parameters.selection.elsewhere = Elsewhere::kLeave;
  parameters.by = userName(::getuid()) + '@' + hostName();

  const std::vector<SnapshotInfo> heads = session.repository().newestFor(session.repository().heads());
  for (const SnapshotInfo& head : heads) {
    if (head.source == parameters.source && !head.extract_of.empty())
      fail(Fault::kUsage, "{} holds extracts, which are erased with their source: give --source {}", head.source,
           head.extract_of);
  }
  requireSource(heads, parameters.source);
  if (options.owner.empty()) addRoots(session.repository(), parameters.source, levels, parameters.selection);
  if (options.owner.empty() && levels == 0)
    requirePathAsSaved(session.repository(), parameters.source, path, options.keep_elsewhere);
  return parameters;
}

Exit tell(Session& session, const RunReport& report, const std::string& what, const std::string& what_is_sought) {
  const auto parameters = decode<EraseParameters>(report.run.parameters);
  if (!parameters.dry_run) tidyAfterErasure(session.repository(), report);
  const auto result = decode<EraseResult>(report.run.result);
  if (result.outcome == EraseResult::kRefused) fail(Fault::kFailed, "nothing was erased: {}", result.refusal);
  if (result.outcome == EraseResult::kElsewhere || parameters.dry_run) printNamesElsewhere(session, result);
  if (result.outcome == EraseResult::kElsewhere) {
    fail(Fault::kFailed,
         "nothing was erased: some of {} has other names too, or had them before or since. --everywhere erases it "
         "under those as well, and --keep-elsewhere leaves it there",
         what);
  }
  if (result.outcome == EraseResult::kErased && parameters.dry_run)
    return printErasure(session, result.erasure, what, /*dry_run=*/true);

  std::vector<Erasure> receipts;
  awaitListed(session.repository().store(), "the erasure's receipt", [&] {
    receipts = listErasures(session.repository(), parameters.source);
    const auto isOwn = [&](const Erasure& receipt) { return receipt.id == result.erasure.id && receipt.is_finished; };
    return result.outcome != EraseResult::kErased || std::ranges::any_of(receipts, isOwn);
  });
  const auto last = std::ranges::find(receipts | std::views::reverse, result.erasure.subject, &Erasure::subject);
  if (result.outcome == EraseResult::kErased) {
    const auto own = std::ranges::find(receipts, result.erasure.id, &Erasure::id);
    return printErasure(session, own != receipts.end() ? *own : result.erasure, what);
  }
  if (last == receipts.rend()) {
    fail(Fault::kNotFound,
         "no snapshot of {} has {}{}. If forgotten snapshots had it, --even-if-absent removes what they have left",
         parameters.source, what_is_sought,
         parameters.selection.path.empty() ? "" : "; a path starts at the source's root");
  }
  warn(fmt::format("{} has been erased before, and this is the receipt", what));
  return printErasure(session, *last, what);
}

Exit run(Session& session, Options options) {
  std::string& source = options.parameters.source;
  if (!source.empty() && !couldBeName(source)) source = session.sourceToRemoveFrom(source);
  if (options.list) return listReceipts(session, source);
  const EraseParameters parameters = parametersOf(session, options);
  const Bytes path = normalPath(splitAscent(options.path).second);
  const std::string what = path.empty() ? "what " + sheaf::quoted(options.owner) + " owns" : sheaf::quoted('/' + path);

  RunReport report = runErase(session, parameters, options.runner);
  if (report.exit != Exit::kComplete) return reportUnfinished(session, report);
  return tell(session, report, what, path.empty() ? "anything of " + sheaf::quoted(options.owner) : what);
}

const Command kCommand(
    "erase", "Take a path, or a user's files, out of every snapshot for good", [](CLI::App& app) -> Action {
      auto options = std::make_shared<Options>();
      app.add_option("--source", options->parameters.source, "The source, with its extracts")->type_name("NAME");
      CLI::Option* path = app.add_option("--path", options->path, "A file or a directory, from the source's root");
      CLI::Option* owner =
          app.add_option("--owner", options->owner, "All that this user owns")->type_name("USER")->excludes(path);
      app.add_option("--reason", options->parameters.reason, "For the receipt, which the repository keeps");
      CLI::Option* everywhere =
          app.add_flag("--everywhere", options->everywhere, "Also under all other names that it has or had");
      app.add_flag("--keep-elsewhere", options->keep_elsewhere, "Leave it under those")->excludes(everywhere);
      app.add_flag("--even-if-absent", options->parameters.even_if_absent,
                   "Remove what forgotten snapshots have left, though no snapshot has it");
      app.add_flag("-n,--dry-run", options->parameters.dry_run, "Only show what would be erased");
      app.add_flag("--list", options->list, "Show the receipts")->excludes(path, owner);
      addRunnerOptions(app, options->runner);
      return [options](Session& session) { return run(session, *options); };
    });

}  // namespace

Exit tellOfErasure(Session& session, const RunReport& report) {
  return tell(session, report, "what was chosen", "what was chosen");
}

}  // namespace sheaf
