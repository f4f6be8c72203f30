#include "restore/preview.h"

#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "browse/difference.h"
#include "browse/lost.h"
#include "browse/tree_walk.h"
#include "repository/contents.h"
#include "restore/comparing.h"
#include "restore/entering.h"
#include "restore/worker.h"
#include "store/offline.h"

namespace sheaf {
namespace restoring {
namespace {

constexpr size_t kPageNames = 4096;
constexpr size_t kAtOnce = 16;

struct Directory {
  ObjectId id;
  Bytes path;
  Bytes state;                   // for the excludes
  std::optional<Handle> handle;  // if the target has it
  Origin origin = Origin::kForeign;
  TargetDirectory judged;  // as far as it decides what is replaced
};

struct Finding {
  PlannedAction action;
  std::optional<Directory> below;
  ObjectId accepted;  // a file of the target that counts as the saved one
};

class Preview {
 public:
  Preview(Repository& repository, SnapshotReader& snapshot, const RestoreParameters& parameters, Target* target,
          const std::function<void(const PlannedAction&)>& visit)
      : snapshot_(snapshot),
        contents_(repository.store(), repository.sealer()),
        parameters_(parameters),
        scope_(parameters.wishes, parameters.places, parameters.target.layouts,
               // One that has ended is compared as a whole.
               parameters.first_wave <= parameters.wishes.order.size() ? parameters.first_wave : 0),
        target_(target),
        visit_(visit) {
    if (target != nullptr)
      originals_.emplace(parameters, staging_.emplace(*target, parameters.staging, Staging::RootTime::kKept),
                         no_notes_);
  }

  Directory top() const {
    const TargetDirectory judged{.unseen = isTopUnseen(snapshot_, parameters_),
                                 .came_later = parameters_.record.came_later};
    return {parameters_.places.top, {},    scope_.topState(), target_ ? std::optional(target_->root()) : std::nullopt,
            Origin::kForeign,       judged};
  }

  // Judges the top as enterRoot() does, and returns it unless the restore would be refused.
  std::optional<Directory> enterTop() {
    Finding finding{{PlannedAction::kNothing, {}, FileType::kDirectory}, top()};
    if (target_ == nullptr || parameters_.selective) return finding.below;
    insist(parameters_, "examine", [&] {
      const Attributes saved = scope_.wanted(snapshot_.requireRecord(parameters_.places.top).attributes);
      const std::unique_ptr<TargetObject> root = openObject(*target_, target_->root(), FileType::kDirectory);
      judgeDirectory({}, *root, saved, Origin::kForeign, /*whole=*/true, finding);
      if (finding.action.kind == PlannedAction::kNothing || !isEmpty(*root)) return;
      finding.action.kind = PlannedAction::kAttributes;
      if (!finding.below) finding.action.cause = "owner";
      finding.below = top();
    });
    if (finding.action.kind != PlannedAction::kNothing) visit_(finding.action);
    return finding.below;
  }

  void walk(const Directory& first) {
    for (std::vector<Directory> left{first}; !left.empty();) {
      const Directory directory = std::move(left.back());
      left.pop_back();
      std::vector<Directory> below;
      for (std::optional<KeyRange> rest = prefixRange(idKey(directory.id)); rest;) {
        std::vector<ListedName> page;
        rest = listPage(snapshot_, *rest, kPageNames, /*records=*/true, page);
        std::vector<std::optional<Finding>> findings(page.size());
        parallelFor(page.size(), kAtOnce, [&](size_t i) { findings[i] = examine(directory, page[i], /*whole=*/true); });
        for (size_t i = 0; i < page.size(); ++i) {
          if (findings[i]) report(*findings[i], page[i].row.id);
          if (findings[i] && findings[i]->below) below.push_back(std::move(*findings[i]->below));
        }
      }
      std::ranges::move(below | std::views::reverse, std::back_inserter(left));
    }
  }

  void select(ByteView path) {
    std::optional<Directory> directory = top();
    const std::vector<ByteView> names = splitPath(path);
    if (!snapshot_.find(joinPath(parameters_.wishes.top, path))) {
      return visit_({PlannedAction::kFail, Bytes(path), {}, 0, "it is not in the snapshot"});
    }
    for (size_t i = 0; i < names.size() && directory; ++i) {
      const NameRow row = snapshot_.lookUp(directory->id, names[i]).value();
      const bool whole = i + 1 == names.size();
      std::optional<Finding> finding =
          examine(*directory, {Bytes(names[i]), row, encodeRecord(snapshot_.requireRecord(row.id))}, whole);
      if (finding && (whole || passed_.insert(row.id).second)) report(*finding, row.id);
      directory = finding ? std::move(finding->below) : std::nullopt;
    }
    if (directory) walk(*directory);
  }

 private:
  // The names of one file must be one file in the target, and no other's.
  void report(Finding& finding, ObjectId id) {
    if (finding.accepted && (copies_.emplace(id, finding.accepted).first->second != finding.accepted ||
                             copied_from_.emplace(finding.accepted, id).first->second != id)) {
      const bool replaces = parameters_.overwrite >= Overwrite::kIfChanged;
      finding.action.kind = replaces ? PlannedAction::kReplace : kindOfKept();
      finding.action.cause = "link";
      // Either may be the one that is written anew.
      addOffline(finding.action, id, snapshot_.requireRecord(id));
      if (const auto other = copied_from_.find(finding.accepted); other != copied_from_.end())
        addOffline(finding.action, other->second, snapshot_.requireRecord(other->second));
    }
    visit_(finding.action);
  }

  void addOffline(PlannedAction& action, ObjectId id, const ObjectRecord& record) {
    if (action.kind > PlannedAction::kBeside) return;
    std::ignore = catchTrouble({}, [&] {
      std::ranges::move(offlineBundlesOf({snapshot_, contents_, id, record}, {0, record.attributes.size}),
                        std::back_inserter(action.offline));
    });
  }

  Overwrite ruleFor(const TargetDirectory& in, ByteView name, TargetObject& occupant, const Attributes& found) {
    return originals_ ? originals_->ruleFor(in, name, occupant, found) : ruleIn(in, parameters_);
  }

  PlannedAction::Kind kindOfKept() const {
    return parameters_.wishes.suffix.empty() ? PlannedAction::kKeep : PlannedAction::kBeside;
  }

  std::optional<Finding> examine(const Directory& parent, const ListedName& listed, bool whole) {
    if (scope_.leavesOut(parent.state, nameKey(parent.id, listed.name), listed.row.type)) return std::nullopt;
    ObjectRecord record = decodeRecord(listed.record);
    record.attributes = scope_.wanted(std::move(record.attributes));
    const Attributes& saved = record.attributes;
    Finding finding{{PlannedAction::kCreate, joinPath(parent.path, listed.name), saved.type, saved.size}};
    if (scope_.spares(nameKey(parent.id, listed.name))) {
      return Finding{{PlannedAction::kKeep, finding.action.path, saved.type, 0, std::string(kSparedCause)}};
    }
    TargetDirectory in =
        withSharedBeginning(parent.judged, parameters_, nameKey(parent.id, listed.name)).value_or(parent.judged);
    in.handle = parent.handle.value_or(Handle());
    if (saved.type == FileType::kDirectory) {
      finding.below = {listed.row.id, finding.action.path, scope_.stateBelow(parent.state, listed.name)};
      finding.below->judged = in;
    }
    const auto trouble = catchTrouble({}, [&] {
      const Bytes other = scope_.otherName({parent.id, listed.name});
      const Bytes& name = other.empty() ? listed.name : other;
      if (!parent.handle) return;
      const std::unique_ptr<TargetObject> directory = openObject(*target_, *parent.handle, FileType::kDirectory);
      const std::unique_ptr<TargetObject> occupant = directory->lookUp(name);
      if (occupant && finding.below && occupant->type() == FileType::kDirectory) {
        const Substitute substitute = substituteFor(snapshot_, listed.row.id);
        if (substitute == Substitute::kEmpty) finding = {{PlannedAction::kNothing, finding.action.path, saved.type}};
        if (finding.below) {
          TargetDirectory& judged = finding.below->judged;
          judged.unseen |= substitute == Substitute::kEarlier && occupant->liesApartFrom(*directory);
          judged.came_later |= parameters_.overwrite != Overwrite::kNever &&
                               originals_->mayHaveCome(asOnSharedWay(in, parameters_, {parent.id, listed.name}),
                                                       *directory, listed.name, *occupant, occupant->status());
        }
      }
      if (occupant && finding.below) judgeDirectory(name, *occupant, saved, parent.origin, whole, finding);
      if (occupant && saved.type != FileType::kDirectory)
        judgeFile(name, *occupant, listed.row.id, record, parent.origin, in, finding);
    });
    const Bytes beside = listed.name + parameters_.wishes.suffix;
    if (finding.action.kind == PlannedAction::kBeside && !parameters_.selective &&
        snapshot_.lookUp(parent.id, beside)) {
      finding.action.kind = PlannedAction::kFail;
    }
    if (trouble) finding = {{PlannedAction::kFail, finding.action.path, saved.type, saved.size, trouble->cause}};
    addOffline(finding.action, listed.row.id, record);
    return finding;
  }

  void judgeFile(ByteView name, TargetObject& occupant, ObjectId id, const ObjectRecord& record, Origin parent,
                 const TargetDirectory& in, Finding& finding) {
    const Attributes& saved = record.attributes;
    const Attributes found = occupant.attributes();
    const std::vector<std::string> differences = differingFields(saved, found);
    Evidence evidence{parent, differences.empty(),
                      /*dear_to_read=*/record.data == ObjectRecord::kChunked && found.links == 1};
    const Overwrite rule = ruleFor(in, name, occupant, found);
    if (decideOnFile(rule, saved, found, evidence) == Decision::kCompare) {
      Span all{0, saved.size};
      const auto admit = [this](uint64_t bytes) {
        target_->throttle().take(kByteMeter, bytes);
        return Budget::Lease();
      };
      try {
        evidence.contents = compareContents({snapshot_, contents_, id, record, admit}, occupant, all);
      } catch (const Offline& offline) {
        evidence.contents = Match::kTorn;
        finding.action.offline = offline.bundles();
      }
    }
    const Decision decision = decideOnFile(rule, saved, found, evidence);
    const bool may_be_joined = found.links > 1 && saved.links <= 1 && seesOnlySomeNames(parameters_);
    if (decision == Decision::kAccept && may_be_joined && mayReplace(rule, saved, found)) {
      finding.action.kind = PlannedAction::kReplace;
      finding.action.cause = "link";
      return;
    }
    if (decision == Decision::kAccept) {
      finding.action.kind = PlannedAction::kNothing;
      if (std::max(saved.links, found.links) > 1) finding.accepted = occupant.handle().id;
      return;
    }
    finding.action.kind = decision == Decision::kReplace ? PlannedAction::kReplace : kindOfKept();
    finding.action.cause = differences.empty() && evidence.contents ? "contents" : listOf(differences);
  }

  void judgeDirectory(ByteView name, TargetObject& occupant, const Attributes& saved, Origin parent, bool whole,
                      Finding& finding) {
    const Attributes found = occupant.attributes();
    const Overwrite rule = ruleFor(finding.below->judged, name, occupant, found);
    PlannedAction& action = finding.action;
    if (found.type != FileType::kDirectory) {
      action.kind = whole && mayReplace(rule, saved, found) ? PlannedAction::kReplace : PlannedAction::kKeep;
      action.cause = "type";
      if (action.kind == PlannedAction::kKeep) finding.below.reset();
      return;
    }
    DirectoryFacts facts = factsOf(occupant, saved, found, parent, whole, parameters_);
    facts.own_user = ::geteuid();
    const Entering entering = decideOnDirectory(rule, saved, found, facts);
    if (entering == Entering::kStayOut) {
      finding = {{PlannedAction::kFail, action.path, saved.type, 0, whyStayOut(found)}};
      return;
    }
    const bool foreign = entering != Entering::kAsUnfinished;
    finding.below->handle = occupant.handle();
    finding.below->origin = foreign ? Origin::kForeign : Origin::kUnfinished;
    std::vector<std::string> differences = differingFields(saved, found);
    std::erase(differences, "mtime");
    if (foreign && !whole) differences.clear();
    const bool keeps = foreign && (rule == Overwrite::kNever || isBeingRestored(saved));
    action.kind = differences.empty() ? PlannedAction::kNothing
                  : keeps             ? PlannedAction::kKeep
                                      : PlannedAction::kAttributes;
    action.cause = listOf(differences);
  }

  SnapshotReader& snapshot_;
  ContentReader contents_;
  const RestoreParameters& parameters_;
  Scope scope_;
  Target* target_;
  const std::function<void(const PlannedAction&)>& visit_;
  std::optional<Staging> staging_;
  std::set<Bytes> no_notes_;
  std::optional<Originals> originals_;
  std::set<ObjectId> passed_;
  std::map<ObjectId, ObjectId> copies_;
  std::map<ObjectId, ObjectId> copied_from_;
};

}  // namespace
}  // namespace restoring

void previewRestore(Repository& repository, SnapshotReader& snapshot, const RestoreParameters& parameters,
                    Target* target, std::vector<Bytes> paths, const std::function<void(const PlannedAction&)>& visit) {
  restoring::Preview preview(repository, snapshot, parameters, target, visit);
  if (paths.empty()) {
    if (const auto top = preview.enterTop()) preview.walk(*top);
    return;
  }
  std::ranges::sort(paths, {}, [](const Bytes& path) { return splitPath(path); });
  const Bytes* last = nullptr;
  for (const Bytes& path : paths) {
    if (last != nullptr && pathWithin(path, *last)) continue;
    preview.select(path);
    last = &path;
  }
}

std::optional<PlannedAction> firstDifference(Repository& repository, const RestoreParameters& parameters,
                                             Target& target) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, loadTree(repository, parameters.snapshot, parameters.wishes.with_lost));
  try {
    previewRestore(repository, snapshot, parameters, &target, {}, [&](const PlannedAction& action) {
      const bool is_meant = action.kind == PlannedAction::kKeep && parameters.may_keep;
      if (action.kind != PlannedAction::kNothing && !is_meant) throw PlannedAction(action);
    });
  } catch (const PlannedAction& action) {
    return action;
  }
  return std::nullopt;
}

}  // namespace sheaf
