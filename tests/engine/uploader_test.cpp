#include "engine/uploader.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf {
namespace {

// A store that takes a second for each put, and a host that nothing asks for.
class Surroundings : public Store, public Host {
 public:
  void put(const std::string& /*key*/, ByteView /*bytes*/) override {
    most_puts = std::max(most_puts, ++puts_);
    sleepFor(1s);
    --puts_;
  }
  Bytes get(const std::string& /*key*/) override { return {}; }
  Bytes getRange(const std::string& /*key*/, uint64_t /*offset*/, uint64_t /*size*/) override { return {}; }
  uint64_t size(const std::string& /*key*/) override { return 0; }
  void list(const std::string& /*folder*/, const std::function<void(const Entry&)>& /*visit*/) override {}
  void remove(const std::vector<std::string>& /*keys*/) override {}
  size_t requestCostBytes() const override { return 0; }

  std::unique_ptr<Process> startWalker() override { return nullptr; }
  Network& network() override { return tcpNetwork(); }
  void notify(const Notice& /*notice*/) override {}

  size_t most_puts = 0;

 private:
  size_t puts_ = 0;
};

// Each put may hold a thread, and 1,000 jobs on one machine once used up its process ids.
TEST(Uploader, HasFewerPutsUnderWayForFewerWalkers) {
  for (const auto& [walkers, puts] : std::map<size_t, size_t>{{1, 12}, {8, 96}, {32, 96}}) {
    runFibers(*makeVirtualDriver(1), [&] {
      Surroundings surroundings;
      Reachability reachability(surroundings);
      Uploader uploader(surroundings, reachability, walkers);
      for (int i = 0; i < 200; ++i) uploader.add({std::to_string(i), Bytes("x")});
      EXPECT_TRUE(uploader.awaitDurable(uploader.mark()));
      EXPECT_EQ(surroundings.most_puts, puts);
    });
  }
}

}  // namespace
}  // namespace sheaf
