#include "engine/local_caps.h"

#include "engine/allowance.h"

namespace sheaf {

void holdToLimits(Throttle& throttle, const Limits& limits) {
  CreditIssuer issuer;
  Account account;
  std::vector<WindowControl> windows;
  throttle.cap(limits.operations_per_second > 0, limits.bytes_per_second > 0);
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
          if (limits.greedy) Signal().wait();
          for (;; sleepFor(kWindowTick)) {
            const std::vector<Delays> delays = throttle.takeDelays();
            windows.resize(std::max(windows.size(), delays.size()));
            std::vector<WindowShare> shares;
            for (Meter meter = 0; meter < windows.size(); ++meter) {
              if (meter < delays.size()) windows[meter].hear(delays[meter]);
              windows[meter].tick(/*greedy=*/false, 0);
              shares.push_back(windows[meter].share(1));
            }
            throttle.shareWindows(std::move(shares));
          }
        }});
}

}  // namespace sheaf
