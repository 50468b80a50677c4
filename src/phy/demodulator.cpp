#include "phy/demodulator.h"

#include <algorithm>

#include "base/prefetch.h"
#include "compression/bfp.h"
#include "nr/coding/arithmetic.h"

namespace ranpool::phy {
namespace {

/// `first` counts PRBs from the start of symbol 0, through all symbols.
const std::uint8_t* bytes_at(const CompressedGrid& grid, int antenna, int first) {
  return grid.bytes +
         (antenna * nr::kGridSymbols * grid.placement.prbs + first) * compression::bfp_prb_bytes(grid.width);
}

/// Each antenna's go `stride` after the last one's.
void expand(const CompressedGrid& grid, int first, int prbs, int gain_shift, nr::Iq* out,
            std::size_t stride) {
  for (int antenna = 0; antenna < grid.antennas; ++antenna)
    compression::expand_bfp(bytes_at(grid, antenna, first), grid.width, prbs, gain_shift,
                            out + antenna * stride);
}

constexpr std::size_t antenna_stride(int prbs) {
  return nr::round_up(prbs * nr::kSubcarriersPerPrb, nr::kPadding) + nr::kPadding;
}

nr::GridStrip expand_strip(const CompressedGrid& grid, nr::Iq* out) {
  const int prbs = grid.placement.prbs;
  const int first = nr::GridStrip::first_prb(prbs);
  const int count = std::min(prbs, nr::GridStrip::kPrbs);
  const std::size_t row = count * nr::kSubcarriersPerPrb;
  const std::size_t stride = antenna_stride(nr::kGridSymbols * count);
  if (count == prbs) {
    expand(grid, 0, nr::kGridSymbols * prbs, 0, out, stride);
  } else {
    for (const int symbol : nr::kDataSymbols)
      expand(grid, symbol * prbs + first, count, 0, out + symbol * row, stride);
  }
  return {out, first * nr::kSubcarriersPerPrb, static_cast<int>(row), row, stride};
}

/// The samples were written by another core, or long ago, so waiting for them costs more than the arithmetic.
void prefetch(const CompressedGrid& grid, int first, int prbs) {
  constexpr std::size_t kMostBytes = 4096;
  const std::size_t prb_bytes = compression::bfp_prb_bytes(grid.width);
  const int end = std::min(first + prbs, grid.placement.prbs * nr::kGridSymbols);
  for (int antenna = 0; antenna < grid.antennas; ++antenna)
    ranpool::prefetch(bytes_at(grid, antenna, first), std::min((end - first) * prb_bytes, kMostBytes));
}

}  // namespace

Demodulator::Demodulator(int antennas)
    : samples_(antennas * antenna_stride(nr::kDataSymbols.size() * nr::kMaxGridPrbs)) {}

const nr::Equaliser& Demodulator::estimate(const CompressedGrid& grid, void* memory) {
  const int prbs = grid.placement.prbs;
  for (const int symbol : nr::kPilotSymbols) prefetch(grid, symbol * prbs, prbs);
  prefetch(grid, 0, nr::kGridSymbols * prbs);
  nr::Iq* early = samples_.data();
  nr::Iq* late = early + grid.placement.subcarriers();
  const std::size_t stride = antenna_stride(2 * prbs);
  expand(grid, nr::kPilotSymbols[0] * prbs, prbs, 0, early, stride);
  expand(grid, nr::kPilotSymbols[1] * prbs, prbs, 0, late, stride);
  std::array<nr::PilotSymbols, nr::kMaxAntennas> pilots;
  for (int antenna = 0; antenna < grid.antennas; ++antenna)
    pilots[antenna] = {early + antenna * stride, late + antenna * stride};
  const nr::GridStrip strip = grid.antennas == nr::kMaxAntennas
                                  ? expand_strip(grid, early + grid.antennas * stride)
                                  : nr::GridStrip{};
  return estimator_.estimate(grid.placement, grid.qm, std::span(pilots).first(grid.antennas),
                             compression::bfp_noise_share(grid.width), memory, strip);
}

void Demodulator::demap(const CompressedGrid& grid, const nr::Equaliser& equaliser, int first, int count,
                        std::int8_t* planes, std::size_t stride) {
  const int prbs = grid.placement.prbs;
  // These count the PRBs of data symbols only.
  const int begin = first / nr::kSubcarriersPerPrb;
  const int end = nr::divide_up(first + count, nr::kSubcarriersPerPrb);
  const std::size_t apart = antenna_stride(end - begin);
  int run_start = 0;
  int next = 0;
  for (const nr::SymbolRun& run : nr::kSymbolRuns) {
    if (run.pilots) continue;
    const int from = std::max(begin, run_start);
    const int to = std::min(end, run_start + run.count * prbs);
    if (from < to) {
      expand(grid, run.first * prbs + from - run_start, to - from, equaliser.gain_shift,
             &samples_[(from - begin) * nr::kSubcarriersPerPrb], apart);
      next = run.first * prbs + to - run_start;
    }
    run_start += run.count * prbs;
  }
  prefetch(grid, next, end - begin);  // the next code block's, while this one is decoded
  demapper_.demap(grid.placement, grid.qm, equaliser,
                  {first, count, &samples_[first % nr::kSubcarriersPerPrb], apart}, planes, stride);
}

}  // namespace ranpool::phy
