#pragma once

#include <exception>

#include "base/error.h"

namespace sheaf::restoring {

// A target that has lost changes gives any answer. So if `work` fails, and `sync` shows such a loss, that is thrown.
template <typename Work, typename Sync>
void onSoundTarget(const Work& work, const Sync& sync) {
  const auto is_outage = [](const Error& error) {
    return error.fault() == Fault::kUnavailable || error.fault() == Fault::kAway;
  };
  std::exception_ptr failure;
  try {
    return work();
  } catch (const Error& error) {
    if (is_outage(error)) throw;
    failure = std::current_exception();
  }
  try {
    sync();
  } catch (const Error& error) {
    if (is_outage(error)) throw;
  }
  std::rethrow_exception(failure);
}

}  // namespace sheaf::restoring
