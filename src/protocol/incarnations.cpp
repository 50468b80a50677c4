#include "protocol/incarnations.h"

#include "protocol/outbox.h"
#include "protocol/recovery_messages.h"

namespace ranpool::protocol {
namespace {

// A flood of replays must not be answered in kind.
constexpr Nanos kCorrectionGap = micros(100);
// Clocks that differ by more jump to the later one.
constexpr Nanos kClockDoubt = millis(60);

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

Incarnations::Incarnations(const Settings& settings, NodeId self, node::Lineages* lineages)
    : lineages_(lineages),
      known_{std::vector<Known>(settings.servers),
             std::vector<Known>(self.kind() == NodeKind::kSite ? 0 : settings.sites),
             std::vector<Known>(settings.uppers)} {
  if (lineages == nullptr) return;
  for (const auto& [peer, start] : lineages->record().peers)
    adopt(peer, of(peer).saved = start, kLongAgo, kLongAgo);
}

bool Incarnations::is_current(Context& context, const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  const NodeId from = envelope.from;
  if (is_replaced_ || from.index() >= std::ssize(known_[static_cast<std::size_t>(from.kind())])) return false;
  if (began_ == kNever) {
    began_ = context.steady(context.now);
    if (lineages_ != nullptr && lineages_->own() == 0) lineages_->raise_own(context.host.life());
  }
  if (lineages_ != nullptr && lineages_->fences() != fences_) catch_up(context);
  // Heeded from any life, since the two may each be stale to the other.
  if (read_alone<Superseded>(datagram,
                             [&](const Superseded& said) { on_superseded(context, envelope, said); }) ||
      read_alone<Alive>(datagram, [&](const Alive& alive) { on_alive(context, envelope, alive); }))
    return false;

  Known& known = of(from);
  const node::Start& latest = known.start;
  const bool is_later = envelope.life > (envelope.boot == latest.boot ? latest.life : known.highest);
  if (is_later) {
    // Another part of this server may have had its answer. A site follows whoever has the address.
    const bool asks = lineages_ != nullptr && context.self.kind() != NodeKind::kSite;
    const node::Start start = asks ? lineages_->of(from) : node::Start{0, envelope.life, envelope.boot};
    if (start.life == envelope.life && start.boot == envelope.boot)
      adopt(from, start, context.steady(context.now), envelope.sent);
  }
  if (envelope.boot == latest.boot) {
    known.last_sent = std::max(known.last_sent, envelope.sent);
    if (envelope.life == latest.life) return true;
  } else if (context.planted(PlantedBug::kTrustDeadLife)) {
    return true;
  }
  if (is_later || envelope.boot != latest.boot) correct(context, envelope);
  // Not the first words of a node that has forgotten its lives.
  if (!is_later && envelope.sent < known.last_sent && node::AirClock::is_set(envelope.sent))
    context.count(node::Counter::replayed_datagrams);
  return false;
}

void Incarnations::on_alive(const Context& context, const node::Envelope& from, const Alive& alive) {
  const Known& known = of(from.from);
  const bool outranks = alive.lineage >= known.start.lineage && from.life > known.start.life;
  if (alive.asker == context.boot && alive.round == known.round &&
      (outranks || context.self.kind() == NodeKind::kSite))
    adopt(from.from, {alive.lineage, from.life, from.boot}, context.steady(context.now), from.sent);
}

void Incarnations::adopt(NodeId node, const node::Start& start, Nanos met, Nanos last_sent) {
  Known& known = of(node);
  if (const Boot was = std::exchange(known.start, start).boot; was != start.boot) {
    known.earlier = was;
    known.is_earlier_from_disk = was == known.saved.boot && known.last_sent == kLongAgo;
    ++known.round;
    known.met = met;
    known.last_sent = last_sent;
  }
  known.highest = std::max(known.highest, start.life);
  if (lineages_ != nullptr) lineages_->note(node, start);
}

Latest Incarnations::latest_of(const Context& context, NodeId node) const {
  const Known& known = of(node);
  const Nanos now = context.steady(context.now);
  // What it knows from its disk is at least as old as this start.
  const Nanos met = known.met == kLongAgo ? std::min(began_, now) : known.met;
  return {known.start, now - met, known.last_sent};
}

void Incarnations::learn(const Context& context, NodeId node, const Latest& said) {
  const node::Start known = of(node).start;
  const auto [earlier, later] = std::minmax(known, said.start);
  if (earlier.lineage < later.lineage && earlier.life >= later.life && earlier.boot != later.boot) {
    // A Copy names only a life. So none counts until the replacement has been told to pass the other's.
    if (earlier.life + 1 != 0) adopt(node, {later.lineage, earlier.life + 1, 0}, kLongAgo, kLongAgo);
  } else if (std::pair(said.start.lineage, said.start.life) > std::pair(known.lineage, known.life) &&
             said.start.life >= known.life) {
    const Nanos known_for = std::clamp<Nanos>(said.known_for, 0, kNever / 4);
    adopt(node, said.start, context.steady(context.now) - known_for, said.last_sent);
  }
}

bool Incarnations::learn(const Context& context, const Acquaintance& said) {
  const auto kind = static_cast<std::size_t>(said.node.kind());
  if (kind >= known_.size() || said.node.index() >= std::ssize(known_[kind])) return false;
  if (said.node != context.self) learn(context, said.node, said.latest);
  return true;
}

void Incarnations::catch_up(const Context& context) {
  fences_ = lineages_->fences();
  for (std::size_t kind = 0; kind < known_.size(); ++kind) {
    for (int index = 0; index < std::ssize(known_[kind]); ++index) {
      const NodeId node(static_cast<NodeKind>(kind), index);
      if (const node::Start start = lineages_->of(node); start.lineage > of(node).start.lineage)
        learn(context, node, {start});
    }
  }
}

void Incarnations::introduce(const Context& context, NodeKind kind, Outbox& outbox) const {
  for (int index = 0; index < std::ssize(known_[static_cast<std::size_t>(kind)]); ++index) {
    const NodeId node(kind, index);
    if (of(node).start.lineage != 0) outbox.add(Acquaintance{node, latest_of(context, node)});
  }
}

void Incarnations::answer(const Context& context, const Inquiry& inquiry, Outbox& outbox) const {
  introduce(context, NodeKind::kServer, outbox);
  introduce(context, NodeKind::kUpper, outbox);
  if (!inquiry.is_new) return;
  introduce(context, NodeKind::kSite, outbox);
  outbox.add(Recognition{inquiry.boot});
}

bool Incarnations::is_replaced_by(const Context& context, const Latest& other) const {
  const Life own = lineages_ != nullptr ? lineages_->own() : other.start.lineage;
  const Nanos age = context.steady(context.now) - began_;
  const bool may_be_later = other.known_for < age;
  const auto has_run_since = [&](Nanos doubt) {
    return node::AirClock::is_set(context.now) && other.last_sent > context.now - age + doubt;
  };
  // A new lineage is a guess by the host's clock, which the first answers correct.
  if (other.start.lineage > own)
    return lineages_->is_inherited() || (may_be_later && (has_run_since(0) || age > kCutOff));
  // One disk can run twice, as a virtual machine's may. A replay would fool the first test alone, and a wrong
  // clock the second.
  return other.start.lineage == own && other.start.life >= context.host.life() && may_be_later &&
         has_run_since(kClockDoubt);
}

void Incarnations::outrank(Context& context, const node::Start& other) {
  const Life life = context.host.life();
  const bool is_new = lineages_ != nullptr && !lineages_->is_inherited();
  const bool is_outranked =
      is_new && std::pair(other.lineage, other.life) >= std::pair(lineages_->own(), life);
  const Life next = std::max(other.life, life) + 1;
  if ((other.life < life && !is_outranked) || next == 0) return;
  context.host.raise_life(next);
  if (is_outranked) lineages_->raise_own(next);
  context.count(node::Counter::lives_raised);
}

void Incarnations::on_superseded(Context& context, const node::Envelope& from, const Superseded& said) {
  if (said.boot != context.boot) return;
  const bool is_from_site = from.from.kind() == NodeKind::kSite;
  if (!is_from_site && said.latest.start.boot != context.boot) {
    is_replaced_ = is_replaced_by(context, said.latest);
    if (is_replaced_) return context.count(node::Counter::replaced);
    outrank(context, said.latest.start);
  }
  // A host that has forgotten that it ran would take the place back, for an application that was replaced.
  // Other kinds lose no block that way, so they do not wait for a disk. The server asks again.
  if (!is_from_site && context.self.kind() == NodeKind::kUpper && lineages_ != nullptr &&
      !lineages_->is_own_on_disk())
    return;
  if (is_from_site || lineages_ != nullptr)
    answer_alone(context, from, Alive{from.boot, said.round, lineages_ != nullptr ? lineages_->own() : 0});
}

void Incarnations::correct(Context& context, const node::Envelope& stale) {
  Known& known = of(stale.from);
  if (context.now < known.corrected + kCorrectionGap) return;
  known.corrected = context.now;
  answer_alone(context, stale, Superseded{stale.boot, latest_of(context, stale.from), known.round});
}

}  // namespace ranpool::protocol
