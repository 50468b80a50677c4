#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "nr/coding/graph.h"

namespace ranpool::nr {

/// Which bits of a code word a transmission carries (TS 38.212 5.4.2.1). Positions count the message and
/// then the parity, with the punctured columns and without the filler bits, so that a transmission is one
/// run of positions each time it goes round.
class CircularBuffer {
 public:
  /// The most positions that any code has.
  static constexpr int kMaxEnd = (message_columns(BaseGraph::k1) + kMaxRows) * kMaxLiftingSize;

  constexpr explicit CircularBuffer(const Code& code) : code_(code) {}

  constexpr int begin() const { return std::min(kPuncturedColumns * code_.z, code_.message_bits); }
  constexpr int end() const { return parity(row_count(code_.graph)); }
  /// Where a row's parity column starts.
  constexpr int parity(int row) const { return code_.message_bits + row * code_.z; }

  /// k0 of table 5.4.2.1-2.
  constexpr int start(int rv) const {
    const int column = kPuncturedColumns + kStartColumns[code_.graph == BaseGraph::k1 ? 0 : 1][rv];
    const int row = column - message_columns(code_.graph);
    return row >= 0 ? parity(row) : std::min(column * code_.z, code_.message_bits);
  }

  /// Calls `run(position, done, count)` for each unbroken run of the next `bits`, and returns the position
  /// that follows.
  template <typename Run>
  constexpr int walk(int position, int bits, Run run) const {
    for (int done = 0; done < bits;) {
      const int count = std::min(bits - done, end() - position);
      run(position, done, count);
      done += count;
      position = position + count == end() ? begin() : position + count;
    }
    return position;
  }

  /// A bit for each core row, and for each extension row of whose parity the transmission carries any.
  constexpr std::uint64_t rows_used(int rv, int bits) const {
    std::uint64_t rows = kCoreRowBits;
    walk(start(rv), std::min(bits, end()), [&](int position, int, int count) {
      const int first = std::max(0, position - parity(0)) / code_.z;
      const int last = divide_up(std::max(0, position + count - parity(0)), code_.z);
      rows |= (std::uint64_t{1} << last) - (std::uint64_t{1} << first);
    });
    return rows;
  }

 private:
  static constexpr std::array<std::array<int, 4>, 2> kStartColumns = {{{0, 17, 33, 56}, {0, 13, 25, 43}}};
  Code code_;
};

}  // namespace ranpool::nr
