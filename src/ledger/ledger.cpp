#include "base/error.h"
#include "ledger/backends.h"
#include "store/http/message.h"
#include "store/key.h"

namespace sheaf {

std::unique_ptr<Ledger> openLedger(const std::string& location, const std::string& scope) {
  if (location.empty()) fail(Fault::kUsage, "the ledger's location is empty");
  if (!scope.empty()) checkKey(scope);
  if (location.starts_with("etcd://")) return makeEtcdLedger(parseEndpoints(location.substr(7), "http://"), scope);
  if (location.starts_with("etcds://")) return makeEtcdLedger(parseEndpoints(location.substr(8), "https://"), scope);
  if (location.starts_with("s3:") || location.starts_with("etcd:") || location.find("://") != std::string::npos) {
    fail(Fault::kUsage, "a ledger is a directory, etcd://HOST:PORT,... or, with TLS, etcds://HOST:PORT,...");
  }
  return makeDirectoryLedger(location + '/' + scope);
}

}  // namespace sheaf
