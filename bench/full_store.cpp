// A relay on loopback that gives an object store a fixed capacity: full_store PORT. It prints its own port.
// All requests pass one queue, in their order. Each holds it for as long as its bytes take, but no less than a request.
// Each line of input is the requests, the bytes read and the bytes written that the store can do in a second, and is
// answered with the counts so far: reads, other requests, bytes read and bytes written.

#include <algorithm>
#include <chrono>
#include <cstring>
#include <mutex>
#include <string>

#include "relay.h"

namespace {

// What a request takes on an idle store.
constexpr double kReadSeconds = 0.030, kOtherSeconds = 0.040;

std::mutex mutex;
double request_rate = 1e18, read_rate = 1e18, write_rate = 1e18, free_at;
long reads, others, bytes_read, bytes_written;

double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

// Returns when the request is done.
double enqueue(double began, bool is_read, long down, long up) {
  const std::lock_guard lock(mutex);
  ++(is_read ? reads : others);
  bytes_read += down;
  bytes_written += up;
  const double transfer = static_cast<double>(down) / read_rate + static_cast<double>(up) / write_rate;
  free_at = std::max(free_at, began) + std::max(1 / request_rate, transfer);
  return std::max(free_at, began + (is_read ? kReadSeconds : kOtherSeconds));
}

long contentLength(std::string_view answer) {
  constexpr std::string_view kField = "\r\nContent-Length:";
  const std::string head(answer.substr(0, answer.find("\r\n\r\n")));
  const char* const field = strcasestr(head.c_str(), std::string(kField).c_str());
  return field ? std::stol(field + kField.size()) : 0;
}

// An answer is held back at its head, which tells its size.
struct Exchange {
  void operator()(bool is_answer, std::string_view piece) {
    if (!is_answer) {
      if (sent == 0) began = now(), method = piece[0];
      sent += std::ssize(piece);
    } else if (sent > 0 && !piece.starts_with("HTTP/1.1 100")) {
      const bool is_read = method == 'G' || method == 'H';
      const double done = enqueue(began, is_read, method == 'G' ? contentLength(piece) : 0, is_read ? 0 : sent);
      std::this_thread::sleep_for(std::chrono::duration<double>(done - now()));
      sent = 0;
    }
  }

  double began = 0;
  char method = 0;
  long sent = 0;
};

}  // namespace

int main(int count, char** arguments) {
  if (count != 2) return 2;
  startRelay(std::stoi(arguments[1]), Exchange());
  for (double requests = 0, down = 0, up = 0; std::cin >> requests >> down >> up;) {
    const std::lock_guard lock(mutex);
    request_rate = requests, read_rate = down, write_rate = up;
    std::cout << reads << ' ' << others << ' ' << bytes_read << ' ' << bytes_written << '\n';
  }
  _exit(0);
}
