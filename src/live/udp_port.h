#pragma once

#include <deque>

#include "live/sender.h"
#include "live/udp_intake.h"

namespace ranpool::live {

/// A port on the kernel's UDP, which needs no privilege.
class UdpPort final : public Port {
 public:
  /// `groups` gets what is multicast to this shard, if anything is. The arguments outlive it. With `prefault`
  /// its memory is touched now.
  UdpPort(const Socket& socket, const Routes& routes, node::Counters& counters, bool prefault,
          const Socket* groups = nullptr);

  std::span<const Received> receive() override;
  bool has_more() const override { return std::ranges::any_of(intakes_, &UdpIntake::has_more); }
  std::unique_ptr<PortReader> make_reader() override;
  void send(const node::Envelope& envelope, Bytes datagram) override;
  void flush() override { sender_.flush(); }
  void wait(WallNanos limit) override { socket_->wait(limit, groups_); }
  void discard() override;

 private:
  class Reader;

  std::deque<UdpIntake> make_intakes(int batch);

  const Socket* socket_;
  const Socket* groups_;
  const Routes* routes_;
  Arena arena_;
  std::deque<UdpIntake> intakes_;
  Burst burst_;
  Sender sender_;
};

}  // namespace ranpool::live
