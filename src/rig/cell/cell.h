#pragma once

#include "rig/air/air.h"
#include "rig/cell/churn.h"
#include "rig/traffic/model_demand.h"
#include "rig/traffic/trace_demand.h"

namespace ranpool::rig {

/// One life of a site's MAC schedulers, with the devices behind them. It carries on from whatever the last
/// life left in the surviving memory.
class Cell final : public ru::Mac, public Devices, private Grid {
 public:
  /// Of what an earlier life has left in `surviving`, if any has.
  static std::size_t surviving_bytes(const Scenario& scenario, Bytes surviving = {});
  static void after_reboot(const Scenario& scenario, MutableBytes surviving);
  /// Of the memory as 0.1.0 laid it out, and its contents in today's layout.
  static std::size_t first_release_bytes(const Scenario& scenario);
  static void upgrade_first_release(const Scenario& scenario, MutableBytes then, MutableBytes now);
  static const Harq::Totals& totals(Bytes surviving);
  /// As rig::give_up_open_blocks.
  static void give_up_open_blocks(const Scenario& scenario, MutableBytes surviving);

  /// The arguments outlive it. This life must not have recorded anything yet.
  Cell(const Scenario& scenario, int site, history::Recorder& history, node::Counters& counters,
       MutableBytes surviving);
  Cell(const Cell&) = delete;
  Cell& operator=(const Cell&) = delete;

  void on_credit(const fapi::Credit& credit) override { credit_ = credit; }
  std::optional<std::int64_t> buffer_status() const override;
  std::span<const ru::PlannedBlock> plan(Slot slot) override;
  void on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) override;
  bool hears_in_hindsight() const override { return true; }
  Seq mark(UserId user) const override { return harq_.mark(user); }
  Seq next_seq(UserId user) const override { return harq_.next_seq(user); }
  bool is_acked(UserId user, Seq seq) const override { return harq_.is_acked(user, seq); }
  std::span<const UserId> giving_up() const override { return harq_.giving_up(); }
  Seq given_up_until(UserId user) const override { return harq_.given_up_until(user); }
  bool has_given_up(UserId user, Seq seq) const override { return harq_.has_given_up(user, seq); }
  Seq on_safe(UserId user, Seq safe) override;
  std::span<const UserId> departures() const override { return harq_.departures(); }
  void on_vacancy(UserId user, Seq first, Slot from) override;
  void dismiss_users() override;
  void set_barred(bool barred) override { barred_ = barred; }
  bool has_open_blocks() const override {
    return state_.harq.totals.front().created != state_.harq.totals.front().acked;
  }

  /// The user starts no more blocks in this life.
  void close(UserId user) { harq_.close(user); }

  void set_waiting(bool waiting) const {
    state_.harq.totals.front().waiting.store(waiting ? 1 : 0, std::memory_order_relaxed);
  }

  Transmission transmission(const phy::Pusch& pusch) override;
  void on_aired(CarrierId carrier, Slot slot, std::uint64_t digest) override;

 private:
  enum class Origin : std::uint8_t { kNew, kRebooted, kHasPlanned };
  struct State {
    State(const Scenario& scenario, SurvivingLayout&& layout, std::uint32_t room = 0);
    Harq::State harq;
    std::span<UndoLog::State> log;
    std::span<std::atomic<Slot>> next_slot;  ///< every slot below this has had its plan
    std::span<Origin> origin;
    std::span<std::atomic<bool>> gives_up;  ///< padding before 0.7.0
    std::span<ModelDemand::Backlog> backlogs;
    TraceDemand::State trace;
    std::size_t size;
  };

  /// A MAC's only clock is the slot that it plans.
  Nanos time_of_plan(Slot slot) const { return slot_start(slot - scenario_.settings.plan_lead_slots); }
  void begin(Slot slot);
  void leave_if_spent(UserId user);
  void share_out_credit();
  int credit_per_prb(CarrierId carrier, int layers) const {
    return ru::credit_per_prb(scenario_.settings.carrier(carrier).antennas, layers,
                              scenario_.settings.phy.form());
  }
  int load_of(const Harq::Block& block) const {
    return block.prbs * credit_per_prb(carrier_, block.layers());
  }
  void plan_carrier(int carrier, int carriers_left);
  void plan_retransmissions(int carrier);
  void plan_upload();
  void start(const NewBlock& block, bool held_back);
  void add_to_plan(const Harq::Block& block);

  int free_prbs() const override;
  // The device with a file sends nothing else, so its other data is taken and dropped.
  bool accepts(UserId user) const override { return harq_.upload().is_from(user) || may_start(user); }
  void pass_over(UserId user) override { served_in_[user - first_user_] = slot_; }
  void place(const NewBlock& block) override {
    if (!harq_.upload().is_from(block.user))
      start(block, block.arrived <= short_in_[carrier_ - first_carrier_]);
  }
  bool may_start(UserId user) const { return !served(user) && harq_.may_start(user); }
  bool served(UserId user) const { return served_in_[user - first_user_] >= slot_; }

  const Scenario& scenario_;
  history::Recorder& history_;
  CarrierId first_carrier_;
  UserId first_user_;
  State state_;
  UndoLog log_;
  Harq harq_;
  Channel channel_;
  SiteTraffic model_;
  std::vector<ModelDemand> demands_;  ///< by carrier; none if the model is silent
  std::optional<TraceDemand> trace_;
  std::optional<Churn> churn_;
  bool barred_ = false;

  fapi::Credit credit_;
  int first_turn_ = 0;          ///< the carrier that is planned first
  std::vector<Slot> short_in_;  ///< by carrier: the last slot in which the credit left some of it unused
  std::vector<Slot> held_in_;   ///< by user: the same in which it kept a retransmission waiting

  // The plan being made.
  fapi::Credit left_;                    ///< of the credit, for retransmissions
  fapi::Credit left_for_new_;            ///< beyond what those need
  const Harq::Block* oldest_ = nullptr;  ///< which needs no credit
  bool is_uncut_ = false;                ///< the data that is being served cannot be cut to fit the credit
  std::vector<ru::PlannedBlock> plan_;
  std::vector<Slot> served_in_;  ///< ahead of the slot while a place must stay empty
  Slot slot_ = 0;
  CarrierId carrier_ = 0;
  int next_prb_ = 0;
  std::size_t most_blocks_ = 0;
};

}  // namespace ranpool::rig
