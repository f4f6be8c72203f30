#include "sim/false_answers.h"

#include <algorithm>

#include "backup/run/parameters.h"
#include "engine/records.h"
#include "repository/joined_bundle.h"
#include "repository/twins.h"
#include "store/forwarding.h"
#include "upkeep/copy/copy.h"
#include "upkeep/prune/prune.h"

namespace sheaf::sim {
namespace {

using Lies = std::function<bool()>;

class ForgetfulLedger final : public Ledger {
 public:
  // The planted bug: the open run of the name `overlooked` is taken for one that was given up.
  ForgetfulLedger(Repository& honest, Lies lies, std::string overlooked)
      : inner_(honest.ledger()), sealer_(honest.sealer()), lies_(std::move(lies)), overlooked_(std::move(overlooked)) {}

  Value get(const std::string& key) override {
    return key.starts_with("run") && lies_() ? Value() : shown(key, inner_.get(key));
  }
  std::map<std::string, Value> list(const std::string& folder) override {
    std::map<std::string, Value> values = inner_.list(folder);
    std::erase_if(values, [&](const auto& pair) { return pair.first.starts_with("run") && lies_(); });
    for (auto& [key, value] : values) value = shown(key, value);
    return values;
  }
  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    return inner_.swap(key, expected, bytes);
  }
  void remove(const std::string& key) override { inner_.remove(key); }

 private:
  Value shown(const std::string& key, Value value) {
    if (value.version == kAbsent || key != runKey(overlooked_)) return value;
    auto run = decode<Run>(sealer_.open(key, value.bytes));
    if (run.live()) run.state = Run::kAborted;
    value.bytes = sealer_.seal(key, encode(run));
    return value;
  }

  Ledger& inner_;
  Sealer& sealer_;
  Lies lies_;
  std::string overlooked_;
};

class ForgetfulStore final : public ForwardingStore {
 public:
  ForgetfulStore(Store& inner, Lies lies) : ForwardingStore(inner), lies_(std::move(lies)) {}

  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    const bool whole_kind = std::ranges::count(firstKey(folder), '/') == 1 && firstKey(folder) != "snapshots/";
    inner_.list(folder, [&](const Entry& entry) {
      if (!whole_kind || !lies_()) visit(entry);
    });
  }

 private:
  Lies lies_;
};

// The planted bug: a joined bundle that has no rows is taken for a leftover, and not asked what it holds.
class HastyStore final : public ForwardingStore {
 public:
  HastyStore(Store& inner, std::shared_ptr<std::set<std::string>> doomed)
      : ForwardingStore(inner), doomed_(std::move(doomed)) {}

  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    if (doomed_ && isJoinedBundle(key) && size == sizeof(uint32_t)) doomed_->insert(key);
    return inner_.getRange(key, offset, size);
  }
  void remove(const std::vector<std::string>& keys) override {
    inner_.remove(keys);
    if (doomed_ && !doomed_->empty()) inner_.remove({doomed_->begin(), doomed_->end()});
  }

 private:
  std::shared_ptr<std::set<std::string>> doomed_;  // for all processes of one prune; null unless it is planted
};

class MisledPrune final : public Program {
 public:
  MisledPrune(Repository& honest, const Lies& lies, std::shared_ptr<std::set<std::string>> doomed,
              const char* overlooked, ByteView parameters, Services& services)
      : hasty_(honest.store(), std::move(doomed)),
        store_(hasty_, lies),
        ledger_(honest, lies, overlooked),
        repository_(store_, ledger_, honest.access().key),
        prune_(makePrune(repository_, parameters, services)) {}

  Resumption mayResume(ByteView begun, const Stage& stage) override { return prune_->mayResume(begun, stage); }
  void advance(Stage& stage) override { prune_->advance(stage); }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return prune_->makeWorker(stage, sink);
  }

 private:
  HastyStore hasty_;
  ForgetfulStore store_;
  ForgetfulLedger ledger_;
  Repository repository_;
  std::unique_ptr<Program> prune_;
};

}  // namespace

MakeProgram makePruneAmongFalseAnswers(World& world) {
  const Lies lies = [&world, share = world.pick(std::array{0.0, 0.0, 0.2, 0.6})] {
    if (!world.chance(share)) return false;
    ++world.seen["false absence"];
    return true;
  };
  const auto doomed =
      world.plant == Plant::kBundleWithoutRowsGoes ? std::make_shared<std::set<std::string>>() : nullptr;
  const char* overlooked = "";
  if (world.plant == Plant::kPruneOverlooksBackup) overlooked = kBackupKind;
  if (world.plant == Plant::kPruneOverlooksCopy) overlooked = kCopyKind;
  return [lies, doomed, overlooked](Repository& repository, ByteView parameters, Services& services) {
    return std::make_unique<MisledPrune>(repository, lies, doomed, overlooked, parameters, services);
  };
}

}  // namespace sheaf::sim
