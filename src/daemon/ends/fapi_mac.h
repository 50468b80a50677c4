#pragma once

#include <vector>

#include "config/deployment.h"
#include "daemon/ends/cell_change.h"
#include "daemon/ends/ue_window.h"
#include "daemon/state/layout.h"
#include "daemon/state/undo_log.h"
#include "node/counters.h"
#include "protocol/pusch_wire.h"
#include "ru/fapi.h"
#include "ru/mac.h"

namespace ranpool::daemon {

/// In the short form if one stands for it, unless it is asked for `whole`.
fapi::PuschPdu pdu_of(const phy::Pusch& pusch, Seq seq, bool whole = false);
/// Takes any PDU.
protocol::CheckedPusch check_pdu(const phy::UplinkCarrier& carrier, Slot slot, const fapi::PuschPdu& pdu,
                                 int transmission = 0);

/// Makes a site's own MAC the radio unit's. It keeps the marks on which the promises rest, so that no mistake
/// of that MAC's can report a block as acknowledged that was not.
class FapiMac final : public ru::Mac, private fapi::Ues {
 public:
  /// What outlives the node's crashes.
  struct State {
    State(const protocol::Settings& settings, SurvivingLayout&& layout);

    std::span<UndoLog::State> log;
    std::span<UeWindow> windows;
    std::size_t size;
  };

  /// The arguments outlive it. If an earlier life `has_served`, and the site has not kept its UEs, they
  /// leave. `host` is as for CellChange.
  FapiMac(const config::Deployment& deployment, int index, const State& state, UndoLog& log,
          node::Counters& counters, fapi::Site& site, bool has_served, node::Host* host = nullptr);

  void on_credit(const fapi::Credit& credit) override { credit_ = credit; }
  std::optional<std::int64_t> buffer_status() const override { return site_.buffer_status(); }
  std::span<const ru::PlannedBlock> plan(Slot slot) override;
  void on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) override;
  bool may_pass(const ru::PlannedBlock& block) const override;
  bool wants_measurements() const override { return site_.wants_measurements(); }
  void on_measurement(const ru::PlannedBlock& block, const fapi::Measurement& measurement) override {
    site_.measurement_indication(block.pusch.slot, block.pusch.user, measurement);
  }
  Seq mark(UserId user) const override { return window(user).mark; }
  Seq next_seq(UserId user) const override { return window(user).next(); }
  bool is_acked(UserId user, Seq seq) const override { return window(user).is_acked(seq); }
  void on_kept(const phy::Pusch& last, Seq seq) override;
  bool is_idle(UserId user, Seq seq) const override {
    return window(user).is_open(seq) &&
           ues_[index_of(user)].processes[seq % protocol::Settings::kWindow].on_air == kNoSlot;
  }
  std::span<const UserId> giving_up() const override { return giving_up_; }
  Seq given_up_until(UserId user) const override { return window(user).given_up_until(); }
  bool has_given_up(UserId user, Seq seq) const override { return window(user).has_given_up(seq); }
  Seq on_safe(UserId user, Seq safe) override;
  std::span<const UserId> departures() const override { return departures_; }
  void on_vacancy(UserId user, Seq first, Slot from) override;
  void dismiss_users() override;
  void on_upper_cells(const protocol::Cells& cells) override { cells_.on_upper_cells(cells); }
  void set_barred(bool barred) override;
  bool has_open_blocks() const override;

  /// The PDU that the transmission was made from, while it is open.
  fapi::PuschPdu pdu_at(const phy::Pusch& pusch) const;
  bool is_open(const fapi::PuschPdu& pdu) const {
    return pdu.seq < window(pdu.ue).next() && !cells_.is_former(index_of(pdu.ue));
  }
  /// At a stop: tells the MAC that each open PDU is missed, and returns how many UEs are not safe.
  std::size_t finish();
  /// The site has other carriers from its next plan on. They outlive it.
  void follow(const protocol::Settings& settings);

 private:
  /// Whether a server has a transmission's samples.
  enum class Heard : std::uint8_t { kNot, kMaybe, kSurely };
  /// Of one block in a UE's window, in this life.
  struct Process {
    Slot on_air = kNoSlot;
    Seq seq = 0;
    std::optional<Seq> expired = {};  ///< the same, once the site has given the block up
    std::int64_t idle_since = 0;      ///< in its carrier's uplink slots
    protocol::PackedPusch last;       ///< its latest transmission, which has no PRBs if there was none
    bool is_whole = false;            ///< the MAC gave that as a whole PDU
    Heard heard = Heard::kNot;
    std::uint8_t waited = 0;
    std::uint8_t as_fourth = 0;  ///< how many have been combined with the same first three
    bool was_held_back = false;
    bool owes_refusal = false;  ///< for that, which is counted with this transmission's outcome
  };
  struct Indication {
    Slot slot = 0;
    fapi::PuschPdu pdu = {};
    std::optional<fapi::TbCrcStatus> status = {};  ///< none while the transmission is open
  };
  struct Ue {
    Slot scheduled = kNoSlot;
    Seq safe = 0;
    bool ended_safely = false;
    bool has_lost_cell = false;  ///< and was released for that, which the MAC hears only at its end
    UeWindow at_start{};         ///< of this life, if the MAC has kept the UE
    std::uint64_t retold = 0;    ///< a bit for each process whose ACK from before that has been told again
    std::array<Process, protocol::Settings::kWindow> processes;
    std::vector<Indication> untold;  ///< by slot, unless the site takes any order
  };
  /// A place whose next UE must not listen yet.
  struct Ending {
    UserId user = 0;
    Slot due = kNoSlot;  ///< none in a new life, which airs nothing that was meant for the last
  };
  static constexpr Slot kNoSlot = slot_at(kLongAgo);

  bool may_start(UserId ue) const override;
  bool give_up(UserId ue, Seq seq) override;
  bool is_safe(UserId ue) const override;
  bool release(UserId ue) override;

  UeWindow& window(UserId user) const { return state_.windows[index_of(user)]; }
  Process& process(UserId user, Seq seq) {
    return ues_[index_of(user)].processes[seq % protocol::Settings::kWindow];
  }
  /// Throws InputError for another site's.
  std::size_t index_of(UserId user) const;
  std::int64_t uplink_slots(UserId user) const;
  bool is_on_air(UserId user) const;
  bool is_serving() const { return !barred_ && counters_.get(node::Counter::joining) == 0; }
  /// Whether the UE has gone, though the MAC cannot know yet.
  bool is_void(UserId user) const;
  void release_former_ues();
  void tell_ends(Slot slot);
  /// The UE's open blocks below this one hold up a later block, a new one or a drain.
  Seq awaited_until(UserId user);
  /// Moves on those of a carrier's streams that would otherwise stand for ever.
  void sweep(UserId first);
  /// Gives the CRC.indication, as soon as the UE has had those of its earlier slots.
  void indicate(Slot slot, const fapi::PuschPdu& pdu, fapi::TbCrcStatus status);
  /// Whether an earlier life had the block acknowledged, and may have died before the MAC heard. True once.
  bool take_untold_ack(const fapi::PuschPdu& pdu);
  void schedule(Slot slot, const fapi::PuschPdu& pdu);
  /// Its slot is right only while it is on the air.
  phy::Pusch last_of(UserId user, const Process& open) const;
  int transmission_of(const fapi::PuschPdu& pdu);
  /// Valid until the next call.
  std::string_view in_words(const nr::PduFault& fault);
  std::string_view fault_of_allocation(const protocol::CheckedPusch& checked);
  std::string_view fault_of_block(const fapi::PuschPdu& pdu, const phy::Pusch& pusch);
  /// Changes the user's window in one step, and puts it on the lists that it then belongs on.
  template <typename Change>
  void edit(UserId user, Change&& change);

  const protocol::Settings* settings_;
  UserId first_user_;
  int most_prbs_;
  Nanos block_window_;
  State state_;
  UndoLog& log_;
  node::Counters& counters_;
  fapi::Site& site_;
  std::vector<Ue> ues_;
  CellChange cells_;
  std::vector<fapi::PuschPdu> request_;
  fapi::Credit credit_;
  std::vector<ru::PlannedBlock> plan_;
  /// By symbol, the first PRB that the plan has left free on its last carrier.
  std::array<int, kSymbolsPerSlot> free_from_{};
  std::string reason_;
  std::vector<std::int64_t> uplink_slots_;  ///< by carrier, how many the MAC has been asked for
  std::vector<UserId> giving_up_;
  std::vector<UserId> departures_;
  std::vector<Ending> endings_;
  bool has_lost_state_;  ///< of UEs that the MAC has kept, and they have not been ended yet
  bool barred_ = true;
};

}  // namespace ranpool::daemon
