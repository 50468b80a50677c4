// The real receiver's CPU time on many shapes, against the model of src/phy/decode_cost.cpp.

#include <fmt/core.h>

#include <ctime>

#include "phy/decode_cost.h"
#include "points.h"
#include "support/any_shape_link.h"
#include "support/demodulation.h"

namespace ranpool {
namespace {

struct Shape {
  std::string_view name;
  int antennas;
  std::function<void(nr::PuschPdu&)> change;
  rig::Propagation propagation = {.offset_hz = 50, .delay_ns = 200};
};

std::vector<Shape> shapes() {
  const auto layers = [](int count) { return [count](nr::PuschPdu& pdu) { pdu.nr_of_layers = count; }; };
  const auto pilots = [](nr::SymbolMask symbols) {
    return [symbols](nr::PuschPdu& pdu) { pdu.dmrs_symb_pos = symbols; };
  };
  std::vector<Shape> all = {{"flat", 1, {}, {}},
                            {"two layers", 2, layers(2)},
                            {"two layers", 4, layers(2)},
                            {"three layers", 4, layers(3)},
                            {"four layers", 4, layers(4)}};
  for (const int antennas : {1, 2, 4}) {
    all.push_back({"tracked", antennas, {}});
    all.push_back({"three DM-RS", antennas, pilots(0x884)});
    all.push_back({"six symbols", antennas, [](nr::PuschPdu& pdu) {
                     pdu.nr_of_symbols = 6;
                     pdu.dmrs_symb_pos = 1U << 2;
                   }});
    all.push_back(
        {"data beside DM-RS", antennas, [](nr::PuschPdu& pdu) { pdu.num_dmrs_cdm_grps_no_data = 1; }});
    all.push_back({"DFT-s-OFDM", antennas, [](nr::PuschPdu& pdu) { pdu.transform_precoding = true; }});
    all.push_back({"UCI", antennas, [](nr::PuschPdu& pdu) {
                     const int bits = pdu.qam_mod_order * (2 + pdu.rb_size / 8);
                     pdu.uci = {4, bits, 0, bits};
                   }});
  }
  return all;
}

double thread_nanos() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e9 * now.tv_sec + now.tv_nsec;
}

struct Median : std::vector<double> {
  template <class Work>
  void time(Work work) {
    const double start = thread_nanos();
    work();
    push_back(thread_nanos() - start);
  }
  double value() {
    std::ranges::sort(*this);
    return (*this)[size() / 2];
  }
};

/// At about the SNR at which a MAC would choose it.
void send(PhyLink& link, const nr::PuschPdu& pdu) {
  link.start(pdu);
  link.send(pdu, phy::waterfall(link.pusch()).half_db + 1.5 +
                     10 * std::log10(1.0 * pdu.nr_of_layers / link.config().antennas));
}

}  // namespace

int compare_costs(const Options& options) {
  fmt::print(
      "shape,antennas,prbs,mcs,estimation_ns,demapping_ns,whole_ns,model_estimation_ns,model_whole_ns\n");
  // A core's speed drifts, so every trial is followed by one of this block, whose time the model defines.
  const nr::PuschPdu usual = pusch_of(32, nr::kMcsTable[13]);
  PhyLink yardstick;
  Demodulation demodulate;
  for (const Shape& shape : shapes()) {
    PhyLink link(
        {.phy = {.antennas = shape.antennas}, .seed = options.seed, .propagation = shape.propagation});
    for (const int prbs : {2, 8, 48, 270}) {
      for (const int mcs : {3, 13, 25}) {
        Median nothing;
        Median estimation;
        Median demodulation;
        Median whole;
        Median known;
        for (int trial = 0; trial < trials_for(options, prbs) / 10 + 1; ++trial) {
          send(link, pusch_of(prbs, nr::kMcsTable[mcs], shape.change));
          nothing.time([] {});
          whole.time([&] { link.decode(); });
          estimation.time([&] { link.phy().prepare(link.decoding()); });
          demodulation.time([&] { demodulate(link.decoding().receptions[0]); });
          // The first brings its decoder back into the caches.
          send(yardstick, usual);
          yardstick.decode();
          send(yardstick, usual);
          known.time([&] { yardstick.decode(); });
        }
        const auto scaled = [&](Median& times) {
          return (times.value() - nothing.value()) * yardstick.cost() / (known.value() - nothing.value());
        };
        fmt::print("{},{},{},{},{:.0f},{:.0f},{:.0f},{},{}\n", shape.name, shape.antennas, prbs, mcs,
                   scaled(estimation), scaled(demodulation) - scaled(estimation), scaled(whole),
                   link.phy().prepare(link.decoding()), link.cost());
      }
    }
  }
  return 0;
}

}  // namespace ranpool
