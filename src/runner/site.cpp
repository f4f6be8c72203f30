#include "runner/site.h"

#include <filesystem>

#include "runner/programs.h"

namespace sheaf {
namespace {

// Scratch places on S3 share the repository's ledger, and each must see only its own runs. The endpoints do
// not count, as machines may list different ones.
std::string scratchScope(const SiteAddress& address, Sealer& sealer) {
  std::string scope = address.access.id + "-scratch";
  const std::string& place = address.scratch;
  if (!place.starts_with("s3:")) return scope;
  const size_t scheme = place.rfind("://");
  const size_t slash = std::min(place.find('/', scheme == std::string::npos ? 0 : scheme + 3), place.size());
  const std::string path = std::filesystem::path(place.substr(slash) + "/").lexically_normal();
  return scope + "-" + toHex(sealer.digest(path).substr(0, 8));
}

}  // namespace

Site::Site(const SiteAddress& address)
    : repository_(address.access),
      scratch_store_(address.scratch.empty() ? nullptr : openStore(address.scratch)),
      scratch_ledger_(address.scratch.empty()
                          ? nullptr
                          : openLedger(address.scratch_ledger, scratchScope(address, repository_.sealer()))),
      workspace_{scratch_store_ ? *scratch_store_ : repository_.store(),
                 scratch_ledger_ ? *scratch_ledger_ : repository_.ledger(), repository_.sealer()},
      factory_(programFactory(repository_)) {}

void Site::onWarning(const std::function<void(const std::string&)>& listener) {
  repository_.store().onWarning(listener);
  workspace_.store.onWarning(listener);
}

}  // namespace sheaf
