#include "engine/job_port.h"

#include <absl/strings/str_split.h>

#include "base/retry.h"

namespace sheaf {
namespace {

constexpr unsigned kSparePorts = 64;
constexpr size_t kMostSilentCallers = 8192;

// A job of another run on this machine may have the port, since one configuration serves all commands.
std::unique_ptr<Listener> listenFrom(Network& network, const std::string& address) {
  const size_t digits = address.rfind(':') + 1;
  const unsigned first = std::stoul(address.substr(digits));
  std::unique_ptr<Listener> listener;
  for (unsigned port = first; first != 0 && port <= std::min<unsigned>(first + kSparePorts, UINT16_MAX); ++port) {
    tolerate(Fault::kFailed, [&] { listener = network.listen(address.substr(0, digits) + std::to_string(port)); });
    if (listener) return listener;
  }
  return network.listen(address);
}

}  // namespace

class JobPort::Line final : public Listener {
 public:
  Line(JobPort& port, Service service) : port_(port), service_(service) { port_.lines_.at(service_) = this; }
  ~Line() override {
    if (port_.lines_.at(service_) == this) port_.lines_.at(service_) = nullptr;
  }

  std::unique_ptr<Stream> accept() override {
    called_.await([this] { return !callers_.empty(); });
    std::unique_ptr<Stream> stream = std::move(callers_.front());
    callers_.pop_front();
    return stream;
  }
  uint16_t port() const override { return port_.listener_->port(); }

  void offer(std::unique_ptr<Stream> stream) {
    if (callers_.size() < kMostSilentCallers) callers_.push_back(std::move(stream));
    called_.notifyAll();
  }

 private:
  JobPort& port_;
  Service service_;
  std::deque<std::unique_ptr<Stream>> callers_;
  Signal called_;
};

std::unique_ptr<Listener> JobPort::listen(Service service) {
  if (!listener_) {
    listener_ = listenFrom(network_, options_.listen);
    accepting_.spawn([this] { accept(); });
  }
  return std::make_unique<Line>(*this, service);
}

void JobPort::accept() {
  Group callers;
  while (true) {
    auto stream = std::make_shared<std::unique_ptr<Stream>>(listener_->accept());
    if (callers.size() >= kMostSilentCallers) continue;
    callers.spawn([this, stream] {
      std::unique_ptr<Stream> caller = std::move(*stream);
      char first = -1;
      tolerate(Fault::kUnavailable, [&] { within(kLinkSilence, [&] { caller->readExactly(&first, 1); }); });
      const auto service = static_cast<uint8_t>(first);
      if (service < lines_.size() && lines_.at(service) != nullptr) lines_.at(service)->offer(std::move(caller));
    });
  }
}

std::string JobPort::addresses() const {
  std::string all;
  for (const std::string& host : options_.advertised_hosts)
    all += fmt::format("{}{}:{}", all.empty() ? "" : ",", host, listener_->port());
  return all;
}

std::vector<std::string> JobPort::choicesOf(const std::string& addresses, uint64_t machine) const {
  std::vector<std::string> choices = absl::StrSplit(addresses, ',');
  // A firewall may close a machine's own address to it.
  if (machine == options_.machine && options_.listen.starts_with("0.0.0.0:"))
    choices.push_back("127.0.0.1" + addresses.substr(addresses.rfind(':')));
  return choices;
}

std::unique_ptr<Link> JobPort::dial(const std::string& address, Service service, Sealer& link_sealer,
                                    const std::string& name) {
  std::unique_ptr<Link> link;
  tolerate(Fault::kUnavailable, [&] {
    within(kConnectTimeout, [&] {
      std::unique_ptr<Stream> stream = network_.connect(address);
      stream->write(Bytes(1, static_cast<char>(service)));
      link = std::make_unique<Link>(std::move(stream), link_sealer, name, false);
    });
  });
  return link;
}

}  // namespace sheaf
