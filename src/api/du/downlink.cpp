#include "api/du/downlink.h"

#include <fmt/core.h>

#include "api/du/pdus.h"
#include "upper/submission.h"

namespace ranpool::du {

Downlink::Block::Block(const PdschPdu& pdu, const std::uint8_t* block) : pdsch(own_form(pdu)) {
  result.pdu = pdu;
  if (block != nullptr && static_cast<std::size_t>(pdu.tb_size) <= protocol::kMaxSubmissionBytes)
    bytes.assign(block, block + pdu.tb_size);
}

void Downlink::add(const std::shared_ptr<Block>& block, Nanos now) {
  const std::optional<Slot> tick = open_.add(block, now);
  if (!tick) return;
  const PdschPdu& pdu = block->result.pdu;
  const Cell& cell = layout_.cells[pdu.cell];
  block->earliest = slot_start(*tick) - cell.pdsch_lead.count();
  // The thread that answers needs some time to wake.
  block->due = slot_start(*tick) - cell.pdsch_advance.count() / 8;
  if (*tick <= submitted_[pdu.cell] || open_.has_answered_after(pdu.cell, *tick))
    block->settle(Status::kLate, "it came after its slot had gone to the pool");
  if (pdu.reserved.size() != block->pdsch.pdu.reserved.size())
    block->settle(Status::kInvalid, "reserved must have 16 patterns at most");
  const std::string& pattern = cell.tdd_pattern;
  if (!pattern.empty() && pdu.slot >= 0 && pattern[pdu.slot % pattern.size()] == 'U')
    block->settle(Status::kInvalid, "slot must not be an uplink slot of the cell's TDD pattern");
}

std::span<const upper::DownlinkBlock> Downlink::submit(CarrierId carrier, Slot tick) {
  submission_.clear();
  lent_.clear();
  submitted_[layout_.cell_of(carrier)] = tick;
  // The upper node would blank the whole slot for one bad block.
  std::optional<upper::BlockChecker> checker(std::in_place, layout_.settings, carrier, tick);
  open_.for_each_unsettled(layout_.cell_of(carrier), tick, [&](const std::shared_ptr<Block>& block) {
    const upper::DownlinkBlock next{
        .user = carrier * layout_.settings.users_per_carrier, .bytes = block->bytes, .pdsch = &block->pdsch};
    if (const auto fault = checker->add(next)) {
      // It may have taken room.
      checker.emplace(layout_.settings, carrier, tick);
      for (const upper::DownlinkBlock& earlier : submission_) checker->add(earlier);
      return block->settle(Status::kInvalid, fmt::format("{} {}", fault->field, fault->rule));
    }
    block->index = submission_.size();
    submission_.push_back(next);
    lent_.push_back(block);
  });
  return submission_;
}

// The site airs only a whole slot, and only one that was submitted for its present run.
void Downlink::on_encoded(CarrierId carrier, Slot tick, std::span<const fapi::PdschPdu> pdus) {
  // A blank slot gets no call, and must not hold up this one's bits.
  open_.miss_before(layout_.cell_of(carrier), tick);
  open_.for_each_unsettled(layout_.cell_of(carrier), tick, [&](const std::shared_ptr<Block>& block) {
    const std::size_t index = block->index.value_or(pdus.size());
    if (index >= pdus.size()) return;
    block->result.bits.assign(pdus[index].bits.begin(), pdus[index].bits.end());
    block->settle(Status::kOk);
  });
}

}  // namespace ranpool::du
