// A task's work on a directory that the target has already: whether it was there at the beginning, how to get in, and
// what keeps those out whom the saved one shut out.

#include <algorithm>

#include "browse/difference.h"
#include "model/project_id.h"
#include "model/rights.h"
#include "model/unlisted_xattrs.h"
#include "restore/approach.h"
#include "restore/entering.h"
#include "restore/worker.h"
#include "target/xattrs.h"

namespace sheaf::restoring {
namespace {

// No symlink can be moved into a directory that passes on another project than its own.
bool becomesBorder(const Context& context, const Attributes& saved) {
  return passesProjectOn(saved) && context.target.habits().has_borders;
}

// Sets what `judged` says of the beginning, and leaves the notes that will say the same once the directory has changed.
void judgePlace(Context& context, TargetDirectory& judged, ObjectId saved_id, TargetObject& parent, const Place& place,
                TargetObject& directory, const Attributes& found) {
  Originals& originals = context.originals;
  if (context.parameters.overwrite == Overwrite::kNever || judged.came_later) return;
  if (directory.liesApartFrom(parent)) judged.clock_lag.reset();
  if (!judged.clock_lag && !directory.isLocal()) originals.setLag(judged, directory, found);
  judged.came_later =
      !holdsOwnData(context, saved_id) &&
      originals.mayHaveCome(asOnSharedWay(judged, context.parameters, place), parent, place.name, directory, found);
  if (!judged.came_later) originals.notePlace(judged, parent, place.name, directory);
}

// The directory's rights are no longer those by which an Entrance has decided to change its mode.
struct Outdated {};

class Entrance {
 public:
  Entrance(Context& context, const DirectoryTask& task, const Attributes& saved, TargetObject& directory)
      : context_(context), task_(task), saved_(saved), directory_(directory) {}

  Entered enterRoot() && {
    rule_ = context_.ruleFor(entered_, {}, directory_, found_);
    if (context_.moment.wave > 0) entered_.stages_locally |= becomesBorder(context_, saved_);
    if (context_.moment.wave > 0 || parameters_.selective) {
      const DirectoryFacts facts = learnFacts(Origin::kForeign, task_.whole);
      if (decideOnDirectory(rule_, saved_, found_, facts) == Entering::kReopen) getIn(Entering::kReopen, facts);
    }
    // Where chosen paths go is their user's choice.
    if (parameters_.selective && !isInItsTree(parameters_)) return {entered_};
    return guard();
  }

  std::optional<Entered> enterBelow(OpenDirectory& parent, Step& step) && {
    entered_.handle = directory_.handle();
    entered_.came_later = parent.directory().came_later;
    entered_.has_token = false;
    if (std::optional<Entered> earlier = fromEarlierPass()) return earlier;
    DirectoryFacts facts = learnFacts(task_.target.origin, isSelected(parameters_, task_.whole));
    if (!isOwn(task_.target.origin)) settleWhoseItIs(context_.staging, directory_, found_, facts);
    const Substitute substitute = facts.on_record ? Substitute::kNone : substituteFor(context_.snapshot, task_.id);
    if (substitute == Substitute::kEmpty) {
      step.count("directories");
      return std::nullopt;
    }
    entered_.unseen |= substitute == Substitute::kEarlier && directory_.liesApartFrom(parent.object());
    if (!facts.on_record) judgePlace(context_, entered_, task_.id, parent.object(), task_.place, directory_, found_);
    rule_ = holdsOwnData(context_, task_.id) ? ruleIn(entered_, parameters_)
                                             : context_.ruleFor(entered_, {}, directory_, found_);
    const Entering entering = decideOnDirectory(rule_, saved_, found_, facts);
    if (!getIn(entering, facts)) {
      if (entered_.has_token) context_.originals.removeToken(directory_);
      remark(step, {RestoreRemark::kFailed, task_.place, whyStayOut(found_)});
      return std::nullopt;
    }
    const bool overwrites = parameters_.overwrite != Overwrite::kNever && !entered_.came_later;
    if (entered_.origin == Origin::kReopened && overwrites)
      context_.originals.notePlace(entered_, parent.object(), task_.place.name, directory_);
    entered_.stages_locally |= entering != Entering::kAsUnfinished && context_.target.habits().has_borders &&
                               !wasMadeByEarlierWave(parent.object());
    if (isOwn(entered_.origin)) return Entered{entered_};
    // The other restore will give it its saved rights.
    if (facts.anothers) return entered(way_.fit(saved_));
    return guard();
  }

 private:
  DirectoryFacts learnFacts(Origin parent, bool whole) {
    DirectoryFacts facts = factsOf(directory_, saved_, found_, parent, whole, parameters_);
    facts.closed_mode = context_.originals.closedModeOf(directory_, found_.mode);
    return facts;
  }

  // And is no border. To an attempt that starts anew the root is not its own, so only a note can tell.
  bool wasMadeByEarlierWave(const TargetObject& parent) {
    if (!context_.scope.wasPassed(task_.id) || becomesBorder(context_, saved_)) return false;
    if (isOwn(parameters_.root.origin)) return true;
    const bool is_border = directory_.liesApartFrom(parent) || becomesBorder(context_, found_) ||
                           std::ranges::any_of(found_.xattrs, isUnlisted);
    return !is_border && context_.staging.hasNote(noteOnVeilBelow(directory_.handle()));
  }

  // Nothing unless that pass has made this very directory, or reopened it.
  std::optional<Entered> fromEarlierPass() {
    const std::optional<Bytes> row = context_.table(kEarlierDirectories).get(idKey(task_.id));
    if (!row) return std::nullopt;
    auto earlier = decode<MadeDirectory>(*row);
    TargetDirectory& was = earlier.directory.target;
    was.origin = std::max(was.origin, Origin::kUnfinished);
    const bool same = was.handle.id == entered_.handle.id && context_.originals.isStill(was, directory_);
    if (same && was.origin != Origin::kForeign && directory_.mayBeOwn()) return Entered{was, earlier.before};
    entered_.came_later |= !same || was.came_later;
    return std::nullopt;
  }

  void changeMode(uint32_t mode, absl::FunctionRef<void()> call) {
    context_.originals.change(entered_, directory_, mode, [&] {
      requireSuccess(context_.target.leadsTo(directory_) ? 0 : ENOENT);
      // The notes may have taken any time.
      if (wasChangedByOthers(found_, found_, directory_.attributes())) throw Outdated{};
      context_.staging.requireUncleared(context_.moment.area(Area::kFiles));
      call();
    });
    found_ = directory_.attributes();
  }

  // False if the restore must stay out of it.
  bool getIn(Entering entering, const DirectoryFacts& facts) {
    std::optional<Origin> origin;
    const auto go = [&] { origin = enter(directory_, found_, entering, parameters_.own_user); };
    if (entering == Entering::kReopen) {
      entered_.closed_mode = modeToGiveBack(saved_, found_, facts);
      context_.originals.noteClosedMode(directory_, entered_.closed_mode);
      changeMode(found_.mode | kUnfinishedMode, go);
    } else {
      entering == Entering::kTakeOver ? changeMode(kUnfinishedMode, go) : go();
    }
    entered_.origin = origin.value_or(Origin::kForeign);
    return origin.has_value();
  }

  // `rights` are those that it will have in the end.
  Entered entered(const Attributes& rights, std::optional<Attributes> before = {}) {
    entered_.way = way_.through(rights, saved_, parameters_.own_user);
    return {entered_, std::move(before)};
  }

  // Before anything is put into it.
  Entered guard() {
    if (overwritesAttributes(parameters_, entered_, task_.whole, saved_)) {
      found_.mtime = saved_.mtime;
      if (differingFields(saved_, found_).empty()) return entered(found_, found_);
      // The stand-in for a mount has no attributes to give.
      if (rule_ != Overwrite::kNever && substituteFor(context_.snapshot, task_.id) != Substitute::kEmpty)
        return closeAtOnce();
    }
    if (way_.through(found_, saved_, parameters_.own_user).isExposed() && isBlank()) {
      changeMode(kUnfinishedMode, [&] {
        if (adopt(directory_, found_, parameters_)) entered_.origin = Origin::kUnfinished;
      });
    }
    return entered(found_);
  }

  // It gets its saved attributes in the end.
  Entered closeAtOnce() {
    context_.originals.note(directory_, found_);
    if (admitTheSame(withTellingAcls(found_), withTellingAcls(saved_))) return entered(found_, found_);
    const std::optional<Attributes> at_first = way_.isExposed() ? std::optional(found_) : std::nullopt;
    if (const uint32_t mode = modeWithin(found_, saved_, parameters_.own_user); mode != found_.mode)
      changeMode(mode, [&] { std::ignore = catchTrouble({}, [&] { directory_.adjust({.mode = mode}); }); });
    // In the end it admits no more than the saved one.
    const bool is_closed = !Way().through(found_, saved_, parameters_.own_user).isExposed();
    Entered result = entered(is_closed ? saved_ : found_, found_);
    result.at_first = at_first;
    return result;
  }

  // Whether it has only been made for this restore, as for a quota or a mount. It is then taken as an empty target is.
  bool isBlank() {
    const bool is_to_stay = entered_.unseen || (parameters_.may_keep && parameters_.overwrite == Overwrite::kNever);
    const bool is_plain = isSelected(parameters_, task_.whole) || found_.mode == 0755;
    return task_.depth > 0 && !is_to_stay && found_.uid == parameters_.own_user && is_plain && isEmpty(directory_) &&
           context_.snapshot.names().scan(prefixRange(idKey(task_.id))).row() != nullptr;
  }

  Context& context_;
  const DirectoryTask& task_;
  const Attributes& saved_;
  TargetObject& directory_;
  const RestoreParameters& parameters_ = context_.parameters;
  const Way& way_ = task_.target.way;
  Attributes found_ = directory_.attributes();
  TargetDirectory entered_ = task_.target;
  Overwrite rule_ = Overwrite::kNever;
};

// Begins again as a repeated task would, which finds the user's change.
template <typename Enter>
auto untilUpToDate(const Enter& enter) {
  constexpr int kMostTries = 8;
  for (int tries = 1;; ++tries) {
    try {
      return enter();
    } catch (const Outdated&) {
      requireSuccess(tries < kMostTries ? 0 : EBUSY);
    }
  }
}

}  // namespace

bool holdsOwnData(const Context& context, ObjectId directory) {
  return std::ranges::count(context.parameters.places.spared, directory, &Place::parent) > 0;
}

Entered enterRootAgain(Context& context, const DirectoryTask& task, const Attributes& saved) {
  const std::unique_ptr<TargetObject> root = openDirectory(context, task.target);
  return untilUpToDate([&] { return Entrance(context, task, saved, *root).enterRoot(); });
}

std::optional<Entered> enterExisting(Context& context, const DirectoryTask& task, const Attributes& saved,
                                     OpenDirectory& parent, TargetObject& directory, Step& step) {
  return untilUpToDate([&] { return Entrance(context, task, saved, directory).enterBelow(parent, step); });
}

// What goes wrong here leaves a directory without a note, and so only keeps more.
void surveyDirectory(Context& context, const ListTask& task, Step& step) {
  const DirectoryTask& above = task.directory;
  Batch batch;
  std::ignore = catchTrouble({}, [&] { batch = readBatch(context.snapshot.names(), task.range); });
  if (batch.rest) step.spawn(makeTask(TaskKind::kSurvey, ListTask{above, *batch.rest}, kBatchWeight));
  parallelFor(batch.rows.size(), context.callsAtOnce(), [&](size_t i) {
    const Bytes& key = batch.rows[i].key;
    const NameRow row = decodeName(batch.rows[i].value);
    if (row.type != FileType::kDirectory || row.excluded || context.scope.leavesOut(above.state, key, row.type)) return;
    std::ignore = catchTrouble({}, [&] {
      if (context.scope.spares(key) || substituteFor(context.snapshot, row.id) == Substitute::kEmpty) return;
      const Bytes name = key.substr(kIdBytes);
      const std::unique_ptr<TargetObject> parent = openDirectory(context, above.target);
      const std::unique_ptr<TargetObject> directory = parent->lookUp(name);
      if (!directory || directory->type() != FileType::kDirectory) return;
      TargetDirectory judged = withSharedBeginning(above.target, context.parameters, key).value_or(above.target);
      judged.has_token = false;
      context.staging.requireLatelyUncleared(context.moment.area(Area::kFiles));
      judgePlace(context, judged, row.id, *parent, {above.id, name}, *directory, directory->attributes());
    });
  });
}

}  // namespace sheaf::restoring
