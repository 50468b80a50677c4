#include "protocol/outbox.h"

namespace ranpool::protocol {
namespace {

constexpr std::size_t kContextBytes = wire_size<SlotContext>() + fronthaul::kEcpriOverheadBytes;
// Enough for a message with one PRB of the widest samples.
constexpr std::size_t kLeastSampleRoom = 80;

std::size_t limit_for(const Context& context, NodeId to) {
  const bool fronthaul = context.self.kind() == NodeKind::kSite || to.kind() == NodeKind::kSite;
  const std::size_t mtu_limit = context.settings.mtu - node::kIpUdpBytes;
  return std::min(fronthaul ? mtu_limit : node::kMaxDatagramBytes, node::kMaxDatagramBytes) - node::kTagBytes;
}

}  // namespace

Outbox::Outbox(Context& context, NodeId to)
    : context_(context),
      envelope_{.from = context.self,
                .to = to,
                .also_to = {},
                .life = context.life,
                .fingerprint = context.fingerprint},
      writer_(node::kEnvelopeBytes, limit_for(context, to)) {}

void Outbox::readdress(NodeId to, NodeId also_to) {
  flush();
  envelope_.to = to;
  envelope_.also_to = also_to;
}

void Outbox::flush() {
  if (empty()) return;
  envelope_.sent = context_.now;
  node::write_envelope(envelope_, writer_.bytes());
  context_.host.send(writer_.bytes());
  writer_.clear();
  slot_.reset();
}

void Outbox::enter(const SlotContext& slot, std::size_t bytes) {
  make_room(kContextBytes + bytes);
  if (slot_ == slot) return;
  add(slot);
  slot_ = slot;
}

void Outbox::add_control(const SlotContext& slot, const fronthaul::Section& section) {
  enter(slot, fronthaul::kMaxControlBytes);
  fronthaul::write_control(writer_, slot.slot, section);
}

void Outbox::add_samples(const SlotContext& slot, fronthaul::UplaneWriter& stream) {
  enter(slot, kLeastSampleRoom);
  stream.fill(writer_);
}

Nanos next_paced(const Settings& settings, int site, Nanos start, const fronthaul::UplaneWriter& stream) {
  if (!settings.pacing) return start;
  const std::size_t next = std::min<std::size_t>(settings.mtu, stream.bytes() - stream.bytes_done());
  const double position =
      static_cast<double>(stream.bytes_done()) + phase_of(site) * static_cast<double>(next);
  return start + static_cast<Nanos>(position / static_cast<double>(stream.bytes()) * kSlotTime);
}

std::int64_t link_bytes(const Settings& settings, const fronthaul::Section& section) {
  // A datagram loses its envelope, tag and context, the headers of a message cut in two, and a part of a PRB.
  constexpr std::size_t kLost =
      node::kIpUdpBytes + node::kEnvelopeBytes + node::kTagBytes + kContextBytes + kLeastSampleRoom;
  const std::size_t mtu = std::min<std::size_t>(settings.mtu, node::kMaxDatagramBytes);
  const std::size_t bytes = section.bytes() + fronthaul::kSectionOverheadBytes + fronthaul::kMaxControlBytes;
  return static_cast<std::int64_t>(bytes * (mtu + node::kLinkOverheadBytes - node::kIpUdpBytes) /
                                   (mtu - kLost));
}

}  // namespace ranpool::protocol
