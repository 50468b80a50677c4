#pragma once

#include <span>
#include <vector>

#include "nr/coding/decoder.h"
#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/uci.h"
#include "nr/modulation/validator.h"

namespace ranpool::nr {

/// Tells whether a block that has passed its CRCs may be another one, misread.
///
/// If a device's UCI has another length than its PDU says, its data are read some bits early or late. The
/// LDPC code is quasi-cyclic and the CRC is cyclic, so a block of mostly zeros then decodes to a shifted copy
/// of itself, which passes every check. So each shift of the decoded block that would pass them
/// too is a *rival*. The block stands only if it explains the soft bits clearly better than each rival does,
/// with any length of UCI (journal/shifted-blocks.md). A block of random bits seldom has a rival.
///
/// An instance is one thread's scratch memory, and only the constructor allocates.
class AlignmentCheck {
 public:
  /// One transmission of the block's last code block.
  struct Heard {
    const PuschPdu* pdu = nullptr;
    SoftBits soft;
  };

  explicit AlignmentCheck(const PuschCapability& capability);

  /// `segment` is the last code block's. That has the block's CRC, so no block is shifted without it.
  bool stands(const TransportFormat& format, Bytes segment, std::span<const Heard> transmissions);

 private:
  /// Whether two redundancy versions show that `message` was read in step, with no rival to compare. If no
  /// transmission contradicts it, so do `enough` stretches of any versions.
  bool is_in_step(const Code& code, Bytes message, std::span<const Heard> transmissions, int enough);
  /// Over those that a device may have sent if it took the grant for another size.
  bool leads_shorter_blocks(const Code& code, Bytes message, std::span<const Heard> transmissions);
  /// By how much the soft bits favour `message` over `rival`, whose bits are `distance` away. It is a log
  /// likelihood ratio in their own units, for the UCI that suits the rival best.
  int lead(const TransportFormat& format, Bytes message, Bytes rival, int distance, const Heard& heard);

  /// Each word's rate-matched bits.
  AlignedVector<std::uint64_t> own_bits_;
  AlignedVector<std::uint64_t> rival_bits_;
  std::vector<UciMap::Position> own_uci_;
  std::vector<UciMap::Position> rival_uci_;
  int laid_out_ = 0;  ///< for this block, which bounds its work: admission does not count any
};

}  // namespace ranpool::nr
