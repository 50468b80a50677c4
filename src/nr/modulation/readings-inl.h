// Vectors of a Reading's lanes. Compiled once for each vector target.
#if defined(RANPOOL_NR_MODULATION_READINGS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef RANPOOL_NR_MODULATION_READINGS_INL_H
#undef RANPOOL_NR_MODULATION_READINGS_INL_H
#else
#define RANPOOL_NR_MODULATION_READINGS_INL_H
#endif

#include "nr/modulation/complex-inl.h"
#include "nr/modulation/pilots.h"

// A vector holds one or more antennas of a Reading, and is named by its first lane, its *part*. No step mixes
// antennas before its last sum, so the lanes of absent ones may hold any finite values.
HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {

HWY_INLINE FloatVector get(const Reading& reading, int part) {
  return hn::Load(Floats(), &reading.lanes[part]);
}
HWY_INLINE void put(FloatVector value, Reading& reading, int part) {
  hn::Store(value, Floats(), &reading.lanes[part]);
}

template <int A, int B, int C, int D>
HWY_INLINE FloatVector each_antenna() {
  alignas(16) static constexpr float kValues[] = {A, B, C, D};
  return hn::LoadDup128(Floats(), kValues);
}
/// Each antenna's value in all its lanes.
HWY_INLINE FloatVector spread_out(const PerAntenna& values, int part) {
  if constexpr (kFloatLanes == 4) return all(values[part / 4]);
  const auto antennas = hn::ShiftRight<2>(lane_numbers() + hn::Set(Pairs(), part));
  return hn::TableLookupLanes(hn::LoadDup128(Floats(), values.data()),
                              hn::IndicesFromVec(Floats(), antennas));
}

HWY_INLINE FloatVector parts_swapped(FloatVector value) { return hn::Shuffle2301(value); }
HWY_INLINE FloatVector symbols_swapped(FloatVector value) { return hn::Shuffle1032(value); }
/// In all four lanes of each antenna.
HWY_INLINE FloatVector antenna_sums(FloatVector value) {
  value += symbols_swapped(value);
  return value + parts_swapped(value);
}
HWY_INLINE FloatVector antenna_peaks(FloatVector value) {
  value = hn::Max(value, symbols_swapped(value));
  return hn::Max(value, parts_swapped(value));
}
/// Each antenna's first two lanes of `a` and then of `b`, or their last two.
template <class V>
HWY_INLINE V lower_halves(V a, V b) {
  const hn::Repartition<double, Floats> d;
  return hn::BitCast(hn::DFromV<V>(), hn::InterleaveLower(d, hn::BitCast(d, a), hn::BitCast(d, b)));
}
template <class V>
HWY_INLINE V upper_halves(V a, V b) {
  const hn::Repartition<double, Floats> d;
  return hn::BitCast(hn::DFromV<V>(), hn::InterleaveUpper(d, hn::BitCast(d, a), hn::BitCast(d, b)));
}

/// Multiplies both symbols by `cosine + j sine`, if `sine` is times each_antenna<-1, 1, -1, 1>.
HWY_INLINE FloatVector turned(FloatVector value, FloatVector cosine, FloatVector sine) {
  return hn::MulAdd(parts_swapped(value), sine, value * cosine);
}

/// Calls `visit<Parts>(part)` for all lanes of the `antennas`. With AVX2 two parts go side by side, and share
/// their loop and its loads of the modes.
template <class Visit>
HWY_INLINE void for_parts(int antennas, Visit visit) {
  if constexpr (kFloatLanes == 8) {
    antennas == kMaxAntennas ? visit.template operator()<2>(0) : visit.template operator()<1>(0);
  } else {
    for (int part = 0; part < 4 * antennas; part += kFloatLanes) visit.template operator()<1>(part);
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
