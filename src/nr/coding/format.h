#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "nr/coding/arithmetic.h"
#include "nr/coding/mcs.h"

/// How a transport block is cut into code blocks (TS 38.212 5.2.2, 5.4.2.1, 6.2.1 and 6.2.2).
namespace ranpool::nr {

enum class BaseGraph : std::uint8_t { k1 = 1, k2 = 2 };
enum class Crc : std::uint8_t { kNone, k16, k24A, k24B };

inline constexpr int kMaxLiftingSize = 384;
inline constexpr int kMaxCodeBlockBits = 8448;
/// Above the standard's largest block (1,277,992 bits on four layers) and its coded size.
inline constexpr int kMaxTransportBlockBits = 1 << 21;
inline constexpr int kMaxCodedBits = 1 << 24;

constexpr int crc_bits(Crc crc) {
  if (crc == Crc::kNone) return 0;
  return crc == Crc::k16 ? 16 : 24;
}

/// N over Z: the columns of a full circular buffer.
constexpr int sent_columns(BaseGraph graph) { return graph == BaseGraph::k1 ? 66 : 50; }

/// One LDPC code.
struct Code {
  BaseGraph graph = BaseGraph::k1;
  /// The CRC that ends the message.
  Crc crc = Crc::kNone;
  int z = kMaxLiftingSize;
  /// K': the data and its CRC, without filler bits. A multiple of 8.
  int message_bits = kMaxCodeBlockBits;
  /// Ncb, if limited-buffer rate matching cuts the circular buffer short. Otherwise 0.
  int buffer_bits = 0;
};

/// Cheap to copy, but worth keeping in a table: making one takes several divisions.
struct TransportFormat {
  int bytes = 0;  ///< without CRCs
  int qm = 0;
  int symbols = 0;  ///< coded bits over qm, on all layers
  int code_blocks = 0;
  Crc crc = Crc::kNone;  ///< the transport block's own
  Code code;             ///< the same for every code block
  /// The first `short_blocks` code blocks get `short_symbols` symbols, and the rest one more a layer.
  int short_blocks = 0;
  int short_symbols = 0;
  int layers = 1;

  constexpr int coded_bits() const { return symbols * qm; }
  constexpr int symbols_of(int code_block) const {
    return short_symbols + (code_block < short_blocks ? 0 : layers);
  }
  constexpr int first_symbol(int code_block) const {
    return code_block * short_symbols + std::max(0, code_block - short_blocks) * layers;
  }
  /// The block and its CRC, which is what the decoder writes.
  constexpr std::size_t decoded_bytes() const { return bytes + crc_bits(crc) / 8; }
  /// Each code block's equal share of `decoded_bytes`.
  constexpr int segment_bytes() const { return code.message_bits / 8 - (code_blocks > 1 ? 3 : 0); }
};

/// All that a format follows from.
struct Codeword {
  int bytes = 0;  ///< without CRCs
  BaseGraph graph = BaseGraph::k1;
  int qm = 0;
  int layers = 1;
  /// Resource elements, each of which has a symbol of every layer.
  int elements = 0;
  /// TBS_LBRM, or 0 for a full soft buffer.
  int lbrm_bytes = 0;
};

/// By 6.2.2, for a first transmission. `rate` is its target code rate times 1024.
BaseGraph choose_graph(int block_bits, double rate);

/// C.
int count_code_blocks(int bytes, BaseGraph graph);
/// Whether those are equal, and of whole bytes.
bool splits_evenly(int bytes, BaseGraph graph);

/// Checks nothing. The block must split evenly, and there must be an element for each code block.
TransportFormat make_format(const Codeword& codeword);
/// For one layer and a full soft buffer. Throws InputError if the standard has no such format.
TransportFormat make_format(int block_bits, Mcs mcs, int coded_bits);
/// The format of `prbs` PRBs of kDataElementsPerPrb elements each.
TransportFormat make_format(Mcs mcs, int prbs);

/// The index of `z`'s set in table 5.3.2-1, or -1 if it is not one of the 51 lifting sizes.
constexpr int lifting_set(int z) {
  if (z < 2 || z > kMaxLiftingSize) return -1;
  const int odd_part = z >> std::countr_zero(static_cast<unsigned>(z));
  return odd_part <= 15 ? odd_part / 2 : -1;
}

}  // namespace ranpool::nr
