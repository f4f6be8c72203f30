// A relay on loopback that makes an HTTP server distant: slow_link PORT MILLISECONDS. Unlike the tests' proxy it
// carries gigabytes a second. It prints its own port, and ends with its input.

#include <chrono>
#include <limits>
#include <string>

#include "relay.h"

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const std::chrono::milliseconds delay(std::stoi(arguments[2]));
  startRelay(std::stoi(arguments[1]), [delay, answered = true](bool is_answer, std::string_view piece) mutable {
    const bool begins_request = piece.substr(0, piece.find('\r')).ends_with(" HTTP/1.1");
    if (!is_answer && answered && begins_request) std::this_thread::sleep_for(delay);
    answered = is_answer;
  });
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  _exit(0);
}
