#include "upper/failover/renewer.h"

#include "protocol/warrant_messages.h"

namespace ranpool::upper {
namespace {

using protocol::LeaseRenewal;

constexpr Slot kShortestGap = 2;
constexpr Slot kPeriod = slot_at(LeaseRenewal::kPeriod);
constexpr Nanos kSilence = protocol::Silence::kServerForLeases * kSlotTime;
constexpr Nanos kBetweenReads = LeaseRenewal::kOldest / 2;

}  // namespace

void Renewer::on_heard(const node::Datagram& from_server) {
  Server& its = servers_[from_server.envelope.from.index()];
  const Nanos arrived = context_.steady(from_server.arrived);
  const BootTag boot = Boots::tag_of(from_server.envelope);
  // It may have lost its lease.
  if (std::exchange(its.boot, boot) == boot && arrived > its.heard + kSilence) its.hurry();
  its.heard = std::max(its.heard, arrived);
}

bool Renewer::hears_most(Nanos now) const {
  int lead = 0;
  for (int server = 0; server < std::ssize(servers_); ++server) {
    if (!boots_.is_idle(server)) lead += now <= servers_[server].heard + kSilence ? 1 : -1;
  }
  return lead > 0;
}

void Renewer::read_store(Nanos now) {
  node::Turns& turns = context_.host.turns();
  // As of the last slot, so that a turn which that read found stale has stopped this node.
  const std::uint64_t answered = std::exchange(answered_, turns.answered());
  if (awaited_read_ != 0 && answered >= awaited_read_) {
    awaited_read_ = 0;
    read_ = asked_;
    read_tenures_.clear();
    for (const auto& [site, own] : own_sites_)
      read_tenures_[site] = turns.stored(site).value_or(node::Turn{}).tenure.number;
  }
  if (awaited_read_ != 0 || now < asked_ + kBetweenReads) return;
  asked_ = now;
  awaited_read_ = turns.ask_to_read();
}

bool Renewer::list_sites(Nanos now) {
  sites_.swap(last_sites_);
  sites_.clear();
  bool has_waited = false;
  const bool has_most = hears_most(now);
  if (!has_most && !own_sites_.empty()) read_store(now);
  for (const auto& [site, own] : own_sites_) {
    if (own.serving() == nullptr) continue;
    // A node whose turn another ledger has taken stops by itself, but one that has lost a site runs on.
    const auto is_in_store = [&, index = site, tenure_number = own.tenure().number] {
      return now < read_ + LeaseRenewal::kOldest && read_tenures_.contains(index) &&
             read_tenures_.at(index) <= tenure_number;
    };
    const bool renews = has_most || is_in_store();
    const bool is_new = own.serving()->warrantor().enclose(own.tenure(), renews);
    if (!renews) continue;
    sites_.push_back(static_cast<std::uint16_t>(site));
    has_waited |= !is_new && !std::ranges::binary_search(last_sites_, sites_.back());
  }
  return has_waited;
}

void Renewer::tick() {
  const Nanos now = context_.steady(context_.now);
  const bool is_overdue = list_sites(now);
  for (int server = 0; server < std::ssize(servers_); ++server) {
    Server& its = servers_[server];
    if (is_overdue) its.hurry();
    // A spare may have no address.
    if (boots_.now() < its.due || its.boot == 0 || (boots_.is_idle(server) && now > its.heard + kSilence))
      continue;
    its.gap = std::clamp(2 * its.gap, kShortestGap, kPeriod);
    // In a pool at rest the servers take turns, so that no slot's downlink waits for all of them.
    its.due = boots_.now() + (its.gap < kPeriod ? its.gap : kPeriod - (boots_.now() + server) % kPeriod);
    // A server that has missed a tenure would take no renewal.
    for (const auto& [site, own] : own_sites_) {
      if (own.serving() != nullptr && own.tenure().number != 0)
        links_.tell_groups(NodeId::server(server), site, own.tenure());
    }
    for (const std::uint16_t site : sites_)
      links_.tell_groups(NodeId::server(server), site, LeaseRenewal{site});
  }
}

}  // namespace ranpool::upper
