#pragma once

// Tasks that a run does without once it must close at once. Their stage's output is then not whole.

#include "engine/program.h"

namespace sheaf {

// Of the tasks that were given up.
constexpr std::string_view kGivenUpCounter = "closing_gave_up";

// For advance(), after planMerge(). A table whose merge is given up has lost rows.
void makeMergesOptional(Stage& stage);
// What runs in the place of an optional merge. Nothing for any other task.
std::optional<Task> givenUpMerge(const Task& task);

}  // namespace sheaf
