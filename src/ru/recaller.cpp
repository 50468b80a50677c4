#include "ru/recaller.h"

#include <bit>

namespace ranpool::ru {
namespace {

using protocol::RecordPart;

constexpr std::size_t kMostTransfers = 256;
// A slot's grant is spread over the slot.
constexpr int kStepsPerSlot = 8;
// A block rests this much longer after each failure, so that it does not take the pool's cores.
constexpr Nanos kRestPerFailure = millis(2);
constexpr Nanos kLongestRest = millis(1000);
// Long enough to find a server that answers.
constexpr Nanos kRecallLasts = millis(20);

std::uint8_t try_of(const KeptSamples::Block& block) { return static_cast<std::uint8_t>(block.failures); }

}  // namespace

Recaller::Recaller(protocol::Context& context, const Mac& mac, KeptSamples& kept, const Run& run,
                   const SiteRoll& roll)
    : context_(context),
      mac_(mac),
      kept_(kept),
      run_(run),
      roll_(roll),
      outbox_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))),
      upper_(context, outbox_.to()),
      transfers_(kMostTransfers),
      most_bytes_(static_cast<std::int64_t>(std::min(context.settings.site_gbps, context.settings.link_gbps) *
                                            kSlotTime / 8 / 2)) {}

protocol::Outbox& Recaller::to(NodeId node) {
  if (outbox_.to() != node) outbox_.readdress(node);
  return outbox_;
}

// Decoders may differ. A silent server is passed over at the next want.
NodeId Recaller::next_server(KeptSamples::Block& block, protocol::Pair pair) const {
  if (block.failures < 2) return block.failures == 0 ? pair.owner : pair.standby;
  for (int left = context_.settings.servers; left > 0; --left) {
    const NodeId server = NodeId::server(block.recalls++ % context_.settings.servers);
    if (roll_.has(server)) return server;
  }
  return pair.owner;
}

template <typename Message>
void Recaller::recall(KeptSamples::Block& block, protocol::Pair pair) {
  if (context_.now < block.rests_until) return;
  to(next_server(block, pair)).add(Message{block.copy(), try_of(block)});
  recalled_ = context_.now;
}

bool Recaller::on_want(const protocol::Want& want, protocol::Pair pair) {
  const auto& [user, first] = want.block;
  if (context_.settings.site_of_user(user) != context_.self.index()) return false;
  const Seq mark = mac_.mark(user);
  if (first >= mark || generation_of(first) != generation_of(mark)) return true;
  if (upper_.run() != run_.id()) upper_.set_run(run_.id());
  const KeptSamples::Block* oldest = kept_.first_from(want.block);
  if (oldest == nullptr || oldest->id.seq > first)
    upper_.add(protocol::Gone{want.block, oldest == nullptr ? mark : std::min(oldest->id.seq, mark)});
  Seq vouched = first;
  for (std::uint64_t missing = want.missing; missing != 0; missing &= missing - 1) {
    KeptSamples::Block* block = kept_.find({user, first + std::countr_zero(missing)});
    if (block == nullptr || block->id.seq >= mark) continue;
    // The present mark vouches for nothing before the last gap that it passed, where a stray may lie.
    if ((block->run != run_.id() || block->is_stray()) && block->id.seq >= vouched) {
      vouched = std::min(kept_.end_of_range(*block), mark);
      upper_.add(protocol::OldMark{block->copy(), vouched});
    }
    recall(*block, pair);
  }
  return true;
}

void Recaller::on_lacking(const protocol::CopyId& stray, protocol::Pair pair) {
  KeptSamples::Block* block = kept_.find_copy(stray);
  if (block != nullptr && block->is_stray()) recall(*block, pair);
}

void Recaller::secure(KeptSamples::Block& block, protocol::Pair pair) {
  recall<protocol::Secure>(block, pair);
}

bool Recaller::is_recalling() const { return context_.now < recalled_ + kRecallLasts; }

void Recaller::on_pull(NodeId server, const protocol::Pull& pull) {
  const KeptSamples::Block* block = kept_.find_copy(pull.block);
  if (block == nullptr || try_of(*block) != pull.failures || context_.now < block->rests_until) return;
  const bool under_way = std::ranges::any_of(
      transfers_, [&](const Transfer& other) { return other.id == pull.block && other.server == server; });
  if (under_way || transfers_.full()) return;
  // The user with the least left goes first. Served side by side, all of them would stall until the very end.
  const auto left = [&](UserId user) {
    const KeptSamples::Block* oldest = kept_.first_from({user, 0});
    return std::pair(oldest == nullptr ? 0 : mac_.mark(user) - oldest->id.seq, user);
  };
  const auto own = left(pull.block.user);
  auto place = transfers_.end();
  while (place != transfers_.begin() && !std::prev(place)->has_begun && own < left(std::prev(place)->id.user))
    --place;
  transfers_.insert(place, {pull.block, server, pull.failures});
}

void Recaller::on_grant(const protocol::RecordBytes& grant) {
  if (grant.slot <= granted_slot_) return;
  granted_slot_ = grant.slot;
  granted_ = true;
  const std::int64_t bytes = std::min<std::int64_t>(grant.bytes, most_bytes_);
  credit_ = std::min<std::int64_t>(credit_ + bytes, 2 * bytes);
  step_bytes_ = bytes / kStepsPerSlot + 1;
}

void Recaller::on_undecodable(const protocol::Undecodable& said) {
  KeptSamples::Block* block = kept_.find_copy(said.block);
  if (block == nullptr || try_of(*block) != said.failures) return;
  block->rests_until = context_.now + std::min(block->failures++ * kRestPerFailure, kLongestRest);
  context_.count(node::Counter::recalls_failed);
}

bool Recaller::advance(Transfer& transfer, std::int64_t& room) {
  KeptSamples::Block* block = kept_.find_copy(transfer.id);
  if (block == nullptr) return true;
  if (!std::exchange(transfer.has_begun, true)) {
    record_.resize(kept_.record_bytes(*block));
    kept_.write_record(*block, record_.data());
  }
  const Bytes record = record_;
  for (std::size_t at = transfer.next_part * RecordPart::kBytes; at < record.size();
       at += RecordPart::kBytes) {
    if (room <= 0) return false;
    const Bytes part = record.subspan(at, std::min(RecordPart::kBytes, record.size() - at));
    to(transfer.server)
        .add_with(RecordPart{transfer.id, static_cast<std::uint32_t>(record.size()), transfer.next_part++,
                             transfer.failures, block->origin},
                  part);
    room -= std::ssize(part);
  }
  // A pull may have crossed the last parts, and would have the block sent and decoded twice.
  block->rests_until =
      std::max(block->rests_until, context_.now + 2 * context_.settings.fibre_delay + kSlotTime);
  return true;
}

void Recaller::tick(NodeId owner) {
  asked_ = std::exchange(granted_, false) ? asked_ + asked_ / 4 : asked_ - asked_ / 4;
  asked_ = std::max<std::int64_t>(std::min(asked_, most_bytes_), RecordPart::kBytes);
  std::int64_t waiting = -credit_;
  for (auto next = transfers_.begin(); next != transfers_.end() && waiting < asked_; ++next) {
    if (const KeptSamples::Block* block = kept_.find_copy(next->id))
      waiting += static_cast<std::int64_t>(kept_.record_bytes(*block) - next->next_part * RecordPart::kBytes);
  }
  if (waiting > 0)
    to(owner).add(protocol::RecordBytes{static_cast<std::uint32_t>(std::min(waiting, asked_))});
  upper_.flush();
  outbox_.flush();
}

Nanos Recaller::on_time() {
  if (transfers_.empty()) credit_ = 0;
  if (credit_ <= 0) return kNever;
  if (context_.now < next_step_) return next_step_;
  next_step_ = context_.now + kSlotTime / kStepsPerSlot;
  std::int64_t room = std::min(credit_, step_bytes_);
  credit_ -= room;
  while (!transfers_.empty() && advance(transfers_.front(), room)) transfers_.pop_front();
  credit_ += room;
  outbox_.flush();
  return next_step_;
}

}  // namespace ranpool::ru
