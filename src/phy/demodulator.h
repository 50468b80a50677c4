#pragma once

#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/demapper.h"

namespace ranpool::phy {

/// One allocation in block floating point: each antenna's 14 symbols in turn.
struct CompressedGrid {
  nr::Placement placement;
  int qm = 0;
  int width = 0;
  const std::uint8_t* bytes = nullptr;
  int antennas = 1;
};

/// From compressed samples to soft bits. Only the stretch that is asked for is expanded, so it stays in the
/// first-level cache. An instance is one thread's scratch memory.
class Demodulator {
 public:
  /// For grids of up to this many antennas.
  explicit Demodulator(int antennas);

  /// `memory` is as for nr::Estimator::estimate.
  const nr::Equaliser& estimate(const CompressedGrid& grid, void* memory);
  /// Data elements `first` to `first + count`, as nr::Demapper::demap writes them.
  void demap(const CompressedGrid& grid, const nr::Equaliser& equaliser, int first, int count,
             std::int8_t* planes, std::size_t stride);

 private:
  nr::Estimator estimator_;
  nr::Demapper demapper_;
  nr::AlignedVector<nr::Iq> samples_;
};

}  // namespace ranpool::phy
