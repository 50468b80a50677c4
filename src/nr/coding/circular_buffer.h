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
  constexpr int end() const {
    return code_.buffer_bits == 0 ? parity(row_count(code_.graph)) : position_of(code_.buffer_bits);
  }
  /// Where a row's parity column starts.
  constexpr int parity(int row) const { return code_.message_bits + row * code_.z; }

  /// k0 of table 5.4.2.1-2.
  constexpr int start(int rv) const {
    int column = kStartColumns[code_.graph == BaseGraph::k1 ? 0 : 1][rv];
    if (code_.buffer_bits == 0) return position_of(column * code_.z);
    column = column * code_.buffer_bits / (sent_columns(code_.graph) * code_.z);
    const int position = position_of(column * code_.z);
    return position == end() ? begin() : position;
  }

  /// Calls `run(position, done, count)` for each unbroken run of the next `bits`, and returns the position
  /// that follows.
  template <typename Run>
  constexpr int walk(int position, int bits, Run run) const {
    const int limit = end();
    for (int done = 0; done < bits;) {
      const int count = std::min(bits - done, limit - position);
      run(position, done, count);
      done += count;
      position = position + count == limit ? begin() : position + count;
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
  /// Of the standard's d_k, or of what follows it if it is a filler bit.
  constexpr int position_of(int k) const {
    const int bit = kPuncturedColumns * code_.z + k;
    const int into_parity = bit - message_columns(code_.graph) * code_.z;
    return into_parity >= 0 ? parity(0) + into_parity : std::min(bit, code_.message_bits);
  }

  static constexpr std::array<std::array<int, 4>, 2> kStartColumns = {{{0, 17, 33, 56}, {0, 13, 25, 43}}};
  Code code_;
};

}  // namespace ranpool::nr
