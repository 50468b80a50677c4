#include "rig/sim/simulator.h"

#include <gtest/gtest.h>

#include "base/error.h"

#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

Scenario small(const std::string& events, const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
sites: 3
duration_s: 0.05
carriers_per_site: 2
carrier: {prbs: 51, users: 8}
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.2}
simulation: {phy: modelled}
events: [)" + events + "]",
                        overrides);
}

std::vector<std::uint8_t> history_of(const Scenario& scenario, int threads = 1) {
  Simulator simulator(scenario, {}, threads);
  simulator.finish();
  std::vector<std::uint8_t> all;
  for (const auto& stream : simulator.streams())
    stream.read_runs([&](Bytes run) { all.insert(all.end(), run.begin(), run.end()); });
  return all;
}

TEST(Simulator, ASpoolsWritesFailWhileItsDiskIsFull) {
  Simulator simulator(
      one_site("{at_s: 0, do: kill, node: upper-0}, {at_s: 0.05, do: full_disk, node: server-0, for_s: 0.02}",
               {"duration_s=0.15"}));
  const auto errors_by = [&](int ms) {
    simulator.run_until(millis(ms));
    return simulator.counter(kOwner, node::Counter::spool_errors);
  };
  EXPECT_EQ(errors_by(50), 0);
  const std::int64_t errors = errors_by(80);
  EXPECT_GT(errors, 0);
  EXPECT_EQ(errors_by(150), errors);
  EXPECT_TRUE(simulator.check().safe);
}

TEST(Simulator, OneSeedGivesOneHistory) {
  const std::string faults =
      "{at_s: 0.01, do: kill, node: busiest, for_s: 0.01}, {at_s: 0.02, do: kill, node: site-0, for_s: "
      "0.001},"
      "{at_s: 0, do: impair, links: all, loss: 0.02, corrupt: 0.01, jitter_us: 100}";
  const auto first = history_of(small(faults, {"simulation.core_stalls=true"}));
  EXPECT_GT(first.size(), 10'000U);
  EXPECT_EQ(first, history_of(small(faults, {"simulation.core_stalls=true"})));
  EXPECT_NE(first, history_of(small(faults, {"simulation.core_stalls=true", "seed=2"})));
}

TEST(Simulator, ThreadsChangeNoByteOfAHistory) {
  const std::string faults =
      "{at_s: 0, do: impair, links: all, loss: 0.02, duplicate: 0.02, corrupt: 0.01, misroute: 0.01},"
      "{at_s: 0.005, do: kill, node: busiest, for_s: 0.01}, {at_s: 0.01, do: kill, node: site-0, for_s: "
      "0.001},"
      "{at_s: 0.012, do: kill, node: upper-0, for_s: 0.025}, {at_s: 0.02, do: pause, node: switch, for_s: "
      "0.002},"
      "{at_s: 0.025, do: clock, node: server-1, offset_us: 700}, {at_s: 0.03, do: replay, age_s: 0.01}";
  for (const char* variant :
       {"simulation.core_stalls=true", "simulation.phy=real", "fronthaul.distance_km=0.4"}) {
    const Scenario scenario = small(faults, {variant});
    EXPECT_TRUE(history_of(scenario, 3) == history_of(scenario)) << variant;
  }
}

TEST(Simulator, AQuietNetworkKeepsEveryPromiseWithEitherPhy) {
  for (const char* phy : {"simulation.phy=real", "simulation.phy=modelled"}) {
    const Report report = Simulator(small("", {phy})).check();
    EXPECT_TRUE(report.safe && report.on_time) << report.summary();
    EXPECT_GT(report.json["uplink"]["acked"], 200);
    EXPECT_EQ(report.json["uplink"]["missed"], 0);
  }
}

TEST(Simulator, ModelsThePhyOnlyAtScale) {
  EXPECT_FALSE(models_phy(parse_scenario("{sites: 6, duration_s: 1}")));
  EXPECT_TRUE(models_phy(parse_scenario("{sites: 240, duration_s: 1}")));
}

// V609, V610
TEST(Simulator, ModelsNoPhyThatItsTablesDoNotHoldFor) {
  for (const std::string setting : {"fronthaul: {compression: 4}", "decoder: {max_iterations: 3}"}) {
    EXPECT_FALSE(models_phy(parse_scenario("sites: 240\n" + setting)));
    EXPECT_THROW(check_simulable(parse_scenario("simulation: {phy: modelled}\n" + setting)), InputError);
  }
}

// V1350.
TEST(Simulator, ModelsOnlyOffsetsThatTheReceiverTakesOut) {
  EXPECT_TRUE(models_phy(
      parse_scenario("channel: {model: tdlb100, doppler_hz: 100, offset_hz: -200, delay_ns: 300}")));
  EXPECT_TRUE(models_phy(parse_scenario("channel: {model: tdlb100, doppler_hz: 200}")));
  for (const std::string setting : {"channel: {offset_hz: -201}", "channel: {delay_ns: -301}",
                                    "channel: {offset_hz: 150, doppler_hz: 51}",
                                    "channel: {model: tdlb100, doppler_hz: 101, offset_hz: 100}",
                                    "channel: {model: tdlb100, doppler_hz: 201}",
                                    "carrier: {scs_khz: 15, prbs: 52}\nchannel: {offset_hz: 101}"}) {
    EXPECT_FALSE(models_phy(parse_scenario(setting))) << setting;
    EXPECT_THROW(check_simulable(parse_scenario(setting, {"simulation.phy=modelled"})), InputError);
  }
}

// Fewer blocks fail with more, and the table alone would make that cheaper.
TEST(Simulator, MoreIterationsCostMoreTime) {
  const auto busy = [](const char* limit) -> double {
    return Simulator(small("", {"simulation.phy=real", "traffic.target_bler=0.3", limit}))
        .check()
        .json["pool_busy_s"];
  };
  EXPECT_GT(busy("decoder.max_iterations=50"), 1.05 * busy("decoder.max_iterations=8"));
}

TEST(Simulator, SlowerDecodingShowsInLatencyAndBusyTime) {
  const auto play = [](const char* cost) {
    return Simulator(small("", {"decoder.kind=tunable", cost})).check().json;
  };
  const auto fast = play("decoder.us_per_block=5");
  const auto slow = play("decoder.us_per_block=100");
  EXPECT_GT(slow["uplink"]["latency_us"]["p99"], fast["uplink"]["latency_us"]["p99"]);
  EXPECT_GT(slow["pool_busy_s"], fast["pool_busy_s"]);
}

TEST(Simulator, ADeadOrPausedNodeSendsNothingAndComesBack) {
  for (const std::string action : {"kill", "pause"}) {
    Simulator simulator(small("{at_s: 0.01, do: " + action + ", node: server-1, for_s: 0.02}"));
    int during = 0;
    Life life_after = 0;
    simulator.set_tap([&](const Packet& packet, Delivery& /*delivery*/) {
      if (packet.envelope.from != NodeId::server(1) || simulator.now() <= millis(10)) return;
      during += simulator.now() < millis(30) ? 1 : 0;
      life_after = packet.envelope.life;
    });
    EXPECT_TRUE(simulator.finish().drained);
    EXPECT_EQ(during, 0);
    EXPECT_EQ(life_after, action == "kill" ? 2U : 1U);
  }
}

TEST(Simulator, APausedNodeKeepsWhatItsSocketHoldsAndLosesTheRest) {
  Simulator simulator(small("{at_s: 0.01, do: pause, node: upper-0, for_s: 0.03}"));
  simulator.set_tap([&](Packet& packet, Delivery& delivery) {
    if (delivery.to != NodeId::upper(0) || delivery.at < millis(10) || delivery.at > millis(40)) return;
    // A run this short sends too little to fill a socket.
    packet.messages.resize(kSocketBytes / 10);
  });
  simulator.run_until(millis(40));
  const std::int64_t before = simulator.counter(NodeId::upper(0), Counter::datagrams_in);
  simulator.run_until(millis(40) + 1);
  EXPECT_EQ(simulator.counter(NodeId::upper(0), Counter::datagrams_in) - before, 9);
  const RunFacts facts = simulator.finish();
  EXPECT_GT(facts.counters.at("socket_drops"), 0);
  EXPECT_TRUE(facts.drained);
}

TEST(Simulator, AClockEventShiftsWhatTheNodeWrites) {
  Simulator simulator(small("{at_s: 0.01, do: clock, node: site-0, offset_us: 700, for_s: 0.01}"));
  Nanos most_ahead = 0;
  simulator.set_tap([&](const Packet& packet, Delivery& /*delivery*/) {
    most_ahead = std::max(most_ahead, packet.envelope.sent - simulator.now());
  });
  EXPECT_TRUE(simulator.check().safe);
  EXPECT_EQ(most_ahead, micros(700));
}

TEST(Simulator, WithoutTheSwitchOnlyTheOfficeCarriesAnything) {
  Simulator simulator(small("{at_s: 0.01, do: kill, node: switch, for_s: 0.01}"));
  std::array<int, 2> carried{};
  simulator.set_tap([&](const Packet& packet, Delivery& delivery) {
    if (simulator.now() > millis(10) && simulator.now() < millis(20))
      ++carried.at(crosses_fronthaul(packet.envelope.from, delivery.to) ? 1 : 0);
  });
  EXPECT_TRUE(simulator.finish().drained);
  EXPECT_GT(carried[0], 0);
  EXPECT_EQ(carried[1], 0);
}

TEST(Simulator, DamagedAndMisroutedDatagramsAreRejected) {
  for (const std::string harm : {"corrupt", "misroute"}) {
    const RunFacts facts = Simulator(small("{at_s: 0, do: impair, " + harm + ": 0.05}")).finish();
    EXPECT_GT(facts.counter(Counter::rejected_datagrams), 10);
    EXPECT_EQ(facts.counter(Counter::bad_messages), 0);
  }
}

TEST(Simulator, SaysWhatItCannotSimulate) {
  EXPECT_THROW(Simulator(small("", {"radio.samples=time"})), InputError);
}

}  // namespace
}  // namespace ranpool::rig::sim
