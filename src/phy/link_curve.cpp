#include "phy/link_curve.h"

#include <algorithm>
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

double snr_at_adaptive_width(int adaptive, int width, double snr_db) {
  if (width == adaptive) return snr_db;
  const double noise = std::pow(10.0, -snr_db / 10);
  const double added =
      (1 + noise) * (compression::bfp_noise_share(width) - compression::bfp_noise_share(adaptive));
  return -10 * std::log10(std::max(noise + added, noise / 2));
}

}  // namespace ranpool::phy
