#include "phy/link_curve.h"

#include <cmath>
#include <numbers>

#include "phy/measured.h"

namespace ranpool::phy {

Waterfall waterfall(int mcs, int prbs) {
  std::size_t above = 1;
  while (kMeasuredPrbs[above] < prbs) ++above;
  const auto low = static_cast<float>(kMeasuredPrbs[above - 1]);
  const auto high = static_cast<float>(kMeasuredPrbs[above]);
  // What a short block loses shrinks about as the inverse of its length.
  const float part = (1 / low - 1 / static_cast<float>(prbs)) / (1 / low - 1 / high);
  const Waterfall& a = kMeasuredWaterfalls[mcs][above - 1];
  const Waterfall& b = kMeasuredWaterfalls[mcs][above];
  return {std::lerp(a.half_db, b.half_db, part), std::lerp(a.sigma_db, b.sigma_db, part)};
}

double block_error_rate(int mcs, int prbs, double snr_db, double fading_db) {
  const Waterfall curve = waterfall(mcs, prbs);
  const double sigma = std::sqrt(curve.sigma_db * curve.sigma_db + fading_db * fading_db);
  return 0.5 * std::erfc((snr_db - curve.half_db) / (sigma * std::numbers::sqrt2));
}

}  // namespace ranpool::phy
