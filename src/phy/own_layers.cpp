#include "phy/own_layers.h"

#include <cmath>

#include "nr/modulation/layers.h"
#include "nr/modulation/soft_scale.h"

namespace ranpool::phy {
namespace {

struct Scratch {
  static constexpr std::size_t kStride = nr::kMaxElements * nr::kMaxLayers + 2 * nr::kPadding;

  nr::AlignedVector<std::int16_t> planes = nr::AlignedVector<std::int16_t>(3 * kStride);
  /// The distance between levels, by subcarrier and layer.
  std::vector<float> steps = std::vector<float>(nr::kMaxSubcarriers * nr::kMaxLayers);
  nr::LayerWriter writer;
};

/// Fills `steps`, and returns the SINR that has the reports' mean capacity.
float find_steps(const nr::PuschPdu& pdu, std::span<const float> sinr_db, float* steps) {
  constexpr float kMostDb = 60;
  const int layers = pdu.nr_of_layers;
  const int reports = static_cast<int>(sinr_db.size()) / layers;
  const int each = pdu.subcarriers() / reports;
  const float limit = nr::limiting_snr(pdu.qam_mod_order, nr::kTrackedConfidence[pdu.qam_mod_order / 2 - 1]);
  float capacity = 0;
  for (int layer = 0; layer < layers; ++layer) {
    for (int report = 0; report < reports; ++report) {
      const float db = sinr_db[layer * reports + report];
      const float sinr = std::isnan(db) ? 0 : std::pow(10.0F, std::min(db, kMostDb) / 10);
      capacity += std::log1p(sinr);
      const float step = std::round(2 * nr::kMaxTrackedLevel * std::min(sinr / limit, 1.0F));
      for (int at = report * each; at < (report + 1) * each; ++at) steps[at * layers + layer] = step;
    }
  }
  return std::expm1(capacity / static_cast<float>(sinr_db.size()));
}

}  // namespace

bool OwnLayers::fits(const nr::PuschPdu& pdu) const {
  const std::size_t layers = pdu.nr_of_layers;
  return symbols.size() == layers * nr::grid_elements(pdu.rb_size) &&
         divide_evenly(sinr_db.size(), layers, pdu.subcarriers());
}

void write_own_layers(const nr::PuschPdu& pdu, const OwnLayers& layers, int width, MutableBytes out) {
  thread_local Scratch own;
  const float sinr = find_steps(pdu, layers.sinr_db, own.steps.data());
  const float per_step = 1 / (2 * nr::unit_level(pdu.qam_mod_order) * OwnLayers::kAmplitude);
  const auto soft = [&](std::int16_t value, float step) {
    const float scaled = std::clamp(static_cast<float>(value) * per_step * step, -32000.0F, 32000.0F);
    return static_cast<std::int16_t>(scaled + std::copysign(0.5F, scaled));
  };
  const int count = pdu.nr_of_layers;
  std::int16_t* to = own.planes.data();
  for (nr::SymbolMask left = pdu.data_symbols(); left != 0; left &= left - 1) {
    const int symbol = std::countr_zero(left);
    // Beside pilots, the data are on the odd subcarriers.
    const int apart = nr::has_bit(pdu.dmrs_symb_pos, symbol) ? 2 : 1;
    for (int at = apart - 1; at < pdu.subcarriers(); at += apart) {
      for (int layer = 0; layer < count; ++layer, ++to) {
        const nr::Iq value = layers.symbols[(layer * nr::kGridSymbols + symbol) * pdu.subcarriers() + at];
        const float step = own.steps[at * count + layer];
        to[0] = soft(value.i, step);
        to[Scratch::kStride] = soft(value.q, step);
        to[2 * Scratch::kStride] = static_cast<std::int16_t>(step);
      }
    }
  }
  const float delay = std::isfinite(layers.timing_offset_ns) ? layers.timing_offset_ns : 0;
  own.writer.write(pdu, {sinr, delay, !layers.is_silent, layers.is_silent},
                   {own.planes.data(), Scratch::kStride}, width, out);
}

}  // namespace ranpool::phy
