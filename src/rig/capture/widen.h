#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace ranpool::rig {

/// The payload of a U-plane message of this slot, with every I and Q value sign-extended to 16 bits, which
/// changes no value. One that is malformed comes back as it is.
std::vector<std::uint8_t> widened(Bytes payload, Slot slot);

}  // namespace ranpool::rig
