#pragma once

#include <optional>
#include <string_view>

#include "nr/modulation/pdu.h"
#include "nr/modulation/precoding.h"

/// The rules for a PDU. Any values are safe to check, and nothing allocates.
namespace ranpool::nr {

/// The first rule that a PDU breaks. The two read as a sentence: "rv_index" "must be 0 to 3".
struct PduFault {
  std::string_view field;
  std::string_view rule;
};

/// What a receiver is built for. Less takes less memory, and less time to set up.
struct PuschCapability {
  /// 1, 2 or 4.
  int antennas = kMaxAntennas;
  int layers = kMaxLayers;
  bool transform_precoding = true;
  /// Of one block, that are combined.
  int transmissions = 4;
};

/// Of a PUSCH that is heard on so many `antennas`.
std::optional<PduFault> find_fault(const PuschPdu& pdu, int antennas, const PuschCapability& capability = {});
std::optional<PduFault> find_fault(const PdschPdu& pdu);
/// Of both, where the amplitudes are relative to the usual one.
std::optional<PduFault> find_fault(const PdschPdu& pdu, const Precoding& precoding);

/// What stops `later` from being combined with `first`. It may have other PRBs, symbols, layers, modulation
/// and UCI.
std::optional<PduFault> find_retransmission_fault(const PuschPdu& first, const PuschPdu& later);

}  // namespace ranpool::nr
