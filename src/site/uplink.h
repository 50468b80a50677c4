#pragma once

#include <vector>

#include "base/slot_ring.h"
#include "protocol/measurement_messages.h"
#include "protocol/sample_windows.h"
#include "site/custody.h"
#include "site/failing_carriers.h"
#include "site/pair_chooser.h"
#include "site/plan_limit.h"
#include "site/radio.h"

namespace ranpool::site {

/// One group's uplink: sends plans, follows the first grant for each block, paces the samples out, and
/// latches one outcome for each attempt by its own clock.
class Uplink {
 public:
  /// What the site's groups share of one slot.
  struct Room {
    std::size_t intake = 0;       ///< the blocks that its upper node still takes
    std::int64_t link_bytes = 0;  ///< that earlier groups have asked for
    int antenna_prbs = 0;         ///< of all groups' blocks, if there are several
  };

  Uplink(protocol::Context& context, int group, Mac& mac, Radio& radio, PairChooser& chooser,
         Custody& custody);
  void grow() { limit_.set_carriers(context_.settings, context_.self.index(), group_); }
  int group() const { return group_; }

  /// Settles the slot's pair. `plan` follows at once.
  fapi::Credit start_plan(Slot slot);
  void plan(std::span<const PlannedBlock> blocks, Room& room);
  std::int64_t granted_bytes(Slot slot) { return find(slot) != nullptr ? find(slot)->granted_bytes : 0; }
  /// The same of all groups.
  void on_site_granted(Slot slot, std::int64_t bytes) {
    if (OpenSlot* open = find(slot)) open->others_bytes = bytes - open->granted_bytes;
  }

  /// Messages for a slot that is over are ignored. These return whether the message was good.
  bool on_grant(const node::Datagram& datagram, Slot slot, const fronthaul::Section& section);
  bool on_pace(const node::Datagram& datagram, const protocol::Pace& pace);
  bool on_haste(const node::Datagram& datagram, const protocol::Haste& haste);
  bool on_refusal(const node::Datagram& datagram, Slot slot, const protocol::Refusal& refusal);
  bool on_verdict(const node::Datagram& datagram, const protocol::Verdict& verdict);
  bool on_measurement(const protocol::Measurement& measured);

  /// The steps of a turn, with any plan after the first. The others return when the next turn is due.
  void close_due();
  Nanos advance_all();
  Nanos foresee_until(Nanos wake);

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
    std::optional<Ack> ack;               ///< that waits until the MAC `may_pass`
    Buffer foreseen;                      ///< its samples at the usual width, from before it was granted
    std::span<const phy::Pusch> sharing;  ///< as UplinkSection's
    std::uint8_t symbols = 0;             ///< of the slot, that the radio has given
    std::uint8_t early_symbols = 0;       ///< that are in the slot's `early` stream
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
    ArenaArray<phy::Pusch> planned;  ///< all of them, if any overlap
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
    std::int64_t others_bytes = 0;   ///< granted to the site's other groups
  };

  OpenSlot* find(Slot slot);
  void find_sharing(OpenSlot& open, std::span<const PlannedBlock> blocks);
  /// Phones that share PRBs are asked for together, so that they are separated once.
  bool joins_captures(const Attempt& attempt) const;
  void hand_over_captures();
  /// Takes samples from the radio, about one full carrier's at a time, so that timers are not held up.
  /// Returns whether it has that many `symbols` of all.
  bool receive(OpenSlot& open, std::uint8_t symbols);
  bool is_radio_ready(const OpenSlot& open) const;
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
  /// The other open attempts of a block that has passed.
  void end_repetitions(const protocol::BlockId& id);
  void end(Attempt& attempt, history::End how, Nanos when);
  void refuse_unanswered(OpenSlot& open);
  void refuse_for_standby(OpenSlot& open, protocol::Refusal::Cause cause, Nanos when);
  void tell_limit(OpenSlot& open);
  void close(OpenSlot& open);

  protocol::Context& context_;
  int group_;
  Mac& mac_;
  Radio& radio_;
  PairChooser& chooser_;
  Custody& custody_;
  protocol::Outbox outbox_;
  PlanLimit limit_;
  FailingCarriers failing_{context_};
  Nanos phase_;
  SlotRing<OpenSlot> slots_;
  protocol::PlanHeader header_;  ///< from `start_plan`
  Slot oldest_ = 0;              ///< slots from here up to `newest_` may be open
  Slot newest_ = -1;
  bool expects_grants_ = false;  ///< most of the last plan was granted
  std::vector<UplinkSection> captures_;
};

}  // namespace ranpool::site
