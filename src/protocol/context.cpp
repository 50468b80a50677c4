#include "protocol/context.h"

#include "protocol/fingerprint.h"
#include "protocol/messages.h"

namespace ranpool::protocol {
namespace {

bool has_node(const Settings& settings, NodeId node) {
  return (node.kind() == NodeKind::kServer && node.index() < settings.servers) ||
         (node.kind() == NodeKind::kSite && node.index() < settings.sites) ||
         (node.kind() == NodeKind::kUpper && node.index() < settings.uppers);
}

}  // namespace

Context::Context(const Settings& node_settings, NodeId node, node::Host& node_host, std::size_t arena_bytes,
                 std::size_t prefault_bytes, int server_shard)
    : own_settings(node_settings.may_grow ? std::make_unique<Settings>(node_settings) : nullptr),
      settings(own_settings ? *own_settings : node_settings),
      job_settings(&node_settings),
      timing(settings),
      self(node),
      shard(static_cast<std::uint8_t>(node.kind() == NodeKind::kSite ? settings.shard_of_site(node.index())
                                                                     : server_shard)),
      checks_invariants(node_host.checks_invariants()),
      boot(node_host.boot()),
      fingerprint(fingerprint_of(settings)),
      host(node_host),
      counters(host.counters()),
      arena(arena_bytes, host.prefault() ? prefault_bytes : 0),
      incarnations(settings, self) {}

void Context::adopt(const Settings& later) {
  *own_settings = later;
  incarnations.grow(settings, self);
}

Slice Context::keep(const node::Datagram& datagram, Bytes part) {
  if (datagram.memory != nullptr) return {part, *datagram.memory};
  Buffer copy = arena.copy_of(part);
  if (!copy) return {};
  const Bytes bytes = copy.bytes();
  return {bytes, std::move(copy)};
}

bool Context::is_of_this_pool(const node::Envelope& envelope) const {
  const NodeId from = envelope.from;
  return has_node(settings, from) && from != self && envelope.fingerprint == fingerprint &&
         is_plausible(slot_at(envelope.sent));
}

bool Context::accepts(const node::Datagram& datagram) {
  if (is_of_this_pool(datagram.envelope)) {
    return key_scope.covers(*this, datagram) && incarnations.is_current(*this, datagram) &&
           !key_scope.exchange(*this, datagram);
  }
  // It is of a later version of the configuration.
  if (may_be_behind() && datagram.envelope.fingerprint == fingerprint &&
      !has_node(settings, datagram.envelope.from))
    return false;
  const NodeId from = datagram.envelope.from;
  // Its node has since started with this pool's settings, and it may be a recording.
  if (incarnations.knows(from) && datagram.envelope.life < incarnations.life_of(from)) {
    count(node::Counter::replayed_datagrams);
  } else {
    counters.add_mismatch({from, datagram.envelope.fingerprint});
  }
  return false;
}

}  // namespace ranpool::protocol
