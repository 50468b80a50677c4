#include "protocol/train.h"

namespace ranpool::protocol {
namespace {

// Until its envelope is written, a datagram starts with its length.
using Length = std::uint32_t;

}  // namespace

// The link's framing is longer than what a datagram leaves unused here. The writer is always given a whole
// datagram's room, also after the last one.
std::size_t Train::spare_bytes(const Settings& settings) {
  constexpr std::size_t kLastHeaders = 512;
  return kLastHeaders + fronthaul_limit(settings) + node::kTagBytes;
}

MutableBytes Train::pop(MutableBytes& datagrams) {
  Length length = 0;
  WireReader(datagrams).get(length);
  const MutableBytes first = datagrams.first(length);
  datagrams = datagrams.subspan(length + node::kTagBytes);
  return first;
}

Train::Train(const Settings& settings, MutableBytes memory)
    : Composer(memory.first(fronthaul_limit(settings))), memory_(memory), limit_(fronthaul_limit(settings)) {}

MutableBytes Train::take(MutableBytes datagram) {
  WireWriter(datagram.data()).put(static_cast<Length>(datagram.size()));
  // Were the memory ever short, the slot would lack a datagram and go out blank.
  const std::size_t next = used_ + datagram.size() + node::kTagBytes;
  if (next + limit_ + node::kTagBytes <= memory_.size()) used_ = next;
  return memory_.subspan(used_, limit_);
}

MutableBytes Train::finish() {
  flush();
  return memory_.first(used_);
}

}  // namespace ranpool::protocol
