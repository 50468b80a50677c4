#include "compression/modulation.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compression/modulation.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "compression/bit_packing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::compression::HWY_NAMESPACE {

/// Packs `count` points to `out`, and may spill as far as `end`.
template <int Bits>
HWY_INLINE void pack_points(const nr::Point* points, std::size_t count, std::uint8_t* out,
                            const std::uint8_t* end) {
  if constexpr (Bits == 8) {
    std::copy_n(points, count, out);
  } else {
    const ByteTag d;
    constexpr std::size_t kPacked = kBlocks * 2 * Bits;
    for (std::size_t at = 0; at < count; at += hn::Lanes(d), out += kPacked) {
      const auto packed = pack_bytes<Bits>(hn::LoadU(d, points + at));
      if (HWY_LIKELY(static_cast<std::size_t>(end - out) >= kPacked + kBlockBytes)) {
        store_blocks(packed, d, out, 2 * Bits);
      } else {
        std::uint8_t last[kPacked + kBlockBytes];
        store_blocks(packed, d, last, 2 * Bits);
        std::copy_n(last, std::min<std::size_t>(kPacked, end - out), out);
      }
    }
  }
}

template <int Qm>
void pack_grid_of(std::span<const nr::Point> grid, MutableBytes bytes) {
  const std::size_t subcarriers = grid.size() / nr::kGridSymbols;
  std::uint8_t* out = bytes.data();
  const std::uint8_t* end = out + bytes.size();
  for (const nr::SymbolRun& run : nr::kSymbolRuns) {
    const std::size_t count = run.count * subcarriers;
    if (run.pilots) {
      pack_points<2>(&grid[run.first * subcarriers], count, out, end);
    } else {
      pack_points<Qm>(&grid[run.first * subcarriers], count, out, end);
    }
    out += count * (run.pilots ? 2 : Qm) / 8;
  }
}

void pack_grid(std::span<const nr::Point> grid, int qm, MutableBytes out) {
  static constexpr std::array kByQm = {pack_grid_of<2>, pack_grid_of<4>, pack_grid_of<6>, pack_grid_of<8>};
  kByQm[qm / 2 - 1](grid, out);
}

}  // namespace ranpool::compression::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::compression {

HWY_EXPORT(pack_grid);

void compress_modulation(std::span<const nr::Point> grid, int qm, MutableBytes out) {
  HWY_DYNAMIC_DISPATCH(pack_grid)(grid, qm, out);
}

void expand_modulation(Bytes bytes, int qm, std::span<nr::Point> grid) {
  const std::size_t subcarriers = grid.size() / nr::kGridSymbols;
  const std::uint8_t* next = bytes.data();
  unsigned held = 0;
  int held_bits = 0;
  for (const nr::SymbolRun& run : nr::kSymbolRuns) {
    const int bits = run.pilots ? 2 : qm;
    for (nr::Point& point : grid.subspan(run.first * subcarriers, run.count * subcarriers)) {
      if (held_bits < bits) {
        held = held << 8 | *next++;
        held_bits += 8;
      }
      held_bits -= bits;
      point = held >> held_bits & ((1U << bits) - 1);
    }
  }
}

}  // namespace ranpool::compression
#endif
