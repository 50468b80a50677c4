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

std::span<int> in_symbols_of(const nr::PuschPdu& pdu, std::span<int> by_symbol) {
  return by_symbol.subspan(pdu.start_symbol_index, pdu.nr_of_symbols);
}

}  // namespace

PuschPdu pdu_of(const phy::Pusch& pusch, Seq seq, bool whole) {
  const nr::PuschPdu& pdu = pusch.pdu;
  return {pusch.user,
          seq,
          static_cast<std::uint16_t>(pdu.rb_start),
          static_cast<std::uint16_t>(pdu.rb_size),
          pusch.mcs,
          static_cast<std::uint8_t>(pdu.rv_index),
          static_cast<std::uint8_t>(pdu.nr_of_layers),
          whole || !protocol::pack(pusch).tail().empty() ? std::optional(pdu) : std::nullopt};
}

protocol::CheckedPusch check_pdu(const phy::UplinkCarrier& carrier, Slot slot, const PuschPdu& pdu,
                                 int transmission) {
  if (pdu.whole) return protocol::check_pusch(carrier, slot, pdu.ue, *pdu.whole, transmission);
  const phy::ShortPusch form{pdu.rb_start, pdu.rb_size, pdu.mcs_index, transmission, pdu.nr_of_layers};
  return protocol::check_pusch(carrier, slot, pdu.ue, form, pdu.rv_index);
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
                 node::Counters& counters, fapi::Site& site, bool has_served, node::Host* host)
    : settings_(&deployment.settings),
      first_user_(index * deployment.settings.users_per_site()),
      most_prbs_(protocol::most_block_prbs(deployment.settings)),
      block_window_(protocol::block_window(deployment.settings)),
      state_(state),
      log_(log),
      counters_(counters),
      site_(site),
      ues_(state.windows.size()),
      cells_(deployment.settings, index, host, has_served),
      uplink_slots_(deployment.settings.carriers_per_site),
      has_lost_state_(site.has_kept_ues() && !has_served) {
  request_.reserve(Settings::kMaxBlocksPerPlan);
  plan_.reserve(Settings::kMaxBlocksPerPlan);
  giving_up_.reserve(ues_.size());
  departures_.reserve(ues_.size());
  endings_.reserve(ues_.size());
  const bool kept = site.has_kept_ues();
  for (UserId user = first_user_; user - first_user_ < ues_.size(); ++user) {
    log_.edit(window(user)).upgrade();
    log_.commit();
    const UeWindow& own = window(user);
    relist(giving_up_, user, false, own.given_up != 0);
    relist(departures_, user, false, own.has_departed());
    if (kept) ues_[index_of(user)].at_start = own;
    // A UE that has sent nothing may have had downlink.
    if (!kept && (has_served || count_of(own.next()) > 0)) edit(user, std::mem_fn(&UeWindow::leave));
    if (own.has_ended()) endings_.push_back({user});
    // A cell that 0.7.0 removed has kept its id.
    if (own.blocks > 0 && settings_->prbs_of(settings_->carrier_of(user)) == 0)
      cells_.set_former(index_of(user), true);
  }
}

void FapiMac::follow(const Settings& settings) {
  settings_ = &settings;
  cells_.follow(settings);
  most_prbs_ = protocol::most_block_prbs(settings);
  block_window_ = protocol::block_window(settings);
}

void FapiMac::on_kept(const phy::Pusch& last, Seq seq) {
  if (window(last.user).is_open(seq))
    process(last.user, seq) = {.seq = seq, .last = protocol::pack(last), .heard = Heard::kMaybe};
}

phy::Pusch FapiMac::last_of(UserId user, const Process& open) const {
  // An earlier life's carrier may have had more antennas.
  const phy::UplinkCarrier carrier{.id = settings_->carrier_of(user), .antennas = phy::kMaxStreams};
  return protocol::unpack(carrier, open.on_air, user, open.last.head, open.last.tail()).pusch;
}

std::size_t FapiMac::index_of(UserId user) const {
  if (user - first_user_ >= state_.windows.size())
    throw InputError(fmt::format("UE {} is not of this site, whose first is {}", user, first_user_));
  return user - first_user_;
}

std::int64_t FapiMac::uplink_slots(UserId user) const {
  return uplink_slots_[settings_->carrier_of(user) % uplink_slots_.size()];
}

bool FapiMac::may_start(UserId ue) const {
  const UeWindow& own = window(ue);
  return !barred_ && own.stage == UeWindow::Stage::kAttached && own.blocks < Settings::kWindow &&
         ru::has_numbers_left(own.next()) && !cells_.is_former(index_of(ue)) &&
         cells_.is_agreed(index_of(ue));
}

bool FapiMac::is_safe(UserId ue) const {
  const UeWindow& own = window(ue);
  if (has_lost_state_ || (own.has_ended() && !ues_[index_of(ue)].ended_safely)) return false;
  return own.acked == 0 && (count_of(own.mark) == 0 || own.mark <= ues_[index_of(ue)].safe);
}

bool FapiMac::is_on_air(UserId user) const {
  return std::ranges::any_of(ues_[index_of(user)].processes,
                             [](const Process& open) { return open.on_air != kNoSlot; });
}

// Any other old number is a mistake of the MAC's, on a block that nobody has received.
bool FapiMac::take_untold_ack(const PuschPdu& pdu) {
  Ue& ue = ues_[index_of(pdu.ue)];
  const std::uint64_t bit = std::uint64_t{1} << pdu.seq % Settings::kWindow;
  if (window(pdu.ue).has_ended() || !ue.at_start.is_acked(pdu.seq) || (ue.retold & bit) != 0 ||
      ue.at_start.next() - pdu.seq > Settings::kWindow ||
      window(pdu.ue).next() - pdu.seq >= Seq{2} * Settings::kWindow)
    return false;
  ue.retold |= bit;
  return true;
}

// A transmission that may have been lost is replaced by its like, so that it takes none of the block's four.
int FapiMac::transmission_of(const PuschPdu& pdu) {
  const Process& open = process(pdu.ue, pdu.seq);
  if (!window(pdu.ue).is_open(pdu.seq) || open.last.head.rb_size == 0 || (!pdu.whole && pdu.rv_index == 0))
    return 0;
  const phy::Pusch last = last_of(pdu.ue, open);
  const bool differs = last.pdu.rv_index != (pdu.whole ? pdu.whole->rv_index : pdu.rv_index);
  const bool adds = open.heard == Heard::kSurely || (open.heard == Heard::kMaybe && differs);
  // A real MAC's last tries need the soft state most. Only in the end is that taken for the fault.
  if (pdu.whole && open.as_fourth > 0 && open.as_fourth <= phy::kMaxTransmissions &&
      settings_->carrier(last.carrier).block_check == protocol::BlockCheck::kCrc)
    return last.transmission;
  return (last.transmission + (adds ? 1 : 0)) % phy::kMaxTransmissions;
}

std::string_view FapiMac::in_words(const nr::PduFault& fault) {
  return reason_.assign(fault.field).append(" ").append(fault.rule);
}

std::string_view FapiMac::fault_of_allocation(const protocol::CheckedPusch& checked) {
  if (checked.fault) return in_words(*checked.fault);
  const phy::Pusch& pusch = checked.pusch;
  const nr::PuschPdu& pdu = pusch.pdu;
  if (const auto fault = protocol::find_carrier_fault(*settings_, pusch)) return in_words(*fault);
  if (!settings_->carries(pusch.carrier, Direction::kUplink, pusch.slot))
    return "slot must be an uplink slot of the carrier's TDD pattern";
  if (pdu.rb_size > most_prbs_) return "rb_size is too wide to cross the fronthaul and be decoded in time";
  if (!protocol::can_cross(*settings_, block_window_, pusch))
    return "rb_size is too wide to cross the fronthaul in time, with these layers and this modulation";
  if (protocol::checked_bytes(settings_->carrier(pusch.carrier).block_check, pusch.bytes()) <=
      protocol::kBlockCheckBytes)
    return "tb_size is too small for the block's check and a byte of data";
  if (ues_[index_of(pusch.user)].scheduled == pusch.slot) return "the UE has another block in this slot";
  if (plan_.size() == Settings::kMaxBlocksPerPlan) return "a site has at most 1024 blocks a slot";
  if (plan_.empty()) return {};
  const phy::Pusch& last = plan_.back().pusch;
  if (pusch.carrier > last.carrier) return {};
  if (pusch.carrier < last.carrier ||
      pdu.rb_start < std::max(last.pdu.rb_start, std::ranges::max(in_symbols_of(pdu, free_from_))))
    return "the PDUs overlap, or are not in order of carrier and PRB";
  return {};
}

std::string_view FapiMac::fault_of_block(const PuschPdu& pdu, const phy::Pusch& pusch) {
  const UeWindow& own = window(pdu.ue);
  if (pdu.seq == own.next()) return may_start(pdu.ue) ? "" : "the UE may not start a block now";
  const Process& open = process(pdu.ue, pdu.seq);
  if (!own.is_open(pdu.seq)) {
    return open.expired == pdu.seq
               ? "the site has given the block up, since Site::will_resend was false of it"
               : "its seq is neither an open block's nor next_seq";
  }
  if (open.on_air != kNoSlot) return "the block's last transmission has had no CRC.indication yet";
  if (open.last.head.rb_size == 0) return {};
  const auto fault = nr::find_retransmission_fault(last_of(pdu.ue, open).pdu, pusch.pdu);
  if (!fault) return {};
  return pdu.whole ? in_words(*fault)
                   : "a block keeps its rb_size and mcs_index, or has others that give the same size and "
                     "base graph";
}

bool FapiMac::is_void(UserId user) const {
  return window(user).has_ended() || cells_.is_former(index_of(user)) || ues_[index_of(user)].has_lost_cell;
}

// Acknowledged blocks must not wait behind one that nobody will send again. And whoever has the place when
// the application hears of a new cell is of the last one to it, so that UE leaves too.
void FapiMac::release_former_ues() {
  for (std::size_t place = 0; place < ues_.size(); ++place) {
    const auto user = static_cast<UserId>(first_user_ + place);
    if (!cells_.is_former(place) || window(user).stage != UeWindow::Stage::kAttached) continue;
    const bool is_last =
        is_serving() && (cells_.is_agreed(place) || settings_->prbs_of(settings_->carrier_of(user)) == 0);
    if ((!is_last && window(user).blocks == 0) || !release(user)) continue;
    ues_[place].has_lost_cell = true;
    cells_.set_former(place, !is_last);
  }
}

void FapiMac::tell_ends(Slot slot) {
  for (const auto& [user, due] : endings_) {
    if (slot < due || is_on_air(user)) continue;
    site_.ue_ended(user, mark(user));
    ues_[index_of(user)] = {};
    edit(user, [](UeWindow& own) { own.stage = UeWindow::Stage::kAttached; });
  }
  std::erase_if(endings_, [&](const Ending& ending) { return !window(ending.user).has_ended(); });
}

Seq FapiMac::awaited_until(UserId user) {
  const UeWindow& own = window(user);
  if (!may_start(user)) return own.next();
  // Where memory is short, only the block at the mark may go, and so no later one can have an ACK.
  for (Seq seq = own.next(); seq-- > own.mark;) {
    if (own.is_acked(seq) || process(user, seq).waited > 0) return seq;
  }
  return own.mark;
}

void FapiMac::sweep(UserId first) {
  for (UserId user = first; user < first + settings_->users_per_carrier; ++user) {
    const UeWindow& own = window(user);
    if (!ru::has_numbers_left(own.mark) && !own.has_left()) release(user);
    for (Seq seq = own.mark, until = awaited_until(user); seq < until; ++seq) {
      Process& open = process(user, seq);
      if (is_idle(user, seq) && uplink_slots(user) - open.idle_since >= fapi::Site::kAskAfter &&
          !site_.will_resend(user, seq) && give_up(user, seq))
        open.expired = seq;
    }
  }
}

void FapiMac::schedule(Slot slot, const PuschPdu& pdu) {
  if (pdu.ue - first_user_ >= ues_.size())
    return site_.error_indication(slot, pdu, "the UE is not of this site");
  if (take_untold_ack(pdu)) return indicate(slot, pdu, TbCrcStatus::kPass);
  const Settings& settings = *settings_;
  const protocol::CheckedPusch checked = check_pdu(
      protocol::uplink_carrier(settings, settings.carrier_of(pdu.ue)), slot, pdu, transmission_of(pdu));
  const phy::Pusch& pusch = checked.pusch;
  std::string_view fault = fault_of_allocation(checked);
  if (fault.empty() && is_void(pdu.ue)) return indicate(slot, pdu, TbCrcStatus::kRefused);
  if (fault.empty()) fault = fault_of_block(pdu, pusch);
  if (!fault.empty()) return site_.error_indication(slot, pdu, fault);
  Process& open = process(pdu.ue, pdu.seq);
  UeWindow& own = window(pdu.ue);
  const bool is_new = pdu.seq == own.next();
  if (is_new) {
    ++own.blocks;
    open = {};
  }
  open.owes_refusal = pdu.held_back.value_or(is_new && credit_.is_short) && open.waited == 0 &&
                      !std::exchange(open.was_held_back, true);
  if (!site_.takes_any_order()) ues_[index_of(pdu.ue)].untold.push_back({slot, pdu});
  open.on_air = ues_[index_of(pdu.ue)].scheduled = slot;
  open.seq = pdu.seq;
  open.last = protocol::pack(pusch);
  open.is_whole = pdu.whole.has_value();
  if (plan_.empty() || plan_.back().pusch.carrier != pusch.carrier) free_from_.fill(0);
  std::ranges::fill(in_symbols_of(pusch.pdu, free_from_), pusch.pdu.rb_start + pusch.pdu.rb_size);
  plan_.push_back({pusch, pdu.seq, pdu.is_urgent ? std::uint8_t{UINT8_MAX} : open.waited});
}

std::span<const ru::PlannedBlock> FapiMac::plan(Slot slot) {
  plan_.clear();
  tell_ends(slot);
  if (cells_.has_former_ues()) release_former_ues();
  const Settings& settings = *settings_;
  const auto has_uplink = [&](int index) {
    return settings.carries(settings.carrier_of(first_user_) + index, Direction::kUplink, slot);
  };
  bool any = false;
  for (int index = 0; index < settings.carriers_per_site; ++index) any = any || has_uplink(index);
  if (slot < 0 || !any) return {};
  credit_.is_serving = is_serving();
  site_.credit_indication(slot, credit_);
  // The site's own list may change under the calls that follow.
  const std::span<const PuschPdu> request = site_.ul_tti_request(slot, *this);
  request_.assign(request.begin(), request.end());
  for (const PuschPdu& pdu : request_) schedule(slot, pdu);
  for (int index = 0; index < settings.carriers_per_site; ++index) {
    if (has_uplink(index) && ++uplink_slots_[index] % fapi::Site::kAskAfter == 0)
      sweep(first_user_ + index * settings.users_per_carrier);
  }
  return plan_;
}

std::size_t FapiMac::finish() {
  std::vector<ru::PlannedBlock> unanswered;
  for (UserId user = first_user_; user - first_user_ < ues_.size(); ++user) {
    for (const Process& open : ues_[index_of(user)].processes) {
      if (open.on_air != kNoSlot) unanswered.push_back({last_of(user, open), open.seq});
    }
  }
  std::ranges::stable_sort(unanswered, {}, [](const auto& block) { return block.pusch.slot; });
  for (const ru::PlannedBlock& block : unanswered) {
    // An earlier slot's may have let out the indication that it had.
    if (process(block.pusch.user, block.seq).on_air != kNoSlot)
      on_outcome(block, {.end = End::kMissed, .server = {}});
  }
  std::size_t unsafe = 0;
  for (UserId user = first_user_; user - first_user_ < ues_.size(); ++user) unsafe += is_safe(user) ? 0 : 1;
  return unsafe;
}

PuschPdu FapiMac::pdu_at(const phy::Pusch& pusch) const {
  const UeWindow& own = window(pusch.user);
  const Ue& ue = ues_[index_of(pusch.user)];
  Seq seq = own.mark;
  while (seq < own.next() && ue.processes.at(seq % Settings::kWindow).on_air != pusch.slot) ++seq;
  return pdu_of(pusch, seq, ue.processes.at(seq % Settings::kWindow).is_whole);
}

void FapiMac::indicate(Slot slot, const PuschPdu& pdu, TbCrcStatus status) {
  const auto tell = [&](const Indication& next, TbCrcStatus its) {
    if (Process& open = process(next.pdu.ue, next.pdu.seq); open.on_air == next.slot) {
      open.on_air = kNoSlot;
      open.idle_since = uplink_slots(next.pdu.ue);
    }
    site_.crc_indication(next.slot, next.pdu, its);
  };
  if (site_.takes_any_order()) return tell({slot, pdu}, status);
  std::vector<Indication>& untold = ues_[index_of(pdu.ue)].untold;
  const auto at = std::ranges::find_if(untold, [&](const Indication& its) {
    return its.slot == slot && its.pdu.seq == pdu.seq && !its.status;
  });
  (at == untold.end() ? untold.emplace_back() : *at) = {slot, pdu, status};
  while (!untold.empty()) {
    const Indication next = untold.front();
    if (!next.status) break;
    untold.erase(untold.begin());
    tell(next, *next.status);
  }
}

bool FapiMac::may_pass(const ru::PlannedBlock& block) const {
  const std::vector<Indication>& untold = ues_[index_of(block.pusch.user)].untold;
  return untold.empty() || untold.front().slot == block.pusch.slot;
}

void FapiMac::on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) {
  const phy::Pusch& pusch = block.pusch;
  Process& open = process(pusch.user, block.seq);
  // Where a part has passed, the next needs no more receptions than it had.
  open.heard = outcome.end == End::kFailed && !outcome.in_part ? Heard::kSurely
               : outcome.samples_sent != kNever                ? Heard::kMaybe
                                                               : Heard::kNot;
  if (open.heard != Heard::kNot) ++open.as_fourth;
  if (pusch.transmission + 1 < phy::kMaxTransmissions) open.as_fourth = 0;
  ru::Outcome told = outcome;
  // The upper node would drop the block of a UE that it has ended meanwhile.
  if (told.end == End::kAcked && window(pusch.user).has_ended()) told.end = End::kMissed;
  if (told.end == End::kAcked) {
    edit(pusch.user, [&](UeWindow& own) { own.acknowledge(block.seq); });
  } else if (told.end != End::kFailed && open.waited < UINT8_MAX) {
    ++open.waited;
  }
  ru::count_outcome(counters_, pusch.slot, told);
  if (std::exchange(open.owes_refusal, false)) ru::count_held_back(counters_, told);
  // The link is not at fault, so the MAC must not adapt it.
  if (told.end == End::kFailed && told.in_part && open.is_whole) told.end = End::kMissed;
  indicate(pusch.slot, pdu_of(pusch, block.seq, open.is_whole),
           kStatuses.at(static_cast<std::size_t>(told.end)));
}

bool FapiMac::give_up(UserId ue, Seq seq) {
  if (!is_idle(ue, seq)) return false;
  edit(ue, [&](UeWindow& own) { own.give_up(seq); });
  return true;
}

Seq FapiMac::on_safe(UserId user, Seq safe) {
  ues_[index_of(user)].safe = std::max(ues_[index_of(user)].safe, safe);
  const Seq passed = std::clamp(safe, mark(user), given_up_until(user)) - mark(user);
  if (passed > 0) edit(user, [&](UeWindow& own) { own.pass_gap(safe); });
  return passed;
}

bool FapiMac::release(UserId ue) {
  if (is_on_air(ue)) return false;
  if (!window(ue).has_ended()) edit(ue, std::mem_fn(&UeWindow::leave));
  return true;
}

void FapiMac::set_barred(bool barred) {
  barred_ = barred;
  // It serves only once its run is recorded, and the UEs have been ended by then.
  has_lost_state_ &= barred;
}

void FapiMac::dismiss_users() {
  for (UserId user = first_user_; user - first_user_ < ues_.size(); ++user) release(user);
}

void FapiMac::on_vacancy(UserId user, Seq first, Slot from) {
  if (first <= window(user).mark) return;
  ues_[index_of(user)].ended_safely = is_safe(user);
  edit(user, [&](UeWindow& own) { own = UeWindow::ended_for(first); });
  std::erase_if(endings_, [&](const Ending& ending) { return ending.user == user; });
  endings_.push_back({user, from});
}

bool FapiMac::has_open_blocks() const {
  return std::ranges::any_of(state_.windows, [](const UeWindow& own) { return own.blocks > 0; });
}

}  // namespace ranpool::daemon
