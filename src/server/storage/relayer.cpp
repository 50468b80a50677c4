#include "server/storage/relayer.h"

#include "protocol/relay_parts.h"

namespace ranpool::server {
namespace {

// Long enough for a block that waits behind two retransmissions of an earlier one.
constexpr Nanos kFirstRepeat = millis(12);
constexpr Nanos kLaterRepeats = millis(40);
constexpr Nanos kUpperSilence = millis(5);
// So that an upper node knows since when an idle server has run. Oftener at first, since they may start
// together.
constexpr Nanos kGreetEvery = millis(50);
// 2 Gbit/s: a backlog must not flood the upper nodes, or crowd out the present slot.
constexpr std::int64_t kRepeatBytesPerSlot = 120'000;

protocol::Relay relay_of(const HeldBlock& block) {
  const auto length = static_cast<std::uint32_t>(block.bytes.size());
  return {block.id, block.origin, block.partner, block.attempt.slot, block.snr, length};
}

}  // namespace

Relayer::Upper::Upper(protocol::Context& context, int index)
    : outbox(context, NodeId::upper(index)),
      pace(context.settings, kRepeatBytesPerSlot / context.settings.shards) {}

Nanos Relayer::Upper::in_doubt_from() const { return std::min(heard + kUpperSilence, unheard_since); }

Relayer::Relayer(protocol::Context& context)
    : context_(context), allowance_(kRepeatBytesPerSlot / context.settings.shards) {
  grow();
}

void Relayer::grow() {
  tenures_.grow(context_.settings);
  while (std::ssize(uppers_) < context_.settings.uppers)
    uppers_.emplace_back(context_, static_cast<int>(uppers_.size()));
}

Relayer::Upper& Relayer::upper_of(const HeldBlock& block) {
  return uppers_[tenures_.of(block.attempt.site).upper];
}

void Relayer::move(HeldBlock& block, Queue& queue, Nanos wait) const {
  block.relay_hook.unlink();
  block.relay_due = context_.now + wait;
  queue.push_back(block);
}

void Relayer::track(HeldBlock& block) { move(block, upper_of(block).recent, kFirstRepeat); }

void Relayer::relay(const HeldBlock& block) { write(block, block.bytes); }

void Relayer::write(const HeldBlock& block, Bytes bytes) {
  upper_of(block).outbox.add_with(relay_of(block), bytes);
}

void Relayer::hurry(HeldBlock& block) { move(block, upper_of(block).wanted, 0); }

void Relayer::on_lacking(HeldBlock& block) { move(block, upper_of(block).forgotten, 0); }

void Relayer::on_receipt(NodeId from, HeldBlock* block) {
  uppers_[from.index()].pace.on_receipt();
  if (block != nullptr) move(*block, upper_of(*block).old, kLaterRepeats);
}

bool Relayer::on_datagram(const node::Datagram& datagram) {
  Upper& upper = uppers_[datagram.envelope.from.index()];
  // A DU's revoked key may have claimed the highest life that there is.
  if (datagram.envelope.life < upper.life && !context_.settings.dus) return false;
  if (std::exchange(upper.life, datagram.envelope.life) != upper.life) {
    upper.forgotten.splice(upper.forgotten.end(), upper.old);
    upper.forgotten.splice(upper.forgotten.end(), upper.in_flight);
    upper.forgotten.splice(upper.forgotten.end(), upper.recent);
  }
  upper.heard = context_.now;
  return true;
}

void Relayer::on_hello(NodeId from, const protocol::Hello& hello) {
  Nanos& since = uppers_[from.index()].unheard_since;
  since = hello.hears_you ? kNever : std::min(since, context_.now);
}

void Relayer::on_pulse(NodeId from, const protocol::Pulse& pulse) {
  Upper& asker = uppers_[from.index()];
  asker.pulsed = context_.now;
  asker.servers = pulse.servers;
  const auto outdoes_it = [&](const Upper& any) {
    return context_.now <= any.pulsed + protocol::Present::kLately && any.servers >= 2 * asker.servers;
  };
  if (std::ranges::none_of(uppers_, outdoes_it)) asker.fit = context_.now;
  const protocol::Present present{static_cast<std::uint16_t>((uppers_.size() + 7) / 8)};
  WireWriter out = asker.outbox.add(present, present.length);
  std::uint8_t bits = 0;
  for (std::size_t index = 0; index < uppers_.size(); ++index) {
    if (context_.now <= uppers_[index].fit + protocol::Present::kLately) bits |= 1 << index % 8;
    if (index % 8 == 7 || index + 1 == uppers_.size()) out.put(std::exchange(bits, 0));
  }
}

bool Relayer::is_silent(const Upper& upper) const { return context_.now > upper.heard + kUpperSilence; }

bool Relayer::hears_upper_of(UserId user) const {
  return !is_silent(uppers_[tenures_.of(context_.settings.site_of_user(user)).upper]);
}

void Relayer::keep_in_touch(int site) {
  Upper& upper = uppers_[tenures_.of(site).upper];
  if (context_.now < std::max(upper.in_doubt_from(), upper.asked + kUpperSilence / 2)) return;
  upper.asked = context_.now;
  upper.outbox.add(protocol::Hello{false});
}

bool Relayer::misses_upper_of(int site) const {
  return context_.now > uppers_[tenures_.of(site).upper].in_doubt_from() + kUpperSilence;
}

void Relayer::flush(Upper& upper) {
  upper.outbox.flush();
  upper.packed = 0;
}

void Relayer::expire(Upper& upper) const {
  while (!upper.in_flight.empty() && upper.in_flight.front().relay_due <= context_.now) {
    upper.pace.on_loss();
    move(upper.in_flight.front(), upper.recent, kFirstRepeat);
  }
}

std::size_t Relayer::write_packet(Upper& upper, HeldBlock& block) {
  // The messages about it, with their headers.
  constexpr std::size_t kAround =
      wire_size<protocol::RelayPart>() + wire_size<protocol::Repeat>() + 2 * fronthaul::kEcpriOverheadBytes;
  const std::size_t room = protocol::fronthaul_limit(context_.settings) - node::kEnvelopeBytes;
  protocol::RelayPart part{relay_of(block), static_cast<std::uint16_t>(room - kAround)};
  // A full queue drops the same packets of each burst, so each repeat begins with another part.
  part.index = static_cast<std::uint16_t>((block.parts_sent + block.repeats) % part.count());
  const Bytes bytes = part.of(block.bytes);
  const std::size_t size = bytes.size() + kAround;
  // One lost piece loses a whole datagram, so a full port would let no long one through.
  if (upper.packed == 0 || upper.packed + size > room) flush(upper);
  part.count() == 1 ? relay(block) : upper.outbox.add_with(part, bytes);
  block.parts_sent = static_cast<std::uint16_t>((block.parts_sent + 1U) % part.count());
  if (block.parts_sent == 0) ++block.repeats;
  upper.packed += size;
  allowance_.spend_on_block(bytes.size());
  return size;
}

void Relayer::repeat(Upper& upper, Queue& queue) {
  while (!queue.empty() && allowance_.has_room() && upper.pace.has_room()) {
    HeldBlock& block = queue.front();
    upper.pace.spend(write_packet(upper, block));
    if (block.parts_sent != 0) continue;
    upper.outbox.add(protocol::Repeat{block.id});
    move(block, upper.in_flight, RepeatPace::kRound);
  }
}

void Relayer::remind(Upper& upper, Queue& queue) {
  while (!queue.empty() && allowance_.has_room() && queue.front().relay_due <= context_.now) {
    write(queue.front(), {});
    allowance_.spend_on_block(0);
    move(queue.front(), upper.old, kLaterRepeats);
  }
}

// A silent upper node gets one block now and then, which it answers when it is back. Nothing shows what its
// port takes, so the parts go at the slowest pace.
void Relayer::try_one(Upper& upper) {
  for (Queue* queue : {&upper.wanted, &upper.forgotten, &upper.recent, &upper.old}) {
    if (queue->empty() || queue->front().relay_due > context_.now) continue;
    HeldBlock& block = queue->front();
    if (block.parts_sent == 0) {
      if (context_.now < upper.repeated + kUpperSilence || !allowance_.has_room()) return;
      upper.repeated = context_.now;
    }
    for (std::size_t sent = 0; sent < upper.pace.slowest() && allowance_.has_room();) {
      sent += write_packet(upper, block);
      if (block.parts_sent == 0) return move(block, upper.old, kLaterRepeats);
    }
    return;
  }
}

// A release is of no use before the site's mark, which is up to a slot and two fibre trips behind.
template <typename Speak>
void Relayer::for_each_upper(bool has_spare_time, Speak speak) {
  if (const Slot slot = slot_at(context_.now); std::exchange(sent_in_, slot) == slot) return;
  allowance_.refill(context_.now, has_spare_time);
  ++first_upper_;
  for (std::size_t index = 0; index < uppers_.size(); ++index) {
    Upper& upper = uppers_[(first_upper_ + index) % uppers_.size()];
    expire(upper);
    upper.pace.refill(context_.now);
    speak(upper);
    flush(upper);
  }
}

void Relayer::speak_of_blocks(Upper& upper) {
  // One that only had nothing to say has been asked to speak, and gets time to answer.
  if (is_silent(upper) && context_.now <= upper.heard + 2 * kUpperSilence) return;
  if (is_silent(upper)) return try_one(upper);
  repeat(upper, upper.wanted);
  repeat(upper, upper.forgotten);
  remind(upper, upper.recent);
  remind(upper, upper.old);
}

void Relayer::tell_handed_on() {
  if (!handed_on_) {
    const node::KnownMap& known = context_.host.known_map();
    heirs_ = known.drained().heirs;
    handed_on_ = {known.members().of(context_.self).called,
                  static_cast<std::uint16_t>(heirs_.size() * wire_size<node::Heir>())};
  }
  for (Upper& upper : uppers_) {
    if (context_.now < upper.told_handed_on + kGreetEvery) continue;
    upper.told_handed_on = context_.now;
    // If it is called back, it takes that back at once.
    upper.greeted = kLongAgo;
    WireWriter out = upper.outbox.add(*handed_on_, handed_on_->length);
    for (const node::Heir& heir : heirs_) out.put(heir);
    flush(upper);
  }
}

void Relayer::relay_remaining() {
  for_each_upper(true, [&](Upper& upper) { speak_of_blocks(upper); });
}

void Relayer::on_time(bool has_spare_time) {
  handed_on_.reset();
  for_each_upper(has_spare_time, [&](Upper& upper) {
    if (context_.now >= upper.greeted + upper.greet_gap) {
      upper.outbox.add(protocol::Hello{true});
      upper.greeted = context_.now;
      upper.told_handed_on = kLongAgo;
      upper.greet_gap = std::min(2 * upper.greet_gap, kGreetEvery);
    }
    speak_of_blocks(upper);
  });
}

}  // namespace ranpool::server
