#include "sim/false_answers.h"

#include <algorithm>

#include "repository/twins.h"
#include "store/forwarding.h"
#include "upkeep/prune/prune.h"

namespace sheaf::sim {
namespace {

using Lies = std::function<bool()>;

class ForgetfulLedger final : public Ledger {
 public:
  ForgetfulLedger(Ledger& inner, Lies lies) : inner_(inner), lies_(std::move(lies)) {}

  Value get(const std::string& key) override { return key.starts_with("run") && lies_() ? Value() : inner_.get(key); }
  std::map<std::string, Value> list(const std::string& folder) override {
    std::map<std::string, Value> values = inner_.list(folder);
    std::erase_if(values, [&](const auto& pair) { return pair.first.starts_with("run") && lies_(); });
    return values;
  }
  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    return inner_.swap(key, expected, bytes);
  }
  void remove(const std::string& key) override { inner_.remove(key); }

 private:
  Ledger& inner_;
  Lies lies_;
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

class MisledPrune final : public Program {
 public:
  MisledPrune(Repository& honest, const Lies& lies, ByteView parameters, Services& services)
      : store_(honest.store(), lies),
        ledger_(honest.ledger(), lies),
        repository_(store_, ledger_, honest.access().key),
        prune_(makePrune(repository_, parameters, services)) {}

  Resumption mayResume(ByteView begun, const Stage& stage) override { return prune_->mayResume(begun, stage); }
  void advance(Stage& stage) override { prune_->advance(stage); }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return prune_->makeWorker(stage, sink);
  }

 private:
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
  return [lies](Repository& repository, ByteView parameters, Services& services) {
    return std::make_unique<MisledPrune>(repository, lies, parameters, services);
  };
}

}  // namespace sheaf::sim
