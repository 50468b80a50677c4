#pragma once

#include <optional>

#include "fronthaul/ecpri.h"
#include "fronthaul/section.h"

/// O-RAN C-plane, section type 1. A message has one udCompHdr and widths differ by block, so each block
/// gets a message of its own.
namespace ranpool::fronthaul {

/// The most room that write_control needs.
inline constexpr std::size_t kMaxControlBytes = kEcpriOverheadBytes + 12 + 2 * 12;

void write_control(EcpriWriter& writer, Slot slot, const Section& section);
/// Nothing if the message is malformed or for another slot.
std::optional<Section> read_control(Bytes payload, Slot slot);

}  // namespace ranpool::fronthaul
