// What the rig's devices and application cost for one carrier and slot, with all of Kestrel in memory at
// once.

#include <benchmark/benchmark.h>

#include <deque>

#include "history/stream_recorder.h"
#include "rig/application/application.h"
#include "rig/cell/cell.h"

namespace ranpool::rig {
namespace {

class Discard final : public history::StreamRecorder {
 public:
  std::uint64_t count() const override { return count_; }
  void set_last_act(Nanos /*time*/) override {}

 private:
  void append(Bytes /*record*/) override { ++count_; }
  std::uint64_t count_ = 0;
};

struct alignas(64) Line {
  std::array<std::uint8_t, 64> bytes;
};

MutableBytes zeroed(std::vector<Line>& lines, std::size_t size) {
  lines.resize(size / sizeof(Line));
  return {lines.front().bytes.data(), size};
}

void report(benchmark::State& state, const Scenario& scenario) {
  state.counters["per_carrier_slot"] = {
      static_cast<double>(scenario.settings.carriers()),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

/// The argument is the share of attempts that are refused, in percent. A tenth of the rest fail.
void BM_Uplink(benchmark::State& state) {
  struct Site {
    std::vector<Line> memory;
    std::optional<Cell> cell;
    std::array<std::vector<ru::PlannedBlock>, 5> open;
  };
  const Scenario scenario = parse_scenario("duration_s: 1000");
  Discard history;
  node::Counters counters;
  std::deque<Site> sites(scenario.settings.sites);
  int index = 0;
  for (Site& site : sites) {
    site.cell.emplace(scenario, index++, history, counters,
                      zeroed(site.memory, Cell::surviving_bytes(scenario)));
  }
  Random random;
  Slot slot = 0;
  for ([[maybe_unused]] auto _ : state) {
    for (Site& site : sites) {
      std::vector<ru::PlannedBlock>& open = site.open[slot % site.open.size()];
      for (const ru::PlannedBlock& block : open) {
        ru::Outcome outcome;
        outcome.end = history::End::kRefused;
        if (static_cast<int>(random() % 100) >= state.range(0)) {
          benchmark::DoNotOptimize(site.cell->transmission(block.pusch));
          outcome.end = random() % 10 == 0 ? history::End::kFailed : history::End::kAcked;
        }
        site.cell->on_outcome(block, outcome);
      }
      const std::span<const ru::PlannedBlock> plan = site.cell->plan(slot);
      open.assign(plan.begin(), plan.end());
    }
    ++slot;
  }
  report(state, scenario);
}
BENCHMARK(BM_Uplink)->Arg(0)->Arg(100);

void BM_Downlink(benchmark::State& state) {
  const Scenario scenario = parse_scenario("{duration_s: 1000, pool: {uppers: 1}}");
  Discard history;
  std::vector<Line> memory;
  ReferenceApplication application(scenario, 0, history,
                                   zeroed(memory, ReferenceApplication::surviving_bytes(scenario, 0)));
  Slot slot = 0;
  for ([[maybe_unused]] auto _ : state) {
    for (int carrier = 0; carrier < scenario.settings.carriers(); ++carrier) {
      benchmark::DoNotOptimize(application.downlink(carrier, slot));
    }
    ++slot;
  }
  report(state, scenario);
}
BENCHMARK(BM_Downlink);

}  // namespace
}  // namespace ranpool::rig
