#include "ru/recaller.h"

#include <bit>

namespace ranpool::ru {
namespace {

using protocol::RecordPart;

constexpr std::size_t kMostTransfers = 256;
// Twice on each server of the pair, whose decoders may differ.
constexpr std::uint8_t kMostFailures = 4;

// The third copy would hide the bugs that cost a server's copy.
bool is_planted_out(const protocol::Context& context) {
  using enum protocol::PlantedBug;
  return std::ranges::any_of(std::array{kNoThirdCopy, kTrustDeadLife, kNoRepair, kLeaveAtOnce},
                             [&](protocol::PlantedBug bug) { return context.planted(bug); });
}

}  // namespace

Recaller::Recaller(protocol::Context& context, const Mac& mac, KeptSamples& kept)
    : context_(context),
      mac_(mac),
      kept_(kept),
      outbox_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))),
      upper_(outbox_.to()),
      transfers_(kMostTransfers) {}

protocol::Outbox& Recaller::to(NodeId node) {
  if (outbox_.to() != node) outbox_.readdress(node);
  return outbox_;
}

bool Recaller::on_want(const protocol::Want& want, protocol::Pair pair) {
  const auto& [user, first] = want.block;
  if (context_.settings.site_of_user(user) != context_.self.index()) return false;
  const Seq mark = mac_.mark(user);
  if (first >= mark || is_planted_out(context_)) return true;
  const KeptSamples::Block* oldest = kept_.first_from(want.block);
  if (oldest == nullptr || oldest->id.seq > first)
    to(upper_).add(protocol::Gone{want.block, oldest == nullptr ? mark : std::min(oldest->id.seq, mark)});
  for (std::uint64_t missing = want.missing; missing != 0; missing &= missing - 1) {
    const KeptSamples::Block* block = kept_.find({user, first + std::countr_zero(missing)});
    if (block == nullptr || block->id.seq >= mark) continue;
    to(block->failures % 2 == 0 ? pair.owner : pair.standby)
        .add(protocol::Recall{block->id, static_cast<std::uint32_t>(kept_.record_bytes(*block))});
  }
  return true;
}

bool Recaller::on_pull(NodeId server, const protocol::Pull& pull) {
  if (pull.bytes_per_slot == 0) return false;
  // A slot's part goes at once, so it must be short beside a slot of the site's own link.
  const auto most = static_cast<std::int64_t>(context_.settings.site_gbps * kSlotTime / 8 / 10);
  bytes_per_slot_ = std::min<std::int64_t>(pull.bytes_per_slot, most);
  const bool under_way = std::ranges::any_of(
      transfers_, [&](const Transfer& other) { return other.id == pull.block && other.server == server; });
  if (!under_way && !transfers_.full()) transfers_.push_back({pull.block, server, {}});
  return true;
}

void Recaller::on_undecodable(const protocol::Undecodable& said) {
  KeptSamples::Block* block = kept_.find(said.block);
  if (block != nullptr && ++block->failures == kMostFailures) kept_.drop(*block);
}

bool Recaller::advance(Transfer& transfer) {
  const KeptSamples::Block* block = kept_.find(transfer.id);
  if (block == nullptr) return true;
  if (!transfer.record) {
    transfer.record = context_.arena.buffer(kept_.record_bytes(*block));
    if (!transfer.record) return true;
    kept_.write_record(*block, transfer.record.data());
  }
  const Bytes record = transfer.record.bytes();
  for (std::size_t at = transfer.next_part * RecordPart::kBytes; at < record.size();
       at += RecordPart::kBytes) {
    if (credit_ <= 0) return false;
    const Bytes part = record.subspan(at, std::min(RecordPart::kBytes, record.size() - at));
    to(transfer.server).add_with(RecordPart{transfer.id, transfer.next_part++}, part);
    credit_ -= std::ssize(part);
  }
  return true;
}

void Recaller::tick() {
  credit_ = std::min(credit_ + bytes_per_slot_, bytes_per_slot_);
  while (!transfers_.empty() && advance(transfers_.front())) transfers_.pop_front();
  outbox_.flush();
}

}  // namespace ranpool::ru
