#include "protocol/outbox.h"

namespace ranpool::protocol {
namespace {

bool is_fronthaul(const Context& context, NodeId to) {
  return context.self.kind() == NodeKind::kSite || to.kind() == NodeKind::kSite;
}

std::size_t limit_for(const Context& context, NodeId to) {
  return is_fronthaul(context, to) ? fronthaul_limit(context.settings)
                                   : node::kMaxBatchBytes - node::kTagBytes;
}

}  // namespace

Outbox::Outbox(Context& context, NodeId to)
    : Outbox(context, to, limit_for(context, to), Memory(new std::uint8_t[limit_for(context, to)])) {}

Outbox::Outbox(Context& context, NodeId to, std::size_t limit, Memory memory)
    : Composer({memory.get(), limit}),
      context_(context),
      to_(to),
      shard_(context.shard),
      limit_(limit),
      memory_(std::move(memory)) {}

void Outbox::readdress(NodeId to, NodeId also_to) {
  flush();
  to_ = to;
  also_to_ = also_to;
}

MutableBytes Outbox::take(MutableBytes datagram) {
  node::Envelope envelope = context_.envelope(to_, also_to_);
  envelope.shard = shard_;
  node::write_envelope(envelope, datagram);
  context_.host.send(datagram);
  return {memory_.get(), limit_};
}

MutableBytes Outbox::long_datagram(std::size_t bytes) {
  if (is_fronthaul(context_, to_) || bytes + node::kTagBytes > node::kMaxDatagramBytes)
    return Composer::long_datagram(bytes);
  if (!long_memory_) long_memory_ = Memory(new std::uint8_t[node::kMaxDatagramBytes]);
  return {long_memory_.get(), bytes};
}

}  // namespace ranpool::protocol
