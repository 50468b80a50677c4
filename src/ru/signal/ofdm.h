#pragma once

#include <memory>
#include <span>

#include "nr/modulation/grid.h"

namespace ranpool::ru {

/// One carrier's OFDM with the normal cyclic prefix (TS 38.211 5.3.1), at baseband. It owns a grid
/// of one slot, and both transforms keep its power.
class Ofdm {
 public:
  explicit Ofdm(int prbs);
  ~Ofdm();
  Ofdm(const Ofdm&) = delete;
  Ofdm& operator=(const Ofdm&) = delete;

  /// 61,440 for 273 PRBs, which is 122.88 million a second at 30 kHz.
  std::size_t slot_samples() const { return 15 * size_; }

  /// Symbol 0's first subcarrier of this PRB. Symbols are `stride()` apart.
  nr::Complex* grid(int prb);
  std::size_t stride() const { return subcarriers_; }
  void clear_grid();
  /// Copy one allocation's 14 symbols, back to back, to and from the grid. Reading rounds and saturates.
  void write_samples(int first_prb, std::span<const nr::Iq> samples);
  void read_samples(int first_prb, std::span<nr::Iq> samples);

  /// From the grid. `numerology` is 0 for 15 kHz, and 1 for 30.
  void modulate(std::span<nr::Complex> waveform, int numerology);
  /// To the grid.
  void demodulate(std::span<const nr::Complex> waveform, int numerology);

 private:
  struct Transforms;

  std::size_t prefix(int symbol, int numerology) const;

  std::size_t subcarriers_;
  std::size_t size_;
  std::unique_ptr<Transforms> transforms_;
};

}  // namespace ranpool::ru
