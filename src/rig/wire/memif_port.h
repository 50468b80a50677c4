#pragma once

#include <memory>

#include "live/port.h"
#include "rig/wire/wire.h"

namespace ranpool::rig {

/// A server's DPDK port on the wire. The memif driver copies one frame after another, and waits for memory
/// each time. This asks for a whole burst's memory first, and reads and writes none of it.
class MemifPort final : public live::Port {
 public:
  /// `region` is where DPDK has mapped the wire, which outlives it.
  MemifPort(std::unique_ptr<live::Port> port, const Wire& wire, const Wire::Queue& queue,
            const std::uint8_t* region);

  std::span<const live::Received> receive() override;
  bool has_more() const override { return port_->has_more(); }
  bool dates_arrivals() const override { return port_->dates_arrivals(); }
  std::unique_ptr<live::PortReader> make_reader() override { return port_->make_reader(); }
  void send(const node::Envelope& envelope, Bytes datagram) override;
  void flush() override;
  void wait(live::WallNanos limit) override { port_->wait(limit); }
  void discard() override { port_->discard(); }

 private:
  std::unique_ptr<live::Port> port_;
  const std::uint8_t* region_;
  std::size_t frame_bytes_;
  Ring incoming_;
  Ring outgoing_;
  std::optional<std::uint16_t> next_out_;  ///< between flushes
};

}  // namespace ranpool::rig
