#pragma once

#include <optional>

#include "fronthaul/ecpri.h"
#include "fronthaul/section.h"

/// O-RAN C-plane, section type 1. A message has one udCompHdr and uplink widths differ by block, so each
/// block gets a message of its own.
namespace ranpool::fronthaul {

/// The room that write_control needs.
inline std::size_t control_bytes(const Section& section) {
  return kEcpriOverheadBytes + 12 + (section.has_tail() ? 2 : 1) * (section.antennas > 1 ? 12 : 8);
}

void write_control(EcpriWriter& writer, Slot slot, const Section& section);
/// Nothing if the message is malformed, is for another slot, or describes anything but one block as the radio
/// receives them.
std::optional<Section> read_control(Bytes payload, Slot slot, int carrier_prbs = phy::kMaxPrbs);

}  // namespace ranpool::fronthaul
