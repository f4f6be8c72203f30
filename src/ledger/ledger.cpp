#include "base/error.h"
#include "ledger/backends.h"
#include "store/key.h"

namespace sheaf {

std::unique_ptr<Ledger> openLedger(const std::string& location, const std::string& scope) {
  if (location.empty()) fail(Fault::kUsage, "the ledger's location is empty");
  if (!scope.empty()) checkKey(scope);
  return makeDirectoryLedger(location + '/' + scope);
}

}  // namespace sheaf
