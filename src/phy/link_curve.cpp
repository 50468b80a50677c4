#include "phy/link_curve.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "compression/bfp.h"

namespace ranpool::phy {
namespace {

/// On all layers.
int data_symbols(const nr::PuschPdu& pdu) {
  return std::max(1, pdu.elements() * pdu.nr_of_layers - pdu.uci.coded_bits() / pdu.qam_mod_order);
}

double shannon_db(std::size_t bytes, int symbols) {
  const double bits = 8.0 * bytes / symbols;
  return 10 * (bits * std::log10(2.0) + std::log10(1 - std::exp2(-bits)));
}

double normal_tail(double sigmas) { return std::erfc(sigmas / std::numbers::sqrt2) / 2; }

}  // namespace

Waterfall waterfall(const Pusch& pusch) {
  const int symbols = data_symbols(pusch.pdu);
  const int prbs = std::clamp((symbols + nr::kDataElementsPerPrb / 2) / nr::kDataElementsPerPrb, 1, kMaxPrbs);
  const std::size_t known_bytes = short_block_bytes(prbs, pusch.mcs);
  const int known_symbols = prbs * nr::kDataElementsPerPrb;
  Waterfall curve = waterfall(pusch.mcs, prbs);
  if (pusch.bytes() != known_bytes || symbols != known_symbols)
    curve.half_db +=
        static_cast<float>(shannon_db(pusch.bytes(), symbols) - shannon_db(known_bytes, known_symbols));
  return curve;
}

void Combination::add(const Pusch& pusch, double snr_db) {
  const Waterfall curve = waterfall(pusch);
  shares_ += std::pow(10.0, (snr_db - curve.half_db) / 10);
  sigma_db_ = std::max(sigma_db_, curve.sigma_db);
  coded_bits_ += data_symbols(pusch.pdu) * pusch.pdu.qam_mod_order / (8.0 * pusch.bytes());
}

double Combination::error_rate() const {
  return coded_bits_ <= 1 ? 1 : normal_tail(10 * std::log10(shares_) / sigma_db_);
}

double block_error_rate(int mcs, int prbs, double snr_db, double fading_db) {
  const Waterfall curve = waterfall(mcs, prbs);
  const double sigma = std::sqrt(curve.sigma_db * curve.sigma_db + fading_db * fading_db);
  return normal_tail((snr_db - curve.half_db) / sigma);
}

double snr_at_adaptive_width(int adaptive, int width, double snr_db) {
  if (width == adaptive) return snr_db;
  const double noise = std::pow(10.0, -snr_db / 10);
  const double added =
      (1 + noise) * (compression::bfp_noise_share(width) - compression::bfp_noise_share(adaptive));
  return -10 * std::log10(std::max(noise + added, noise / 2));
}

}  // namespace ranpool::phy
