#pragma once

#include <vector>

#include "base/slot_ring.h"
#include "protocol/measurement_messages.h"
#include "protocol/sample_windows.h"
#include "ru/custody.h"
#include "ru/failing_carriers.h"
#include "ru/pair_chooser.h"
#include "ru/plan_limit.h"
#include "ru/radio.h"

namespace ranpool::ru {

/// The radio unit's uplink: sends plans, follows the first grant for each block, paces the samples out, and
/// latches one outcome for each attempt by its own clock.
class Uplink {
 public:
  Uplink(protocol::Context& context, Mac& mac, Radio& radio, PairChooser& chooser, Custody& custody);
  void grow() { limit_.set_carriers(context_.settings, context_.self.index()); }
  void follow_cells(const protocol::Settings& exact) { failing_.follow_cells(exact); }

  /// Messages for a slot that is over are ignored. These return whether the message was good.
  bool on_grant(const node::Datagram& datagram, Slot slot, const fronthaul::Section& section);
  bool on_pace(const node::Datagram& datagram, const protocol::Pace& pace);
  bool on_haste(const node::Datagram& datagram, const protocol::Haste& haste);
  bool on_refusal(const node::Datagram& datagram, Slot slot, const protocol::Refusal& refusal);
  bool on_verdict(const node::Datagram& datagram, const protocol::Verdict& verdict);
  bool on_measurement(const protocol::Measurement& measured);

  Nanos on_time();

 private:
  struct Ack {
    RunId run = 0;
    protocol::Pair holders;
    Nanos arrived = 0;
  };
  struct Attempt {
    PlannedBlock block;
    Outcome outcome;             ///< as it stands if nothing more arrives
    fronthaul::Section section;  ///< its width is 0 until it is granted
    Buffer samples;
    std::optional<Ack> ack;          ///< that waits until the MAC `may_pass`
    Buffer foreseen;                 ///< its samples at the usual width, from before it was granted
    std::uint8_t symbols = 0;        ///< of the slot, that the radio has given
    std::uint8_t early_symbols = 0;  ///< that are in the slot's `early` stream
    bool is_streamed = false;
    bool is_measured = false;
    bool was_silent = false;
    bool ended = false;

    bool is_answered() const { return section.width != 0 || (ended && !outcome.is_unanswered); }
  };
  struct OpenSlot {
    Slot slot = slot_at(kLongAgo);
    protocol::Pair pair;
    protocol::SampleWindow window;
    Nanos haste = kNever;  ///< as protocol::Haste::time
    ArenaArray<Attempt> attempts;
    std::size_t undecided = 0;
    PlanLimit::Tally granted;
    PlanLimit::Tally turned_away;
    bool has_waiting_acks = false;
    bool limit_told = false;
    bool captured = false;      ///< or begun to be
    std::size_t received = 0;   ///< the attempts that the radio is through with
    bool awaits_radio = false;  ///< for some of those, which then go in a later stream
    Nanos foresee_from = kNever;
    std::size_t foreseen = 0;  ///< as `received`
    ArenaArray<fronthaul::SectionData> sections;
    fronthaul::UplaneWriter stream;
    bool started_early = false;
    ArenaArray<fronthaul::SectionData> early_sections;
    fronthaul::UplaneWriter
        early;  ///< the first symbols, which go first if the window starts within the slot
    std::int64_t granted_bytes = 0;  ///< as the streams count them
    std::int64_t late_bytes = 0;     ///< of those, granted after the window had begun
  };

  OpenSlot* find(Slot slot);
  void plan(Slot slot);
  /// Takes samples from the radio, about one full carrier's at a time, so that timers are not held up.
  /// Returns whether it has that many `symbols` of all.
  bool receive(OpenSlot& open, std::uint8_t symbols);
  void start_early(OpenSlot& open);
  void start_stream(OpenSlot& open);
  /// These do what is due, and return when there is more to do.
  Nanos foresee(OpenSlot& open);
  Nanos capture(OpenSlot& open);
  /// When the first and the last of the granted samples are to leave.
  std::pair<Nanos, Nanos> sending_time(const OpenSlot& open) const;
  Nanos send(OpenSlot& open);
  Nanos advance(OpenSlot& open);
  void take_ack(OpenSlot& open, Attempt& attempt, const Ack& ack);
  void end(Attempt& attempt, history::End how, Nanos when);
  void refuse_unanswered(OpenSlot& open);
  void refuse_for_standby(OpenSlot& open, protocol::Refusal::Cause cause, Nanos when);
  void tell_limit(OpenSlot& open);
  void close(OpenSlot& open);

  protocol::Context& context_;
  Mac& mac_;
  Radio& radio_;
  PairChooser& chooser_;
  Custody& custody_;
  protocol::Outbox outbox_;
  PlanLimit limit_;
  FailingCarriers failing_{context_};
  Nanos phase_;
  SlotRing<OpenSlot> slots_;
  SlotTimer plans_;
  std::optional<Slot> next_plan_;
  SlotTimer reports_;
  Slot oldest_ = 0;  ///< slots from here up to `newest_` may be open
  Slot newest_ = -1;
  bool expects_grants_ = false;  ///< most of the last plan was granted
  std::vector<UplinkSection> captures_;
};

}  // namespace ranpool::ru
