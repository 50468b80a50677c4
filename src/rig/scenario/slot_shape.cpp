#include "rig/scenario/slot_shape.h"

namespace ranpool::rig {
namespace {

/// With one additional position where there is room (TS 38.211 tables 7.4.1.1.2-3 and 6.4.1.1.3-3). The
/// downlink has mapping type A if it can, and the uplink type B.
nr::SymbolMask pilots_of(int first, int count, bool double_symbol) {
  const bool is_type_a = first == 0 && count > (double_symbol ? 3 : 2);
  if (double_symbol) return 3U << (is_type_a ? 2 : first);
  if (is_type_a) return 1U << 2 | (count < 8 ? 0 : 1U << (count < 10 ? 7 : count < 13 ? 9 : 11));
  return (1U | (count < 5 ? 0 : 1U << (count < 8 ? 4 : count / 2 * 2 - 2))) << first;
}

}  // namespace

SlotShape::SlotShape(const protocol::Settings& settings, CarrierId carrier, Direction direction, Slot slot,
                     bool double_symbol)
    : symbols_(settings.symbols(carrier, direction, slot)) {
  if (!is_partial()) return;
  elements_ = 0;
  if (symbols_ == 0) return;
  first_ = direction == Direction::kUplink ? kSymbolsPerSlot - symbols_ : 0;
  pilots_ = pilots_of(first_, symbols_, double_symbol);
  elements_ = std::max(symbols_ - std::popcount(pilots_), 0) * nr::kSubcarriersPerPrb;
  whole_elements_ = double_symbol ? nr::Pdu{.dmrs_symb_pos = phy::kDoubleSymbols}.elements_per_prb()
                                  : nr::kDataElementsPerPrb;
}

void SlotShape::take_symbols(nr::Pdu& pdu) const {
  pdu.start_symbol_index = first_;
  pdu.nr_of_symbols = symbols_;
  pdu.dmrs_symb_pos = pilots_;
}

phy::Pusch SlotShape::pusch(const phy::UplinkCarrier& carrier, Slot slot, UserId user,
                            const phy::ShortPusch& form) const {
  phy::Pusch whole = phy::make_pusch(carrier, slot, user, form);
  if (!is_partial() || !has_data()) return whole;
  take_symbols(whole.pdu);
  whole.pdu.rb_size = spread(form.rb_size);
  return phy::make_pusch(carrier, slot, user, whole.pdu, form.transmission);
}

void SlotShape::fit(nr::PdschPdu& pdu) const {
  if (!is_partial()) return;
  take_symbols(pdu);
  pdu.rb_bitmap = {pdu.rb_bitmap.first(), spread(pdu.rb_bitmap.count())};
}

}  // namespace ranpool::rig
