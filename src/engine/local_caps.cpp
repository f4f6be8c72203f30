#include "engine/local_caps.h"

#include <absl/cleanup/cleanup.h>

#include "engine/allowance.h"

namespace sheaf {

void holdToLimits(Throttle& throttle, const Limits& limits) {
  CreditIssuer issuer;
  Account account;
  std::vector<WindowControl> windows;
  throttle.cap(limits.operations_per_second > 0, limits.bytes_per_second > 0);
  throttle.shareWindows(std::vector<WindowShare>());
  const absl::Cleanup release = [&] { throttle.release(); };
  race({[&] {
          while (true) {
            const CreditRequest request = throttle.nextRequest();
            account.wanted = request.wanted;
            issuer.takeBack(request.returned);
          }
        },
        [&] {
          for (;; sleepFor(kCreditTick)) {
            issuer.deal(limits, {&account});
            throttle.grant(std::exchange(account.granted, {}));
          }
        },
        [&] {
          for (;; sleepFor(throttle.untilReport())) {
            std::vector<Delays> delays = throttle.takeDelays();
            windows.resize(std::max(windows.size(), delays.size()));
            delays.resize(windows.size());
            std::vector<WindowShare> shares;
            for (Meter meter = 0; meter < windows.size(); ++meter) {
              windows[meter].hear(delays[meter]);
              windows[meter].tick({.pace = paceOf(limits),
                                   .time = now().time_since_epoch(),
                                   .walkers = delays[meter].walkers,
                                   .held_back = delays[meter].held_back});
              shares.push_back(windows[meter].share(1, 1));
              shares.back().reads_counters = true;
            }
            throttle.shareWindows(std::move(shares));
          }
        }});
}

}  // namespace sheaf
