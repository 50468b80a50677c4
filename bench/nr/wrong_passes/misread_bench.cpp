// Counts what becomes of blocks of mostly zeros, where a device's UCI is as its PDU says and where it is not.
// `content` is a MisreadLink::Content. Of the times, only `receiver_us` means anything.
#include <benchmark/benchmark.h>

#include "support/misread_link.h"

namespace ranpool {
namespace {

void misread(benchmark::State& state) {
  const auto content = static_cast<MisreadLink::Content>(state.range(0));
  const bool differs = state.range(2) != 0;
  const auto tries = static_cast<int>(state.range(3));
  std::array<int, 3> fates{};
  MisreadLink link(mix(mix(state.range(0), state.range(1)), mix(tries, state.range(4))));
  for ([[maybe_unused]] auto step : state) {
    nr::PuschPdu pdu = link.draw_pdu(static_cast<int>(state.range(1)));
    if (nr::find_fault(pdu, pdu.nr_of_layers)) continue;
    std::vector<MisreadLink::Transmission> transmissions(tries, link.draw_uci(pdu, differs));
    const bool repeats_uci = link.draw(0, 1) == 0;
    const bool repeats_version = link.draw(0, 1) == 0;
    for (int at = 1; at < tries; ++at) {
      if (!repeats_uci) transmissions[at] = link.draw_uci(pdu, differs && link.draw(0, 1) == 0);
      if (!repeats_version) transmissions[at].told.rv_index = phy::kRedundancyVersions[at];
    }
    const double shannon_db =
        10 * std::log10(std::exp2(8.0 * pdu.tb_size / nr::make_format(pdu).symbols) - 1);
    const std::vector<std::uint8_t> block = link.draw_block(pdu, content);
    ++fates[static_cast<int>(link.send(block, transmissions, shannon_db + static_cast<double>(state.range(4)),
                                       link.draw(0, 1) == 0))];
  }
  state.counters = {{"failed", fates[0]},
                    {"right", fates[1]},
                    {"wrong", fates[2]},
                    {"receiver_us", {link.receiving.count(), benchmark::Counter::kAvgIterations}}};
}

[[maybe_unused]] const bool kRegistered = [] {
  for (const int differs : {0, 1}) {
    benchmark::RegisterBenchmark("misread", misread)
        ->ArgsProduct({{0, 1, 2, 3, 4}, {2, 4, 6, 8}, {differs}, {1, 4}, {4, 18}})
        ->ArgNames({"content", "qm", "differs", "tries", "db_over_shannon"})
        ->Iterations(20'000);
  }
  return true;
}();

}  // namespace
}  // namespace ranpool
