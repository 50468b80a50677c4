#include "daemon/ends/fapi_mac.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "protocol/block_check.h"
#include "protocol/block_limit.h"
#include "ru/outcome_counts.h"

namespace ranpool::daemon {
namespace {

using fapi::PuschPdu;
using fapi::TbCrcStatus;
using history::End;
using protocol::Settings;

constexpr std::array kStatuses = {TbCrcStatus::kPass, TbCrcStatus::kFail, TbCrcStatus::kRefused,
                                  TbCrcStatus::kMissed};

void relist(std::vector<UserId>& list, UserId user, bool was_on, bool is_on) {
  if (is_on && !was_on) list.push_back(user);
  if (was_on && !is_on) std::erase(list, user);
}

}  // namespace

PuschPdu pdu_of(const phy::Allocation& allocation, Seq seq) {
  return {
      allocation.user,      seq,
      allocation.first_prb, allocation.prbs,
      allocation.mcs,       static_cast<std::uint8_t>(phy::kRedundancyVersions.at(allocation.transmission))};
}

phy::Allocation allocation_of(const Settings& settings, Slot slot, const PuschPdu& pdu) {
  const auto transmission =
      std::ranges::find(phy::kRedundancyVersions, pdu.rv_index) - phy::kRedundancyVersions.begin();
  return {slot,
          settings.carrier_of(pdu.ue),
          pdu.ue,
          pdu.rb_start,
          pdu.rb_size,
          pdu.mcs_index,
          static_cast<std::uint8_t>(transmission)};
}

FapiMac::State::State(const Settings& settings, SurvivingLayout&& layout)
    : log(layout.take<UndoLog::State>()),
      windows(layout.take<UeWindow>(settings.users_per_site())),
      size(layout.size()) {}

template <typename Change>
void FapiMac::edit(UserId user, Change&& change) {
  UeWindow& own = log_.edit(window(user));
  const UeWindow before = own;
  change(own);
  log_.commit();
  relist(giving_up_, user, before.given_up != 0, own.given_up != 0);
  relist(departures_, user, before.has_departed(), own.has_departed());
}

FapiMac::FapiMac(const config::Deployment& deployment, int index, const State& state, UndoLog& log,
                 node::Counters& counters, fapi::Site& site)
    : deployment_(deployment),
      first_user_(index * deployment.settings.users_per_site()),
      most_prbs_(protocol::most_block_prbs(deployment.settings)),
      state_(state),
      log_(log),
      counters_(counters),
      site_(site),
      ues_(state.windows.size()) {
  request_.reserve(Settings::kMaxBlocksPerPlan);
  plan_.reserve(Settings::kMaxBlocksPerPlan);
  giving_up_.reserve(ues_.size());
  departures_.reserve(ues_.size());
  const bool kept = site.has_kept_ues();
  for (UserId user = first_user_; user - first_user_ < ues_.size(); ++user) {
    log_.edit(window(user)).upgrade();
    log_.commit();
    const UeWindow& own = ues_[index_of(user)].at_start = window(user);
    relist(giving_up_, user, false, own.given_up != 0);
    relist(departures_, user, false, own.has_departed());
    if (!kept && count_of(own.next()) > 0) edit(user, std::mem_fn(&UeWindow::leave));
  }
}

std::size_t FapiMac::index_of(UserId user) const {
  if (user - first_user_ >= state_.windows.size())
    throw InputError(fmt::format("UE {} is not of this site, whose first is {}", user, first_user_));
  return user - first_user_;
}

bool FapiMac::may_start(UserId ue) const {
  const UeWindow& own = window(ue);
  return !barred_ && !own.has_left() && own.blocks < Settings::kWindow;
}

bool FapiMac::is_acked(const PuschPdu& pdu) const {
  if (pdu.ue - first_user_ >= ues_.size()) return false;
  // A window forgets the ACKs below a gap, and the MAC may have missed one of them in the last crash.
  return window(pdu.ue).is_acked(pdu.seq) || ues_[index_of(pdu.ue)].at_start.is_acked(pdu.seq);
}

std::string_view FapiMac::fault_of_allocation(Slot slot, const PuschPdu& pdu) const {
  const Settings& settings = deployment_.settings;
  if (pdu.ue - first_user_ >= ues_.size()) return "the UE is not of this site";
  const CarrierId carrier = settings.carrier_of(pdu.ue);
  if (pdu.rb_size == 0 || pdu.rb_start + pdu.rb_size > settings.prbs_of(carrier))
    return "it has no PRBs, or some beyond the carrier";
  if (pdu.rb_size > most_prbs_) return "it is too wide to cross the fronthaul and be decoded in time";
  if (pdu.mcs_index > phy::kMaxMcs || pdu.rv_index > 3) return "its MCS is above 27, or its rv_index above 3";
  if (phy::shape(pdu.rb_size, pdu.mcs_index).bytes <= protocol::kBlockCheckBytes)
    return "the block is too small for its check and a byte of data";
  if (ues_[index_of(pdu.ue)].scheduled == slot) return "the UE has another block in this slot";
  if (plan_.size() == Settings::kMaxBlocksPerPlan) return "a site has at most 1024 blocks a slot";
  if (plan_.empty()) return {};
  const phy::Allocation& last = plan_.back().allocation;
  if (std::pair<CarrierId, int>(carrier, pdu.rb_start) <
      std::pair<CarrierId, int>(last.carrier, last.first_prb + last.prbs))
    return "the PDUs overlap, or are not in order of carrier and PRB";
  return {};
}

std::string_view FapiMac::fault_of_block(const PuschPdu& pdu) {
  const UeWindow& own = window(pdu.ue);
  if (pdu.seq == own.next()) return may_start(pdu.ue) ? "" : "the UE may not start a block now";
  if (!own.is_open(pdu.seq)) return "its seq is neither an open block's nor next_seq";
  const Process& open = process(pdu.ue, pdu.seq);
  if (open.on_air != kNoSlot) return "the block's last transmission has had no CRC.indication yet";
  if (open.prbs != 0 && (open.prbs != pdu.rb_size || open.mcs != pdu.mcs_index))
    return "a block keeps its rb_size and mcs_index";
  return {};
}

std::span<const ru::PlannedBlock> FapiMac::plan(Slot slot) {
  plan_.clear();
  if (slot < 0 || !deployment_.tdd.carries(config::Direction::kUplink, slot)) return {};
  // The site's own list may change under the calls that follow.
  const std::span<const PuschPdu> request = site_.ul_tti_request(slot, *this);
  request_.assign(request.begin(), request.end());
  for (const PuschPdu& pdu : request_) {
    // A MAC that outlived the last life may have missed the indication.
    if (is_acked(pdu)) {
      site_.crc_indication(slot, pdu, TbCrcStatus::kPass);
      continue;
    }
    std::string_view fault = fault_of_allocation(slot, pdu);
    if (fault.empty()) fault = fault_of_block(pdu);
    if (!fault.empty()) {
      site_.error_indication(slot, pdu, fault);
      continue;
    }
    Process& open = process(pdu.ue, pdu.seq);
    if (pdu.seq == window(pdu.ue).next()) {
      ++window(pdu.ue).blocks;
      open = {};
    }
    open = {slot, pdu.rb_size, pdu.mcs_index, open.waited};
    ues_[index_of(pdu.ue)].scheduled = slot;
    plan_.push_back({allocation_of(deployment_.settings, slot, pdu), pdu.seq, open.waited});
  }
  return plan_;
}

PuschPdu FapiMac::pdu_at(const phy::Allocation& allocation) const {
  const UeWindow& own = window(allocation.user);
  const Ue& ue = ues_[index_of(allocation.user)];
  Seq seq = own.mark;
  while (seq < own.next() && ue.processes.at(seq % Settings::kWindow).on_air != allocation.slot) ++seq;
  return pdu_of(allocation, seq);
}

void FapiMac::on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) {
  const phy::Allocation& allocation = block.allocation;
  Process& open = process(allocation.user, block.seq);
  // Its UE may have been ended meanwhile.
  if (open.on_air != allocation.slot) return;
  open.on_air = kNoSlot;
  if (outcome.end == End::kAcked) {
    edit(allocation.user, [&](UeWindow& own) { own.acknowledge(block.seq); });
  } else if (outcome.end != End::kFailed && open.waited < UINT8_MAX) {
    ++open.waited;
  }
  ru::count_outcome(counters_, allocation.slot, outcome);
  site_.crc_indication(allocation.slot, pdu_of(allocation, block.seq),
                       kStatuses.at(static_cast<std::size_t>(outcome.end)));
}

bool FapiMac::give_up(UserId ue, Seq seq) {
  if (!window(ue).is_open(seq) || process(ue, seq).on_air != kNoSlot) return false;
  edit(ue, [&](UeWindow& own) { own.give_up(seq); });
  return true;
}

Seq FapiMac::on_safe(UserId user, Seq safe) {
  const Seq passed = std::clamp(safe, mark(user), given_up_until(user)) - mark(user);
  if (passed > 0) edit(user, [&](UeWindow& own) { own.pass_gap(safe); });
  return passed;
}

bool FapiMac::release(UserId ue) {
  const auto is_on_air = [](const Process& open) { return open.on_air != kNoSlot; };
  if (std::ranges::any_of(ues_[index_of(ue)].processes, is_on_air)) return false;
  edit(ue, std::mem_fn(&UeWindow::leave));
  return true;
}

void FapiMac::dismiss_users() {
  for (UserId user = first_user_; user - first_user_ < ues_.size(); ++user) release(user);
}

void FapiMac::on_vacancy(UserId user, Seq first) {
  if (first <= window(user).mark) return;
  edit(user, [&](UeWindow& own) { own = UeWindow::starting_at(first); });
  ues_[index_of(user)] = {};
  site_.ue_ended(user, first);
}

bool FapiMac::has_open_blocks() const {
  return std::ranges::any_of(state_.windows, [](const UeWindow& own) { return own.blocks > 0; });
}

}  // namespace ranpool::daemon
