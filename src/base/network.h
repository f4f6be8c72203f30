#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/time.h"

namespace sheaf {

// A two-way byte stream, for one reading and one writing fiber at a time. Destroying it closes it.
// A broken connection throws Error(kUnavailable). No call has a timeout: use within().
class Stream {
 public:
  virtual ~Stream() = default;
  // Waits for at least one byte. Zero means that the other end has closed.
  virtual size_t read(char* out, size_t capacity) = 0;
  virtual void write(ByteView bytes) = 0;
  // Makes a close, also by the death of the process, drop what has not been delivered. Otherwise
  // the kernel goes on trying for minutes.
  virtual void dropUndeliveredOnClose() {}
  // After timeArrivals(), for how long the last bytes that were read had lain in this machine.
  virtual void timeArrivals() {}
  virtual Duration lastWait() const { return {}; }

  void readExactly(char* out, size_t size);
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual std::unique_ptr<Stream> accept() = 0;
  virtual uint16_t port() const = 0;
};

// Addresses are "host:port"; listening on port 0 picks a free one.
class Network {
 public:
  virtual ~Network() = default;
  virtual std::unique_ptr<Listener> listen(const std::string& address) = 0;
  virtual std::unique_ptr<Stream> connect(const std::string& address) = 0;
};

Network& tcpNetwork();

// Takes over a connected socket.
std::unique_ptr<Stream> socketStream(Descriptor socket);

}  // namespace sheaf
