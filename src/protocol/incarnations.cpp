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
void say_alone(Context& context, NodeId to, const Entry& entry) {
  Outbox outbox(context, to);
  outbox.add(entry);
  outbox.flush();
}

}  // namespace

Incarnations::Incarnations(const Settings& settings, NodeId self)
    : known_{std::vector<Known>(settings.servers),
             std::vector<Known>(self.kind() == NodeKind::kSite ? 0 : settings.sites),
             std::vector<Known>(settings.uppers)} {}

bool Incarnations::is_current(Context& context, const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  std::vector<Known>& of_kind = known_[static_cast<std::size_t>(envelope.from.kind())];
  if (is_replaced_ || envelope.from.index() >= std::ssize(of_kind)) return false;
  began_ = std::min(began_, context.steady(context.now));
  Known& known = of_kind[envelope.from.index()];
  const auto on_alive = [&](const Alive& alive) {
    if (context.self.kind() == NodeKind::kSite && alive.site == context.boot && alive.round == known.round)
      adopt(context, known, envelope);
  };
  // Heeded from any life, since the two may each be stale to the other.
  if (read_alone<Superseded>(datagram,
                             [&](const Superseded& said) { on_superseded(context, envelope, said); }) ||
      read_alone<Alive>(datagram, on_alive))
    return false;

  if (envelope.life > (envelope.boot == known.boot ? known.life : known.highest))
    adopt(context, known, envelope);
  if (envelope.boot == known.boot) {
    known.last_sent = std::max(known.last_sent, envelope.sent);
    if (envelope.life == known.life) return true;
  } else {
    if (context.planted(PlantedBug::kTrustDeadLife)) return true;
    correct(context, envelope, known);
  }
  // Not the first words of a node that has forgotten its lives.
  if (envelope.sent < known.last_sent && node::AirClock::is_set(envelope.sent))
    context.count(node::Counter::replayed_datagrams);
  return false;
}

void Incarnations::adopt(const Context& context, Known& known, const node::Envelope& envelope) {
  if (std::exchange(known.boot, envelope.boot) != envelope.boot) {
    ++known.round;
    known.met = context.steady(context.now);
    known.last_sent = envelope.sent;
  }
  known.life = envelope.life;
  known.highest = std::max(known.highest, envelope.life);
}

void Incarnations::on_superseded(Context& context, const node::Envelope& from, const Superseded& said) {
  if (said.boot != context.boot) return;
  if (from.from.kind() == NodeKind::kSite) return say_alone(context, from.from, Alive{from.boot, said.round});
  if (said.life < context.host.life() || said.life + 1 == 0) return;
  const Nanos age = context.steady(context.now) - began_;
  // A replay would fool the first test alone, and a wrong clock the second. A rebooted host that hears
  // nobody has no time, and so replaces nothing.
  if (node::AirClock::is_set(context.now) && said.known_for < age &&
      said.last_sent > context.now - age + kClockDoubt) {
    is_replaced_ = true;
    return context.count(node::Counter::replaced);
  }
  context.host.raise_life(said.life + 1);
  context.count(node::Counter::lives_raised);
}

void Incarnations::correct(Context& context, const node::Envelope& stale, const Known& known) {
  if (context.now < corrected_ + kCorrectionGap) return;
  corrected_ = context.now;
  say_alone(context, stale.from,
            Superseded{stale.boot, known.life, known.round, context.steady(context.now) - known.met,
                       known.last_sent});
}

}  // namespace ranpool::protocol
