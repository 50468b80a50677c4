#include "live/outbox.h"

#include <cstring>

#include "base/prefetch.h"

namespace ranpool::live {
namespace {
constexpr std::size_t kMaxDatagrams = 2048;
}  // namespace

Outbox::Outbox(const Environment& environment, Port& port, node::Sealer& sealer, std::size_t capacity)
    : port_(&port), sealer_(&sealer), memory_(capacity, environment.polls()) {
  datagrams_.reserve(kMaxDatagrams);
  held_.reserve(kMaxDatagrams);
}

void Outbox::add(Bytes datagram, Nanos clock_offset) {
  const std::size_t size = datagram.size() + node::kTagBytes;
  if (datagram.size() < node::kEnvelopeBytes || size > node::kMaxDatagramBytes) return;
  if (used_ + size > memory_.bytes().size() || datagrams_.size() == kMaxDatagrams) flush();
  datagrams_.emplace_back(memory_.bytes().subspan(used_, size), clock_offset);
  std::memcpy(datagrams_.back().first.data(), datagram.data(), datagram.size());
  used_ += size;
}

void Outbox::add_in_place(MutableBytes datagram, const Buffer& memory, Nanos clock_offset) {
  if (datagrams_.size() == kMaxDatagrams || held_.size() == kMaxDatagrams) {
    flush();
    let_go();
  }
  datagrams_.emplace_back(MutableBytes(datagram.data(), datagram.size() + node::kTagBytes), clock_offset);
  held_.push_back(memory);
  // A job wrote it a while ago, maybe on another core. Sealing writes the envelope and the tag.
  prefetch_to_write(datagram.data(), node::kEnvelopeBytes);
  prefetch_to_write(datagram.data() + datagram.size(), node::kTagBytes);
}

void Outbox::flush(std::optional<Nanos> now) {
  for (const auto& [datagram, clock_offset] : datagrams_) {
    std::optional<node::Envelope> envelope = node::read_envelope(datagram);
    if (!envelope) continue;
    if (now) envelope->sent = std::max(envelope->sent, *now + clock_offset);
    node::write_envelope(*envelope, datagram);
    if (sealer_->seal(datagram)) port_->send(*envelope, datagram);
  }
  port_->flush();
  datagrams_.clear();
  used_ = 0;
}

}  // namespace ranpool::live
