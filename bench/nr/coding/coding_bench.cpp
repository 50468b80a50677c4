#include <benchmark/benchmark.h>

#include <random>

#include "nr/coding/crc.h"
#include "nr/simd/vector_target.h"
#include "phy/traffic_mix.h"
#include "support/awgn_link.h"

namespace ranpool::bench {
namespace {

struct TrafficBlock {
  int prbs;
  nr::TransportFormat format;
  std::vector<std::uint8_t> sent;
  AwgnTransmission transmission;
};

/// First transmissions of the default scenario's blocks, whose SNR varies by 1 dB.
std::vector<TrafficBlock> make_traffic(Sizes sizes, int total_prbs, Random& random) {
  // The mix is set for a receiver that has to estimate the channel, and this link is ideal.
  const double estimation_loss_db = sizes == Sizes::kSmall ? 0.2 : 0.1;
  std::vector<TrafficBlock> blocks;
  std::normal_distribution<double> fading;
  for (const MixBlock& block : traffic_mix(sizes, total_prbs)) {
    const nr::TransportFormat format = nr::make_format(nr::kMcsTable[block.mcs], block.prbs);
    std::vector<std::uint8_t> sent = random_bytes(format.bytes, random);
    AwgnTransmission transmission(format, 0, sent, block.mean_snr_db - estimation_loss_db + fading(random),
                                  random);
    blocks.push_back({block.prbs, format, std::move(sent), std::move(transmission)});
  }
  return blocks;
}

const std::vector<TrafficBlock>& traffic(bool small) {
  static Random random(std::random_device{}());
  static const auto kSmall = make_traffic(Sizes::kSmall, 10'000, random);
  static const auto kLarge = make_traffic(Sizes::kLarge, 40'000, random);
  return small ? kSmall : kLarge;
}

/// Arguments: small blocks or large, and the index of the vector target.
const std::vector<TrafficBlock>& set_up(benchmark::State& state) {
  const std::string target = nr::vector_targets()[state.range(1)];
  nr::use_vector_target("auto");
  const auto& blocks = traffic(state.range(0) != 0);
  nr::use_vector_target(target);
  state.SetLabel(target);
  double prbs = 0;
  for (const TrafficBlock& block : blocks) prbs += block.prbs;
  const auto each = benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert;
  state.counters["per_prb"] = {prbs, each};
  state.counters["per_block"] = {static_cast<double>(blocks.size()), each};
  return blocks;
}

void decode_traffic(benchmark::State& state, nr::DecodeOptions options) {
  const auto& blocks = set_up(state);
  nr::Decoder decoder;
  std::vector<std::uint8_t> decoded(nr::kMaxTransportBlockBits / 8);
  double failed = 0;
  double wrong = 0;
  double iterations = 0;
  double code_blocks = 0;
  for ([[maybe_unused]] auto pass : state) {
    for (const TrafficBlock& block : blocks) {
      bool passed = true;
      for (int index = 0; index < block.format.code_blocks; ++index, ++code_blocks) {
        const nr::SoftBits soft_bits = block.transmission.soft_bits(index);
        const nr::DecodeResult result =
            decoder.decode(block.format, index, {&soft_bits, 1}, options, decoded);
        passed &= result.passed;
        iterations += result.iterations;
      }
      if (!passed || !nr::transport_block_passes(block.format, decoded)) {
        ++failed;
      } else if (!std::equal(block.sent.begin(), block.sent.end(), decoded.begin())) {
        ++wrong;
      }
    }
  }
  state.counters["bler"] = {failed / static_cast<double>(blocks.size()), benchmark::Counter::kAvgIterations};
  state.counters["wrong"] = {wrong, benchmark::Counter::kAvgIterations};
  state.counters["iterations"] = iterations / code_blocks;
}

void encode_traffic(benchmark::State& state) {
  const auto& blocks = set_up(state);
  const std::size_t stride = nr::plane_words(273 * nr::kDataElementsPerPrb);
  std::vector<std::uint64_t> words(8 * stride);
  for ([[maybe_unused]] auto pass : state) {
    for (const TrafficBlock& block : blocks) nr::encode(block.format, 0, block.sent, {words.data(), stride});
    benchmark::DoNotOptimize(words.data());
  }
}

void crc_of_bytes(benchmark::State& state) {
  nr::use_vector_target("auto");
  Random random;
  const std::vector<std::uint8_t> data = random_bytes(state.range(0), random);
  for ([[maybe_unused]] auto pass : state) benchmark::DoNotOptimize(nr::crc(nr::Crc::k24A, data));
}

void both_sizes_on_every_target(benchmark::internal::Benchmark* run) {
  const auto last_target = static_cast<int>(nr::vector_targets().size()) - 1;
  run->ArgNames({"small", "target"})->ArgsProduct({{1, 0}, benchmark::CreateDenseRange(0, last_target, 1)});
  run->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(decode_traffic, giving_up, {})->Apply(both_sizes_on_every_target);
BENCHMARK_CAPTURE(decode_traffic, persisting, {.give_up = false})->Apply(both_sizes_on_every_target);
BENCHMARK(encode_traffic)->Apply(both_sizes_on_every_target);
BENCHMARK(crc_of_bytes)->Arg(50)->Arg(1056)->Arg(37000);

}  // namespace
}  // namespace ranpool::bench
