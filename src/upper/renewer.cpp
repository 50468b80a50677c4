#include "upper/renewer.h"

#include "protocol/warrant_messages.h"

namespace ranpool::upper {
namespace {

using protocol::Renewal;

constexpr Slot kShortestGap = 2;
constexpr Slot kPeriod = slot_at(Renewal::kPeriod);
// A server greets this node three times in that span.
constexpr Nanos kSilence = millis(160);
constexpr Nanos kBetweenReads = Renewal::kOldest / 2;

}  // namespace

void Renewer::on_heard(const node::Datagram& from_server) {
  Server& its = servers_[from_server.envelope.from.index()];
  const Nanos arrived = context_.steady(from_server.arrived);
  const BootTag boot = Boots::tag_of(from_server.envelope);
  // It has no lease yet, or may have lost it.
  if (std::exchange(its.boot, boot) != boot || arrived > its.heard + kSilence) its.hurry();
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
    read_terms_.clear();
    for (const auto& [site, seat] : seats_)
      read_terms_[site] = turns.stored(site).value_or(node::Turn{}).holder.term;
  }
  if (awaited_read_ != 0 || now < asked_ + kBetweenReads) return;
  asked_ = now;
  awaited_read_ = turns.ask_to_read();
}

void Renewer::list_sites(Nanos now) {
  sites_.clear();
  const bool has_most = hears_most(now);
  if (!has_most && !seats_.empty()) read_store(now);
  for (const auto& [site, seat] : seats_) {
    if (seat.serving() == nullptr) continue;
    // A node whose turn another ledger has taken stops by itself, but one that has lost a site runs on.
    const auto is_in_store = [&, index = site, term = seat.tenure().term] {
      return now < read_ + Renewal::kOldest && read_terms_.contains(index) && read_terms_.at(index) <= term;
    };
    if (has_most || is_in_store()) sites_.push_back(static_cast<std::uint16_t>(site));
  }
}

void Renewer::tick() {
  const Nanos now = context_.steady(context_.now);
  started_ = std::min(started_, now);
  sites_.swap(last_sites_);
  list_sites(now);
  // Leases end by the clock, and a loaded node skips ticks.
  const Slot slot = slot_at(now - started_);
  const bool has_new_sites = !std::ranges::includes(last_sites_, sites_);
  for (int server = 0; server < std::ssize(servers_); ++server) {
    Server& its = servers_[server];
    if (has_new_sites) its.hurry();
    // A spare may have no address.
    if (slot < its.due || its.boot == 0 || (boots_.is_idle(server) && now > its.heard + kSilence)) continue;
    its.gap = std::clamp(2 * its.gap, kShortestGap, kPeriod);
    // In a pool at rest the servers take turns, so that no slot's downlink waits for all of them.
    its.due = slot + (its.gap < kPeriod ? its.gap : kPeriod - (slot + server) % kPeriod);
    for (const std::uint16_t site : sites_) links_.to(NodeId::server(server), site).add(Renewal{site});
  }
}

}  // namespace ranpool::upper
