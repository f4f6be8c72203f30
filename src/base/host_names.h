#pragma once

// The addresses of host names, remembered for the whole process. With a name server down, one look-up takes longer
// than a connection or a request may. So it runs on a thread of its own, outlives whoever asked, and is repeated only
// behind the scenes. Nothing here waits, and any thread may call it.

#include <string>
#include <vector>

namespace sheaf {

struct HostAddresses {
  bool pending = false;              // the first look-up has not ended
  std::vector<std::string> numeric;  // the last that were found; IPv6 ones have no brackets
  std::string failure;               // why there are none
};

// Begins a look-up if one is due. A numeric host is its own address.
HostAddresses addressesOf(const std::string& host);
// From now on that address comes after the others of its host.
void passOver(const std::string& host, const std::string& address);
// The same as addressesOf() once the first look-up has ended. It waits as a fiber.
HostAddresses awaitAddressesOf(const std::string& host);

}  // namespace sheaf
