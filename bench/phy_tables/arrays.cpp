// Arrays of antennas, and several phones on the same PRBs.

#include <fmt/core.h>

#include <chrono>

#include "points.h"
#include "rig/air/link_model.h"
#include "site/signal/ofdm.h"
#include "support/shared_link.h"

namespace ranpool {
namespace {

using Model = rig::Propagation::Model;

struct Shape {
  int antennas;
  int phones;
  int layers;
};

rig::AirConfig site_of(int antennas, Model model, std::uint64_t seed) {
  return {.phy = {.antennas = antennas, .combine_at_radio = true},
          .seed = seed,
          .propagation = {model, 50, 200, 200}};
}

/// As `snr_for`, where all phones have the same.
double shared_snr_for(SharedLink& link, Shape shape, int prbs, int mcs, double share, double snr_db,
                      int slots) {
  const int settling = slots / 2;
  double sum = 0;
  for (int slot = -settling; slot < slots; ++slot) {
    link.plan(SharedLink::alike(shape.phones, shape.layers, prbs, mcs, snr_db));
    link.receive();
    double failed = 0;
    for (int phone = 0; phone < shape.phones; ++phone) failed += link.decode(phone).is_delivered ? 0 : 1;
    snr_db = std::min(
        snr_db + (failed / shape.phones - share) * (slot < 0 ? 0.3 - 1.5 * slot / settling : 0.3), kCleanDb);
    if (slot >= 0) sum += snr_db;
  }
  return sum / slots;
}

/// Its least time in microseconds, since the host is shared.
double time_of(auto work) {
  double least = INFINITY;
  for (int round = 0; round < 30; ++round) {
    const auto start = std::chrono::steady_clock::now();
    work();
    least = std::min(
        least, std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
  }
  return least;
}

}  // namespace

int compare_arrays(const Options& options) {
  constexpr std::array<Shape, 8> kShapes = {
      {{4, 2, 1}, {8, 1, 2}, {8, 4, 1}, {16, 4, 2}, {32, 1, 1}, {32, 4, 1}, {32, 4, 2}, {64, 8, 1}}};
  constexpr std::array kPrbs = {2, 24};
  constexpr std::array kMcss = {2, 10, 19};
  constexpr std::size_t kModels = rig::Propagation::kModelNames.size();
  std::vector<std::string> lines(kShapes.size() * kModels * kPrbs.size() * kMcss.size());
  for_each_point(options, lines.size(), [&](PhyLink& /*link*/, std::size_t at) {
    const int mcs = kMcss[at % kMcss.size()];
    const int prbs = kPrbs[at / kMcss.size() % kPrbs.size()];
    const std::size_t model = at / (kMcss.size() * kPrbs.size()) % kModels;
    const Shape shape = kShapes[at / (kMcss.size() * kPrbs.size() * kModels)];
    const rig::AirConfig config = site_of(shape.antennas, static_cast<Model>(model), mix(options.seed, at));
    const int all_layers = shape.phones * shape.layers;
    const rig::LinkModel expected(config.phy, config.propagation,
                                  {shape.layers, 1, all_layers, all_layers > 4});
    SharedLink link(config);
    // It knows the channel, and loses an antenna for each layer that it nulls.
    const double ideal_db = expected.still(mcs, prbs).half_db +
                            10 * std::log10(1.0 * shape.layers / (shape.antennas - all_layers + 1));
    lines[at] = fmt::format("{},{},{},{},{},{},{:.2f}", shape.antennas, shape.phones, shape.layers,
                            rig::Propagation::kModelNames[model], prbs, mcs, ideal_db);
    for (const double share : {0.5, 0.1}) {
      const double model_db = expected.snr_needed_db(mcs, prbs, share, 0);
      const int slots = trials_for(options, prbs) / (4 + shape.phones);
      lines[at] += fmt::format(",{:.2f},{:.2f}",
                               shared_snr_for(link, shape, prbs, mcs, share, model_db, slots), model_db);
    }
  });
  fmt::print(
      "antennas,phones,layers,channel,prbs,mcs,ideal_db,half_db,model_half_db,tenth_db,model_tenth_db\n");
  for (const std::string& line : lines) fmt::print("{}\n", line);
  return 0;
}

int time_the_site(const Options& options) {
  site::Ofdm ofdm(phy::kMaxPrbs);
  std::vector<nr::Complex> waveform(ofdm.slot_samples(), 1);
  const double fft_us = time_of([&] { ofdm.demodulate(waveform, 1); });
  fmt::print("antennas,phones,layers,ffts_us,flat_us,tdlc300_us\n");
  for (const int antennas : {4, 8, 16, 32, 64}) {
    for (const auto& [phones, layers] : {std::pair{1, 1}, {1, 2}, {1, 4}, {4, 1}, {4, 2}}) {
      if (phones * layers > antennas) continue;
      fmt::print("{},{},{},{:.0f}", antennas, phones, layers, antennas * fft_us);
      for (const Model model : {Model::kFlat, Model::kTdlC300}) {
        const rig::AirConfig config = site_of(antennas, model, options.seed);
        SharedLink link(config);
        std::vector<rig::Uplink::Sender> senders;
        for (const phy::Pusch& pusch : link.plan(SharedLink::alike(phones, layers, phy::kMaxPrbs, 15, 12)))
          senders.push_back({pusch, link.transmission(pusch)});
        rig::Uplink::of_this_thread().arrive_together(config, senders);
        const auto samples = rig::Uplink::of_this_thread().heard_on(senders[0].pusch);
        fmt::print(",{:.0f}", time_of([&] {
                     int separated = 0;
                     for (const site::UplinkSection& section : link.sections())
                       phy::compress_uplink(section.pusch, samples, section.width, section.samples,
                                            {section.sharing, std::exchange(separated, phy::kMaxPrbs)});
                   }));
      }
      fmt::print("\n");
    }
  }
  return 0;
}

}  // namespace ranpool
