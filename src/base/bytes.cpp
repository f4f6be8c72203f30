#include "base/bytes.h"

#include <boost/algorithm/hex.hpp>

#include "base/error.h"

namespace sheaf {

std::string toHex(ByteView bytes) {
  std::string hex;
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(hex));
  return hex;
}

Bytes fromHex(std::string_view hex) {
  Bytes bytes;
  try {
    boost::algorithm::unhex(hex.begin(), hex.end(), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    fail(Fault::kUsage, "expected pairs of hexadecimal digits");
  }
  return bytes;
}

}  // namespace sheaf
