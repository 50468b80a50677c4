// A whole carrier at the highest MCS, by its layers, on one core. Every decoded block is checked.

#include <benchmark/benchmark.h>

#include "compression/bfp.h"
#include "nr/simd/vector_target.h"
#include "phy/compressed_grid.h"
#include "phy/phy.h"
#include "support/any_shape_link.h"

namespace ranpool {
namespace {

struct WholeCarrier {
  explicit WholeCarrier(const benchmark::State& state)
      : pdu(pusch_of(phy::kMaxPrbs, nr::kMcsTable.back(),
                     [&](nr::PuschPdu& own) { own.nr_of_layers = static_cast<int>(state.range(0)); })),
        format(nr::make_format(pdu)),
        block(random_bytes(pdu.tb_size, random)) {
    nr::use_vector_target("auto");
  }

  Random random;
  nr::PuschPdu pdu;
  nr::TransportFormat format;
  std::vector<std::uint8_t> block;
};

/// Compressed samples of four antennas to checked bytes, about 2 dB above where a tenth fail.
void BM_LayersUplink(benchmark::State& state) {
  constexpr int kWidth = 9;
  WholeCarrier sent(state);
  const EchoChannel channel{.antennas = 4, .snr_db = 23 + 10 * std::log10(sent.pdu.nr_of_layers)};
  const std::vector<nr::Iq> samples = channel.carry(sent.pdu, sent.block, sent.random).samples;
  const std::size_t size = samples.size() / nr::kSubcarriersPerPrb * phy::bfp_prb_bytes(kWidth);
  std::vector<std::uint8_t> bytes(size + phy::kReadPadding);
  compression::compress_bfp(samples, kWidth, std::span(bytes).first(size));
  const phy::CompressedGrid grid(bytes.data(), kWidth, sent.pdu, channel.antennas);
  nr::AlignedVector<std::uint8_t> memory(nr::Equaliser::bytes(sent.pdu, channel.antennas));
  std::vector<std::uint8_t> decoded(sent.format.decoded_bytes());
  nr::PuschReceiver receiver({});
  nr::BuiltInDecoder decoder;
  for ([[maybe_unused]] auto slot : state) {
    const nr::PuschReception reception{&receiver.estimate(sent.pdu, grid, memory.data()), &sent.format,
                                       &grid};
    bool passed = true;
    for (int code_block = 0; code_block < sent.format.code_blocks; ++code_block)
      passed &= receiver.decode({&reception, 1}, code_block, decoder, {}, decoded).passed;
    if (!passed || !std::equal(sent.block.begin(), sent.block.end(), decoded.begin()))
      state.SkipWithError("a block did not decode");
  }
  state.counters["bytes"] = sent.pdu.tb_size;
}

/// The pool's half: bytes to scrambled bits.
void BM_LayersScramble(benchmark::State& state) {
  const WholeCarrier sent(state);
  nr::Scrambler scrambler(nr::kMaxLayers);
  for ([[maybe_unused]] auto slot : state)
    benchmark::DoNotOptimize(scrambler.encode(sent.pdu, sent.format, sent.block));
}

/// Both halves: on to the samples of four ports.
void BM_LayersDownlink(benchmark::State& state) {
  const WholeCarrier sent(state);
  const nr::PdschPdu pdu = nr::as_pdsch(sent.pdu);
  nr::Scrambler scrambler(nr::kMaxLayers);
  nr::Mapper mapper(nr::kMaxLayers);
  std::vector<nr::Level> levels(nr::kMaxLayers * nr::kMaxElements + nr::kPadding);
  std::vector<nr::Iq> samples(nr::kMaxPorts * nr::kMaxElements + nr::kPadding);
  for ([[maybe_unused]] auto slot : state) {
    nr::points_to_levels(pdu, mapper.map(pdu, sent.format, scrambler.encode(pdu, sent.format, sent.block)),
                         levels.data());
    nr::precode(pdu, {.ports = nr::kMaxPorts}, levels.data(), samples.data());
  }
}

BENCHMARK(BM_LayersUplink)->Arg(1)->Arg(2)->Arg(4)->Unit(benchmark::kMicrosecond);
BENCHMARK(BM_LayersScramble)->Arg(1)->Arg(2)->Arg(4)->Unit(benchmark::kMicrosecond);
BENCHMARK(BM_LayersDownlink)->Arg(1)->Arg(2)->Arg(4)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace ranpool
