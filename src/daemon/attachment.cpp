#include "daemon/attachment.h"

#include <fmt/core.h>

#include "base/error.h"
#include "daemon/folder.h"
#include "daemon/preflight.h"
#include "live/idler.h"
#include "live/udp_port.h"

namespace ranpool::daemon {
namespace {

// A site's packets would travel in pieces, and take more of the link than admission charges for them.
void check_fronthaul_mtu(NodeId self, const config::Deployment& deployment, const live::AddressBook& book) {
  if (self.kind() != NodeKind::kSite) return;
  const live::Address next =
      book.switch_uplink.empty() ? book.nodes.begin()->second : book.switch_uplink.front();
  if (const auto mtu = live::mtu_towards(next);
      !next.is_loopback() && mtu && *mtu < deployment.settings.mtu) {
    throw InputError(fmt::format(
        "fronthaul.mtu is {}, but the route to {} takes {}: configure with --set fronthaul.mtu={}",
        deployment.settings.mtu, next.text(), *mtu, *mtu));
  }
}

}  // namespace

void check_transport(const NodeOptions& options, const config::Deployment& deployment,
                     const live::AddressBook& book) {
  if (deployment.transport == config::Transport::kUdp) {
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

Attachment::Attachment(const NodeOptions& options, const config::Deployment& deployment,
                       const live::AddressBook& book)
    : options_(&options),
      deployment_(&deployment),
      book_(&book),
      routes_(book, options.node, deployment.settings.mtu) {
  check_transport(options, deployment, book);
  if (!options.supervised) {
    for (const live::Address& address : listening_addresses(book, options.node)) {
      std::ranges::move(live::Socket::for_shards(address, queues_of(deployment.settings, options.node)),
                        std::back_inserter(sockets_));
    }
    if (deployment.transport == config::Transport::kUdp) check_fronthaul_mtu(options.node, deployment, book);
    return;
  }
  const std::size_t count =
      listening_addresses(book, options.node).size() * queues_of(deployment.settings, options.node);
  for (std::size_t i = 0; i < count; ++i) sockets_.emplace_back(live::Descriptor(options.handed.socket(i)));
}

live::WallNanos Attachment::nap() const {
  return live::Timebase(0, book_->time_scale).wall_span(live::Idler::kNap);
}

std::vector<live::Port*> Attachment::open_ports(node::Counters& counters) {
  ports_ = make_ports(counters);
  std::vector<live::Port*> ports(ports_.size());
  std::ranges::transform(ports_, ports.begin(), &std::unique_ptr<live::Port>::get);
  return ports;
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
  return live::open_dpdk_ports(dpdk, counters);
}

void Attachment::discard() const {
  for (const auto& port : ports_) port->discard();
}

}  // namespace ranpool::daemon
