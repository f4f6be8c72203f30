#include "upkeep/copy/sifting.h"

#include "backup/run/handover.h"
#include "repository/sealed_object.h"
#include "store/listing_lag.h"
#include "upkeep/copy/offer.h"
#include "upkeep/erase/copies.h"
#include "upkeep/filter/filter.h"

namespace sheaf::copy {
namespace {

using filter::Mode;
using Elsewhere = filter::Selection::Elsewhere;

// Nothing tells whether such a file was handed over before the erasure, or moved after it.
bool mustRefuse(const Pass& pass, const Stage& stage) {
  return pass.selection.elsewhere == Elsewhere::kLeave && hasRows(stage.tables, filter::kMovedOut);
}

class PassFilter final : public filter::Filter {
 public:
  PassFilter(Offer& offer, Repository& copy, Services& services, const State& pull)
      : Filter(offer.repository(), services, pull.passes.front().selection), copy_(copy), pull_(pull) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }

  void begin(filter::State& state) override {
    state.mode = pass_.mode;
    for (const uint32_t place : pass_.places) state.snapshots.push_back({pull_.offered(pull_.snapshots[place])});
    if (pass_.mode == Mode::kGiveUpSpoilt) return;
    if (pass_.mode == Mode::kEraseAgain) state.tops = topsOf(copy_, pass_.source, /*subject=*/{});
    for (const RememberedErasure& each : rememberedErasures(copy_, pass_.source)) {
      if (pass_.mode == Mode::kEraseAgain) std::ranges::copy(each.parts, std::back_inserter(state.erased));
      if (each.receipt.id != pass_.erasure) continue;
      state.erased = each.left_parts;
      if (pass_.mode == Mode::kLeaveAgain) continue;
      state.trails = trailOf(copy_, each.receipt);
      state.own_erased = erasedPrefix(pass_.source, pass_.erasure);
      state.remembers_all = pass_.remembers;
      state.erased_at = each.receipt.time;
    }
  }

  bool approve(const Stage& stage, filter::State& state) override {
    if (mustRefuse(pass_, stage)) return false;
    const auto hasAny = [&](TableId table) { return hasRows(stage.tables, table); };
    const auto isCut = [](const filter::Counts& each) { return each.sums != Sums{} || each.lost > 0; };
    return pass_.always_writes || hasAny(filter::kChosenObjects) || hasAny(filter::kTraces) ||
           hasAny(filter::kSpoilt) || std::ranges::any_of(counts(stage, state), isCut);
  }

  std::string idFor(const SnapshotInfo& original) override { return original.id; }

  Bytes prepare(Snapshot snapshot, const SnapshotInfo& /*original*/, const filter::Counts& counts) override {
    if (counts.dropped > 0) ++snapshot.info.edition;
    addToSavedBytes(snapshot, counts.sums.bytes);
    const std::string key = stored::kSegments.folder(services.run) + randomName();
    putSealed(repository.store(), repository.sealer(), key, snapshot);
    SiftedSnapshot sifted =
        pull_.sifted.contains(snapshot.info.id) ? pull_.sifted.at(snapshot.info.id) : SiftedSnapshot();
    sifted.info = snapshot.info;
    sifted.info.manifest = key;
    const Sums gone = Sums{} - counts.sums;
    (pass_.mode == Mode::kGiveUpSpoilt ? sifted.spoilt : sifted.erased) += gone.files + gone.directories + counts.lost;
    sifted.spoilt_digest += counts.spoilt;
    return encode(sifted);
  }

  Bytes result(const Stage& /*stage*/, const filter::State& state) override { return state.refusal; }

 private:
  Repository& copy_;
  const State& pull_;
  const Pass& pass_ = pull_.passes.front();
};

class PassWorker final : public Worker {
 public:
  PassWorker(Repository& origin, Repository& copy, Services& services, Stage stage, ObjectSink& sink)
      : offer_(origin, copy, services.run),
        state_(decode<State>(stage.state)),
        filter_(offer_, copy, services, state_),
        stage_(std::move(stage)) {
    stage_.state = state_.passes.front().state;
    worker_ = filter_.makeWorker(stage_, sink);
  }

  size_t width() const override { return worker_->width(); }
  void run(const Task& task, Step& step) override { worker_->run(task, step); }
  Throttle* throttle() override { return &offer_.throttle(); }

 private:
  Offer offer_;
  State state_;
  PassFilter filter_;
  Stage stage_;
  std::unique_ptr<Worker> worker_;
};

std::vector<uint32_t> placesOf(const State& state, const std::string& source) {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < state.snapshots.size(); ++place) {
    if (pulledWith(state.snapshots[place]) == source) places.push_back(place);
  }
  return places;
}

}  // namespace

void Sifting::plan(State& state) {
  std::set<std::string> sources;
  for (const SnapshotInfo& info : state.snapshots) sources.insert(pulledWith(info));
  for (const std::string& source : sources) {
    planErasures(source, state);
    if (state.spoilt.contains(source)) state.passes.push_back({source, Mode::kGiveUpSpoilt, placesOf(state, source)});
  }
  state.has_sifted |= !state.passes.empty();
}

void Sifting::planErasures(const std::string& source, State& state) {
  const std::vector<RememberedErasure> erasures = rememberedErasures(copy_, source);
  if (erasures.empty()) return;
  Pass again{source, Mode::kEraseAgain, placesOf(state, source)};
  for (const RememberedErasure& each : erasures) {
    // It was for what forgotten snapshots had left, which nothing can recognise.
    again.always_writes |=
        each.parts.empty() && each.left_parts.empty() &&
        std::ranges::count(listErasures(origin_, source), each.receipt.subject, &Erasure::subject) == 0;
    planErasure(each, state);
  }
  state.passes.push_back(std::move(again));
}

void Sifting::planErasure(const RememberedErasure& erasure, State& state) {
  const Erasure& receipt = erasure.receipt;
  const auto selection = getSealed<filter::Selection>(copy_.store(), copy_.sealer(), erasure.selection);
  const bool leaves = selection.elsewhere == Elsewhere::kLeave;
  // Then all that the origin carries on was meant to stay.
  if (leaves && hasErasedLikewise(origin_, receipt)) return;
  Pass later{.source = receipt.source, .mode = Mode::kLeaveAgain, .erasure = receipt.id, .selection = selection};
  Pass nights = later;
  nights.mode = Mode::kSelect;
  if (!receipt.everywhere) nights.selection.elsewhere = Elsewhere::kLeave;
  Pass extracts = nights;
  nights.remembers = true;
  nights.always_writes = leaves;
  // An old extract does not show where its files are by now.
  extracts.remembers = receipt.everywhere;
  const uint64_t head = state.bases.contains(receipt.source) ? state.bases.at(receipt.source).sequence : 0;
  for (const uint32_t place : placesOf(state, receipt.source)) {
    // The erasure would have searched these, had they been here. A slow clock there misleads only one pull.
    const SnapshotInfo& info = state.snapshots[place];
    const bool is_late = info.started <= receipt.time && (!info.extract_of.empty() || head <= receipt.last_sequence);
    (!is_late ? later : info.extract_of.empty() ? nights : extracts).places.push_back(place);
  }
  if (erasure.left_parts.empty() && (receipt.everywhere || nights.places.empty())) later.places.clear();
  for (Pass* pass : {&nights, &extracts, &later}) {
    if (!pass->places.empty()) state.passes.push_back(std::move(*pass));
  }
}

void Sifting::refuse(const Pass& pass, State& state) {
  state.refusals[pass.source] = fmt::format(
      "what the copy has erased with receipt {} has got other names, which may be meant to stay. Run the same `sheaf "
      "erase` on the origin, if need be with --even-if-absent",
      pass.erasure);
  std::erase_if(state.snapshots, [&](const SnapshotInfo& info) { return state.refusals.contains(pulledWith(info)); });
  state.sifted.clear();
  state.passes.clear();
  plan(state);
}

void Sifting::advance(Stage& stage, State& state) {
  Offer offer(origin_, copy_, services_.run);
  PassFilter filter(offer, copy_, services_, state);
  Pass& pass = state.passes.front();
  stage.state = pass.state;
  filter.advance(stage);
  pass.state = stage.state;
  if (!std::exchange(stage.last, false)) return;
  state.failed_pass = stage.state;
  filter.forEachPrepared(stage, [&](ByteView prepared) {
    const auto sifted = decode<SiftedSnapshot>(prepared);
    state.sifted[sifted.info.id] = sifted;
  });
  if (pass.mode == Mode::kSelect && hasRows(stage.tables, filter::kStaged))
    outwaitListingLag(copy_.store(), "so that nothing erased is overlooked");
  const bool is_refused = mustRefuse(pass, stage);
  dropTablesOfPlan(stage);
  is_refused ? refuse(pass, state) : void(state.passes.erase(state.passes.begin()));
}

std::unique_ptr<Worker> Sifting::makeWorker(const Stage& stage, ObjectSink& sink) {
  return std::make_unique<PassWorker>(origin_, copy_, services_, stage, sink);
}

}  // namespace sheaf::copy
