#include "live/udp_intake.h"

namespace ranpool::live {
namespace {
// A packet that fills less of its buffer than this is cheaper to copy from than to pin the buffer for.
constexpr std::size_t kLeastShareLent = 32;
}  // namespace

UdpIntake::UdpIntake(const Socket& socket, Arena& arena, std::size_t buffer_bytes, bool prefault, int batch)
    : arena_(&arena),
      buffer_bytes_(buffer_bytes),
      batch_(batch),
      overflow_(batch * Receiver::kBufferBytes, prefault),
      receiver_(socket) {
  socket.accept_trains();
  for (int i = 0; i < batch; ++i) {
    set_buffer(i, arena.buffer(buffer_bytes_));
    spares_[i] = arena.buffer(buffer_bytes_);
    receiver_.set_overflow(i, overflow(i).subspan(buffer_bytes_));
  }
}

void UdpIntake::set_buffer(int index, Buffer buffer) {
  receiver_.set_buffer(index, buffer.data(), buffer_bytes_);
  buffers_[index] = std::move(buffer);
}

MutableBytes UdpIntake::overflow(int index) const {
  return overflow_.bytes().subspan(index * Receiver::kBufferBytes, Receiver::kBufferBytes);
}

void UdpIntake::restock() {
  for (int i = 0; i < packets_; ++i) {
    if (buffers_[i].is_shared()) set_buffer(i, std::move(spares_[i]));
    if (!spares_[i]) spares_[i] = arena_->buffer(buffer_bytes_);
  }
  packets_ = 0;
}

void UdpIntake::receive(Burst& burst) {
  packets_ = receiver_.receive(batch_);
  has_more_ = packets_ == batch_;
  for (int i = 0; i < packets_; ++i) unpack(i, burst);
}

void UdpIntake::unpack(int index, Burst& burst) {
  Bytes packet = receiver_.packet(index);
  const Buffer* memory = nullptr;
  if (receiver_.size(index) > packet.size()) {
    copy_bytes(packet, overflow(index).data());
    packet = overflow(index).first(receiver_.size(index));
  } else if (packet.size() * kLeastShareLent >= buffer_bytes_ && spares_[index]) {
    memory = &buffers_[index];
  }
  const WallNanos arrived = receiver_.arrival(index);
  const std::size_t segment = receiver_.segment_bytes(index);
  for (; packet.size() > segment; packet = packet.subspan(segment))
    burst.add(packet.first(segment), arrived, memory);
  burst.add(packet, arrived, memory);
}

}  // namespace ranpool::live
