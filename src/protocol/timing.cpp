#include "protocol/timing.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ranpool::protocol {
namespace {

constexpr Nanos kCopyHop = micros(40);

// What one core needs for a full carrier of four antennas in a fading channel (journal/equalised-layers.md).
Nanos time_to_equalise(const Settings& settings) {
  constexpr Nanos kForEachLayer = micros(150);
  return settings.phy.combine_at_radio ? kForEachLayer * settings.ul_layers : 0;
}

Nanos percent(Nanos span, int share) { return std::max<Nanos>(span, 0) * share / 100; }

Timing::Round round_in(Nanos opens, Nanos span) {
  return {.opens = opens, .reports = opens + percent(span, 20), .dealt = opens + percent(span, 60)};
}

}  // namespace

Timing::Timing(const Settings& settings)
    : plan_sent(-settings.plan_lead_slots * kSlotTime),
      uplink{},
      samples_ready(kSlotTime + time_to_equalise(settings.as_founded())),
      samples_due(samples_ready + kSlotTime + settings.fibre_delay),
      deadline(kSlotTime + settings.deadline),
      submitted(-settings.downlink_lead_slots * kSlotTime),
      downlink{},
      gate(-settings.downlink_advance),
      heartbeat(settings.silence / 2),
      beacon(5 * settings.silence),
      down(15 * settings.silence) {
  const Nanos fibre = settings.fibre_delay;

  // From the plan's arrival until a grant must leave to be there when the samples are.
  const Nanos to_admit = kSlotTime - plan_sent - 2 * fibre;
  uplink = round_in(plan_sent + fibre, to_admit);
  cover_admission = uplink.opens + percent(to_admit, 76);

  // An owner that dies before its grants have left is a suspect by the time that the standby covers.
  grants = cover_admission - settings.silence - heartbeat;

  // The owner gets half of the time to decode. The rest is what absorbs a crash or a stalled core.
  last_result = deadline - fibre - kCopyHop;
  finish_target = samples_due + percent(last_result - samples_due, 50);
  verdicts = samples_due + percent(last_result - samples_due, 15);
  hedge = samples_due + percent(last_result - samples_due, 65);
  // A block that is decoded by the target waits for the write under way, for its own, and for a receipt.
  longest_sync = (last_result - finish_target - kCopyHop) / 2;
  // A block waits for a round of each of its holders, which a short deadline has no time for. Samples that
  // leave a tenth sooner still fit the switch's queue, and never arrive later.
  constexpr Nanos kEnoughToDecode = micros(300);
  samples_window =
      kSlotTime - std::clamp<Nanos>(kEnoughToDecode - (last_result - samples_due), 0, kSlotTime / 10);
  // The last block to arrive must have time to be decoded, lost in a crash, and decoded by the partner. Of a
  // long deadline the cores keep half.
  constexpr Nanos kToDecodeTwice = micros(450);
  const Nanos spare = last_result - samples_due - settings.silence - kToDecodeTwice;
  longest_window = kSlotTime + std::max<Nanos>(std::min(spare, (last_result - samples_due) / 2), 0);

  last_downlink = gate - fibre;
  downlink_window = std::min(percent(last_downlink - submitted, 50), kSlotTime);
  const Nanos to_encode = last_downlink - submitted - downlink_window;
  downlink = round_in(submitted, last_downlink - submitted);
  downlink_paced = submitted + percent(to_encode, 42);
  cover_downlink = last_downlink - percent(to_encode, 22);

  open_slots = (deadline - std::min(plan_sent, submitted)) / kSlotTime + 8;
}

double phase_of(int site) { return std::fmod(site * std::numbers::phi, 1.0); }

}  // namespace ranpool::protocol
