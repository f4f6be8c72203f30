#include "cli/launch.h"

#include "cli/runner.h"

namespace sheaf {
namespace {

std::map<std::string, ProgramKind::Make>& programKinds() {
  static std::map<std::string, ProgramKind::Make> kinds;
  return kinds;
}

}  // namespace

ProgramKind::ProgramKind(const char* kind, Make make) noexcept { programKinds().emplace(kind, make); }

ProgramKind::Make ProgramKind::find(const std::string& kind) {
  const auto found = programKinds().find(kind);
  if (found == programKinds().end()) fail(Fault::kFailed, "this version cannot work on a run of the kind '{}'", kind);
  return found->second;
}

Site::Site(const SiteAddress& address)
    : repository_(address.access),
      scratch_store_(address.scratch.empty() ? nullptr : openStore(address.scratch)),
      scratch_ledger_(address.scratch.empty() ? nullptr
                                              : openLedger(address.scratch_ledger, address.access.id + "-scratch")),
      workspace_{scratch_store_ ? *scratch_store_ : repository_.store(),
                 scratch_ledger_ ? *scratch_ledger_ : repository_.ledger(), repository_.sealer()} {}

ProgramFactory Site::factory() {
  return [this](const std::string& kind, ByteView parameters, Services& services) {
    return ProgramKind::find(kind)(repository_, parameters, services);
  };
}

}  // namespace sheaf
