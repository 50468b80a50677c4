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
};

/// The PRBs of one downlink block.
struct DownlinkSection {
  int first_prb = 0;
  int prbs = 0;
  int qm = 0;
  /// Laid out as Phy::encode writes it, with phy::kReadPadding after it.
  Bytes symbols;
};

/// The radio unit's signal path, between the antenna and the compressed samples.
class Radio {
 public:
  virtual ~Radio() = default;

  /// Fills in the samples of one carrier's admitted sections, which are in PRB order. Called at most once
  /// for a carrier and slot, and not before the slot starts unless it `foresees`.
  virtual void receive(std::span<const UplinkSection> sections) = 0;
  /// A simulated radio knows its samples in advance, and may need more than the slot to work them out.
  virtual bool foresees() const { return false; }
  /// Puts a whole downlink slot on the air. Sections are in PRB order. A blank slot gets no call.
  virtual void transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) = 0;
};

}  // namespace ranpool::ru
