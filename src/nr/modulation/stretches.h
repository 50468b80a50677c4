#pragma once

#include <algorithm>

#include "nr/modulation/pdu.h"

namespace ranpool::nr {

/// Some of one symbol's data, and the subcarriers that it takes to get them.
struct Stretch {
  int symbol;
  int first_subcarrier;
  int subcarriers;
  /// Resource elements. Beside pilots they are the odd half of the subcarriers. With transform precoding the
  /// subcarriers are the whole symbol, and the elements come after `skipped` others.
  int elements;
  int skipped;
};

/// Cuts `count` resource elements into a stretch for each symbol. `first` counts the elements with data or
/// UCI that come before them.
class Stretches {
 public:
  Stretches(const PuschPdu& pdu, int first, int count)
      : row_(pdu.subcarriers()),
        transformed_(pdu.transform_precoding),
        pilots_(pdu.dmrs_symb_pos),
        symbols_(pdu.data_symbols()),
        first_(first),
        count_(count) {
    for (; first_ >= row_ >> beside_pilots(); symbols_ &= symbols_ - 1) first_ -= row_ >> beside_pilots();
  }

  bool done() const { return count_ == 0; }

  /// The next stretches, if they are two or more whole symbols without pilots, and otherwise none.
  SymbolMask take_whole_symbols() {
    if (first_ != 0 || count_ < 2 * row_ || (symbols_ & pilots_) != 0) return 0;
    const SymbolMask before = symbols_;
    for (; count_ >= row_; count_ -= row_) symbols_ &= symbols_ - 1;
    return before & ~symbols_;
  }

  Stretch next() {
    const int symbol = std::countr_zero(symbols_);
    const int shift = beside_pilots();
    const int elements = std::min(count_, (row_ >> shift) - first_);
    const Stretch stretch = transformed_ ? Stretch{symbol, 0, row_, elements, first_}
                                         : Stretch{symbol, first_ << shift, elements << shift, elements, 0};
    symbols_ &= symbols_ - 1;
    count_ -= elements;
    first_ = 0;
    return stretch;
  }

 private:
  int beside_pilots() const { return static_cast<int>(pilots_ >> std::countr_zero(symbols_) & 1); }

  int row_;
  bool transformed_;
  SymbolMask pilots_;
  SymbolMask symbols_;
  int first_;
  int count_;
};

}  // namespace ranpool::nr
