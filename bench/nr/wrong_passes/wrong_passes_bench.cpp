// Counts how often a block with no check but its CRCs passes with wrong bytes, and how many good blocks the
// parity checks cost. Each transmission is decoded with them and without. The times mean nothing.
#include <benchmark/benchmark.h>

#include "support/awgn_link.h"

namespace ranpool::nr {
namespace {

enum class Fate : std::uint8_t { kFailed, kRight, kWrong };

Fate decode(Decoder& decoder, const TransportFormat& format, const AwgnTransmission& heard, Bytes sent,
            bool needs_parity) {
  std::vector<std::uint8_t> block(format.decoded_bytes());
  for (int index = 0; index < format.code_blocks; ++index) {
    const SoftBits soft = heard.soft_bits(index);
    if (!decoder.decode(format, index, {&soft, 1}, {.needs_parity = needs_parity}, block).passed)
      return Fate::kFailed;
  }
  if (!transport_block_passes(format, block)) return Fate::kFailed;
  return std::equal(sent.begin(), sent.end(), block.begin()) ? Fate::kRight : Fate::kWrong;
}

/// The SNR follows the CRC, as a MAC's outer loop does, so that the given percentage fails.
void wrong_passes(benchmark::State& state) {
  constexpr double kStepDb = 0.02;
  const TransportFormat format = make_format(kMcsTable[state.range(1)], static_cast<int>(state.range(0)));
  const double failing = static_cast<double>(state.range(2)) / 100;
  Random random(mix(format.bytes, state.range(2)));
  Decoder decoder;
  // Shannon's bound, from which the first failures raise it.
  double snr_db = 10 * std::log10(std::exp2(8.0 * format.bytes / format.symbols) - 1);
  int failed = 0;
  int wrong_by_crc = 0;
  int wrong_with_parity = 0;
  int good_lost = 0;
  for ([[maybe_unused]] auto step : state) {
    const std::vector<std::uint8_t> sent = random_bytes(format.bytes, random);
    const AwgnTransmission heard(format, 0, sent, snr_db, random);
    const Fate by_crc = decode(decoder, format, heard, sent, false);
    const Fate with_parity = by_crc == Fate::kFailed ? by_crc : decode(decoder, format, heard, sent, true);
    failed += by_crc != Fate::kRight ? 1 : 0;
    wrong_by_crc += by_crc == Fate::kWrong ? 1 : 0;
    wrong_with_parity += with_parity == Fate::kWrong ? 1 : 0;
    good_lost += by_crc == Fate::kRight && with_parity != Fate::kRight ? 1 : 0;
    snr_db += kStepDb * (by_crc == Fate::kRight ? -failing : 1 - failing);
  }
  state.counters = {{"bytes", format.bytes},
                    {"failed", failed},
                    {"wrong_by_crc", wrong_by_crc},
                    {"wrong_with_parity", wrong_with_parity},
                    {"good_lost", good_lost}};
}

struct Size {
  int prbs;
  int mcs;
  int blocks;
};

[[maybe_unused]] const bool kRegistered = [] {
  // CRC16 but for the last three: one code block under CRC24, then two and four.
  for (const Size size :
       {Size{1, 0, 6'000'000}, Size{1, 5, 6'000'000}, Size{1, 27, 500'000}, Size{4, 10, 300'000},
        Size{8, 20, 100'000}, Size{11, 20, 100'000}, Size{80, 10, 10'000}}) {
    benchmark::RegisterBenchmark("wrong_passes", wrong_passes)
        ->ArgsProduct({{size.prbs}, {size.mcs}, {10, 90}})
        ->ArgNames({"prbs", "mcs", "failing"})
        ->Iterations(size.blocks);
  }
  return true;
}();

}  // namespace
}  // namespace ranpool::nr
