#pragma once

#include "nr/modulation/mapper.h"
#include "nr/modulation/precoder.h"
#include "nr/modulation/scrambler.h"
#include "nr/modulation/uci.h"
#include "phy/phy.h"

namespace ranpool::phy {

/// What a device sends on each of 14 symbols of its subcarriers.
struct Signal {
  /// In `transformed`, the root mean square of the data.
  static constexpr float kUnit = 4096;

  nr::PointGrid points;
  /// With transform precoding, this grid stands in for `points`. It is followed by nr::kPadding.
  const nr::Iq* transformed = nullptr;
};

/// A device's transmitter. An instance is one thread's scratch memory.
class Transmitter {
 public:
  Transmitter();

  /// Of any PDU. Its UCI's coded bits are zeros. The result lasts until the next call.
  Signal send(const nr::PuschPdu& pdu, Bytes block);
  /// The first layer's points.
  std::span<const nr::Point> map(const Pusch& pusch, Bytes block);

 private:
  nr::BitPlanes encode_around_uci(const nr::PuschPdu& pdu, const nr::TransportFormat& format, Bytes block);
  void transform(const nr::PuschPdu& pdu, const nr::PointGrid& points);

  nr::Scrambler scrambler_{nr::kMaxLayers};
  nr::Mapper mapper_{nr::kMaxLayers};
  std::vector<nr::UciMap::Position> uci_positions_;
  /// Without the UCI, and with it.
  nr::AlignedVector<std::uint64_t> coded_;
  nr::AlignedVector<std::uint64_t> multiplexed_;
  nr::AlignedVector<nr::Level> levels_;
  nr::AlignedVector<nr::Iq> transformed_;
  /// Of one symbol.
  nr::AlignedVector<nr::Complex> in_time_;
  nr::AlignedVector<nr::Complex> in_frequency_;
};

}  // namespace ranpool::phy
