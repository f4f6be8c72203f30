#include "base/host_names.h"

#include <netdb.h>

#include <array>
#include <map>
#include <mutex>
#include <thread>

#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr Duration kFoundLasts = 10s;
constexpr Duration kFailureLasts = 100ms;
constexpr Duration kPoll = 1ms;

struct Names {
  struct Name {
    HostAddresses addresses{.pending = true};
    Instant due;                           // the end of time while a look-up is under way
    std::vector<std::string> passed_over;  // the latest last

    void putInOrder() {
      std::erase_if(passed_over,
                    [&](const std::string& address) { return std::erase(addresses.numeric, address) == 0; });
      addresses.numeric.insert(addresses.numeric.end(), passed_over.begin(), passed_over.end());
    }
  };

  std::mutex mutex;
  std::map<std::string, Name> all;
};

// Never destroyed, since a look-up may end while the process does.
Names& names() {
  static auto* const names = new Names;
  return *names;
}

HostAddresses lookUp(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &list); code != 0) {
    return {.failure = gai_strerror(code)};
  }
  HostAddresses found;
  for (const addrinfo* each = list; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
      found.numeric.emplace_back(text.data());
    }
  }
  freeaddrinfo(list);
  return found;
}

void renew(const std::string& host) {
  HostAddresses found = lookUp(host, 0);
  const std::lock_guard lock(names().mutex);
  Names::Name& name = names().all[host];
  if (!found.numeric.empty() || name.addresses.numeric.empty()) name.addresses = std::move(found);
  name.putInOrder();
  name.due = std::chrono::steady_clock::now() + (name.addresses.numeric.empty() ? kFailureLasts : kFoundLasts);
}

}  // namespace

HostAddresses addressesOf(const std::string& host) {
  if (HostAddresses own = lookUp(host, AI_NUMERICHOST); !own.numeric.empty()) return own;
  std::unique_lock lock(names().mutex);
  Names::Name& name = names().all[host];
  if (std::chrono::steady_clock::now() < name.due) return name.addresses;
  name.due = Instant::max();
  try {
    std::thread(renew, host).detach();
  } catch (const std::system_error&) {
    // A process that can get no more threads goes on with those that it has.
    lock.unlock();
    renew(host);
    lock.lock();
  }
  return name.addresses;
}

void passOver(const std::string& host, const std::string& address) {
  const std::lock_guard lock(names().mutex);
  Names::Name& name = names().all[host];
  std::erase(name.passed_over, address);
  name.passed_over.push_back(address);
  name.putInOrder();
}

HostAddresses awaitAddressesOf(const std::string& host) {
  while (true) {
    if (HostAddresses addresses = addressesOf(host); !addresses.pending) return addresses;
    sleepFor(kPoll);
  }
}

}  // namespace sheaf
