#pragma once

#include "base/bytes.h"
#include "nr/coding/encoder.h"
#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/pdu.h"

namespace ranpool::nr {

/// The pool's half of the transmitter, from a transport block to scrambled bits. It needs to know nothing of
/// where they go. An instance is one thread's scratch memory, and only the constructor allocates.
class Scrambler {
 public:
  /// For up to so many layers.
  explicit Scrambler(int layers = 1);

  /// `format` is the PDU's, and `block` is `tb_size` long. The result has `format.qm` planes of
  /// `format.symbols` bits, with the layers of each resource element in turn, and lasts until the next call.
  BitPlanes encode(const Pdu& pdu, const TransportFormat& format, Bytes block);
  /// The second half of that, in place, for bits that hold more than a block.
  static void scramble(const Pdu& pdu, int symbols, BitPlanes bits);

 private:
  AlignedVector<std::uint64_t> coded_;
};

}  // namespace ranpool::nr
