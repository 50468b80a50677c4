#include "nr/modulation/uci.h"

#include <algorithm>
#include <cstring>

namespace ranpool::nr {
namespace {

/// What a subcarrier of a symbol without DM-RS carries. With none of these, it has data.
enum Use : std::uint8_t { kTaken = 1, kReserved = 2, kPunctured = 4 };

SymbolMask csi_symbols(const PuschPdu& pdu) { return pdu.symbols() & ~pdu.dmrs_symb_pos; }
SymbolMask ack_symbols(const PuschPdu& pdu) {
  return csi_symbols(pdu) & ~0U << std::countr_zero(pdu.dmrs_symb_pos);
}

/// Adds `mark` to as many as are `left` of the subcarriers that `is_free` accepts, evenly spaced.
template <class IsFree>
void spread(std::span<std::uint8_t> uses, int& left, Use mark, IsFree is_free) {
  if (left == 0) return;
  const int free = std::ranges::count_if(uses, is_free);
  const int step = std::max(free / left, 1);
  int to_skip = 0;
  for (std::uint8_t& use : uses) {
    if (!is_free(use) || to_skip-- > 0) continue;
    use |= mark;
    to_skip = step - 1;
    if (--left == 0) return;
  }
}

std::span<const UciMap::Position> within(std::span<const UciMap::Position> positions, int first, int end) {
  return {std::ranges::lower_bound(positions, first), std::ranges::lower_bound(positions, end)};
}

}  // namespace

UciRoom uci_room(const PuschPdu& pdu) {
  return {std::popcount(ack_symbols(pdu)) * pdu.subcarriers(),
          std::popcount(csi_symbols(pdu)) * pdu.subcarriers()};
}

// The standard takes each kind through all symbols in turn. No step looks at another symbol, so taking each
// symbol through all kinds gives the same.
UciMap::UciMap(const PuschPdu& pdu, Position* memory) {
  const PuschUci& uci = pdu.uci;
  int reserved = pdu.elements_of(uci.g_ack_reserved);
  int displacing_ack = uci.ack_punctures() ? 0 : pdu.elements_of(uci.g_ack);
  int puncturing_ack = pdu.elements_of(uci.g_ack) - displacing_ack;
  int csi1 = pdu.elements_of(uci.g_csi1);
  int csi2 = pdu.elements_of(uci.g_csi2);
  Position* const punctured = memory + pdu.elements_of(uci.displacing_bits());
  Position* next_displaced = memory;
  Position* next_punctured = punctured;

  std::array<std::uint8_t, kMaxSubcarriers> all_uses;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const std::span uses(all_uses.data(), pdu.subcarriers());
  const auto is_plain = [](std::uint8_t use) { return use == 0; };
  int position = 0;
  for (int symbol = 0; symbol < kGridSymbols && displacing_ack + puncturing_ack + csi1 + csi2 > 0; ++symbol) {
    const bool takes_ack = has_bit(ack_symbols(pdu), symbol);
    if (takes_ack || (has_bit(csi_symbols(pdu), symbol) && csi1 + csi2 > 0)) {
      std::ranges::fill(uses, 0);
      if (takes_ack) {
        spread(uses, reserved, kReserved, is_plain);
        spread(uses, displacing_ack, kTaken, is_plain);
      }
      spread(uses, csi1, kTaken, is_plain);
      spread(uses, csi2, kTaken, [](std::uint8_t use) { return (use & kTaken) == 0; });
      spread(uses, puncturing_ack, kPunctured, [](std::uint8_t use) { return (use & kReserved) != 0; });
      for (std::size_t at = 0; at < uses.size(); ++at) {
        if ((uses[at] & kTaken) != 0) {
          *next_displaced++ = position + at;
        } else if ((uses[at] & kPunctured) != 0) {
          *next_punctured++ = position + at;
        }
      }
    }
    position += std::popcount(pdu.data_subcarriers(symbol)) * pdu.rb_size;
  }
  displaced_ = {memory, next_displaced};
  punctured_ = {punctured, next_punctured};
}

int UciMap::position_of(int element) const {
  // A displaced position less its index counts the block's elements before it.
  const auto after = std::partition_point(
      displaced_.begin(), displaced_.end(),
      [&](const Position& position) { return position - (&position - displaced_.data()) <= element; });
  return element + static_cast<int>(after - displaced_.begin());
}

void UciMap::take_out(const Pdu& pdu, int first, int end, std::int8_t* planes, std::size_t stride) const {
  const int layers = pdu.nr_of_layers;
  const std::span<const Position> punctured = within(punctured_, first, end);
  const std::span<const Position> displaced = within(displaced_, first, end);
  for (int plane = 0; plane < pdu.qam_mod_order; ++plane, planes += stride) {
    for (const int position : punctured) std::fill_n(planes + (position - first) * layers, layers, 0);
    for (std::size_t at = 0; at < displaced.size(); ++at) {
      const int from = displaced[at] + 1;
      const int to = at + 1 < displaced.size() ? displaced[at + 1] : end;
      std::memmove(planes + (displaced[at] - at - first) * layers, planes + (from - first) * layers,
                   (to - from) * layers);
    }
  }
}

}  // namespace ranpool::nr
