#include <benchmark/benchmark.h>

#include "live/senders.h"

namespace ranpool {
namespace {

// All that operating adds to the slot path for each datagram.
void replay_check(benchmark::State& state) {
  live::Senders senders;
  node::Datagram datagram{{.life = 1}, {}};
  int site = 0;
  for ([[maybe_unused]] auto iteration : state) {
    site = site + 1 == state.range(0) ? 0 : site + 1;
    datagram.envelope.from = NodeId::site(site);
    datagram.envelope.sent += micros(1);
    datagram.arrived = datagram.envelope.sent + micros(80);
    benchmark::DoNotOptimize(senders.judge(datagram, datagram.arrived));
  }
}
BENCHMARK(replay_check)->Arg(240)->Arg(10'000);

}  // namespace
}  // namespace ranpool
