#pragma once

#include <span>

#include "history/events.h"
#include "phy/phy.h"
#include "protocol/cells.h"
#include "ru/fapi.h"

namespace ranpool::ru {

/// As fapi::Credit counts. Equalised layers are sent one by one, and one takes what its antennas would, so a
/// MAC that knows nothing of them is held back no more than without.
constexpr int credit_per_prb(int antennas, int layers, phy::SampleForm form) {
  return antennas * (form == phy::SampleForm::kLayers ? layers : 1);
}

/// One entry of a slot's plan, as in FAPI's UL_TTI.request.
struct PlannedBlock {
  /// It keeps the rules of protocol/pusch_wire.h. A block keeps its size, base graph and LBRM for life.
  /// `transmission` advances only after an attempt whose samples were sent.
  phy::Pusch pusch;
  Seq seq = 0;
  /// How many of this block's attempts have been refused or missed so far, up to 255.
  std::uint8_t waited = 0;

  int antenna_prbs() const {
    return pusch.pdu.rb_size * credit_per_prb(pusch.antennas, pusch.pdu.nr_of_layers, pusch.form);
  }
};

struct Outcome {
  history::End end = history::End::kMissed;
  Nanos t = 0;                  ///< arrival of the verdict that stood; the deadline if there was none
  Nanos samples_sent = kNever;  ///< when the last sample left
  NodeId server;                ///< whose grant the radio unit followed
  bool in_part = false;         ///< as protocol::Verdict::in_part, of its first NACK
  Nanos stretch = 0;  ///< of a missed one: how much later than usual its server let its samples leave
  bool is_unanswered = false;  ///< as in history::Attempt
};

/// Whether a user may start the block with this number. One that may not leaves, or its count would run into
/// the next generation. A gap that ends at `last_seq_of` has no known length, so none may end there.
constexpr bool has_numbers_left(Seq next) { return next + 1 < last_seq_of(next); }

/// A site's MAC schedulers and the devices behind them. They are outside the pool, and outlive the radio
/// unit's crash. If they start afresh, they get a vacancy for each place that has had users, before they
/// plan.
class Mac {
 public:
  virtual ~Mac() = default;

  /// Before and after each plan, as fapi::Site::credit_indication and fapi::Site::buffer_status.
  virtual void on_credit(const fapi::Credit& /*credit*/) {}
  virtual std::optional<std::int64_t> buffer_status() const { return std::nullopt; }
  /// The slot's uplink blocks, by carrier and then by PRB, at most one a user and
  /// Settings::kMaxBlocksPerPlan in all. Valid until the next call. Slots only go up, and are skipped
  /// after a stall.
  /// A new block should be no wider than protocol::most_block_prbs.
  virtual std::span<const PlannedBlock> plan(Slot slot) = 0;
  /// Exactly once for each planned block, unless the radio unit dies first. An ACK or a refusal is reported
  /// when it arrives. A failure is reported at the deadline, because an ACK beats it until then.
  virtual void on_outcome(const PlannedBlock& block, const Outcome& outcome) = 0;
  /// Whether the MAC can be told of this block's ACK now. Until then the site does not take it, since no
  /// block may be delivered on an ACK that a crash kept from its MAC.
  virtual bool may_pass(const PlannedBlock& /*block*/) const { return true; }
  /// As fapi::Site::wants_measurements and fapi::Site::measurement_indication.
  virtual bool wants_measurements() const { return false; }
  virtual void on_measurement(const PlannedBlock& /*block*/, const fapi::Measurement& /*measurement*/) {}
  /// Whether an ACK counts from its arrival. A real MAC cannot use one that it hears after the deadline, as
  /// when the site has stalled. Simulated devices live in air time, and the rig's stalls are not theirs.
  virtual bool hears_in_hindsight() const { return false; }
  /// All of the user's blocks below this one have been acknowledged, or given up and passed to `on_safe`.
  virtual Seq mark(UserId user) const = 0;
  /// The first number that the user has not begun.
  virtual Seq next_seq(UserId user) const = 0;
  /// Of one of the present user's blocks from its mark on.
  virtual bool is_acked(UserId user, Seq seq) const = 0;

  /// Before a life's first plan, for each block that an earlier one sent and still keeps.
  virtual void on_kept(const phy::Pusch& /*last*/, Seq /*seq*/) {}
  /// Whether the block has no attempt open and no ACK, so that nothing rests on its samples. A MAC that
  /// always resends its oldest block first need not say.
  virtual bool is_idle(UserId /*user*/, Seq /*seq*/) const { return false; }

  /// The users with a block from their mark on that is given up: it has no attempt open and no ACK, and is
  /// never planned again, in any life.
  virtual std::span<const UserId> giving_up() const { return {}; }
  /// The first block from the mark on that is not given up.
  virtual Seq given_up_until(UserId user) const { return mark(user); }
  /// Of one of the present user's blocks from its mark on.
  virtual bool has_given_up(UserId /*user*/, Seq /*seq*/) const { return false; }
  /// The application has synced the user's stream up to `safe`, so the mark passes what is given up below
  /// that, as far as one gap reaches. Returns how many such blocks it passed.
  virtual Seq on_safe(UserId /*user*/, Seq /*safe*/) { return 0; }

  /// The places whose users have left. Such a user has no attempt open and no ACK above its mark, and its
  /// place stays empty until `on_vacancy`. So does one that has no numbers left.
  virtual std::span<const UserId> departures() const = 0;
  /// The place's users below block `first` have ended. Nothing changes if it is that far already. Otherwise
  /// whoever is there is dropped, even with attempts open. Downlink for that user may air until the plan
  /// of `from` is asked for, so the next must not listen before then.
  virtual void on_vacancy(UserId user, Seq first, Slot from) = 0;
  /// All users leave. No block is open.
  virtual void dismiss_users() = 0;

  /// No block should start in a cell that the application takes for another. Said again and again.
  virtual void on_upper_cells(const protocol::Cells& /*cells*/) {}
  /// While the cells are barred, no user comes or goes, and plans hold only blocks that were planned before.
  virtual void set_barred(bool barred) = 0;
  /// Whether any block has been planned and not yet acknowledged.
  virtual bool has_open_blocks() const = 0;
};

}  // namespace ranpool::ru
