#include "rig/launch/attachment.h"

#include <fmt/core.h>

#include "base/error.h"
#include "live/dpdk/dpdk.h"
#include "live/idler.h"
#include "live/udp_port.h"
#include "rig/launch/preflight.h"
#include "rig/wire/wire_port.h"

namespace ranpool::rig {
namespace {

// A site's packets would travel in pieces, and take more of the link than admission charges for them.
void check_fronthaul_mtu(NodeId self, const Scenario& scenario, const live::AddressBook& book) {
  if (self.kind() != NodeKind::kSite) return;
  const live::Address next =
      book.switch_uplink.empty() ? book.nodes.begin()->second : book.switch_uplink.front();
  if (const auto mtu = live::mtu_towards(next); !next.is_loopback() && mtu && *mtu < scenario.settings.mtu) {
    throw InputError(fmt::format(
        "fronthaul.mtu is {}, but the route to {} takes {}: configure with --set fronthaul.mtu={}",
        scenario.settings.mtu, next.text(), *mtu, *mtu));
  }
}

}  // namespace

Wire::Shape wire_shape(const Scenario& scenario, const live::AddressBook& book) {
  return {.mtu = static_cast<std::size_t>(scenario.settings.mtu),
          .dpdk = scenario.transport == Transport::kDpdk,
          .server_queues = queues_of(scenario.settings, NodeId::server(0)),
          .switch_threads = static_cast<int>(book.switch_uplink.size() + book.switch_downlink.size())};
}

void check_transport(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book) {
  if (scenario.transport == Transport::kUdp) {
    if (!options.dpdk.empty())
      throw InputError("--dpdk needs a folder configured with fronthaul.transport=dpdk");
    return;
  }
  if (options.supervised) return;
  live::require_dpdk();
  if (!book.switch_uplink.empty()) {
    throw InputError("nodes started by hand use DPDK on a real switch: configure them with --no-switch");
  }
  if (options.dpdk.empty()) throw InputError("fronthaul.transport is dpdk: name the device with --dpdk");
}

Attachment::Attachment(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book)
    : options_(&options),
      scenario_(&scenario),
      book_(&book),
      routes_(book, options.node, scenario.settings.mtu) {
  check_transport(options, scenario, book);
  if (!options.supervised) {
    for (const live::Address& address : listening_addresses(book, options.node)) {
      std::ranges::move(live::Socket::for_shards(address, queues_of(scenario.settings, options.node)),
                        std::back_inserter(sockets_));
    }
    if (scenario.transport == Transport::kUdp) check_fronthaul_mtu(options.node, scenario, book);
    return;
  }
  const std::size_t count =
      listening_addresses(book, options.node).size() * queues_of(scenario.settings, options.node);
  for (std::size_t i = 0; i < count; ++i) sockets_.emplace_back(live::Descriptor(options.handed.socket(i)));
  const live::Descriptor wire_file(options.handed.wire);
  const NodeKind kind = options.node.kind();
  if (scenario.transport == Transport::kUdp && kind != NodeKind::kSite && kind != NodeKind::kSwitch) return;
  wire_.emplace(book, wire_shape(scenario, book), wire_file);
  if (options.polls && kind != NodeKind::kServer) wire_->prefault();
}

live::WallNanos Attachment::nap() const {
  return live::Timebase(0, book_->time_scale).wall_span(live::Idler::kNap);
}

std::vector<live::Port*> Attachment::open_ports(node::Counters& counters) {
  if (wire_ && options_->node.kind() != NodeKind::kServer) {
    ports_.push_back(std::make_unique<WirePort>(*wire_, options_->node, counters, nap(), options_->polls));
  } else {
    scenario_->transport == Transport::kDpdk ? open_dpdk(counters) : open_udp(counters);
  }
  std::vector<live::Port*> ports(ports_.size());
  std::ranges::transform(ports_, ports.begin(), &std::unique_ptr<live::Port>::get);
  return ports;
}

void Attachment::open_udp(node::Counters& counters) {
  const bool joins = book_->multicast && options_->node.kind() == NodeKind::kServer;
  group_sockets_.reserve(sockets_.size());
  for (std::size_t shard = 0; shard < sockets_.size(); ++shard) {
    if (joins) {
      group_sockets_.push_back(live::Socket::for_groups(
          routes_.groups_with(options_->node, static_cast<int>(shard)), sockets_[0].address()));
    }
    ports_.push_back(std::make_unique<live::UdpPort>(sockets_[shard], routes_, counters, options_->polls,
                                                     joins ? &group_sockets_.back() : nullptr));
  }
}

void Attachment::open_dpdk(node::Counters& counters) {
  using Copies = live::EthernetPort::Options::Copies;
  const bool is_server = options_->node.kind() == NodeKind::kServer;
  live::DpdkOptions dpdk{.arguments = options_->dpdk,
                         .ethernet = {.mtu = static_cast<std::size_t>(scenario_->settings.mtu)},
                         .queues = static_cast<int>(sockets_.size()),
                         .threads = is_server ? scenario_->settings.cores_per_server : 1,
                         .prefault = options_->polls,
                         .nap = nap()};
  if (wire_) {
    dpdk.arguments =
        memif_.emplace(*wire_, options_->node, options_->folder).arguments(live::dpdk_megabytes(dpdk));
  } else {
    dpdk.ethernet.copies = book_->multicast ? Copies::kToGroups : Copies::kNone;
    dpdk.nodes = hosted_nodes(*book_, options_->node);
  }
  ports_ = live::open_dpdk_ports(dpdk, counters);
  if (memif_) memif_->wait_for_peer(ports_, options_->polls);
}

void Attachment::discard() const {
  for (const auto& port : ports_) port->discard();
}

}  // namespace ranpool::rig
