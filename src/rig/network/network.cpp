#include "rig/network/network.h"

#include <algorithm>
#include <cmath>

#include "live/pieces.h"

namespace ranpool::rig {
namespace {

constexpr std::size_t kPortBufferBytes = std::size_t{16} << 20;
// Overlapping impair events could otherwise double a datagram without end.
constexpr std::size_t kMaxCopies = 8;

bool hits(const Event& event, bool fronthaul) {
  return event.links == Event::Links::kAll || (event.links == Event::Links::kFronthaul) == fronthaul;
}

bool has(const std::vector<NodeId>& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

bool separates(const Event& event, NodeId inside, NodeId outside) {
  return has(event.nodes, inside) &&
         (event.from.empty() ? !has(event.nodes, outside) : has(event.from, outside));
}

/// The simulator routes a long datagram whole, where the switch would route its pieces and their parity.
class LongDatagram {
 public:
  LongDatagram(std::size_t bytes, int mtu) : bytes_(bytes), packet_(mtu - node::kIpUdpBytes) {}

  explicit operator bool() const { return bytes_ > std::max(node::kMaxBatchBytes, packet_); }
  std::size_t link_bytes() const {
    return bytes_ + stripes() * step() +
           (pieces() + stripes()) * (live::kPieceHeaderBytes + node::kLinkOverheadBytes);
  }
  /// The chance that some stripe loses two packets.
  double loss(double of_packet) const {
    const auto others = static_cast<double>(pieces()) / static_cast<double>(stripes());
    return 1 - std::pow(std::pow(1 - of_packet, others) * (1 + others * of_packet), stripes());
  }

 private:
  std::size_t step() const { return packet_ - live::kPieceHeaderBytes; }
  std::size_t pieces() const { return live::count_pieces(bytes_, step()); }
  std::size_t stripes() const { return live::count_stripes(bytes_, step()); }

  std::size_t bytes_;
  std::size_t packet_;
};

}  // namespace

bool cuts(const Event& partition, NodeId from, NodeId to) {
  return separates(partition, from, to) || (!partition.one_way && separates(partition, to, from));
}

bool impairs(const Event& event, NodeId node) { return event.nodes.empty() || has(event.nodes, node); }

void apply_damage(std::uint64_t damage, MutableBytes datagram) {
  if (damage == 0 || datagram.empty()) return;
  Random random(damage);
  const std::size_t at = random() % datagram.size();
  datagram[at] ^= static_cast<std::uint8_t>(1 + random() % 255);
}

void NetworkStats::merge(const NetworkStats& other) {
  uplink_bytes += other.uplink_bytes;
  downlink_bytes += other.downlink_bytes;
  peak_queue_bytes = std::max(peak_queue_bytes, other.peak_queue_bytes);
  dropped += other.dropped;
  port_dropped += other.port_dropped;
  unroutable += other.unroutable;
  lost += other.lost;
}

Links::Links(const protocol::Settings& settings)
    : ports_{std::vector<Port>(settings.servers), std::vector<Port>(settings.sites),
             std::vector<Port>(settings.uppers)} {}

Router::Router(const Scenario& scenario, Links& links, std::uint64_t seed)
    : scenario_(&scenario), links_(&links), random_(seed) {
  for (const Event& event : scenario.events) {
    if (event.action == Event::Action::kPartition) partitions_.push_back(&event);
    if (event.action == Event::Action::kImpair) impairments_.push_back(&event);
    if (event.action == Event::Action::kReplay) replays_.push_back(&event);
  }
  deliveries_.reserve(2 * (kMaxCopies + replays_.size()));
}

// A link that is known only by when it is free cannot be booked for the future without blocking datagrams
// that would have come sooner. So each link is charged at `now`, and the datagram is through when the
// slowest has carried it. Only a site's downlink is charged later, as the shared link feeds it in order.
std::span<const Delivery> Router::route(const node::Envelope& envelope, std::size_t bytes, Nanos now) {
  deliveries_.clear();
  harmed_ = false;
  const bool fronthaul = crosses_fronthaul(envelope.from, envelope.to);
  Links::Port* source = port_of(envelope.from);
  if (source == nullptr || port_of(envelope.to) == nullptr ||
      (envelope.also_to && port_of(envelope.also_to) == nullptr) ||
      (fronthaul && bytes + node::kIpUdpBytes > static_cast<std::size_t>(scenario_->settings.mtu))) {
    ++stats_.unroutable;
    return {};
  }
  const LongDatagram cut(bytes, scenario_->settings.mtu);
  const std::size_t on_link = cut ? cut.link_bytes() : bytes + node::kLinkOverheadBytes;

  // Where nothing copies it on the way, a site sends it to each of its servers.
  const bool is_sent_to_each = envelope.from.kind() == NodeKind::kSite && envelope.is_for_two_servers();
  const std::size_t sent = is_sent_to_each ? on_link * scenario_->settings.uplink_copies : on_link;

  std::optional<Nanos> through = cross_port(source->from_node, envelope.from, sent, now);
  if (!through) return {};
  Nanos shared = now;
  if (fronthaul) {
    const auto leaves = cross_shared(envelope.from.kind() == NodeKind::kSite, sent, now);
    if (!leaves) return {};
    shared = *leaves;
  }
  for (const NodeId to : {envelope.to, envelope.also_to}) {
    if (!to) continue;
    const NodeId far_end = to.kind() == NodeKind::kSite ? to : envelope.from;
    const Nanos delay =
        far_end.kind() == NodeKind::kSite ? scenario_->settings.fibre_of(far_end.index()) : kOfficeDelay;
    const auto last =
        cross_port(port_of(to)->to_node, to, on_link, to.kind() == NodeKind::kSite ? shared : now);
    if (last) deliver(envelope.from, to, bytes, now, std::max({*through, shared, *last}) + delay);
  }
  return deliveries_;
}

Links::Port* Router::port_of(NodeId node) {
  if (node.kind() == NodeKind::kSwitch) return nullptr;
  auto& ports = links_->ports_[static_cast<std::size_t>(node.kind())];
  return static_cast<std::size_t>(node.index()) < ports.size() ? &ports[node.index()] : nullptr;
}

Link::Rate Router::rate_of(double gbps, bool fronthaul, NodeId node, Nanos now) const {
  Link::Rate rate{gbps};
  for (const Event* event : impairments_) {
    if (!event->gbps || !event->active_at(now) || !hits(*event, fronthaul) || *event->gbps >= rate.gbps)
      continue;
    // With no nodes, it slows the shared link, and not each site's own.
    if (event->nodes.empty() ? fronthaul && node : !has(event->nodes, node)) continue;
    rate.gbps = *event->gbps;
    rate.until = event->end;
  }
  return rate;
}

std::optional<Nanos> Router::cross_port(Link& link, NodeId node, std::size_t bytes, Nanos now) {
  const Link::Rate rate = node.kind() == NodeKind::kSite
                              ? rate_of(scenario_->settings.site_gbps, true, node, now)
                              : rate_of(scenario_->settings.port_gbps, false, node, now);
  if (const auto passage = link.carry(bytes, now, rate, kPortBufferBytes)) return passage->leaves;
  ++stats_.port_dropped;
  return std::nullopt;
}

std::optional<Nanos> Router::cross_shared(bool uplink, std::size_t bytes, Nanos now) {
  const Link::Rate rate = rate_of(scenario_->settings.link_gbps, true, {}, now);
  Link& link = uplink ? links_->uplink_ : links_->downlink_;
  const auto passage = link.carry(bytes, now, rate, scenario_->settings.switch_buffer_bytes);
  if (!passage) {
    ++stats_.dropped;
    return std::nullopt;
  }
  (uplink ? stats_.uplink_bytes : stats_.downlink_bytes) += bytes;
  stats_.peak_queue_bytes = std::max<std::uint64_t>(stats_.peak_queue_bytes, passage->queued);
  return passage->leaves;
}

void Router::deliver(NodeId from, NodeId to, std::size_t bytes, Nanos now, Nanos at) {
  if (is_cut(from, to, now)) {
    ++stats_.lost;
    return;
  }
  const bool fronthaul = crosses_fronthaul(from, to);
  const std::size_t first = deliveries_.size();
  deliveries_.push_back({to, at});
  for (const Event* event : impairments_) {
    if (event->active_at(now) && hits(*event, fronthaul) && (impairs(*event, from) || impairs(*event, to)))
      impair(*event, bytes, first);
  }
  if (!fronthaul) return;
  for (const Event* event : replays_) {
    const Nanos again = at + event->age;
    if (event->active_at(again) && !is_cut(from, to, again)) deliveries_.push_back({to, again, 0, true});
  }
}

bool Router::is_cut(NodeId from, NodeId to, Nanos time) const {
  return std::any_of(partitions_.begin(), partitions_.end(),
                     [&](const Event* event) { return event->active_at(time) && cuts(*event, from, to); });
}

// Works on the copies for one receiver, which are those from `first` on.
void Router::impair(const Event& event, std::size_t bytes, std::size_t first) {
  const LongDatagram cut(bytes, scenario_->settings.mtu);
  const auto happens = [this](double chance) { return chance > 0 && random_.uniform() < chance; };
  const auto harms = [&](double chance) { return happens(chance) && (harmed_ = true); };
  const std::size_t copies = deliveries_.size() - first;
  if (copies > 0 && copies < kMaxCopies && happens(event.duplicate))
    deliveries_.push_back(deliveries_.back());
  for (std::size_t i = deliveries_.size(); i-- > first;) {
    Delivery& copy = deliveries_[i];
    if (harms(cut ? cut.loss(event.loss) : event.loss)) {
      ++stats_.lost;
      copy = deliveries_.back();
      deliveries_.pop_back();
      continue;
    }
    if (harms(event.corrupt)) copy.damage = random_() | 1;
    if (harms(event.misroute)) {
      const std::size_t nodes = links_->ports_[static_cast<std::size_t>(copy.to.kind())].size();
      const std::size_t step = nodes > 1 ? 1 + random_() % (nodes - 1) : 0;
      copy.to = NodeId(copy.to.kind(), static_cast<int>((copy.to.index() + step) % nodes));
    }
    copy.at += static_cast<Nanos>(random_.uniform() * static_cast<double>(event.jitter));
  }
}

}  // namespace ranpool::rig
