#include "rig/sizing/load.h"

#include <deque>
#include <map>

#include "history/stream_recorder.h"
#include "phy/decode_cost.h"
#include "protocol/bit_sequence.h"
#include "protocol/composer.h"
#include "protocol/pusch_wire.h"
#include "rig/scenario/site_loads.h"
#include "rig/traffic/model_demand.h"
#include "rig/traffic/trace_demand.h"

namespace ranpool::rig::sizing {
namespace {

constexpr std::uint64_t kFailureLabel = 0x626C6572;

class NoHistory final : public history::StreamRecorder {
  std::uint64_t count() const override { return 0; }
  void set_last_act(Nanos /*time*/) override {}
  void append(Bytes /*record*/) override {}
};

/// One direction of one site's MAC. Uplink blocks fail at the target rate, and pass when they come again.
class Scheduler final : private Grid {
 public:
  /// `loads` is as for SiteTraffic.
  Scheduler(const Scenario& scenario, int site, Direction direction, const std::vector<double>& loads,
            Slot first)
      : scenario_(scenario),
        settings_(scenario.settings),
        direction_(direction),
        first_carrier_(site * settings_.carriers_per_site),
        channel_(scenario, site),
        model_(scenario, site, direction, loads),
        backlogs_(settings_.users_per_site()),
        failed_(settings_.carriers_per_site),
        served_in_(settings_.users_per_site(), -1),
        random_(mix(mix(scenario.seed, kFailureLabel), site)) {
    const std::size_t users = settings_.users_per_carrier;
    demands_.reserve(settings_.carriers_per_site);
    for (int index = 0; index < settings_.carriers_per_site; ++index) {
      demands_.emplace_back(scenario, model_.of(index), channel_, first_carrier_ + index, first,
                            std::span(backlogs_).subspan(index * users, users), log_);
    }
    if (direction != Direction::kUplink || !scenario.traffic.trace_rows) return;
    SurvivingLayout measured;
    static_cast<void>(TraceDemand::State(scenario, measured));
    trace_memory_.resize(measured.size());
    SurvivingLayout layout(trace_memory_);
    trace_.emplace(scenario, site, channel_, TraceDemand::State(scenario, layout), log_);
    trace_->skip_to(first);
  }

  void plan(Slot slot, Flow& flow) {
    slot_ = slot;
    flow_ = &flow;
    if (trace_) trace_->advance(slot);
    for (index_ = 0; index_ < settings_.carriers_per_site; ++index_) {
      demands_[index_].advance(slot);
      if (settings_.carries(carrier(), direction_, slot)) plan_carrier();
    }
    flow.end_tick();
  }

 private:
  CarrierId carrier() const { return first_carrier_ + index_; }

  void plan_carrier() {
    free_ = settings_.prbs_of(carrier());
    for (auto& failed = failed_[index_];
         !failed.empty() && failed.front().first <= slot_ && failed.front().second.prbs <= free_;
         failed.pop_front()) {
      free_ -= failed.front().second.prbs;
      flow_->add_block(failed.front().second);
    }
    if (trace_) trace_->serve(index_, *this);
    demands_[index_].serve(*this);
    if (downlink_.blocks == 0) return;
    downlink_.link_bytes =
        static_cast<std::int32_t>(protocol::downlink_bytes(settings_, downlink_.link_bytes));
    downlink_.work += {server::kPerJob, server::downlink_packets(settings_, downlink_.link_bytes)};
    flow_->add(std::exchange(downlink_, {}));
  }

  int free_prbs() const override { return free_; }
  bool accepts(UserId user) const override { return served_in_[user % served_in_.size()] < slot_; }
  void pass_over(UserId user) override { served_in_[user % served_in_.size()] = slot_; }
  void place(const NewBlock& block) override {
    free_ -= block.prbs;
    pass_over(block.user);
    direction_ == Direction::kUplink ? place_uplink(block) : place_downlink(block);
  }

  void place_uplink(const NewBlock& block) {
    const phy::Pusch pusch = phy::make_pusch(protocol::uplink_carrier(settings_, carrier()), slot_,
                                             block.user, {0, block.prbs, block.mcs, 0, block.layers});
    const phy::DecodeCost cost = phy::decode_cost(settings_.phy, pusch);
    const auto samples = static_cast<std::int32_t>(protocol::uplink_bytes(settings_, pusch));
    const auto bytes = static_cast<std::int32_t>(pusch.pdu.tb_size);
    const Pdu pdu{.work = {cost.total() + server::kPerJob, server::uplink_packets(settings_, samples, bytes),
                           samples + bytes / 2},
                  .serial = cost.serial(),
                  .link_bytes = samples,
                  .payload_bytes = bytes,
                  .prbs = block.prbs,
                  .blocks = 1};
    flow_->add_block(pdu);
    if (random_.uniform() < scenario_.traffic.target_bler)
      failed_[index_].emplace_back(slot_at(settings_.deadline_of(slot_)) + settings_.plan_lead_slots, pdu);
  }

  void place_downlink(const NewBlock& block) {
    phy::expand({block.user, 0, static_cast<std::uint16_t>(block.prbs), static_cast<std::uint8_t>(block.mcs),
                 static_cast<std::uint8_t>(block.layers)},
                carrier(), settings_.carrier(carrier()).numerology(), slot_, pdsch_);
    downlink_ += {.work = {phy::encode_cost(pdsch_.pdu)},
                  .link_bytes = static_cast<std::int32_t>(phy::scrambled_bytes(pdsch_.pdu)),
                  .payload_bytes = static_cast<std::int32_t>(pdsch_.pdu.tb_size),
                  .prbs = block.prbs,
                  .blocks = 1};
  }

  const Scenario& scenario_;
  const protocol::Settings& settings_;
  Direction direction_;
  CarrierId first_carrier_;
  NoHistory history_;
  UndoLog::State log_state_{};
  UndoLog log_{log_state_, history_};
  Channel channel_;
  SiteTraffic model_;
  std::vector<ModelDemand::Backlog> backlogs_;
  std::vector<ModelDemand> demands_;
  std::vector<std::uint8_t> trace_memory_;
  std::optional<TraceDemand> trace_;
  std::vector<std::deque<std::pair<Slot, Pdu>>>
      failed_;                   ///< by carrier, with the slot from which each is due
  std::vector<Slot> served_in_;  ///< by user
  Random random_;

  // The carrier's slot that is being planned.
  Slot slot_ = 0;
  Flow* flow_ = nullptr;
  int index_ = 0;
  int free_ = 0;
  Pdu downlink_;
  phy::Pdsch pdsch_;
};

/// The start of the `ticks` in which surges and the trace ask for the most PRBs, to an eighth of them.
Slot busiest_from(const Scenario& scenario, Slot ticks) {
  constexpr Slot kSteps = 8;
  const protocol::Settings& settings = scenario.settings;
  const Slot step = std::max<Slot>(ticks / kSteps, 1);
  const Slot end = slot_at(scenario.duration);
  std::map<Slot, double> prbs;
  for (const Event& event : scenario.events) {
    if (event.action != Event::Action::kSurge) continue;
    const double each = (event.uplink_load.value_or(0) + event.downlink_load.value_or(0)) *
                        settings.all_prbs() * static_cast<double>(event.sites.size()) / settings.sites;
    for (Slot slot = slot_at(event.start); slot < std::min(slot_at(event.end), end); ++slot)
      prbs[slot / step] += each;
  }
  for (int site = 0; scenario.traffic.trace_rows && site < settings.sites; ++site) {
    for (TraceCursor rows = scenario.traffic.trace_rows->rows(site); const TraceRow* row = rows.peek();
         rows.pop())
      prbs[row->slot / step] += row->prbs;
  }
  Slot best = 0;
  double most = 0;
  for (auto from = prbs.begin(); from != prbs.end(); ++from) {
    double sum = 0;
    for (auto at = from; at != prbs.end() && at->first < from->first + kSteps; ++at) sum += at->second;
    if (sum > most) std::tie(most, best) = std::pair(sum, from->first * step);
  }
  return std::min(best, end - ticks);
}

}  // namespace

Pdu& Pdu::operator+=(const Pdu& other) {
  work += other.work;
  serial = std::max(serial, other.serial);
  link_bytes += other.link_bytes;
  payload_bytes += other.payload_bytes;
  prbs += other.prbs;
  blocks += other.blocks;
  return *this;
}

Pdu sum_of(std::span<const Pdu> pdus) {
  Pdu sum;
  for (const Pdu& pdu : pdus) sum += pdu;
  return sum;
}

void Flow::add_block(const Pdu& pdu) {
  constexpr int kSmallPrbs = 16;
  if (pdus_.size() > starts_.back() && pdus_.back().prbs + pdu.prbs <= kSmallPrbs) {
    pdus_.back() += pdu;
  } else {
    add(pdu);
  }
}

Load draw_load(const Scenario& scenario, Slot most_ticks) {
  // One draw serves every size, so no link may cut its blocks.
  constexpr double kAnyGbps = 1000;
  Scenario ample = scenario;
  ample.settings.link_gbps = ample.settings.site_gbps = ample.settings.port_gbps = kAnyGbps;
  ample.settings.uplink_copies = 1;

  const Slot all = std::max<Slot>(slot_at(scenario.duration), 1);
  Load load{all > most_ticks ? busiest_from(scenario, most_ticks) : 0, std::min(all, most_ticks), {}};
  load.sites.resize(scenario.settings.sites);
  for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
    const bool is_traced = direction == Direction::kUplink && scenario.traffic.trace_rows;
    const std::vector<double> loads = is_traced ? std::vector<double>() : site_loads(scenario, direction);
    for (int site = 0; site < scenario.settings.sites; ++site) {
      Scheduler scheduler(ample, site, direction, loads, load.first);
      for (Slot slot = load.first; slot < load.first + load.ticks; ++slot)
        scheduler.plan(slot, load.sites[site].at(static_cast<std::size_t>(direction)));
    }
  }
  return load;
}

}  // namespace ranpool::rig::sizing
