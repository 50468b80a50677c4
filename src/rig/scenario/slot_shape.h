#pragma once

#include "phy/pdsch.h"
#include "phy/pusch.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// The symbols that the rig's scheduler uses of one carrier's slot.
///
/// The rig counts every block in the PRBs that it would have in a whole slot. A special slot spreads it over
/// more, so that it keeps its size and code rate, and may go again in a slot of either kind.
class SlotShape {
 public:
  SlotShape() = default;
  SlotShape(const protocol::Settings& settings, CarrierId carrier, Direction direction, Slot slot,
            bool double_symbol);

  /// Whether it has room for pilots and data.
  bool has_data() const { return elements_ > 0; }
  bool is_partial() const { return symbols_ < kSymbolsPerSlot; }
  /// From a whole slot's PRBs to its own, and back.
  int spread(int prbs) const {
    return is_partial() ? nr::divide_up(prbs * whole_elements_, elements_) : prbs;
  }
  int as_whole(int prbs) const { return is_partial() ? prbs * elements_ / whole_elements_ : prbs; }
  /// The short form's PRBs are a whole slot's, but for the first.
  phy::Pusch pusch(const phy::UplinkCarrier& carrier, Slot slot, UserId user,
                   const phy::ShortPusch& form) const;
  /// The same for one that has been expanded.
  void fit(nr::PdschPdu& pdu) const;

 private:
  void take_symbols(nr::Pdu& pdu) const;

  int first_ = 0;
  int symbols_ = kSymbolsPerSlot;
  nr::SymbolMask pilots_ = 0;
  /// Of data, in one PRB.
  int elements_ = 1;
  int whole_elements_ = 1;
};

}  // namespace ranpool::rig
