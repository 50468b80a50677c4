#include "upper/submitter.h"

#include "node/parcels.h"
#include "protocol/pdsch_wire.h"

namespace ranpool::upper {
namespace {

using protocol::SubmissionPart;

constexpr std::size_t kPerPart = wire_size<node::ParcelEntry>() + wire_size<SubmissionPart>();
// For the three messages, and one that Composer::make_room allows for.
constexpr std::size_t kPerDatagram = node::kEnvelopeBytes + 4 * fronthaul::kEcpriOverheadBytes;
// A datagram that fits a packet is not copied to be joined. In smaller packets than these, a keyed check for
// each costs more than that copy, and a large slot needs a long datagram's parity to cross a lossy network.
constexpr int kLeastPacket = 4000;
// A datagram with less room than this is full.
constexpr std::size_t kLeastPart = 256;
static_assert(protocol::kMaxSubmissionBytes / (kLeastPacket / 2) < UINT8_MAX);

}  // namespace

Submitter::Submitter(protocol::Context& context)
    : context_(context),
      outbox_(context, NodeId::server(0)),
      fits_packets_(context.settings.mtu >= kLeastPacket),
      room_((fits_packets_ ? protocol::fronthaul_limit(context.settings)
                           : node::kMaxBatchBytes - node::kTagBytes) -
            kPerDatagram),
      kept_(context.settings.downlink_lead_slots) {
  grow();
}

void Submitter::grow() {
  const protocol::Settings& settings = context_.settings;
  for (std::vector<Kept>& slot : kept_) slot.reserve(settings.carriers());
  for (auto index = static_cast<int>(links_.size()); index < settings.servers * settings.shards; ++index)
    links_.push_back({NodeId::server(index / settings.shards), index % settings.shards});
  listed_.reserve(links_.size());
}

void Submitter::submit(const SubmissionPart& head, Bytes blocks) {
  Buffer copy = context_.arena.copy_of(blocks);
  if (!copy) return context_.count(node::Counter::out_of_memory);
  add(head.of.pair.owner, kept_[head.of.slot].emplace_back(Kept{head, std::move(copy)}));
}

void Submitter::answer(const protocol::Resubmit& asked, NodeId server) {
  for (Kept& kept : kept_[asked.slot]) {
    const protocol::Submission& of = kept.head.of;
    if (of.slot == asked.slot && of.site == asked.site && of.pair.standby == server &&
        !std::exchange(kept.is_resubmitted, true))
      add(server, kept);
  }
  flush();
}

void Submitter::add(NodeId server, const Kept& carrier) {
  const protocol::Settings& settings = context_.settings;
  Link& link = links_[server.index() * settings.shards + settings.shard_of_site(carrier.head.of.site)];
  if (!std::exchange(link.is_listed, true)) listed_.push_back(&link);
  Bytes rest = carrier.blocks.bytes();
  const std::size_t least = fits_packets_ ? std::min(rest.size(), kLeastPart) : rest.size();
  if (link.bytes + kPerPart + least > room_ || link.parts.size() == kMostParts) send(link);

  const std::size_t full = room_ - kPerPart;
  std::size_t size = std::min(rest.size(), full - link.bytes);
  SubmissionPart head = carrier.head;
  head.count = static_cast<std::uint8_t>(1 + (rest.size() - size + full - 1) / full);
  for (head.index = 0; head.index < head.count; ++head.index) {
    if (head.index > 0 && fits_packets_) send(link);
    head.bytes = static_cast<std::uint16_t>(size);
    link.parts.push_back({head, rest.data()});
    link.bytes += kPerPart + size;
    rest = rest.subspan(size);
    size = std::min(rest.size(), full);
  }
}

void Submitter::send(Link& link) {
  if (link.parts.empty()) return;
  outbox_.readdress(link.server);
  outbox_.set_shard(link.shard);
  outbox_.make_room(link.bytes + 3 * fronthaul::kEcpriOverheadBytes);
  for (const Part& part : link.parts) outbox_.add(node::ParcelEntry{part.head.bytes});
  for (const Part& part : link.parts) outbox_.add(part.head);
  WireWriter out = outbox_.add(protocol::SubmittedBytes{}, link.bytes - link.parts.size() * kPerPart);
  for (const Part& part : link.parts) out.put_bytes({part.bytes, part.head.bytes});
  outbox_.flush();
  link.parts.clear();
  link.bytes = 0;
}

void Submitter::flush() {
  for (Link* link : listed_) {
    send(*link);
    link->is_listed = false;
  }
  listed_.clear();
}

}  // namespace ranpool::upper
