#include "crypto/password.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <bit>

#include "base/error.h"
#include "crypto/scrypt.h"

// Before 3.0.3, resetting an HMAC with a null key succeeded and reset nothing, so keys and digests came out wrong.
static_assert(OPENSSL_VERSION_NUMBER >= 0x30000030L, "Sheaf needs OpenSSL 3.0.3 or later");

namespace sheaf {
namespace {

constexpr size_t kKeyBytes = 32;
constexpr uint64_t kBlockBytes = 128;
constexpr uint64_t kMostBlocks = kGiB / kBlockBytes;
constexpr uint64_t kMostPasses = 16;
constexpr uint64_t kLargestR = kMostBlocks / kMostPasses;  // Each pass holds r blocks, however small n is.

bool isSensible(const PasswordCost& cost) {
  // RFC 7914 bounds n by 2^(16 r).
  const bool fits =
      cost.r > 0 && cost.r <= kLargestR && cost.n <= kMostBlocks / cost.r && (cost.r > 1 || cost.n < 1 << 16);
  return fits && cost.n > 1 && std::has_single_bit(cost.n) && cost.p > 0 && cost.p <= kMostPasses;
}

}  // namespace

MasterKey keyFromPassword(ByteView password, ByteView salt, const PasswordCost& cost) {
  if (!isSensible(cost)) fail(Fault::kDamaged, "scrypt cannot run with n={}, r={}, p={}", cost.n, cost.r, cost.p);
  if (EVP_default_properties_is_fips_enabled(nullptr) != 0) {
    fail(Fault::kFailed,
         "cannot try the password: OpenSSL's settings ask for FIPS, which has no scrypt. If the site allows it, set "
         "OPENSSL_CONF=/dev/null for Sheaf");
  }
  if (std::optional<Bytes> secret = scryptSideBySide(password, salt, cost, kKeyBytes))
    return {std::move(*secret), true};
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  fail(Fault::kFailed, "cannot try the password: scrypt needs OpenSSL's default provider ({})",
       reason != nullptr ? reason : "no reason given");
}

}  // namespace sheaf
