#pragma once

#include "nr/modulation/mapper.h"
#include "nr/modulation/scrambler.h"
#include "phy/phy.h"

namespace ranpool::phy {

/// A device's transmitter. An instance is one thread's scratch memory.
class Transmitter {
 public:
  /// The 14 symbols' points, followed by nr::kPadding. They last until the next call.
  std::span<const nr::Point> map(const nr::PuschPdu& pdu, const nr::TransportFormat& format, Bytes block);
  std::span<const nr::Point> map(const Pusch& pusch, Bytes block);

 private:
  nr::Scrambler scrambler_;
  nr::Mapper mapper_;
};

}  // namespace ranpool::phy
