#include "monitor/server.h"

#include <array>
#include <sstream>

#include "base/budget.h"
#include "base/retry.h"

namespace sheaf {
namespace {

constexpr size_t kMostConnections = 256;
constexpr size_t kMostPagesAtOnce = 2;
constexpr size_t kMostRequestBytes = 16 * kKiB;
// For a client to ask, and again to take the answer.
constexpr Duration kPatience = 10s;

struct Answer {
  std::string_view status;
  std::string body;
};

// Empty if it is too long, too slow or cut off.
std::string readHead(Stream& client) {
  std::string head;
  const auto isWhole = [&] { return head.find("\n\r\n") != head.npos || head.find("\n\n") != head.npos; };
  within(kPatience, [&] {
    std::array<char, kKiB> buffer{};
    for (size_t count = 1; count > 0 && head.size() < kMostRequestBytes && !isWhole();) {
      count = client.read(buffer.data(), buffer.size());
      head.append(buffer.data(), count);
    }
  });
  return isWhole() ? head : "";
}

void answerOneRequest(Stream& client, const std::function<Answer()>& metrics) {
  std::string method;
  std::string target;
  std::istringstream(readHead(client)) >> method >> target;
  const Answer answer = [&]() -> Answer {
    if (target.empty()) return {"400 Bad Request"};
    if (method != "GET" && method != "HEAD") return {"501 Not Implemented"};
    if (target.substr(0, target.find('?')) != "/metrics") return {"404 Not Found", "The metrics are at /metrics.\n"};
    return metrics();
  }();
  within(kPatience, [&] {
    client.write(
        fmt::format("HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
                    "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
                    answer.status, answer.body.size(), method == "HEAD" ? "" : answer.body));
  });
}

}  // namespace

void serveMetrics(Listener& listener, const std::function<std::string()>& page,
                  const std::function<void(std::string_view)>& warn) {
  Budget connections(kMostConnections);
  Budget pages(kMostPagesAtOnce);
  const auto metrics = [&]() -> Answer {
    const Budget::Lease turn = pages.take();
    try {
      return {"200 OK", page()};
    } catch (const std::exception& error) {
      warn(error.what());
      return {"500 Internal Server Error"};
    }
  };
  Group clients;
  while (true) {
    const auto place = std::make_shared<Budget::Lease>(connections.take());
    const std::shared_ptr<Stream> client = listener.accept();
    clients.spawn([&, place, client] { tolerate(Fault::kUnavailable, [&] { answerOneRequest(*client, metrics); }); });
  }
}

}  // namespace sheaf
