#include "ru/outcome_counts.h"

#include <algorithm>

namespace ranpool::ru {
namespace {

using history::End;
using node::Counter;

Counter counter_of(End end) {
  constexpr std::array kCounters = {Counter::acked, Counter::failed, Counter::refused, Counter::missed};
  return kCounters.at(static_cast<std::size_t>(end));
}

Counter cause_of_miss(const Outcome& outcome) {
  if (!outcome.server) return Counter::missed_no_grant;
  return outcome.samples_sent == kNever ? Counter::missed_unsent : Counter::missed_no_verdict;
}

void count_latency(node::Counters& counters, Nanos latency) {
  const auto bucket = std::ranges::lower_bound(node::kLatencyBounds, latency) - node::kLatencyBounds.begin();
  counters.add(static_cast<Counter>(static_cast<int>(Counter::verdicts_by_250us) + bucket));
  counters.add(Counter::verdicts_latency_ns, latency);
}

}  // namespace

void count_outcome(node::Counters& counters, Slot slot, const Outcome& outcome) {
  counters.add(counter_of(outcome.end));
  if (outcome.end == End::kMissed) counters.add(cause_of_miss(outcome));
  if (outcome.end <= End::kFailed) count_latency(counters, std::max<Nanos>(outcome.t - slot_end(slot), 0));
}

void count_held_back(node::Counters& counters, const Outcome& outcome) {
  if (outcome.end == End::kRefused) return;
  counters.add(Counter::refused);
  counters.add(Counter::refused_for_plan_limit);
}

void count_for_carrier(node::CarrierCounters& counters, const phy::Pusch& pusch, End end) {
  using enum node::CarrierCounters::Count;
  counters.add(kUplinkPrbs, pusch.pdu.rb_size);
  if (end > End::kFailed) {
    counters.add(end == End::kRefused ? kRefusedPrbs : kMissedPrbs, pusch.pdu.rb_size);
  } else if (pusch.transmission == 0) {
    counters.add(kFirstTries);
    if (end == End::kFailed) counters.add(kFirstTryFailures);
  }
}

}  // namespace ranpool::ru
