#include "runner/open.h"

#include <gmock/gmock.h>

#include "base/driver.h"
#include "engine/deadline.h"
#include "engine/records.h"
#include "engine/resume_points.h"
#include "repository/listing.h"
#include "store/fixtures.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

class Scripted final : public Program {
 public:
  explicit Scripted(std::function<Resumption()> answer) : answer_(std::move(answer)) {}
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return answer_(); }
  void advance(Stage& /*stage*/) override {}
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override { return nullptr; }

 private:
  std::function<Resumption()> answer_;
};

// While `meanwhile` is set, the answer to a swap of a run's record is lost, and the swap is repeated after that call.
class ForgetfulLedger final : public Ledger {
 public:
  Value get(const std::string& key) override { return ledger_->get(key); }
  std::map<std::string, Value> list(const std::string& folder) override { return ledger_->list(folder); }
  void remove(const std::string& key) override { ledger_->remove(key); }
  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    before_swap();
    // A name's first record stands for no run.
    if (meanwhile && key.starts_with(runKey("")) && expected != kAbsent) {
      ledger_->swap(key, expected, bytes);
      std::exchange(meanwhile, {})();
    }
    if (before_swap_of_caps && key.starts_with(limitsKey(""))) std::exchange(before_swap_of_caps, {})();
    return ledger_->swap(key, expected, bytes);
  }

  std::function<void()> meanwhile;
  std::function<void()> before_swap = [] {};
  std::function<void()> before_swap_of_caps;

 private:
  std::unique_ptr<Ledger> ledger_ = makeMemoryLedger();
};

class OpenOrResume : public testing::Test {
 protected:
  static void run(const std::function<void()>& body) { runFibers(*makeVirtualDriver(1), body); }

  OpenedRun open(const Bytes& parameters, const std::function<void(NewRun&)>& prepare = {},
                 const LimitOptions& limits = {}) {
    return openOrResume(
        workspace_, {"name", "kind", parameters, prepare, {}, limits, outlives_ledger_},
        [this](const std::string&, ByteView, Services&) { return std::make_unique<Scripted>(answer_); });
  }

  std::string refusalOf(const Bytes& parameters) {
    try {
      open(parameters);
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  }

  // As the run's lead, or another release, would.
  void change(const std::function<void(sheaf::Run&)>& edit) {
    auto [record, version] = readRecord<sheaf::Run>(workspace_, runKey("name"));
    edit(record);
    ASSERT_TRUE(prepareSwap(workspace_, runKey("name"), version, record)());
  }

  void answer(Resumption::Answer answer) {
    answer_ = [answer] { return Resumption{answer, "the reason."}; };
  }

  std::function<Resumption()> answer_ = [] { return Resumption(); };
  bool outlives_ledger_ = false;
  std::unique_ptr<Store> store_ = makeMemoryStore();
  std::unique_ptr<ForgetfulLedger> ledger_ = std::make_unique<ForgetfulLedger>();
  Sealer sealer_{MasterKey{Bytes(32, 'k')}};
  Workspace workspace_{*store_, *ledger_, sealer_};
};

TEST_F(OpenOrResume, ARunHasItsCapsFromTheFirstMoment) {
  run([&] {
    uint64_t cap = 0;
    ledger_->meanwhile = [&] { cap = readLimits(workspace_, "name").operations_per_second; };
    const auto overtake = [&](NewRun&) { open("first", {}, {.operations = 7}); };
    EXPECT_TRUE(open("late", overtake, {.operations = 1000}).resumed);
    EXPECT_EQ(cap, 7);
    EXPECT_EQ(readLimits(workspace_, "name").operations_per_second, 7);
  });
}

TEST_F(OpenOrResume, ACapThatIsChangedAsSoonAsTheRunShowsIsKept) {
  run([&] {
    outlives_ledger_ = true;
    for (const LimitOptions& given : {LimitOptions{.operations = 50}, {.operations = 50}, {}, {}}) {
      ledger_->meanwhile = [&] {
        EXPECT_EQ(readLimits(workspace_, "name"), given.over({})) << "not those of the last run";
        writeLimits(workspace_, "name", {.operations_per_second = 7});
      };
      EXPECT_EQ(applyLimits(workspace_, open("first", {}, given), given).operations_per_second, 7);
      EXPECT_EQ(readLimits(workspace_, "name").operations_per_second, 7);
      abortRun(workspace_, "name");
    }
  });
}

TEST_F(OpenOrResume, AResumingCommandUndoesNoChangeOfAnotherCap) {
  run([&] {
    open("first");
    ledger_->before_swap_of_caps = [&] { writeLimits(workspace_, "name", {.bytes_per_second = 9}); };
    applyLimits(workspace_, open("first"), {.operations = 7});
    EXPECT_EQ(readLimits(workspace_, "name"), (Limits{.operations_per_second = 7, .bytes_per_second = 9}));
  });
}

TEST_F(OpenOrResume, ACommandThatIsOvertakenBetweenItsWritesStillGetsItsCaps) {
  run([&] {
    const LimitOptions given{.operations = 7};
    ledger_->before_swap_of_caps = [&] { applyLimits(workspace_, open("first"), {}); };
    const OpenedRun opened = open("late", {}, given);
    EXPECT_TRUE(opened.resumed);
    EXPECT_EQ(applyLimits(workspace_, opened, given).operations_per_second, 7);
  });
}

// Its command may be killed at any of those moments, and an erasure or a prune may look.
TEST_F(OpenOrResume, TheLedgerIsCertainAtEachStepOfANamesFirstRun) {
  run([&] {
    rebuildRunNames(workspace_);
    int steps = 0;
    ledger_->before_swap = [&] {
      const std::optional<std::vector<sheaf::Run>> runs = listRunsForCertain(workspace_);
      EXPECT_TRUE(runs && runs->empty()) << "at step " << steps;
      EXPECT_FALSE(findRun(workspace_, "name"));
      ++steps;
    };
    open("first");
    EXPECT_GE(steps, 2);
    EXPECT_EQ(listRunsForCertain(workspace_).value_or(std::vector<sheaf::Run>()).size(), 1);
    ledger_->remove(runKey("name"));
    EXPECT_FALSE(listRunsForCertain(workspace_)) << "a lost record";
  });
}

TEST_F(OpenOrResume, ARunOutlivesItsLedgerFromTheFirstMoment) {
  run([&] {
    outlives_ledger_ = true;
    const std::string id = open("first").run.id;
    ledger_->remove(runKey("name"));
    EXPECT_EQ(open("second").run.id, id);
  });
}

TEST_F(OpenOrResume, TheFirstPointWillDoForTheLeadUntilTheTermsChange) {
  run([&] {
    outlives_ledger_ = true;
    writeLimits(workspace_, "name", {.operations_per_second = 7});  // of an earlier run
    const OpenedRun opened = open("first");
    applyLimits(workspace_, opened, {});
    EXPECT_TRUE(hasCurrentResumePoint(workspace_, opened.run));
    changeDeadline(workspace_, opened.run.id, [](Deadline& deadline) { deadline.closes_at_once = true; });
    EXPECT_FALSE(hasCurrentResumePoint(workspace_, opened.run));
  });
}

TEST_F(OpenOrResume, APublishedRunThatAnOldLedgerShowsAsOpenIsNotResumed) {
  run([&] {
    const std::string id = open("first").run.id;
    addListed(*store_, sealer_, {.id = id, .source = "home", .sequence = 1});
    outlives_ledger_ = true;
    EXPECT_NE(open("second").run.id, id);
  });
}

TEST_F(OpenOrResume, DoesAsTheProgramAnswers) {
  run([&] {
    const OpenedRun first = open("first");
    EXPECT_FALSE(first.resumed);
    const OpenedRun again = open("second", [](NewRun&) { FAIL() << "nothing new is prepared"; });
    EXPECT_TRUE(again.resumed && !again.outdated && again.run.id == first.run.id && again.run.parameters == "first");
    answer(Resumption::kFinishFirst);
    EXPECT_TRUE(open("second").outdated);
    answer(Resumption::kRefuse);
    EXPECT_THAT(refusalOf("second"), HasSubstr("the reason. `sheaf abort name`"));
    answer(Resumption::kReplace);
    const OpenedRun second = open("second");
    EXPECT_TRUE(!second.resumed && second.replaced == first.run.id && second.run.parameters == "second");
  });
}

TEST_F(OpenOrResume, GivesUpNoRunThatMovedOnWhileItWasJudged) {
  run([&] {
    const std::string id = open("first").run.id;
    int asked = 0;
    answer_ = [&] {
      if (++asked > 1) return Resumption();
      change([](sheaf::Run& run) { ++run.stamp; });
      return Resumption{Resumption::kReplace};
    };
    EXPECT_EQ(open("second").run.id, id);
    EXPECT_EQ(asked, 2);
  });
}

TEST_F(OpenOrResume, FinishesADecidedRunBeforeItReplacesIt) {
  run([&] {
    open("first");
    change([](sheaf::Run& run) { run.state = sheaf::Run::kDecided; });
    answer(Resumption::kReplace);
    EXPECT_TRUE(open("second").outdated);
  });
}

TEST_F(OpenOrResume, JudgesTheRunOfACommandThatWasQuicker) {
  run([&] {
    answer(Resumption::kRefuse);
    EXPECT_EQ(faultOf([&] { open("slow", [&](NewRun&) { open("quick"); }); }), Fault::kUsage);
    EXPECT_EQ(findRun(workspace_, "name")->parameters, "quick");
  });
}

TEST_F(OpenOrResume, OpensNoIdTwiceWhenTheLedgersAnswerIsLost) {
  run([&] {
    std::string first;
    ledger_->meanwhile = [&] {
      first = findRun(workspace_, "name")->id;
      change([](sheaf::Run& run) { run.state = sheaf::Run::kClosed; });
    };
    const sheaf::Run ended = open("first").run;
    EXPECT_EQ(ended.id, first);
    EXPECT_EQ(findRun(workspace_, "name")->state, sheaf::Run::kClosed);

    ledger_->meanwhile = [&] {
      first = findRun(workspace_, "name")->id;
      change([](sheaf::Run& run) { run = {.name = run.name, .id = "next", .state = sheaf::Run::kClosed}; });
    };
    const sheaf::Run another = open("second").run;
    EXPECT_TRUE(another.live());
    EXPECT_NE(another.id, first);
  });
}

TEST_F(OpenOrResume, ReplacesARunThatHasLostASegment) {
  run([&] {
    Segment segment;
    const auto prepare = [&](NewRun& fresh) {
      segment.object = "segments/" + fresh.id + "/one";
      segment.size = 4;
      store_->put(segment.object, "rows");
      fresh.start.tables[0] = {segment};
    };
    const std::string id = open("first", prepare).run.id;
    EXPECT_TRUE(open("first").resumed);
    store_->remove({segment.object});
    EXPECT_EQ(open("first").replaced, id);
  });
}

TEST_F(OpenOrResume, RefusesTheRunOfAnotherRevisionByName) {
  run([&] {
    open("first");
    change([](sheaf::Run& run) {
      ++run.revision;
      run.release = "9.8.7";
    });
    answer(Resumption::kReplace);
    EXPECT_THAT(refusalOf("first"), HasSubstr("Sheaf 9.8.7 began"));
    ASSERT_TRUE(abortRun(workspace_, "name"));
    EXPECT_FALSE(open("first").resumed);
  });
}

TEST(RunRevision, NoRunOfRelease060OrOlderIsResumed) {
  const std::map<std::string, uint32_t> last = {{"backup", 6},  {"restore", 7}, {"erase", 6}, {"dry-erase", 6},
                                                {"extract", 6}, {"prune", 5},   {"check", 5}, {"copy", 5}};
  for (const auto& [kind, newest] : last) {
    for (uint32_t revision = 0; revision <= newest; ++revision)
      EXPECT_FALSE((sheaf::Run{.kind = kind, .revision = revision}).legible()) << kind << ' ' << revision;
  }
}

TEST_F(OpenOrResume, KeepsLongParametersOutOfTheLedger) {
  run([&] {
    const Bytes parameters = randomBytes(4 * kMiB);
    open(parameters);
    EXPECT_LT(ledger_->get(runKey("name")).bytes.size(), kKiB);
    EXPECT_TRUE(open("other").run.parameters == parameters);
  });
}

}  // namespace
}  // namespace sheaf
