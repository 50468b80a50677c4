#include "live/udp_intake.h"

#include "live/bundle.h"

namespace ranpool::live {
namespace {
// A packet that fills less of its buffer than this is cheaper to copy from than to pin the buffer for.
constexpr std::size_t kLeastShareLent = 32;
}  // namespace

UdpIntake::UdpIntake(const Socket& socket, Arena& arena, int batch)
    : arena_(&arena), batch_(batch), opens_bundles_(socket.address().is_loopback()), receiver_(socket) {
  socket.accept_trains();
  for (int i = 0; i < batch; ++i) {
    set_buffer(i, arena.buffer(Receiver::kBufferBytes));
    spares_[i] = arena.buffer(Receiver::kBufferBytes);
  }
}

void UdpIntake::set_buffer(int index, Buffer buffer) {
  receiver_.set_buffer(index, buffer.data());
  buffers_[index] = std::move(buffer);
}

void UdpIntake::restock() {
  for (int i = 0; i < packets_; ++i) {
    if (buffers_[i].is_shared()) set_buffer(i, std::move(spares_[i]));
    if (!spares_[i]) spares_[i] = arena_->buffer(Receiver::kBufferBytes);
  }
  packets_ = 0;
}

void UdpIntake::receive(Burst& burst) {
  packets_ = receiver_.receive(batch_);
  has_more_ = packets_ == batch_;
  for (int i = 0; i < packets_; ++i) unpack(i, burst);
}

void UdpIntake::unpack(int index, Burst& burst) {
  const bool lends = receiver_.size(index) * kLeastShareLent >= Receiver::kBufferBytes && spares_[index];
  const WallNanos arrived = receiver_.arrival(index);
  const auto add = [&](Bytes datagram) { burst.add(datagram, arrived, lends ? &buffers_[index] : nullptr); };
  receiver_.unpack(index,
                   [&](Bytes packet) { opens_bundles_ ? for_each_datagram(packet, add) : add(packet); });
}

}  // namespace ranpool::live
