#include "protocol/context.h"

#include "base/random.h"
#include "protocol/messages.h"

namespace ranpool::protocol {
namespace {

// Covers what two nodes must agree on to understand each other and to share the link safely.
std::uint32_t fingerprint_of(const Settings& s) {
  std::uint64_t sum = kVersion;
  const auto add = [&sum](auto... values) { ((sum = mix(sum, static_cast<std::uint64_t>(values))), ...); };
  add(s.sites, s.carriers_per_site, s.prbs, s.users_per_carrier, s.deadline, s.plan_lead_slots,
      s.downlink_lead_slots, s.servers, s.uppers, s.link_gbps * 1e6, s.fibre_delay, s.mtu, s.silence,
      s.phy.kind, s.sample_copy, s.soft_state);
  return static_cast<std::uint32_t>(sum);
}

}  // namespace

Context::Context(const Settings& node_settings, NodeId node, node::Host& node_host, std::size_t arena_bytes,
                 std::size_t prefault_bytes)
    : settings(node_settings),
      timing(settings),
      self(node),
      life(node_host.life()),
      fingerprint(fingerprint_of(settings)),
      host(node_host),
      counters(host.counters()),
      arena(arena_bytes, host.prefault() ? prefault_bytes : 0) {}

bool Context::accepts(const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  const NodeId from = envelope.from;
  const bool known = is_server(from) || (from.kind() == NodeKind::kSite && from.index() < settings.sites) ||
                     (from.kind() == NodeKind::kUpper && from.index() < settings.uppers);
  if (known && from != self && envelope.fingerprint == fingerprint && is_plausible(slot_at(envelope.sent))) {
    return true;
  }
  count(node::Counter::mismatched_datagrams);
  return false;
}

}  // namespace ranpool::protocol
