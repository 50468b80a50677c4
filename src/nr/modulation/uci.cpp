#include "nr/modulation/uci.h"

#include <algorithm>
#include <cstring>

namespace ranpool::nr {
namespace {

/// Some of a symbol's subcarriers. Number n is bit `n % 64` of word `n / 64`.
using Subcarriers = std::array<std::uint64_t, divide_up(kMaxSubcarriers, 64)>;

SymbolMask csi_symbols(const PuschPdu& pdu) { return pdu.symbols() & ~pdu.dmrs_symb_pos; }
SymbolMask ack_symbols(const PuschPdu& pdu) {
  return csi_symbols(pdu) & ~0U << std::countr_zero(pdu.dmrs_symb_pos);
}

/// Adds to `marked` as many as are `left` of the free ones among `count` subcarriers, evenly spaced.
/// `free_in` gives those of a word.
template <class FreeIn>
void spread(int count, int& left, Subcarriers& marked, FreeIn free_in) {
  if (left == 0) return;
  const auto free_bits = [&](int word) {
    return free_in(word) & ~std::uint64_t{0} >> std::max(0, 64 * (word + 1) - count);
  };
  int free = 0;
  for (int word = 0; 64 * word < count; ++word) free += std::popcount(free_bits(word));
  const int step = std::max(free / left, 1);
  for (int word = 0, to_skip = 0; 64 * word < count; ++word) {
    std::uint64_t bits = free_bits(word);
    for (; to_skip < std::popcount(bits); to_skip = step) {
      for (; to_skip > 0; --to_skip) bits &= bits - 1;
      marked[word] |= bits & -bits;
      if (--left == 0) return;
    }
    to_skip -= std::popcount(bits);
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

  const int count = pdu.subcarriers();
  int position = 0;
  for (int symbol = 0; symbol < kGridSymbols && displacing_ack + puncturing_ack + csi1 + csi2 > 0; ++symbol) {
    const bool takes_ack = has_bit(ack_symbols(pdu), symbol);
    if (takes_ack || (has_bit(csi_symbols(pdu), symbol) && csi1 + csi2 > 0)) {
      Subcarriers taken{};
      Subcarriers kept{};
      Subcarriers lost{};
      const auto plain = [&](int word) { return ~(taken[word] | kept[word]); };
      if (takes_ack) {
        spread(count, reserved, kept, plain);
        spread(count, displacing_ack, taken, plain);
      }
      spread(count, csi1, taken, plain);
      spread(count, csi2, taken, [&](int word) { return ~taken[word]; });
      spread(count, puncturing_ack, lost, [&](int word) { return kept[word]; });
      for (int word = 0; 64 * word < count; ++word) {
        for (std::uint64_t bits = taken[word] | lost[word]; bits != 0; bits &= bits - 1) {
          const int bit = std::countr_zero(bits);
          *((taken[word] >> bit & 1) != 0 ? next_displaced : next_punctured)++ = position + 64 * word + bit;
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
