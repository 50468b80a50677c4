#pragma once

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "nr/modulation/precoder.h"
#include "nr/modulation/validator.h"

/// The lines of `ranpool codec vectors`, which docs/codec.md describes.
namespace ranpool::phy {

inline constexpr nr::PuschCapability kVectorCapability{.transmissions = 16};

struct PuschTransmission {
  nr::PuschPdu pdu;
  int antennas = 1;
  /// Each antenna's 14 symbols in turn.
  std::vector<nr::Iq> samples;
};

/// The transmissions of one block, oldest first.
using PuschVector = std::vector<PuschTransmission>;

struct PdschVector {
  nr::PdschPdu pdu;
  std::vector<std::uint8_t> payload;
  std::optional<nr::Precoding> precoding;
};

using TestVector = std::variant<PuschVector, PdschVector>;

/// Its PDUs have passed the validator. Throws InputError, which names the key.
TestVector read_vector(std::string_view line);

}  // namespace ranpool::phy
