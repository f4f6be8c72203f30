#include "simfs/survey/findings.h"

#include <fmt/core.h>

namespace sheaf::simfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kPrintedOfEachKind = 20;

void print(const Json& line) { fmt::print("{}\n", line.dump(-1, ' ', true, Json::error_handler_t::replace)); }

}  // namespace

void Findings::add(const std::string& kind, ByteView path, const std::string& detail) {
  const std::scoped_lock lock(mutex_);
  if (++counts_[kind] > kPrintedOfEachKind) return;
  print({{"type", "finding"}, {"kind", kind}, {"path", path}, {"detail", detail}});
}

int Findings::conclude(const Json& fields) const {
  Json summary{{"type", "summary"}, {"passed", counts_.empty()}, {"findings", counts_}};
  summary.update(fields);
  print(summary);
  return counts_.empty() ? 0 : 1;
}

}  // namespace sheaf::simfs
