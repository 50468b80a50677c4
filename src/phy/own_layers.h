#pragma once

#include <span>

#include "base/bytes.h"
#include "nr/modulation/pdu.h"

namespace ranpool::phy {

/// One PUSCH as a radio of somebody else's has equalised it, as in O-RAN's DMRS-BF-EQ.
struct OwnLayers {
  /// The root mean square of the constellation, with no bias of the equaliser's.
  static constexpr float kAmplitude = 2048;

  /// By layer, symbol (all 14) and allocated subcarrier. Those of the DM-RS are not read. With transform
  /// precoding they are from after the inverse transform.
  std::span<const nr::Iq> symbols;
  /// By layer and then by frequency, for equal parts of the allocation: from one for all of it to one for
  /// each subcarrier.
  std::span<const float> sinr_db;
  float timing_offset_ns = 0;  ///< positive if the UE is late
  bool is_silent = false;      ///< the radio heard no UE

  static bool divide_evenly(std::size_t reports, std::size_t layers, std::size_t subcarriers) {
    return reports > 0 && reports % layers == 0 && layers * subcarriers % reports == 0;
  }
  bool fits(const nr::PuschPdu& pdu) const;
};

/// In place of `compress_uplink`, for layers that fit. Any values are safe.
void write_own_layers(const nr::PuschPdu& pdu, const OwnLayers& layers, int width, MutableBytes out);

}  // namespace ranpool::phy
