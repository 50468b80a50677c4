#include "daemon/attachment.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "daemon/folder.h"
#include "daemon/preflight.h"
#include "live/idler.h"
#include "live/network_check.h"
#include "live/udp_port.h"
#include "protocol/fingerprint.h"

namespace ranpool::daemon {
namespace {

/// Of a process that has been replaced. The counters are its first node's, and say nothing of any others.
bool needs_answers(const node::Counters& counters, bool is_alone) {
  using node::Counter;
  if (counters.get(Counter::held_blocks) > 0 || counters.get(Counter::spool_bytes) > 0) return true;
  // A site with no state file runs on until it has handed over, and must not keep its replacement off the air
  // for as long.
  const bool rests =
      counters.get(Counter::state_unsaved) > 0 && live::monotonic_now() / live::kWallSecond % 60 >= 5;
  return !rests && (counters.get(Counter::kept_bytes) > 0 || !is_alone);
}

}  // namespace

void check_transport(const NodeOptions& options, const config::Deployment& deployment,
                     const live::AddressBook& book) {
  if (deployment.transport == config::Transport::kUdp) {
    if (!options.dpdk.empty())
      throw InputError("--dpdk needs a folder configured with fronthaul.transport=dpdk");
    live::check_multicast(book, queues_of(deployment.settings, NodeId::server(0)));
    live::check_routes(book, options.node, deployment.settings.mtu, deployment.vlan);
    return;
  }
  if (options.supervised) return;
  live::require_dpdk();
  if (!book.switch_uplink.empty()) {
    throw InputError("nodes started by hand use DPDK on a real switch: configure them with --no-switch");
  }
  if (options.dpdk.empty()) throw InputError("fronthaul.transport is dpdk: name the device with --dpdk");
}

Attachment::Attachment(const NodeOptions& options, const config::Deployment& deployment,
                       const live::AddressBook& book)
    : options_(&options),
      deployment_(&deployment),
      book_(&book),
      routes_(book, options.node, deployment.settings.mtu,
              deployment.transport == config::Transport::kUdp ? deployment.priority : 0) {
  check_transport(options, deployment, book);
  if (!options.supervised) {
    routes_.make_room(NodeKind::kServer, protocol::Settings::kMaxServers);
    routes_.make_room(NodeKind::kUpper, protocol::Settings::kMaxUppers);
    if (options.node.kind() != NodeKind::kSite)
      routes_.make_room(NodeKind::kSite, protocol::Settings::kMaxSites);
    for (const live::Address& address : listening_addresses(book, options.node)) {
      std::ranges::move(live::Socket::for_shards(address, queues_of(deployment.settings, options.node)),
                        std::back_inserter(sockets_));
    }
    return;
  }
  const std::size_t count =
      listening_addresses(book, options.node).size() * queues_of(deployment.settings, options.node);
  for (std::size_t i = 0; i < count; ++i) sockets_.emplace_back(live::Descriptor(options.handed.socket(i)));
}

live::WallNanos Attachment::nap() const {
  return live::Timebase(0, book_->time_scale).wall_span(live::Idler::kNap);
}

std::vector<live::Port*> Attachment::open_ports(node::Counters& counters, const node::HeldKeys& keys) {
  ports_ = make_ports(counters);
  std::vector<live::Port*> ports(ports_.size());
  std::ranges::transform(ports_, ports.begin(), &std::unique_ptr<live::Port>::get);
  if (options_->supervised) return ports;
  const live::Address own = sockets_.front().address();
  // Under DPDK the address serves only for metrics, and the card is DPDK's.
  if (const auto interface = live::Interface::with(own); interface && !card_ && !own.is_loopback())
    card_ = std::make_unique<live::Interface>(*interface);
  live::PathProbe::Options probing = probe_options();
  probing.hosted = hosted_nodes(*book_, options_->node);
  probing.socket = &sockets_.front();
  if (options_->node.kind() != NodeKind::kSwitch) {
    probing.detours.emplace(
        routes_, own,
        [&counters, is_named = book_->names.contains(options_->node), is_alone = probing.hosted.size() == 1,
         before = counters.get(node::Counter::replaced)] {
          return is_named && counters.get(node::Counter::replaced) > before &&
                 needs_answers(counters, is_alone);
        });
  }
  // On a server that is the heartbeats' queue, which no site waits for.
  probe_ = std::make_unique<live::PathProbe>(*ports.back(), std::move(probing), keys, counters);
  ports.back() = probe_.get();
  return ports;
}

live::PathProbe::Options Attachment::probe_options() const {
  const protocol::Settings& settings = deployment_->settings;
  const NodeId self = hosted_nodes(*book_, options_->node).front();
  std::set<live::Address> on_this_side;
  for (const auto& [node, address] : book_->nodes) {
    if ((node.kind() == NodeKind::kSite) == (self.kind() == NodeKind::kSite)) on_this_side.insert(address);
  }
  // All of them together take a thousandth of the shared link at most. A round has the MTU twice.
  const double air_nanos =
      1000.0 * 2 * 8 * settings.mtu * static_cast<double>(on_this_side.size()) / settings.link_gbps;
  std::vector<NodeId> peers = live::peers_of(*book_, self);
  // Two DUs have no key in common.
  std::erase_if(peers, [&](NodeId peer) {
    return !settings.has_master(self) && !settings.has_master(peer) && peer.index() != self.index();
  });
  return {.self = self,
          .peers = std::move(peers),
          .server_queue = static_cast<std::uint8_t>(queues_of(settings, NodeId::server(0)) - 1),
          .full_bytes = settings.mtu - node::kIpUdpBytes,
          .multicast = book_->multicast.has_value(),
          .interval =
              std::max(live::kWallSecond / 10, static_cast<live::WallNanos>(air_nanos * book_->time_scale)),
          .settings = protocol::values_to_compare(settings),
          .room = protocol::Settings::kMaxSites};
}

ops::NetworkWatch::Subject Attachment::to_watch() {
  ops::NetworkWatch::Subject subject{.first = options_->node,
                                     .group_sockets = group_sockets_,
                                     .card = card_.get(),
                                     .probe = probe_.get(),
                                     .settings = &deployment_->settings,
                                     .vlan = deployment_->vlan,
                                     .is_dpdk = deployment_->transport == config::Transport::kDpdk};
  for (const auto* sockets : {&sockets_, &group_sockets_}) {
    for (const live::Socket& socket : *sockets) subject.sockets.push_back(&socket);
  }
  return subject;
}

Attachment::Ports Attachment::open_udp(node::Counters& counters) {
  Ports ports;
  const bool joins = book_->multicast && options_->node.kind() == NodeKind::kServer;
  group_sockets_.reserve(sockets_.size());
  for (std::size_t shard = 0; shard < sockets_.size(); ++shard) {
    if (joins) {
      group_sockets_.push_back(live::Socket::for_groups(
          routes_.groups_with(options_->node, static_cast<int>(shard)), sockets_[0].address()));
    }
    ports.push_back(std::make_unique<live::UdpPort>(sockets_[shard], routes_, counters, options_->polls,
                                                    joins ? &group_sockets_.back() : nullptr));
  }
  return ports;
}

live::DpdkOptions Attachment::dpdk_options() const {
  const bool is_server = options_->node.kind() == NodeKind::kServer;
  return {.arguments = options_->dpdk,
          .ethernet = {.mtu = static_cast<std::size_t>(deployment_->settings.mtu)},
          .queues = static_cast<int>(sockets_.size()),
          .threads = is_server ? deployment_->settings.cores_per_server : 1,
          .prefault = options_->polls,
          .nap = nap()};
}

Attachment::Ports Attachment::make_ports(node::Counters& counters) {
  if (deployment_->transport == config::Transport::kUdp) return open_udp(counters);
  using Copies = live::EthernetPort::Options::Copies;
  live::DpdkOptions dpdk = dpdk_options();
  dpdk.ethernet.copies = book_->multicast ? Copies::kToGroups : Copies::kNone;
  dpdk.nodes = hosted_nodes(*book_, options_->node);
  dpdk.ethernet.vlan = deployment_->vlan;
  dpdk.ethernet.priority = deployment_->priority;
  dpdk.servers = deployment_->settings.servers;
  return live::open_dpdk_ports(dpdk, counters, &card_);
}

bool Attachment::hears_pool(node::Sealer& sealer) const {
  return std::ranges::any_of(ports_, [&](const auto& port) {
    return std::ranges::any_of(port->receive(), [&](const live::Received& received) {
      const std::optional<node::Envelope> envelope = sealer.open(received.datagram);
      // Path probes have no fingerprint, and come from nodes that wait too.
      return envelope && envelope->fingerprint != 0;
    });
  });
}

void Attachment::discard() const {
  for (const auto& port : ports_) port->discard();
}

}  // namespace ranpool::daemon
