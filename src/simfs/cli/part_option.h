#pragma once

#include <CLI/App.hpp>
#include <CLI/Validators.hpp>

#include "base/error.h"
#include "model/layout_text.h"

namespace sheaf::simfs {

constexpr unsigned kMostThreads = 1024;
constexpr unsigned kMostParts = 4096;

// One machine's share of a command's work.
struct Part {
  unsigned index = 0;  // from 0
  unsigned count = 1;
};

inline void addPartOption(CLI::App& app, Part& part) {
  const auto parse = [&part](const std::string& text) {
    ByteView rest = text;
    unsigned number = 0;
    const bool parsed =
        layout_text::parse(layout_text::take(rest, '/'), number) && layout_text::parse(rest, part.count);
    if (!parsed || number < 1 || number > part.count || part.count > kMostParts) {
      throw CLI::ValidationError("--part", fmt::format("needs I/N, with 1 <= I <= N <= {}", kMostParts));
    }
    part.index = number - 1;
  };
  app.add_option_function<std::string>("--part", parse, "Do only this share; the others may run on other machines")
      ->type_name("I/N");
}

inline void addThreadsOption(CLI::App& app, unsigned& threads) {
  app.add_option("--threads", threads, "How many threads do the work")->check(CLI::Range(1U, kMostThreads));
}

}  // namespace sheaf::simfs
