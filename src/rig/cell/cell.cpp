#include "rig/cell/cell.h"

#include "protocol/pusch_wire.h"
#include "rig/scenario/site_loads.h"

namespace ranpool::rig {
namespace {

/// That holds its check at any MCS.
constexpr int kNarrowestBlock = 4;

/// With a trace, the model adds only surges.
std::vector<double> modelled_loads(const Scenario& scenario) {
  return scenario.traffic.trace_rows ? std::vector<double>{} : site_loads(scenario, Direction::kUplink);
}

/// The carrier may have been changed since an earlier life began the block.
bool can_take(const protocol::Carrier& carrier, const Harq::Block& block) {
  return block.prbs <= carrier.prbs && block.layers() <= carrier.ul_layers &&
         (block.is_crc_only != 0) == (carrier.block_check == protocol::BlockCheck::kCrc);
}

}  // namespace

Cell::State::State(const Scenario& scenario, SurvivingLayout&& layout, std::uint32_t room)
    : harq(scenario, layout, room),
      log(layout.take<UndoLog::State>()),
      next_slot(layout.take<std::atomic<Slot>>()),
      origin(layout.take<Origin>()),
      gives_up(layout.take<std::atomic<bool>>()),
      backlogs(layout.take<ModelDemand::Backlog>(scenario.settings.users_per_site())),
      trace(scenario, layout),
      size(layout.size()) {}

std::size_t Cell::surviving_bytes(const Scenario& scenario, Bytes surviving) {
  return State(scenario, SurvivingLayout(), Harq::State::room_in(surviving)).size;
}

void Cell::after_reboot(const Scenario& scenario, MutableBytes surviving) {
  std::ranges::fill(surviving.first(surviving_bytes(scenario)), 0);
  State(scenario, SurvivingLayout(surviving)).origin.front() = Origin::kRebooted;
}

const Harq::Totals& Cell::totals(Bytes surviving) {
  return *reinterpret_cast<const Harq::Totals*>(surviving.data());  // the layout's first piece
}

void Cell::give_up_open_blocks(const Scenario& scenario, MutableBytes surviving) {
  State(scenario, SurvivingLayout(surviving), Harq::State::room_in(surviving)).gives_up.front() = true;
}

Cell::Cell(const Scenario& scenario, int site, history::Recorder& history, node::Counters& counters,
           MutableBytes surviving)
    : scenario_(scenario),
      history_(history),
      first_carrier_(site * scenario.settings.carriers_per_site),
      first_user_(site * scenario.settings.users_per_site()),
      state_(scenario, SurvivingLayout(surviving), Harq::State::room_in(surviving)),
      log_(state_.log.front(), history),
      harq_(scenario, site, state_.harq, log_, counters),
      channel_(scenario, site),
      model_(scenario, site, Direction::kUplink, modelled_loads(scenario)),
      short_in_(scenario.settings.carriers_per_site, slot_at(kLongAgo)),
      held_in_(scenario.settings.users_per_site(), slot_at(kLongAgo)),
      served_in_(scenario.settings.users_per_site(), -1) {
  const protocol::Settings& settings = scenario.settings;
  plan_.reserve(std::min(protocol::Settings::kMaxBlocksPerPlan, settings.users_per_site()));
  if (scenario.traffic.trace_rows) trace_.emplace(scenario, site, channel_, state_.trace, log_);
  if (scenario.traffic.user_stay > 0) churn_.emplace(scenario, site, state_.next_slot.front().load(), harq_);
  if (model_.silent()) return;
  // The checker draws the same arrivals.
  if (const Slot first = state_.next_slot.front(); first != 0) history_.record(history::Asked{first});
  demands_.reserve(settings.carriers_per_site);
  const std::size_t users = settings.users_per_carrier;
  for (int carrier = 0; carrier < settings.carriers_per_site; ++carrier) {
    demands_.emplace_back(scenario, model_.of(carrier), channel_, first_carrier_ + carrier,
                          state_.next_slot.front().load(), state_.backlogs.subspan(carrier * users, users),
                          log_);
  }
}

std::span<const ru::PlannedBlock> Cell::plan(Slot slot) {
  const protocol::Settings& settings = scenario_.settings;
  plan_.clear();
  if (state_.origin.front() != Origin::kHasPlanned) begin(slot);
  harq_.expire_orphans(time_of_plan(slot));
  std::atomic<Slot>& next_slot = state_.next_slot.front();
  if (slot < next_slot.load(std::memory_order_relaxed)) return {};
  next_slot.store(slot + 1, std::memory_order_relaxed);
  slot_ = slot;
  if (churn_ && !barred_) churn_->advance(slot, time_of_plan(slot));

  if (slot_start(slot) < scenario_.duration) {
    for (ModelDemand& demand : demands_) demand.advance(slot);
    if (trace_) trace_->advance(slot);
  }
  share_out_credit();
  const int carriers = settings.carriers_per_site;
  for (int turn = 0; turn < carriers; ++turn) {
    const int carrier = (first_turn_ + turn) % carriers;
    if (settings.carries(first_carrier_ + carrier, Direction::kUplink, slot))
      plan_carrier(carrier, carriers - turn);
  }
  const auto wrapped = std::ranges::partition_point(plan_, [&](const ru::PlannedBlock& block) {
    return block.pusch.carrier >= first_carrier_ + first_turn_;
  });
  std::rotate(plan_.begin(), wrapped, plan_.end());
  if (!plan_.empty()) first_turn_ = credit_.is_short ? (first_turn_ + 1) % carriers : 0;
  return plan_;
}

// Retransmissions come first, whichever carrier they are on.
void Cell::share_out_credit() {
  const protocol::Settings& settings = scenario_.settings;
  left_ = left_for_new_ = credit_;
  oldest_ = nullptr;
  for (int carrier = 0; credit_.is_short && carrier < settings.carriers_per_site; ++carrier) {
    if (!settings.carries(first_carrier_ + carrier, Direction::kUplink, slot_)) continue;
    const std::vector<Harq::Block*>& waiting = harq_.waiting(carrier);
    if (!waiting.empty() && (oldest_ == nullptr || waiting.front()->born < oldest_->born))
      oldest_ = waiting.front();
    for (const Harq::Block* block : waiting) {
      const int load = block->prbs * credit_per_prb(first_carrier_ + carrier, block->layers());
      if (load > left_for_new_.antenna_prbs) continue;
      left_for_new_.antenna_prbs -= load;
      if (--left_for_new_.pdus <= 0) break;
    }
  }
}

std::optional<std::int64_t> Cell::buffer_status() const {
  std::int64_t waiting = 0;
  if (barred_ || slot_start(slot_) >= scenario_.duration) return 0;
  for (int carrier = 0; carrier < scenario_.settings.carriers_per_site; ++carrier) {
    waiting += ((demands_.empty() ? 0 : demands_[carrier].waiting_prbs()) +
                (trace_ ? trace_->waiting_prbs(carrier) : 0)) *
               scenario_.settings.carrier(first_carrier_ + carrier).antennas;
  }
  return waiting;
}

void Cell::begin(Slot slot) {
  // One that starts late may have had devices before, for all it knows.
  if (state_.origin.front() == Origin::kRebooted || slot > 0) {
    history_.record(history::Forgot{time_of_plan(slot)});
    if (trace_) trace_->skip_to(slot);
  }
  state_.origin.front() = Origin::kHasPlanned;
}

void Cell::plan_carrier(int carrier, int carriers_left) {
  carrier_ = first_carrier_ + carrier;
  next_prb_ = 0;
  most_blocks_ = plan_.size() + (protocol::Settings::kMaxBlocksPerPlan - plan_.size()) / carriers_left;

  plan_retransmissions(carrier);
  if (barred_ || slot_start(slot_) >= scenario_.duration) return;
  is_uncut_ = true;
  plan_upload();
  if (trace_) trace_->serve(carrier, *this);
  is_uncut_ = false;
  if (!demands_.empty()) demands_[carrier].serve(*this);
  // The model cuts its data to fit, but a row of a trace waits until all of it does.
  const int spare = scenario_.settings.prbs_of(carrier_) - next_prb_;
  if (credit_.is_short && free_prbs() < (trace_ ? spare : std::min(spare, kNarrowestBlock)))
    short_in_[carrier] = slot_;
}

void Cell::plan_retransmissions(int carrier) {
  std::vector<Harq::Block*>& waiting = harq_.waiting(carrier);
  const protocol::Carrier its = scenario_.settings.carrier(carrier_);
  const int prbs = its.prbs;
  const bool gives_up = state_.gives_up.front();
  auto kept = waiting.begin();
  auto next = waiting.begin();
  for (; next != waiting.end() && next_prb_ < prbs && plan_.size() < most_blocks_; ++next) {
    Harq::Block& block = **next;
    if ((gives_up || !can_take(its, block)) && !served(block.user)) {
      harq_.give_up(block, slot_, time_of_plan(slot_));
      pass_over(block.user);
    } else if (served(block.user) || block.prbs > prbs - next_prb_) {
      *kept++ = &block;
    } else if (credit_.is_short && &block != oldest_ &&
               (left_.pdus <= 0 || load_of(block) > left_.antenna_prbs)) {
      held_in_[block.user - first_user_] = slot_;
      *kept++ = &block;
    } else {
      if (load_of(block) <= left_.antenna_prbs) left_.antenna_prbs -= load_of(block);
      --left_.pdus;
      harq_.resend(block, slot_, block.waited == 0 && held_in_[block.user - first_user_] > block.slot);
      add_to_plan(block);
    }
  }
  waiting.erase(kept, next);
}

void Cell::plan_upload() {
  const Upload& upload = harq_.upload();
  if (upload.blocks() == 0) return;
  const NewBlock block = upload.block(slot_);
  if (scenario_.settings.carrier_of(block.user) != carrier_ ||
      count_of(harq_.next_seq(block.user)) >= upload.blocks() || !may_start(block.user) ||
      block.prbs > free_prbs()) {
    return;
  }
  start(block, credit_.is_short);
  log_.commit();
}

int Cell::free_prbs() const {
  if (plan_.size() >= most_blocks_ || !harq_.has_room()) return 0;
  const int free = scenario_.settings.prbs_of(carrier_) - next_prb_;
  if (!credit_.is_short || (is_uncut_ && plan_.empty() && oldest_ == nullptr)) return free;
  const int each = credit_per_prb(carrier_, scenario_.settings.carrier(carrier_).ul_layers);
  return left_for_new_.pdus > 0 ? std::clamp(left_for_new_.antenna_prbs / each, 0, free) : 0;
}

void Cell::start(const NewBlock& block, bool held_back) {
  for (fapi::Credit* left : {&left_, &left_for_new_}) {
    left->antenna_prbs -= block.prbs * credit_per_prb(carrier_, block.layers);
    --left->pdus;
  }
  add_to_plan(harq_.start(block, slot_, held_back));
}

void Cell::add_to_plan(const Harq::Block& block) {
  plan_.push_back({phy::make_pusch(protocol::uplink_carrier(scenario_.settings, carrier_), slot_, block.user,
                                   {next_prb_, block.prbs, block.mcs, block.transmission, block.layers()}),
                   block.seq, block.waited});
  next_prb_ += block.prbs;
  pass_over(block.user);
}

void Cell::on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) {
  if (Harq::Block* open = harq_.on_air(block.pusch.user, block.pusch.slot)) {
    harq_.end_attempt(*open, outcome);
    leave_if_spent(block.pusch.user);
  }
}

Seq Cell::on_safe(UserId user, Seq safe) {
  const Seq passed = harq_.on_safe(user, safe);
  leave_if_spent(user);
  return passed;
}

void Cell::leave_if_spent(UserId user) {
  if (!ru::has_numbers_left(harq_.mark(user)))
    harq_.try_to_leave(user, Harq::Window::Stage::kLeft, time_of_plan(slot_));
}

void Cell::on_vacancy(UserId user, Seq first, Slot from) {
  if (!harq_.vacate(user, first)) return;
  if (churn_) churn_->on_vacancy(user);
  served_in_[user - first_user_] = std::max(slot_, from - 1);
}

void Cell::dismiss_users() {
  for (UserId index = 0; index < served_in_.size(); ++index) {
    harq_.try_to_leave(first_user_ + index, Harq::Window::Stage::kDismissed, time_of_plan(slot_));
  }
}

Transmission Cell::transmission(const phy::Pusch& pusch) {
  Harq::Block* block = harq_.on_air(pusch.user, pusch.slot);
  if (block == nullptr) return {};
  return {harq_.bytes(*block), channel_.snr_db(block->mean_snr_db, pusch.user, pusch.slot)};
}

void Cell::on_aired(CarrierId carrier, Slot slot, std::uint64_t digest) {
  history_.record(history::Air{slot, carrier, digest});
}

}  // namespace ranpool::rig
