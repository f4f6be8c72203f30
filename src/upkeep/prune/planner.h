#pragma once

// Prune's tasks that learn where packs lie, and decide what becomes of each bundle. They change nothing.

#include "upkeep/pack_uses.h"
#include "upkeep/prune/state.h"

namespace sheaf::prune {

class Planner {
 public:
  // All must outlive it.
  Planner(Repository& repository, const State& state, const Stage& stage, SegmentCache& scratch);

  void readPlaces(const TablePart& part, Step& step);
  // Of the joined bundles that no layer is known to describe in full.
  void readIndexes(const Task& task, Step& step);
  void planPack(PackUse use, Step& step);
  void planBundles(const Task& task, Step& step);

 private:
  struct Bundle {
    Store::Entry entry;
    bool described = false;
    bool stays = false;
    std::vector<BundledUse> uses;
  };

  std::vector<Bundle> bundlesOf(const Task& task, Step& step);
  bool hasAllLayers();
  bool mayHoldErased(const Bundle& bundle) const;
  bool mayGo(const Bundle& bundle, Step& step);
  void tell(const PackId& pack, const KnownCopy& copy, Step& step);
  bool knowsAllOf(const Bundle& bundle, Step& step);
  bool isListed(const KnownCopy& copy);
  bool readHeader(const PackId& pack, KnownCopy& copy, bool alone, Step& step);
  void noteUsedRun(const PackUse& use, Step& step);
  void planBundle(const Bundle& bundle, Step& step);

  Store& store_;
  Sealer& sealer_;
  const Roots& roots_;
  SegmentCache places_;
  TableReader bundles_;
  TableReader used_runs_;
  TableReader unread_;
  TableReader packs_;
  std::set<uint32_t> erased_shelves_;
  bool has_all_packs_;  // once they are planned: each that is in use has a copy that was listed
};

}  // namespace sheaf::prune
