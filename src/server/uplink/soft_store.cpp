#include "server/uplink/soft_store.h"

namespace ranpool::server {
namespace {

// Retransmissions go first, so a block that no plan has named for this long is finished or its site is away.
constexpr Nanos kLifetime = millis(40);
constexpr std::size_t kChunkBytes = 56'000;

}  // namespace

phy::Pusch pusch_of(const protocol::Settings& settings, Slot slot, const protocol::PlanEntry& entry) {
  const UserId user = entry.block.user;
  return phy::make_pusch(protocol::uplink_carrier(settings, settings.carrier_of(user)), slot, user,
                         {entry.first_prb, entry.prbs, entry.mcs, entry.transmission});
}

bool is_valid(const protocol::Settings& settings, const protocol::PlanEntry& entry, int prbs) {
  return entry.prbs > 0 && entry.first_prb + entry.prbs <= prbs && entry.mcs <= phy::kMaxMcs &&
         entry.transmission < phy::kMaxTransmissions &&
         settings.carrier_of(entry.block.user) < static_cast<CarrierId>(settings.carriers());
}

const Kept* SoftStore::Block::earlier(const protocol::PlanEntry& entry, int transmission) const {
  const Kept& candidate = kept[transmission];
  const phy::Pusch& pusch = candidate.reception.pusch;
  const bool usable = candidate.buffer && pusch.pdu.rb_size == entry.prbs && pusch.mcs == entry.mcs &&
                      arrived[transmission] == candidate.buffer.size();
  return usable ? &candidate : nullptr;
}

SoftStore::SoftStore(protocol::Context& context, Peers& peers)
    : context_(context), peers_(peers), blocks_(context.arena, 1 << 12) {}

SoftStore::Block* SoftStore::touch(const protocol::CopyId& id) {
  Block* block = blocks_.find(id);
  if (block == nullptr) block = blocks_.insert(id);
  if (block == nullptr) return nullptr;
  block->expires = context_.now + context_.settings.deadline + kLifetime;
  block->hook.unlink();
  by_age_.push_back(*block);
  return block;
}

void SoftStore::keep(const protocol::CopyId& id, Kept kept) {
  const std::size_t transmission = kept.reception.pusch.transmission;
  // A block starts afresh after its last transmission, and only its progress is then of use.
  if (transmission + 1 == phy::kMaxTransmissions) {
    if (Block* block = blocks_.find(id)) block->kept = {};
    return;
  }
  Block* block = touch(id);
  if (block == nullptr) return;
  for (std::size_t later = transmission; later < block->kept.size(); ++later) block->kept[later] = {};
  block->arrived[transmission] = kept.buffer.size();
  block->kept[transmission] = std::move(kept);
}

void SoftStore::keep_progress(const protocol::CopyId& id, Progress progress) {
  Block* block = touch(id);
  if (block != nullptr && (progress.is_whole || !block->progress.is_whole))
    block->progress = std::move(progress);
}

Progress SoftStore::take_progress(const protocol::CopyId& id, const protocol::PlanEntry& entry) {
  Block* block = blocks_.find(id);
  return block != nullptr && block->progress.is_for(entry) ? std::exchange(block->progress, {}) : Progress{};
}

Progress SoftStore::find_whole(const protocol::CopyId& id, const protocol::PlanEntry& entry) {
  const Block* block = blocks_.find(id);
  return block != nullptr && block->progress.is_whole && block->progress.is_for(entry) ? block->progress
                                                                                       : Progress{};
}

void SoftStore::keep_alive(const protocol::CopyId& id) {
  if (blocks_.find(id) != nullptr) touch(id);
}

void SoftStore::forget_unkept(const protocol::CopyId& id, KeptSlots slots, bool in_parts) {
  Block* block = blocks_.find(id);
  if (block == nullptr) return;
  for (Kept& kept : block->kept) {
    if (!slots.has(kept.reception.pusch.slot)) kept = {};
  }
  if (slots.has(block->progress.of.slot)) return;
  block->progress.is_unkept = true;
  if (!in_parts) block->progress = {};
}

void SoftStore::forget(const protocol::CopyId& id) {
  if (Block* block = blocks_.find(id)) blocks_.erase(*block);
}

bool SoftStore::prepare(const protocol::CopyId& id, const protocol::PlanEntry& entry, NodeId partner) {
  const Block* block = touch(id);
  bool all = true;
  for (std::uint8_t transmission = 0; transmission < entry.transmission; ++transmission) {
    if (block != nullptr && block->earlier(entry, transmission) != nullptr) continue;
    if (context_.settings.soft_state == protocol::SoftState::kNone) continue;
    // A partner that is down may only be a stranger, as the owner is to a new standby in a large pool.
    peers_.to(partner).add(protocol::Fetch{id, transmission});
    all &= peers_.is_down(partner);
  }
  return all;
}

void SoftStore::send(NodeId partner, const protocol::CopyId& id, int transmission) {
  const Block* block = blocks_.find(id);
  if (block == nullptr || transmission >= std::ssize(block->kept)) return;
  const auto& [reception, buffer] = block->kept[transmission];
  if (!buffer || block->arrived[transmission] != buffer.size()) return;
  const phy::Pusch& pusch = reception.pusch;
  protocol::SoftChunk chunk{
      .entry = {id.block(), static_cast<std::uint16_t>(pusch.pdu.rb_start),
                static_cast<std::uint16_t>(pusch.pdu.rb_size), pusch.mcs, pusch.transmission},
      .run = id.run,
      .slot = pusch.slot,
      .width = reception.width};
  const Bytes all(reception.data, buffer.size());
  for (; chunk.offset < all.size(); chunk.offset += kChunkBytes) {
    peers_.to(partner).add_with(chunk,
                                all.subspan(chunk.offset, std::min(kChunkBytes, all.size() - chunk.offset)));
  }
  context_.count(node::Counter::repair_bytes, std::ssize(all));
}

bool SoftStore::on_chunk(const protocol::SoftChunk& chunk, Bytes bytes) {
  const protocol::PlanEntry& entry = chunk.entry;
  if (!is_valid(context_.settings, entry, context_.settings.prbs) ||
      entry.transmission + 1 == phy::kMaxTransmissions || chunk.width < 2 || chunk.width > 16 ||
      !protocol::is_plausible(chunk.slot)) {
    return false;
  }
  const phy::Pusch pusch = pusch_of(context_.settings, chunk.slot, entry);
  const std::size_t size = phy::sample_bytes(pusch, chunk.width);
  if (chunk.offset + bytes.size() > size) return false;
  Block* block = touch({chunk.run, entry.block.user, entry.block.seq});
  if (block == nullptr) return true;
  Kept& kept = block->kept[entry.transmission];
  std::size_t& arrived = block->arrived[entry.transmission];
  const bool same = kept.buffer && kept.reception.pusch.slot == chunk.slot && kept.buffer.size() == size;
  if (!same) {
    if (chunk.offset != 0 || (kept.buffer && chunk.slot < kept.reception.pusch.slot)) return true;
    kept.buffer = context_.arena.buffer(size);
    if (!kept.buffer) return true;
    kept.reception = {pusch, chunk.width, kept.buffer.data()};
    arrived = 0;
  }
  if (chunk.offset != arrived) return true;
  copy_bytes(bytes, kept.buffer.data() + arrived);
  arrived += bytes.size();
  return true;
}

void SoftStore::tick() {
  while (!by_age_.empty() && by_age_.front().expires <= context_.now) blocks_.erase(by_age_.front());
}

}  // namespace ranpool::server
