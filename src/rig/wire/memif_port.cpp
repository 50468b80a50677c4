#include "rig/wire/memif_port.h"

#include "base/prefetch.h"
#include "live/ethernet.h"

namespace ranpool::rig {
namespace {
// What DpdkQueue takes at once.
constexpr int kBurst = 32;
}  // namespace

MemifPort::MemifPort(std::unique_ptr<live::Port> port, const Wire& wire, const Wire::Queue& queue,
                     const std::uint8_t* region)
    : port_(std::move(port)),
      region_(region),
      frame_bytes_(wire.frame_bytes()),
      incoming_(wire.from_switch(queue)),
      outgoing_(wire.to_switch(queue)) {}

std::span<const live::Received> MemifPort::receive() {
  const std::uint16_t head = incoming_.head();
  std::uint16_t next = incoming_.tail();
  for (int frames = 0; frames < kBurst && next != head; ++frames) {
    const Frame& frame = incoming_.at(next++);
    prefetch(region_ + frame.offset, frame.length);
  }
  return port_->receive();
}

void MemifPort::send(const node::Envelope& envelope, Bytes datagram) {
  if (!next_out_) next_out_ = outgoing_.tail();
  for (std::size_t left = live::kEthernetHeaderBytes + datagram.size(); left > 0;) {
    const std::size_t bytes = std::min(left, frame_bytes_);
    prefetch_to_write(region_ + outgoing_.at((*next_out_)++).offset, bytes);
    left -= bytes;
  }
  port_->send(envelope, datagram);
}

void MemifPort::flush() {
  port_->flush();
  next_out_.reset();
}

}  // namespace ranpool::rig
