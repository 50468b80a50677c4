#pragma once

#include <span>

#include "phy/phy.h"

namespace ranpool::ru {

/// The PRBs of one admitted uplink block.
struct UplinkSection {
  phy::Pusch pusch;
  int width = 0;
  /// Laid out as phy::Reception::data, with phy::kReadPadding after it.
  MutableBytes samples;
  /// The symbols of the slot that are asked for. Earlier ones are in `samples`, and may have been sent.
  int from_symbol = 0;
  int to_symbol = kSymbolsPerSlot;
};

/// One downlink block, for a phy::PdschMapper.
struct DownlinkSection {
  phy::Pdsch pdsch;
  Bytes bits;
};

/// The radio unit's signal path, between the antenna and the compressed samples.
class Radio {
 public:
  virtual ~Radio() = default;

  /// Fills in the samples of one carrier's admitted sections, which are in PRB order. Each symbol is asked
  /// for once, and not before it has ended unless it `foresees`. Without `Settings::by_symbol`, all are at
  /// once.
  virtual void receive(std::span<const UplinkSection> sections) = 0;
  /// Whether it has the slot's first `symbols`, which a real one has some time after they end. It is asked
  /// again while a verdict could still come.
  virtual bool has_samples(const phy::Pusch& /*pusch*/, int /*symbols*/) { return true; }
  /// A simulated radio knows its samples in advance, and may need more than the slot to work them out. It is
  /// asked early, even for sections that are then refused, but its samples leave the site no sooner than a
  /// real one's.
  virtual bool foresees() const { return false; }
  /// Whatever takes time before a `transmit`, so that the clock is read last. False if this radio cannot send
  /// such blocks.
  virtual bool prepare(std::span<const DownlinkSection> /*sections*/) { return true; }
  /// Puts the whole downlink slot that was just prepared on the air, or refuses it, as fapi::Site::transmit
  /// does. A blank slot gets no call.
  virtual bool transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) = 0;
};

}  // namespace ranpool::ru
