#include "phy/link_curve.h"

#include <cmath>
#include <numbers>

#include "phy/tables.h"

namespace ranpool::phy {

Waterfall waterfall(int mcs, int prbs) { return measurement(prbs, mcs).waterfall; }

double block_error_rate(int mcs, int prbs, double snr_db, double fading_db) {
  const Waterfall curve = waterfall(mcs, prbs);
  const double sigma = std::sqrt(curve.sigma_db * curve.sigma_db + fading_db * fading_db);
  return 0.5 * std::erfc((snr_db - curve.half_db) / (sigma * std::numbers::sqrt2));
}

}  // namespace ranpool::phy
