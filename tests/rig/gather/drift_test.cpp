// Simulated runs, with their histories as hosts whose clocks swing and step would have recorded them.
#include <gmock/gmock.h>

#include <cmath>

#include "rig/gather/report_order.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig {
namespace {

Nanos error_of(NodeId node, Nanos time) {
  const double phase = 1.7 * node.index() + static_cast<double>(node.kind());
  const Nanos step = node.index() == 1 && time > millis(70) ? millis(-3) : 0;
  return step + static_cast<Nanos>(micros(800) * std::sin(static_cast<double>(time) / millis(15) + phase));
}

/// With `by_cause`, as `gather` leaves them.
Report check_with_drift(const std::string& bug, bool by_cause) {
  sim::Simulator simulator(parse_scenario(R"(
{sites: 2, duration_s: 0.2, carriers_per_site: 1, carrier: {prbs: 51, users: 8}, pool: {servers: 4, cores_per_server: 2},
 harq: {max_transmissions: 2}, traffic: {uplink_load: 0.3, user_stay_s: 0.05}, simulation: {phy: modelled},
 events: [{at_s: 0.03, do: kill, node: busiest, for_s: 0.02}, {at_s: 0.09, do: reboot, node: upper-0, for_s: 0.01},
          {at_s: 0.13, do: reboot, node: site-1, for_s: 0.01}]})",
                                          {"planted_bug=" + bug}));
  RunFacts facts = simulator.finish();
  if (by_cause) facts.clocks = {{NodeId::server(0), 1, 0, 0}};
  std::vector<history::Stream> streams = simulator.streams();
  std::ranges::sort(streams, {}, &history::Stream::node);
  ReportOrder order(simulator.scenario().settings);
  std::deque<std::vector<std::uint8_t>> records;
  for (history::Stream& stream : streams) {
    std::vector<std::uint8_t>& bytes = records.emplace_back();
    stream.for_each([&](auto event, Bytes /*record*/) {
      if constexpr (requires { event.t; }) {
        const Nanos error = error_of(stream.node(), event.t);
        event.t += error;
        if constexpr (requires { event.clock_offset; }) event.clock_offset -= error;
      }
      if (by_cause) order.amend(stream.node(), event);
      std::array<std::uint8_t, history::kMaxRecordBytes> buffer{};
      std::ranges::copy(history::encode(event, buffer), std::back_inserter(bytes));
    });
    stream = {stream.header(), bytes};
  }
  return check_run(simulator.scenario(), facts, streams, 1);
}

std::int64_t broken(const Report& report, const char* promise) {
  return report.json["violations"][promise]["count"];
}

TEST(Drift, BreaksNoPromiseOfARunThatLostNothing) {
  const Report report = check_with_drift("none", true);
  EXPECT_TRUE(report.safe) << report.summary();
  const Report by_clock = check_with_drift("none", false);
  EXPECT_GT(broken(by_clock, "two_copies"), 100);
  EXPECT_GT(broken(by_clock, "one_outcome"), 100);
}

TEST(Drift, HidesNoAckThatLeftBeforeItsCopy) {
  const Report report = check_with_drift("ack_before_copy", true);
  EXPECT_GT(broken(report, "two_copies"), report.json["uplink"]["acked"].get<std::int64_t>() * 9 / 10);
}

TEST(Drift, HidesNoDeliveryBeforeItsAck) {
  EXPECT_GT(broken(check_with_drift("deliver_past_mark", true), "one_outcome"), 0);
}

}  // namespace
}  // namespace ranpool::rig
