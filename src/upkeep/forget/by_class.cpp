#include "upkeep/forget/by_class.h"

#include <fmt/ranges.h>

#include "repository/sealed_object.h"
#include "upkeep/extract/members.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;

std::vector<RetentionClass> notedIn(Repository& repository, const SnapshotInfo& info) {
  std::vector<RetentionClass> classes;
  lossIn([&] { classes = notedClasses(repository.load(info).facts.configuration); });
  return classes;
}

// Those that the command's configuration lacks, and that the newest backup's has. Without any configuration, also those
// that have extracts.
std::vector<RetentionClass> otherClasses(Repository& repository, const SnapshotList& list, const ForgetOptions& options,
                                         const SnapshotInfo& newest) {
  // Its origin could fill it.
  if (list.is_vault) return {};
  std::vector<RetentionClass> classes = notedIn(repository, newest);
  if (options.classes) {
    std::erase_if(classes, [&](const RetentionClass& each) {
      return std::ranges::count(*options.classes, each.name, &RetentionClass::name) > 0;
    });
  }
  if (options.classes || newest.arrival) return classes;
  for (const auto& [into, extracts] : list.by_source) {
    const SnapshotInfo& head = extracts.back();
    if (head.extract_of != newest.source) continue;
    const std::string name = head.source.substr(extractSource(newest.source, "").size());
    if (std::ranges::count(classes, name, &RetentionClass::name) > 0) continue;
    // Release 0.5.0 noted no rules, so any snapshot may be due.
    const std::vector<RetentionClass> noted = notedIn(repository, head);
    classes.push_back(noted.empty() ? RetentionClass{name, {}, {{kUnlimited}}} : noted.front());
  }
  return classes;
}

class ClassPlan {
 public:
  ClassPlan(Repository& repository, const SnapshotList& list, const std::string& source, const RetentionClass& of)
      : repository_(repository),
        source_(source),
        into_(of.sourceFor(source)),
        class_(of),
        series_(list.heads, list.listing, source, into_),
        extracts_(list.of(into_)),
        later_(series_.laterOf(list.of(source))),
        newest_(list.by_source.at(source).back()),
        due_(dueForExtract(of.policy, extracts_, later_, list.damage)) {}

  // Unless there is a question first, or a snapshot is damaged.
  void makeDue(bool force, std::vector<Question>& questions, ForgetReport& report, bool can_extract) {
    const auto damage = lossIn([&] {
      std::vector<SnapshotInfo> asked(extracts_.end() - (extracts_.empty() ? 0 : 1), extracts_.end());
      asked.insert(asked.end(), later_.begin(), later_.end());
      if (later_.empty() || later_.back() != newest_) asked.push_back(newest_);
      ClassMembers members(repository_, class_, asked);
      if ((ask(members, questions) && !force) || !can_extract) return;
      for (; !due_.empty(); due_.erase(due_.begin())) plan(members, due_.front(), report);
    });
    if (!damage) return;
    report.problems.push_back(fmt::format(
        "{} gets no further extract, and the snapshots that it may need stay: {}. `sheaf check` names the damaged "
        "snapshots",
        into_, *damage));
    // Nothing has shown that no project has left the class.
    due_ = later_;
  }

  // Returns those that stay for nothing else.
  std::vector<std::string> keepDue(std::vector<Decision>& decisions) const {
    std::vector<std::string> kept;
    for (auto& [info, reasons] : decisions) {
      if (!reasons.empty() || std::ranges::count(due_, info.id, &SnapshotInfo::id) == 0) continue;
      reasons.push_back("owes an extract to " + into_);
      kept.push_back(info.id);
    }
    return kept;
  }

  const std::vector<SnapshotInfo>& extracts() const { return extracts_; }

 private:
  // An empty object "accepted/left-a-class/<extracts' source>/<sequence>-<writer>" says that whatever had left the
  // class by that snapshot was meant to.
  bool ask(ClassMembers& members, std::vector<Question>& questions) {
    const std::string folder = stored::kAcceptedFalls.folder("left-a-class/" + into_);
    const auto keyOf = [&](uint64_t sequence) { return fmt::format("{}{:010}", folder, sequence); };
    const std::vector<std::string> accepted = listKeys(repository_.store(), folder);
    std::set<std::string> causes = members.departures([&](const SnapshotInfo& info) {
      return accepted.empty() ||
             keyOf(info.source == source_ ? info.sequence : series_.extracted) + '~' > accepted.back();
    });
    const std::string consent = causes.empty() ? "" : keyOf(newest_.sequence);
    for (const Bytes& pattern : members.idlePatterns())
      causes.insert(fmt::format("the pattern {:?} selects no directory", pattern));
    if (causes.empty()) return false;
    const std::string cause = fmt::to_string(fmt::join(causes, ", and "));
    questions.push_back(
        {Question::kStops, source_, "its class does not fit",
         fmt::format("nothing of {0} is forgotten, since in its newest snapshot {1}. Mend the class {2}, or if that is "
                     "meant, run this with --force --source {0}",
                     source_, cause, class_.name),
         fmt::format("for the class {} it is accepted that {}", class_.name, cause), consent});
    return true;
  }

  void plan(ClassMembers& members, SnapshotInfo info, ForgetReport& report) {
    const std::vector<Bytes> patterns = members.patternsFor(info);
    info.files = members.filesOf(info, patterns);
    std::vector<ExtractParameters>& runs = report.extracts;
    if (runs.empty() || runs.back().into != into_ || runs.back().projects != patterns)
      noteClasses({class_}, runs.emplace_back(source_, into_, patterns).noted);
    runs.back().snapshots.push_back(info.id);
    info.extract_of = std::exchange(info.source, into_);
    info.extracted_from = info.id;
    info.sequence = ++series_.head.sequence;
    info.supersedes = true;
    info.manifest.clear();
    extracts_.push_back(std::move(info));
  }

  Repository& repository_;
  std::string source_;
  std::string into_;
  const RetentionClass& class_;
  ExtractSeries series_;
  std::vector<SnapshotInfo> extracts_;
  std::vector<SnapshotInfo> later_;
  SnapshotInfo newest_;
  std::vector<SnapshotInfo> due_;  // and not planned
};

}  // namespace

std::vector<PlannedExtracts> planClasses(Repository& repository, const SnapshotList& list, const ForgetOptions& options,
                                         std::vector<Decision>& decisions, std::vector<Question>& questions,
                                         ForgetReport& report) {
  const SnapshotInfo& newest = decisions.back().info;
  if (!newest.extract_of.empty()) return {};
  std::vector<PlannedExtracts> planned;
  for (const RetentionClass& each : options.classes.value_or(std::vector<RetentionClass>())) {
    const SnapshotInfo head = list.headOf(each.sourceFor(newest.source));
    if (!head.id.empty() && head.extract_of != newest.source)
      fail(Fault::kUsage, "the class {} needs the name {}, which another source has", each.name, head.source);
    ClassPlan plan(repository, list, newest.source, each);
    // A copy gets its extracts from its origin, until the backups go on in it.
    if (!newest.arrival) plan.makeDue(options.force, questions, report, options.dry_run || options.extract);
    plan.keepDue(decisions);
    if (!plan.extracts().empty()) planned.push_back({each.policy, plan.extracts()});
  }
  for (const RetentionClass& each : otherClasses(repository, list, options, newest)) {
    const std::vector<std::string> kept = ClassPlan(repository, list, newest.source, each).keepDue(decisions);
    if (kept.empty() || newest.arrival) continue;
    report.overdue.push_back(
        fmt::format("these snapshots stay, since the class {0} of {1} may need extracts of them: {2}. Run `sheaf "
                    "forget` with the configuration that has the [[source]] of {1}",
                    each.name, newest.source, fmt::join(kept, ", ")));
  }
  return planned;
}

}  // namespace sheaf
