#include "ru/failing_carriers.h"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

namespace ranpool::ru {

void FailingCarriers::Carrier::add_pass(const phy::Pusch& pusch) {
  failures = 0;
  is_failing = false;
  silences.clear();
  Device& device = devices[pusch.pdu.rnti % devices.size()];
  if (device.rnti != pusch.pdu.rnti) device = {.rnti = pusch.pdu.rnti};
  if (device.is_silent) device = {.rnti = device.rnti, .has_skipped = true};
  if (device.passes < kSteady) ++device.passes;
  last_passed = device.last_passed = pusch.slot;
}

bool FailingCarriers::Carrier::add_silence(const phy::Pusch& pusch) {
  // A MAC that asks for a retransmission believes that the device has a block.
  bool was_expected = pusch.transmission > 0;
  if (Device& device = devices[pusch.pdu.rnti % devices.size()]; device.rnti == pusch.pdu.rnti) {
    device.is_silent = true;
    // One that fell silent while others were still heard has not been silenced by the carrier.
    was_expected = last_passed - device.last_passed <= kTogether / kSlotTime &&
                   (device.passes == kSteady || (was_expected && !device.has_skipped));
  }
  if (!was_expected) return false;
  const auto is_over = [&](const Silence& earlier) {
    return earlier.rnti == pusch.pdu.rnti || pusch.slot - earlier.slot > kTogether / kSlotTime;
  };
  boost::remove_erase_if(silences, is_over);
  if (silences.size() == kCrowd) silences.erase(silences.begin());
  silences.push_back({pusch.pdu.rnti, pusch.slot});
  return silences.size() == kCrowd;
}

void FailingCarriers::follow_cells(const protocol::Settings& settings) {
  for (int index = 0; index < settings.carriers_per_site; ++index) {
    const protocol::CellId cell = settings.carrier(context_.self.index(), index).cell_id;
    if (carriers_[index].cell != cell) carriers_[index] = {.cell = cell};
  }
  publish();
}

void FailingCarriers::on_outcome(const PlannedBlock& block, history::End end, bool was_silent) {
  const phy::Pusch& pusch = block.pusch;
  Carrier& carrier = carriers_[pusch.carrier % context_.settings.carriers_per_site];
  const bool was_failing = carrier.is_failing;
  if (end == history::End::kAcked) {
    carrier.add_pass(pusch);
  } else if (end == history::End::kFailed) {
    // A Msg3 is planned as if it had waited for ever. Nothing says that there is a device behind it.
    const bool is_unused = was_silent && (block.waited == UINT8_MAX || !carrier.add_silence(pusch));
    if (is_unused) context_.count(node::Counter::unused_grants);
    // Noise is taken for a device now and then, which must not add up through a quiet night.
    if (carrier.failures < kFailures) carrier.failures = std::max(carrier.failures + (is_unused ? -1 : 1), 0);
    const bool may_be_pause = was_silent && pusch.slot - carrier.last_passed < kLongestPause / kSlotTime;
    carrier.is_failing |= carrier.failures == kFailures && !may_be_pause;
  }
  if (carrier.is_failing != was_failing) publish();
}

void FailingCarriers::publish() {
  context_.counters.set(node::Counter::failing_carriers,
                        std::ranges::count(carriers_, true, &Carrier::is_failing));
}

}  // namespace ranpool::ru
