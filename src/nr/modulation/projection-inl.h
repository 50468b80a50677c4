// From the pilots' readings to the modes of one delay spread, and from there to every subcarrier. Compiled
// once for each vector target.
#if defined(RANPOOL_NR_MODULATION_PROJECTION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_PROJECTION_INL_H
#undef RANPOOL_NR_MODULATION_PROJECTION_INL_H
#else
#define RANPOOL_NR_MODULATION_PROJECTION_INL_H
#endif

#include "nr/modulation/channel_modes.h"
#include "nr/modulation/complex-inl.h"
#include "nr/modulation/tracker.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

inline constexpr int kModes = ChannelModes::kMost;
/// One comb's coefficients in one window: the early symbol's real and imaginary parts, then the late
/// one's.
inline constexpr int kWindowFloats = 4 * kModes;

/// A weaker mode is left out.
inline constexpr float kLeastModeSnr = 0.03F;

/// Windows of one length, which lie side by side.
struct Windows {
  const ChannelModes* modes;
  int first_prb;
  int prbs;
  int count;
  /// The first modes, which alone stand out of the noise.
  int used;
  float* coefficients;
  /// For each mode, over all windows and combs: both symbols' energy, and the late one times the conjugate
  /// of the early one.
  alignas(64) float energy[kModes];
  alignas(64) float cross[2 * kModes];
};

/// The whitened readings in one delay spread's modes. The allocation is cut into nearly equal windows.
class Projection {
 public:
  /// `whitening` has a value for each of `groups`, and each of those has so many `combs`.
  void project(std::span<const PilotReadings> groups, int combs, const float* whitening, int spread,
               float snr, float* memory) {
    const int prbs = groups[0].count / kPilotsPerPrb;
    const int count = divide_up(prbs, kDelaySpreads[spread].window_prbs);
    const int length = prbs / count;
    const int longer = prbs % count;
    lengths_ = longer == 0 ? 1 : 2;
    for (int at = 0; at < lengths_; ++at) {
      Windows& windows = windows_[at];
      windows.modes = &channel_modes(combs, spread, length + at);
      windows.first_prb = at * (count - longer) * length;
      windows.prbs = length + at;
      windows.count = at == 0 ? count - longer : longer;
      windows.coefficients = memory;
      memory += windows.count * groups.size() * combs * kWindowFloats;
      windows.used = 1;
      while (windows.used < kModes && 2 * snr * windows.modes->energy[windows.used] > kLeastModeSnr)
        ++windows.used;
      for (int mode = 0; mode < windows.used; mode += kFloatLanes)
        combs == 1 ? project<1>(groups, whitening, mode, windows)
                   : project<2>(groups, whitening, mode, windows);
    }
  }

  std::span<const Windows> lengths() const { return {windows_.data(), static_cast<std::size_t>(lengths_)}; }

 private:
  template <int Combs>
  static void project(std::span<const PilotReadings> groups, const float* whitening, int mode,
                      Windows& windows) {
    const int pilots = windows.prbs * kPilotsPerPrb;
    const float* values = &windows.modes->at_pilots[mode];
    float* out = windows.coefficients + mode;
    FloatVector energy = all(0.0F);
    ComplexVector cross = all(Complex());
    for (int window = 0; window < windows.count; ++window) {
      for (std::size_t group = 0; group < groups.size(); ++group) {
        const float* readings = groups[group].symbol(0) + windows.first_prb * kPilotsPerPrb + window * pilots;
        const auto reading = [readings](int symbol, int at) HWY_ATTR {
          const float* re = readings + 2 * symbol * PilotReadings::kStride + at;
          return ComplexVector{all(re[0]), all(re[PilotReadings::kStride])};
        };
        // Even and odd pilots apart: they are the two combs, and with one comb more additions are in flight.
        ComplexVector sums[2][2] = {{all(Complex()), all(Complex())}, {all(Complex()), all(Complex())}};
        for (int at = 0; at < pilots; at += 2) {
          for (int odd = 0; odd < 2; ++odd) {
            const FloatVector value = hn::Load(Floats(), values + (Combs == 1 ? at + odd : at >> 1) * kModes);
            sums[0][odd] = add_product(sums[0][odd], reading(0, at + odd), value);
            sums[1][odd] = add_product(sums[1][odd], reading(1, at + odd), value);
          }
        }
        for (int comb = 0; comb < Combs; ++comb, out += kWindowFloats) {
          const auto sum_in = [&](int symbol) HWY_ATTR {
            return (Combs == 1 ? sums[symbol][0] + sums[symbol][1] : sums[symbol][comb]) *
                   all(whitening[group]);
          };
          const ComplexVector early = sum_in(0);
          const ComplexVector late = sum_in(1);
          store(early, out, kModes);
          store(late, out + 2 * kModes, kModes);
          energy = add_power(add_power(energy, early), late);
          cross = add_correlation(cross, late, early);
        }
      }
    }
    hn::Store(energy, Floats(), windows.energy + mode);
    store(cross, windows.cross + mode, kModes);
  }

  std::array<Windows, 2> windows_;
  int lengths_;
};

/// One channel's mean or drift in one window: its filtered coefficients in each comb of its CDM group, and
/// where its plane starts.
struct FilteredRow {
  alignas(64) float combs[2][2 * kModes];
  float* out;
};

/// What the rows of one CDM group share.
struct GroupPlanes {
  /// Its first pilot's subcarrier.
  int group;
  /// From real to imaginary parts, and from the group's first layer to its second.
  std::size_t stride;
  std::size_t layer_stride;
  /// A plane to multiply by, or none.
  const float* turns;
};

/// Adds up the modes on every subcarrier of the window that starts at `first`. Two combs show the sum and the
/// difference of two layers. Writes whole vectors.
template <int Combs, int Rows>
HWY_NOINLINE void add_up_modes(const Windows& windows, int first, const FilteredRow* rows,
                               GroupPlanes planes) {
  const int used = windows.used;
  const int mode_stride = windows.modes->stride;
  const float* values = windows.modes->at_subcarriers.data() + windows.modes->lead - planes.group;
  const int end = first + windows.prbs * kSubcarriersPerPrb;
  for (int at = first; at < end; at += kFloatLanes, values += kFloatLanes) {
    ComplexVector sums[Combs * Rows];
    HWY_UNROLL(8)
    for (ComplexVector& sum : sums) sum = all(Complex());
    for (int mode = 0; mode < used; ++mode) {
      HWY_UNROLL(2)
      for (int comb = 0; comb < Combs; ++comb) {
        const FloatVector value = hn::LoadU(Floats(), values + mode * mode_stride - 2 * comb);
        HWY_UNROLL(4)
        for (int row = 0; row < Rows; ++row) {
          const float* re = &rows[row].combs[comb][mode];
          sums[comb * Rows + row] =
              add_product(sums[comb * Rows + row], {all(re[0]), all(re[kModes])}, value);
        }
      }
    }
    if (planes.turns != nullptr) {
      const ComplexVector turn = load(planes.turns + at, planes.stride);
      HWY_UNROLL(8)
      for (ComplexVector& sum : sums) sum = sum * turn;
    }
    HWY_UNROLL(4)
    for (int row = 0; row < Rows; ++row) {
      float* out = rows[row].out + at;
      if constexpr (Combs == 1) {
        store(sums[row], out, planes.stride);
      } else {
        store(sums[row] + sums[Rows + row], out, planes.stride);
        store(sums[row] - sums[Rows + row], out + planes.layer_stride, planes.stride);
      }
    }
  }
}

/// For 1, 2, 4 or 8 rows, as many at a time as the registers hold.
template <int Combs, int Rows = (Combs == 1 || kFloatLanes == 16 ? 4 : 2)>
HWY_INLINE void add_up_rows(const Windows& windows, int first, std::span<const FilteredRow> rows,
                            const GroupPlanes& planes) {
  if constexpr (Rows > 1) {
    if (rows.size() < Rows) return add_up_rows<Combs, Rows / 2>(windows, first, rows, planes);
  }
  for (std::size_t row = 0; row < rows.size(); row += Rows)
    add_up_modes<Combs, Rows>(windows, first, &rows[row], planes);
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
