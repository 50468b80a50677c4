#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <deque>

#include "base/random.h"
#include "history/buffer_recorder.h"
#include "rig/report/report.h"

namespace ranpool::rig {
namespace {

history::Attempt acked(Slot slot, UserId user, Seq seq, std::uint64_t digest) {
  return {.slot = slot,
          .user = user,
          .seq = seq,
          .digest = digest,
          .end = history::End::kAcked,
          .t = slot_end(slot) + micros(900),
          .samples_sent = slot_end(slot) + micros(200),
          .server = NodeId::server(0),
          .created = slot_start(slot - 2),
          .prbs = 8,
          .mcs = 15,
          .first_offer = true,
          .first_try = true};
}

/// The uplink check of 24 carriers with one block in each slot, by the number of slots.
void BM_CheckUplink(benchmark::State& state) {
  const Scenario scenario = parse_scenario(
      fmt::format("{{duration_s: {}, sites: 6, pool: {{servers: 3}}}}", state.range() / 2000.0));
  const protocol::Settings& settings = scenario.settings;
  std::deque<history::BufferRecorder> sites;
  std::deque<history::BufferRecorder> servers;
  history::BufferRecorder upper(NodeId::upper(0));
  for (int i = 0; i < settings.sites; ++i) sites.emplace_back(NodeId::site(i));
  for (int i = 0; i < settings.servers; ++i) servers.emplace_back(NodeId::server(i));
  std::vector<Seq> next(settings.sites * settings.users_per_site());
  Random random(1);
  for (Slot slot = 0; slot < state.range(); ++slot) {
    for (int carrier = 0; carrier < settings.carriers(); ++carrier) {
      const auto user =
          static_cast<UserId>(carrier * settings.users_per_carrier + random() % settings.users_per_carrier);
      const history::Attempt attempt = acked(slot, user, next[user]++, random());
      const int site = settings.site_of_user(user);
      sites[site].record(attempt);
      for (const int copy : {0, 1}) {
        servers[(site + copy) % servers.size()].record(
            history::Hold{user, attempt.seq, attempt.digest, attempt.t - 1});
      }
      upper.record(history::Deliver{user, attempt.seq, attempt.digest, attempt.t + micros(400)});
    }
  }
  std::vector<history::Stream> streams = {upper.finish()};
  for (auto* nodes : {&sites, &servers}) {
    for (history::BufferRecorder& node : *nodes) streams.push_back(node.finish());
  }
  for ([[maybe_unused]] auto round : state) {
    if (!check_run(scenario, {}, streams, 1).held) state.SkipWithError("a sound history did not pass");
  }
  state.SetItemsProcessed(state.iterations() * 4 * state.range() * settings.carriers());
}
BENCHMARK(BM_CheckUplink)->Arg(100)->Arg(60'000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ranpool::rig
