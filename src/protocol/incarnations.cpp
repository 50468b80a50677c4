#include "protocol/incarnations.h"

#include "protocol/outbox.h"
#include "protocol/recovery_messages.h"

namespace ranpool::protocol {
namespace {

// A flood of replays must not be answered in kind.
constexpr Nanos kCorrectionGap = micros(100);

}  // namespace

Incarnations::Incarnations(const Settings& settings, NodeId self)
    : known_{std::vector<Known>(settings.servers),
             std::vector<Known>(self.kind() == NodeKind::kSite ? 0 : settings.sites),
             std::vector<Known>(settings.uppers)} {}

bool Incarnations::is_current(Context& context, const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  // Heeded from any life, since the two may each be stale to the other.
  if (datagram.messages.size() > 1 && datagram.messages[1] == Superseded::kType) {
    fronthaul::for_each_message(datagram.messages, [&](std::uint8_t /*type*/, Bytes payload) {
      return for_each_entry<Superseded>(payload, [&](const Superseded& said) {
        if (said.boot != context.boot || said.life < context.host.life() || said.life + 1 == 0) return;
        context.host.raise_life(said.life + 1);
        context.count(node::Counter::lives_raised);
      });
    });
    return false;
  }

  std::vector<Known>& of_kind = known_[static_cast<std::size_t>(envelope.from.kind())];
  if (envelope.from.index() >= std::ssize(of_kind)) return false;
  Known& known = of_kind[envelope.from.index()];
  if (envelope.life > known.life) known = {envelope.life, envelope.boot};
  if (envelope.boot == known.boot) return envelope.life == known.life;
  if (context.planted(PlantedBug::kTrustDeadLife)) return true;
  correct(context, envelope, known.life);
  return false;
}

void Incarnations::correct(Context& context, const node::Envelope& stale, Life known) {
  if (context.now < corrected_ + kCorrectionGap) return;
  corrected_ = context.now;
  Outbox outbox(context, stale.from);
  outbox.add(Superseded{stale.boot, known});
  outbox.flush();
}

}  // namespace ranpool::protocol
