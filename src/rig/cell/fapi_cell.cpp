#include "rig/cell/fapi_cell.h"

#include <fmt/core.h>

namespace ranpool::rig {

using history::End;

std::size_t FapiCell::surviving_bytes(const Scenario& scenario) {
  return daemon::FapiMac::State(scenario.settings, {}).size;
}

FapiCell::FapiCell(const Scenario& scenario, int site, history::Recorder& history, Cell& cell,
                   MutableBytes surviving, bool has_served)
    : settings_(scenario.settings),
      cell_(cell),
      has_served_(has_served),
      state_(settings_, SurvivingLayout(surviving)),
      log_(state_.log.front(), history),
      mac_(scenario, site, state_, log_, counters_, *this, has_served) {}

std::span<const ru::PlannedBlock> FapiCell::plan(Slot slot) {
  slot_ = slot;
  has_asked_ = false;
  outcome_ = {.t = slot_start(slot - settings_.plan_lead_slots), .server = {}};
  const std::span<const ru::PlannedBlock> blocks = mac_.plan(slot);
  // The devices' data also arrives in slots that have no uplink.
  if (!has_asked_) cell_.plan(slot);
  return blocks;
}

std::span<const fapi::PuschPdu> FapiCell::ul_tti_request(Slot slot, fapi::Ues& ues) {
  ues_ = &ues;
  has_asked_ = true;
  request_.clear();
  for (const ru::PlannedBlock& block : cell_.plan(slot))
    request_.push_back(daemon::pdu_of(block.pusch, block.seq));
  for (const UserId user : cell_.departures()) ues.release(user);
  return request_;
}

void FapiCell::on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) {
  outcome_ = outcome;
  mac_.on_outcome(block, outcome);
}

void FapiCell::crc_indication(Slot slot, const fapi::PuschPdu& pdu, fapi::TbCrcStatus status) {
  constexpr std::array kEnds = {End::kAcked, End::kFailed, End::kRefused, End::kMissed};
  outcome_.end = kEnds.at(static_cast<std::size_t>(status));
  const phy::UplinkCarrier carrier = protocol::uplink_carrier(settings_, settings_.carrier_of(pdu.ue));
  cell_.on_outcome({daemon::check_pdu(carrier, slot, pdu).pusch, pdu.seq}, outcome_);
  if (cell_.has_given_up(pdu.ue, pdu.seq)) ues_->give_up(pdu.ue, pdu.seq);
}

void FapiCell::error_indication(Slot slot, const fapi::PuschPdu& pdu, std::string_view reason) {
  throw std::logic_error(
      fmt::format("FAPI rejects block {} of UE {} in slot {}: {}", pdu.seq, pdu.ue, slot, reason));
}

Seq FapiCell::on_safe(UserId user, Seq safe) {
  const Seq passed = mac_.on_safe(user, safe);
  if (passed > 0) cell_.on_safe(user, safe);
  return passed;
}

void FapiCell::on_vacancy(UserId user, Seq first, Slot from) {
  if (first > mac_.mark(user)) cell_.close(user);
  mac_.on_vacancy(user, first, from);
}

void FapiCell::dismiss_users() {
  cell_.dismiss_users();
  mac_.dismiss_users();
}

void FapiCell::set_barred(bool barred) {
  cell_.set_barred(barred);
  mac_.set_barred(barred);
}

}  // namespace ranpool::rig
