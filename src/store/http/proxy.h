#pragma once

// Which requests go through a proxy. libcurl could decide that, but its releases know different forms of no_proxy,
// pass over the others in silence, and do not tell what they chose.

#include <string>

namespace sheaf {

// What the environment gives for one of parseEndpoints(). Empty if that is asked directly, as this machine always is.
std::string proxyFor(const std::string& endpoint);

// Whether an entry of `no_proxy` covers the endpoint. docs/storage.md has the forms.
bool isExemptFromProxy(const std::string& endpoint, std::string_view no_proxy);

// " through the proxy HOST:PORT", for messages, with no user or password. Empty if `proxy` is.
std::string throughProxy(std::string_view proxy);

}  // namespace sheaf
