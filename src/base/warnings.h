#pragma once

// Warnings for the user, from wherever in a process they arise.

#include <functional>
#include <string>

#include "base/repeat_filter.h"

namespace sheaf {

// Goes to this thread's newest listener, unless that has heard the same in the last minute. Without a listener it
// goes to standard error.
void warnUser(const std::string& message);

// Listens for as long as it lives.
class WarningListener {
 public:
  explicit WarningListener(std::function<void(const std::string&)> hear);
  WarningListener(const WarningListener&) = delete;
  WarningListener& operator=(const WarningListener&) = delete;
  ~WarningListener();

 private:
  friend void warnUser(const std::string& message);

  std::function<void(const std::string&)> hear_;
  RepeatFilter repeats_;
};

}  // namespace sheaf
