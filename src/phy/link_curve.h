#pragma once

#include "phy/pusch.h"

/// How often the receiver fails, by a table. The MAC chooses its MCS from it, and the decoders that do no
/// real decoding pass or fail by it.
namespace ranpool::phy {

/// First transmissions fail with the probability that a normal variable with this mean and standard
/// deviation lies above the SNR.
struct Waterfall {
  float half_db = 0;
  float sigma_db = 0;
};

/// A table look-up. `prbs` is 1 to kMaxPrbs and `mcs` 0 to kMaxMcs.
Waterfall waterfall(int mcs, int prbs);
/// Of any transmission, for the SNR of one layer with the antennas combined. It is that of the table's
/// nearest block, moved by what Shannon's limit asks for the difference in code rate.
Waterfall waterfall(const Pusch& pusch);

/// The share of first transmissions that fail, where the SNR varies from slot to slot about `snr_db` with
/// the standard deviation `fading_db`.
double block_error_rate(int mcs, int prbs, double snr_db, double fading_db = 0);

/// With narrower samples the highest MCSs pass only by incremental redundancy, which a Combination leaves
/// out.
inline constexpr int kMinCombiningWidth = 5;

/// Transmissions of one block. Each adds its SNR as a share of what it would need by itself.
class Combination {
 public:
  void add(const Pusch& pusch, double snr_db);
  double error_rate() const;

 private:
  double shares_ = 0;
  float sigma_db_ = 0;
  /// For each of the block's bits.
  double coded_bits_ = 0;
};

/// The table holds for the `adaptive` width. This is the SNR that does as well there as `snr_db` does at
/// `width`.
double snr_at_adaptive_width(int adaptive, int width, double snr_db);

}  // namespace ranpool::phy
