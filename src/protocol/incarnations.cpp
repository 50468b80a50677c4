#include "protocol/incarnations.h"

#include <algorithm>

#include "protocol/incarnation_messages.h"
#include "protocol/outbox.h"

namespace ranpool::protocol {
namespace {

// A flood of replays must not be answered in kind.
constexpr Nanos kCorrectionGap = micros(100);

/// Returns whether the datagram is of that type.
template <typename Entry, typename Visit>
bool read_alone(const node::Datagram& datagram, Visit&& visit) {
  if (datagram.messages.size() <= 1 || datagram.messages[1] != Entry::kType) return false;
  fronthaul::for_each_message(datagram.messages, [&](std::uint8_t /*type*/, Bytes payload) {
    if (payload.size() == wire_size<Entry>()) for_each_entry<Entry>(payload, visit);
    return false;
  });
  return true;
}

template <typename Entry>
void answer_alone(Context& context, const node::Envelope& to, const Entry& entry) {
  Outbox outbox(context, to.from);
  outbox.set_shard(to.shard);
  outbox.add(entry);
  outbox.flush();
}

}  // namespace

void Incarnations::grow(const Settings& settings, NodeId self) {
  auto& [servers, sites, uppers] = known_;
  servers.resize(settings.servers);
  sites.resize(self.kind() == NodeKind::kSite ? 0 : settings.sites);
  uppers.resize(settings.uppers);
}

bool Incarnations::is_current(Context& context, const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  const NodeId from = envelope.from;
  if (!knows(from)) return false;
  Known& known = of(from);
  if (envelope.keying != known.keying) [[unlikely]] {
    if (envelope.keying < known.keying) return false;
    // A revoked key may have claimed the highest life that there is.
    known = {.round = known.round + 1, .keying = envelope.keying};
  }
  const auto on_alive = [&](const Alive& alive) {
    if (!context.settings.has_master(context.self) && from.kind() != NodeKind::kSite &&
        alive.asker == context.boot && alive.round == known.round)
      adopt(envelope);
  };
  // Heeded from any life, since the two may each be stale to the other.
  if (read_alone<Superseded>(datagram,
                             [&](const Superseded& said) { on_superseded(context, envelope, said); }) ||
      read_alone<Alive>(datagram, on_alive))
    return false;

  if (envelope.life > (envelope.boot == known.boot ? known.life : known.highest)) adopt(envelope);
  if (envelope.boot == known.boot) {
    known.last_sent = std::max(known.last_sent, envelope.sent);
    if (envelope.life == known.life) return known.follows == 0;
  } else if (context.planted(PlantedBug::kTrustDeadLife)) {
    return true;
  } else {
    correct(context, envelope);
  }
  // Not the first words of a node that has forgotten its lives.
  if (envelope.sent < known.last_sent && node::AirClock::is_set(envelope.sent))
    context.count(node::Counter::replayed_datagrams);
  return false;
}

void Incarnations::prevail_over(Boot rival) {
  std::shift_right(beaten_.begin(), beaten_.end(), 1);
  beaten_.front() = rival;
  rival_ = 0;
  for (std::vector<Known>& of_kind : known_) {
    for (Known& known : of_kind) {
      if (known.follows == rival) known.follows = 0;
      if (known.follows != 0) rival_ = known.follows;
    }
  }
}

void Incarnations::adopt(const node::Envelope& from) {
  Known& known = of(from.from);
  if (std::exchange(known.boot, from.boot) != from.boot) {
    ++known.round;
    known.last_sent = from.sent;
  }
  known.life = from.life;
  known.highest = std::max(known.highest, from.life);
}

void Incarnations::learn(const node::Starts& servers) {
  for (const auto& [index, start] : servers) {
    if (!knows(NodeId::server(index))) continue;
    Known& known = of(NodeId::server(index));
    if (!start.outranks({known.boot, known.life})) continue;
    known.boot = start.boot;
    known.life = known.highest = start.life;
    known.last_sent = kLongAgo;
  }
}

void Incarnations::on_superseded(Context& context, const node::Envelope& from, const Superseded& said) {
  if (said.boot != context.boot || said.latest_boot == context.boot) return;
  const bool is_from_site = !context.settings.has_master(from.from) && context.self.kind() != NodeKind::kSite;
  if (!is_from_site && said.retired != 0 && said.retired == context.host.folder_id())
    context.host.known_map().retire(context.self, said.retired);
  if (!is_from_site && (said.latest_life < context.host.life() || said.latest_life + 1 == 0)) return;
  if (context.self.kind() == NodeKind::kUpper && std::ranges::count(beaten_, said.latest_boot) == 0) {
    Known& teller = of(from.from);
    if (is_from_site && teller.follows != said.latest_boot &&
        !teller.rivals.take(context.settings, context.steady(context.now)))
      return;
    rival_ = teller.follows = said.latest_boot;
  } else if (is_from_site) {
    answer_alone(context, from, Alive{from.boot, said.round});
  } else {
    context.host.raise_life(said.latest_life + 1);
    context.count(node::Counter::lives_raised);
  }
}

void Incarnations::correct(Context& context, const node::Envelope& stale) {
  Known& known = of(stale.from);
  if (context.now < known.corrected + kCorrectionGap) return;
  known.corrected = context.now;
  const std::vector<node::FolderId> retired = context.host.known_map().retired_of(stale.from);
  answer_alone(context, stale,
               Superseded{stale.boot, known.life, known.boot, known.round,
                          retired.empty() ? 0 : retired[known.corrections++ % retired.size()]});
}

}  // namespace ranpool::protocol
