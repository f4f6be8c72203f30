#include "base/warnings.h"

#include <cstdio>
#include <vector>

namespace sheaf {
namespace {

thread_local std::vector<WarningListener*> listeners;

}  // namespace

void warnUser(const std::string& message) {
  if (listeners.empty()) {
    std::fprintf(stderr, "sheaf: %s\n", message.c_str());
  } else if (WarningListener& listener = *listeners.back(); listener.repeats_.passes(message)) {
    listener.hear_(message);
  }
}

WarningListener::WarningListener(std::function<void(const std::string&)> hear) : hear_(std::move(hear)) {
  listeners.push_back(this);
}

WarningListener::~WarningListener() { std::erase(listeners, this); }

}  // namespace sheaf
