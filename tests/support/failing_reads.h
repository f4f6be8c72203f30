#pragma once

// Fails each read and listing of a command in turn.

#include "base/warnings.h"
#include "table/fixture.h"

namespace sheaf {

// `attempt` runs the command, and judges its answer. It is repeated with the first request failing, then the second,
// and so on: in each way that a store can fail, once and from then on for that key. An Error that leaves it stands for
// an exit code other than 0. Returns how many requests there were to fail.
inline size_t failEachRead(WatchedStore& store, const std::function<void()>& attempt) {
  const WarningListener quiet([](const std::string&) {});
  const auto usual = store.before;
  size_t victim = 0;
  for (bool has_struck = true; has_struck; ++victim) {
    has_struck = false;
    for (const Fault fault : {Fault::kNotFound, Fault::kDamaged, Fault::kUnreadable, Fault::kArchived, Fault::kDenied,
                              Fault::kFailed, Fault::kUnavailable}) {
      for (const bool lasts : {false, true}) {
        // That is waited for.
        if (lasts && fault == Fault::kUnavailable) continue;
        size_t requests = 0;
        std::optional<std::string> struck;
        std::optional<testing::ScopedTrace> trace;
        store.before = [&](std::string_view call, const std::string& key) {
          usual(call, key);
          if (call != "get" && call != "list") return;
          if (requests++ == victim) {
            struck = key;
            trace.emplace(
                __FILE__, __LINE__,
                fmt::format("request {}, {} {}, fault {}, lasting: {}", victim, call, key, int(fault), lasts));
          } else if (!lasts || struck != key) {
            return;
          }
          if (call == "get" || fault != Fault::kNotFound) fail(fault, "{} has failed", key);
        };
        try {
          attempt();
        } catch (const Error& error) {
          EXPECT_TRUE(struck) << error.what();
        }
        has_struck |= struck.has_value();
      }
    }
  }
  store.before = usual;
  return victim - 1;
}

}  // namespace sheaf
