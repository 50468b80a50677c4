#include "nr/modulation/pdu.h"

#include <algorithm>

namespace ranpool::nr {
namespace {

TransportFormat format_of(const Pdu& pdu, int elements) {
  return make_format(Codeword{pdu.tb_size, pdu.ldpc_base_graph, pdu.qam_mod_order, pdu.nr_of_layers, elements,
                              pdu.tb_size_lbrm_bytes});
}

/// In how many of the allocated PRBs this element is reserved.
int reserved_prbs(const PdschPdu& pdu, int symbol, int subcarrier) {
  RbBitmap::Words free = pdu.rb_bitmap.words();
  int count = 0;
  for (const ReservedPattern& pattern : pdu.reserved) {
    if (!has_bit(pattern.symbols, symbol) || !has_bit(pattern.subcarriers, subcarrier)) continue;
    for (std::size_t word = 0; word < free.size(); ++word) {
      count += std::popcount(free[word] & pattern.rb_bitmap.words()[word]);
      free[word] &= ~pattern.rb_bitmap.words()[word];
    }
  }
  return count;
}

}  // namespace

RbBitmap::RbBitmap(const Words& words) : words_(words) {
  for (int index = 0; index < std::ssize(words); ++index) {
    if (words[index] == 0) continue;
    count_ += std::popcount(words[index]);
    first_ = std::min(first_, 64 * index + std::countr_zero(words[index]));
    end_ = 64 * (index + 1) - std::countl_zero(words[index]);
  }
}

void RbBitmap::add(int first, int count) {
  if (count == 0) return;
  if (first < 0 || count < 0 || count > kMaxGridPrbs - first) {
    end_ = kMaxGridPrbs + 1;
    return;
  }
  first_ = std::min(first_, first);
  end_ = std::max(end_, first + count);
  for (const int end = first + count; first < end;) {
    const int bits = std::min(end - first, 64 - first % 64);
    const std::uint64_t more = ~std::uint64_t{0} >> (64 - bits) << first % 64;
    std::uint64_t& word = words_[first / 64];
    count_ += (word & more) == 0 ? bits : std::popcount(more & ~word);
    word |= more;
    first += bits;
  }
}

int RbBitmap::find(bool present, int from) const {
  for (; from < kMaxGridPrbs; from += 64 - from % 64) {
    const std::uint64_t rest = (present ? words_[from / 64] : ~words_[from / 64]) >> from % 64;
    if (rest != 0) return from + std::countr_zero(rest);
  }
  return kMaxGridPrbs;
}

SubcarrierMask PdschPdu::reserved_subcarriers(int symbol, int prb) const {
  SubcarrierMask mask = 0;
  for (const ReservedPattern& pattern : reserved) {
    if (has_bit(pattern.symbols, symbol) && pattern.rb_bitmap.has(prb)) mask |= pattern.subcarriers;
  }
  return mask;
}

int PdschPdu::elements() const {
  int count = rb_bitmap.count() * elements_per_prb();
  SymbolMask left = 0;
  for (const ReservedPattern& pattern : reserved) left |= pattern.symbols;
  for (left &= data_symbols(); left != 0; left &= left - 1) {
    const int symbol = std::countr_zero(left);
    for (SubcarrierMask data = data_subcarriers(symbol); data != 0; data &= data - 1)
      count -= reserved_prbs(*this, symbol, std::countr_zero(data));
  }
  return count;
}

TransportFormat make_format(const PuschPdu& pdu) {
  return format_of(pdu, pdu.elements() - pdu.elements_of(pdu.uci.displacing_bits()));
}

TransportFormat make_format(const PdschPdu& pdu) { return format_of(pdu, pdu.elements()); }

PdschPdu as_pdsch(const PuschPdu& pdu) {
  PdschPdu same;
  static_cast<Pdu&>(same) = pdu;
  same.rb_bitmap.add(pdu.rb_start, pdu.rb_size);
  return same;
}

}  // namespace ranpool::nr
