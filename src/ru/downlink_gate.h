#pragma once

#include <vector>

#include "base/slot_ring.h"
#include "protocol/aired_messages.h"
#include "protocol/bit_sequence.h"
#include "protocol/clock_check.h"
#include "protocol/outbox.h"
#include "ru/missing_submissions.h"
#include "ru/radio.h"
#include "ru/run.h"
#include "ru/turnover.h"

namespace ranpool::ru {

/// Lets a carrier's slot on the air only if it is whole, in time, and of one submission for this very slot,
/// cell and run of the site. Owner and standby encode the same bytes, so their datagrams may be mixed, and
/// come in any order.
class DownlinkGate {
 public:
  /// `told` is as for `follow`.
  DownlinkGate(protocol::Context& context, const protocol::Settings& told, const protocol::ClockCheck& clock,
               const Run& run, const Turnover& turnover, Radio& radio);

  /// The radio has these carriers from now on. They outlive it.
  void follow(const protocol::Settings& told) { told_ = &told; }

  struct Gathering;
  /// Where the messages under this context go; null if they are early, late or of another submission.
  Gathering* open(const protocol::SlotContext& slot, const node::Datagram& datagram);
  /// Whether the message was good.
  bool on_bit_sequence(Gathering& slot, Bytes payload);

  /// For the upper node's question of what has aired. Returns whether it was good.
  bool answer(const node::Datagram& datagram);

  Nanos on_time();
  /// Whether only a part of some slot has come in time, since the last call.
  bool take_loss() { return std::exchange(has_lost_part_, false); }

  struct Gathering {
    std::optional<protocol::SlotContext> context;
    std::array<protocol::BitSequenceGatherer, protocol::Settings::kMaxCarriersPerSite> carriers;
    /// What each was gathered for. The cell or the run may change before the gate.
    std::array<RunId, protocol::Settings::kMaxCarriersPerSite> runs = {};
  };

 private:
  struct AiredSlot : protocol::Aired {
    std::uint32_t submitter = 0;
  };

  CarrierId carrier_of(int eaxc) const {
    return context_.self.index() * context_.settings.carriers_per_site + eaxc;
  }
  /// Into `sections_`. Returns whether all were good.
  bool read_sections(Slot slot, CarrierId carrier, Bytes encoded);
  void air(const protocol::SlotContext& of, int eaxc, Bytes encoded);
  RunId run_in(int eaxc) const {
    return protocol::run_in_cell(run_.id(), told_->carrier(carrier_of(eaxc)).cell_id);
  }

  protocol::Context& context_;
  const protocol::Settings* told_;
  const protocol::ClockCheck& clock_;
  const Run& run_;
  const Turnover& turnover_;
  Radio& radio_;
  SlotRing<Gathering> slots_;
  SlotTimer gate_;
  SlotRing<AiredSlot> aired_{protocol::Aired::kSlots};
  /// Slots that ended during a call of the radio. Nothing is said of them, so they are told as uncertain.
  SlotRing<std::optional<Slot>> doubted_{protocol::Aired::kSlots};
  Slot first_slot_ = slot_at(kNever);   ///< of this life
  Slot overtaken_ = slot_at(kLongAgo);  ///< by the pool's time, this slot and all before it are over
  MissingSubmissions missing_{context_};
  protocol::Outbox answers_;
  std::vector<DownlinkSection> sections_;
  bool has_lost_part_ = false;
};

}  // namespace ranpool::ru
