// A whole carrier at the highest MCS, by its layers, on one core. Every decoded block is checked.

#include <benchmark/benchmark.h>

#include <chrono>

#include "compression/bfp.h"
#include "nr/simd/vector_target.h"
#include "phy/compressed_grid.h"
#include "phy/pdsch_encoder.h"
#include "phy/pdsch_mapper.h"
#include "phy/phy.h"
#include "support/any_shape_link.h"

namespace ranpool {
namespace {

struct WholeCarrier {
  explicit WholeCarrier(const nr::PuschPdu& shape)
      : pdu(shape), format(nr::make_format(pdu)), block(random_bytes(pdu.tb_size, random)) {}

  Random random;
  nr::PuschPdu pdu;
  nr::TransportFormat format;
  std::vector<std::uint8_t> block;
};

nr::PuschPdu whole_slot(int layers) {
  return pusch_of(phy::kMaxPrbs, nr::kMcsTable.back(), [=](nr::PuschPdu& own) { own.nr_of_layers = layers; });
}

/// The shape that OCUDU's pdsch_processor_benchmark times.
nr::PuschPdu twelve_symbols(int layers) {
  return pusch_of(270, nr::kMcsTable.back(), [=](nr::PuschPdu& own) {
    own.nr_of_layers = layers;
    own.nr_of_symbols = 12;
    own.dmrs_symb_pos = 1U << 2 | 1U << 7 | 1U << 11;
  });
}

/// Compressed samples of four antennas to checked bytes. `snr_db` is that of each layer at one antenna.
void uplink(benchmark::State& state, double snr_db, const nr::DecodeOptions& options = {}) {
  constexpr int kWidth = 9;
  WholeCarrier sent(whole_slot(state.range(0)));
  const EchoChannel channel{.antennas = 4, .snr_db = snr_db + 10 * std::log10(sent.pdu.nr_of_layers)};
  const std::vector<nr::Iq> samples = channel.carry(sent.pdu, sent.block, sent.random).samples;
  const std::size_t size = samples.size() / nr::kSubcarriersPerPrb * phy::bfp_prb_bytes(kWidth);
  std::vector<std::uint8_t> bytes(size + phy::kReadPadding);
  compression::compress_bfp(samples, kWidth, std::span(bytes).first(size));
  const phy::CompressedGrid grid(bytes.data(), kWidth, sent.pdu, channel.antennas);
  nr::AlignedVector<std::uint8_t> memory(nr::Equaliser::bytes(sent.pdu, channel.antennas));
  std::vector<std::uint8_t> decoded(sent.format.decoded_bytes());
  nr::PuschReceiver receiver({});
  nr::BuiltInDecoder decoder;
  using Clock = std::chrono::steady_clock;
  std::chrono::duration<double, std::micro> serial{};
  for ([[maybe_unused]] auto slot : state) {
    const auto start = Clock::now();
    const nr::PuschReception reception{&receiver.estimate(sent.pdu, grid, memory.data()), &sent.format,
                                       &grid};
    serial += Clock::now() - start;
    bool passed = true;
    for (int code_block = 0; code_block < sent.format.code_blocks; ++code_block)
      passed &= receiver.decode({&reception, 1}, code_block, decoder, options, decoded).passed;
    if (!passed || !std::equal(sent.block.begin(), sent.block.end(), decoded.begin()))
      state.SkipWithError("a block did not decode");
  }
  state.counters["bytes"] = sent.pdu.tb_size;
  state.counters["serial_us"] = {serial.count(), benchmark::Counter::kAvgIterations};
}

/// The pool's half: bytes to scrambled bits.
void scramble(benchmark::State& state, const nr::PuschPdu& shape) {
  const WholeCarrier sent(shape);
  const nr::PdschPdu pdu = nr::as_pdsch(shape);
  phy::PdschEncoder encoder;
  for ([[maybe_unused]] auto slot : state) benchmark::DoNotOptimize(encoder.encode(pdu, sent.block));
  state.counters["bytes"] = pdu.tb_size;
}

/// Both halves: on to the samples of four ports, by a matrix without zeros.
void downlink(benchmark::State& state, const nr::PuschPdu& shape) {
  WholeCarrier sent(shape);
  const nr::PdschPdu pdu = nr::as_pdsch(shape);
  nr::Precoding precoding{.ports = nr::kMaxPorts,
                          .data_amplitude = phy::PdschMapper::kUnit,
                          .dmrs_amplitude = phy::PdschMapper::kUnit};
  for (auto& port : precoding.weights) {
    for (nr::Complex& weight : port)
      weight = std::polar(0.25F, static_cast<float>(7 * sent.random.uniform()));
  }
  nr::Scrambler scrambler(nr::kMaxLayers);
  nr::Mapper mapper(nr::kMaxLayers);
  nr::AlignedVector<nr::Iq> samples(nr::kMaxPorts * nr::kMaxElements + nr::kPadding);
  for ([[maybe_unused]] auto slot : state) {
    const nr::PointGrid points = mapper.map(pdu, scrambler.encode(pdu, sent.format, sent.block));
    nr::precode(pdu, precoding, points, samples.data());
  }
  state.counters["bytes"] = pdu.tb_size;
}

bool register_benchmarks() {
  using State = benchmark::State;
  using Chain = std::pair<std::string, void (*)(State&)>;
  const std::initializer_list<Chain> chains = {
      // About 2 dB above where a tenth fail.
      {"Uplink", [](State& state) { uplink(state, 23); }},
      // As in scenarios/peak-cells.yaml.
      {"UplinkPeak", [](State& state) { uplink(state, 27); }},
      // OCUDU's pusch_processor_benchmark decodes noise, and so runs both of its iterations.
      {"UplinkAsOcudu", [](State& state) { uplink(state, 27, {.max_iterations = 2, .stop_early = false}); }},
      {"Scramble", [](State& state) { scramble(state, whole_slot(state.range(0))); }},
      {"ScrambleAsOcudu", [](State& state) { scramble(state, twelve_symbols(state.range(0))); }},
      {"Downlink", [](State& state) { downlink(state, whole_slot(state.range(0))); }},
      {"DownlinkAsOcudu", [](State& state) { downlink(state, twelve_symbols(state.range(0))); }}};
  for (const std::string& target : nr::vector_targets()) {
    for (const Chain& chain : chains) {
      const auto run = [=](State& state) {
        nr::use_vector_target(target);
        chain.second(state);
      };
      benchmark::RegisterBenchmark(("Layers" + chain.first + "/" + target).c_str(), run)
          ->Arg(1)
          ->Arg(2)
          ->Arg(4)
          ->Unit(benchmark::kMicrosecond);
    }
  }
  return true;
}

[[maybe_unused]] const bool kRegistered = register_benchmarks();

}  // namespace
}  // namespace ranpool
