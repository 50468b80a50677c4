#include "live/udp_port.h"

namespace ranpool::live {
namespace {
// For packets that a node keeps. Beyond that it copies what it needs.
constexpr std::size_t kArenaBytes = std::size_t{40} << 20;
// For the buffers that a shard's readers receive into.
constexpr std::size_t kReadersBytes = std::size_t{20} << 20;
// A bundle or a train holds several datagrams, and a long burst would keep a flood on one core.
constexpr int kPacketsPerRead = 8;
}  // namespace

// The kernel lets several threads receive from one socket, and copies for them at the same time.
class UdpPort::Reader final : public PortReader {
 public:
  explicit Reader(UdpPort& port) : port_(&port), intakes_(port.make_intakes(kPacketsPerRead)) {}

  std::span<const Received> receive() override {
    for (UdpIntake& intake : intakes_) intake.receive(burst_);
    return burst_.datagrams();
  }
  bool has_more() const override { return std::ranges::any_of(intakes_, &UdpIntake::has_more); }
  std::span<const Received> join(const Received& piece) override { return port_->burst_.join(piece); }
  void restock() override {
    burst_.clear();
    for (UdpIntake& intake : intakes_) intake.restock();
  }

 private:
  UdpPort* port_;
  std::deque<UdpIntake> intakes_;
  Burst burst_;
};

UdpPort::UdpPort(const Socket& socket, const Routes& routes, node::Counters& counters, bool prefault,
                 const Socket* groups)
    : socket_(&socket),
      groups_(groups),
      routes_(&routes),
      arena_(kArenaBytes + kReadersBytes, prefault ? kArenaBytes : 0),
      intakes_(make_intakes(Receiver::kBatch)),
      burst_(prefault),
      sender_(socket, routes, counters) {}

std::deque<UdpIntake> UdpPort::make_intakes(int batch) {
  std::deque<UdpIntake> intakes;
  for (const Socket* one : {socket_, groups_}) {
    if (one != nullptr) intakes.emplace_back(*one, arena_, batch);
  }
  return intakes;
}

std::unique_ptr<PortReader> UdpPort::make_reader() { return std::make_unique<Reader>(*this); }

std::span<const Received> UdpPort::receive() {
  burst_.clear();
  for (UdpIntake& intake : intakes_) {
    intake.restock();
    intake.receive(burst_);
  }
  return burst_.datagrams();
}

void UdpPort::send(const node::Envelope& envelope, Bytes datagram) {
  if (const std::optional<Address> group = routes_->group_of(envelope))
    return sender_.add(group->native(), datagram);
  for (const Routes::Destination hop : routes_->first_hops(envelope)) {
    if (hop != Routes::kNowhere) sender_.add(hop, datagram);
  }
}

void UdpPort::discard() {
  socket_->discard();
  if (groups_ != nullptr) groups_->discard();
}

}  // namespace ranpool::live
