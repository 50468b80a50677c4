#include "protocol/clock_check.h"

#include <algorithm>

namespace ranpool::protocol {
namespace {

using node::Counter;

// There are many sites, and nothing waits for what they find.
constexpr Nanos kSitePeriod = millis(500);
// Bounds further apart than the fibre and this explain say too little to act on or to report.
constexpr Nanos kMostQueueing = micros(400);
constexpr std::size_t kServersAsked = 6;

std::vector<NodeId> peers_of(const Settings& settings, NodeId self) {
  if (self.kind() == NodeKind::kSite) {
    std::vector<NodeId> servers = PoolMap(settings).ranking(self.index());
    servers.resize(std::min(servers.size(), kServersAsked));
    return servers;
  }
  std::vector<NodeId> sites;
  for (int site = 0; site < settings.sites; ++site) {
    // A server's first shard asks, and a site answers to its own.
    if (self.kind() == NodeKind::kUpper ? settings.upper_of_site(site) == self.index()
                                        : settings.shard_of_site(site) == 0)
      sites.push_back(NodeId::site(site));
  }
  // So that servers do not all ask the same few.
  if (!sites.empty())
    std::rotate(sites.begin(), sites.begin() + self.index() % std::ssize(sites), sites.end());
  return sites;
}

}  // namespace

ClockCheck::ClockCheck(Context& context)
    : context_(context),
      corrects_(context.self.kind() != NodeKind::kSite),
      peers_(peers_of(context.settings, context.self)),
      outbox_(context, NodeId::site(0)),
      period_ticks_(slot_at(corrects_ ? kPeriod : kSitePeriod)),
      wait_ticks_(slot_at(2 * context.settings.fibre_delay + kMostQueueing) + 2),
      // Nodes that start together spread their rounds.
      ticks_(static_cast<Slot>(phase_of(context.self.index() + 1) * static_cast<double>(period_ticks_))) {
  // Far apart, since neighbours may share a source of time.
  const std::size_t count = std::min(kWitnesses, peers_.size());
  for (std::size_t index = 0; index < count; ++index)
    witnesses_.push_back({peers_[index * peers_.size() / count]});
}

template <typename Entry>
void ClockCheck::send(NodeId to, const Entry& entry) {
  outbox_.readdress(to);
  outbox_.add(entry);
  outbox_.flush();
}

void ClockCheck::tick() {
  if (++ticks_ == period_ticks_) {
    ticks_ = 0;
    ask();
  } else if (ticks_ == wait_ticks_ && asked_ != kNever) {
    judge();
  }
}

void ClockCheck::ask() {
  for (Witness& witness : witnesses_) {
    NodeId id = witness.id;
    // One that was silent gives its place to the next.
    if (asked_ != kNever && witness.most == kNever) {
      const NodeId next = peers_[next_peer_++ % peers_.size()];
      if (std::ranges::count(witnesses_, next, &Witness::id) == 0) id = next;
    }
    witness = {id};
    send(id, Ping{context_.now});
  }
  asked_ = witnesses_.empty() ? kNever : context_.now;
}

bool ClockCheck::on_datagram(const node::Datagram& datagram) {
  const NodeId from = datagram.envelope.from;
  if ((from.kind() == NodeKind::kSite) != corrects_) return false;
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Ping::kType) {
      // One to a datagram, so that an answer is never much larger than its question.
      return payload.size() == wire_size<Ping>() && for_each_entry<Ping>(payload, [&](const Ping& ping) {
               send(from, Pong{ping.asked, datagram.arrived});
             });
    }
    return type == Pong::kType &&
           for_each_entry<Pong>(payload, [&](const Pong& pong) { on_pong(datagram, pong); });
  });
}

void ClockCheck::on_pong(const node::Datagram& datagram, const Pong& pong) {
  const auto witness = std::ranges::find(witnesses_, datagram.envelope.from, &Witness::id);
  if (witness == witnesses_.end() || pong.asked != asked_ || !is_plausible(slot_at(pong.arrived))) return;
  witness->least = std::max(witness->least, pong.asked - pong.arrived);
  witness->most = std::min(witness->most, datagram.arrived - datagram.envelope.sent);
}

void ClockCheck::judge() {
  // The tightest bounds that a majority supports. A silent witness supports none.
  const std::size_t majority = witnesses_.size() / 2;
  std::ranges::sort(witnesses_, std::greater{}, &Witness::least);
  const Nanos least = witnesses_.at(majority).least;
  std::ranges::sort(witnesses_, std::less{}, &Witness::most);
  const Nanos most = witnesses_.at(majority).most;
  if (least > most || most - least > 2 * context_.settings.fibre_delay + kMostQueueing) return;

  // Like the counters, a correction outlives the node's life.
  const Nanos correction = context_.counters.get(Counter::clock_correction_ns);
  const Nanos ahead = least + (most - least) / 2;
  context_.counters.set(Counter::clock_offset_ns, ahead - correction);
  if (!corrects_ || (least <= 0 && most >= 0) || std::abs(correction - ahead) > kMostCorrection) return;
  context_.host.step_clock(-ahead);
  context_.count(Counter::clock_correction_ns, -ahead);
}

}  // namespace ranpool::protocol
