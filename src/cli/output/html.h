#pragma once

// What the pages of `sheaf report` share. They have no scripts, and no outside resources.

#include <string>

namespace sheaf {

// Up to the title.
extern const char* const kPageHead;

// "1,234,567"
std::string grouped(uint64_t number);
// A table's row of `cell`s, "th" or "td". It escapes the texts. `kind` is its class.
std::string row(const char* cell, std::initializer_list<std::string> texts, std::string_view kind = {});

}  // namespace sheaf
