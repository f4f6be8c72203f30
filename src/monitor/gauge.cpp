#include "monitor/gauge.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace sheaf {
namespace {

std::string inBraces(const Labels& labels) {
  std::vector<std::string> pairs;
  for (const auto& [name, value] : labels) {
    const std::string escaped = absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\n", "\\n"}, {"\"", "\\\""}});
    pairs.push_back(fmt::format("{}=\"{}\"", name, escaped));
  }
  return pairs.empty() ? "" : fmt::format("{{{}}}", fmt::join(pairs, ","));
}

}  // namespace

std::string toPrometheusText(const std::vector<Gauge>& gauges) {
  std::string text;
  for (const Gauge& gauge : gauges) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} gauge\n", gauge.name, gauge.help);
    for (const auto& [labels, value] : gauge.samples) {
      text += fmt::format("{}{} {}\n", gauge.name, inBraces(labels), value);
    }
  }
  return text;
}

}  // namespace sheaf
