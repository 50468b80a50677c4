#pragma once

#include <span>

#include "base/bytes.h"
#include "nr/modulation/grid.h"

/// O-RAN modulation compression with the constellation shift: each resource element is I, then Q, as
/// two's-complement numbers of qm / 2 bits, big-endian. It loses nothing. Pilot symbols are QPSK, and their
/// empty subcarriers hold zeros, which the radio unit knows not to send.
namespace ranpool::compression {

/// Packs one allocation's 14 symbols back to back. `grid` is followed by nr::kPadding, and `out` is exactly
/// as long as the result.
void compress_modulation(std::span<const nr::Point> grid, int qm, MutableBytes out);

/// The reverse. `grid` is exactly as long as the result.
void expand_modulation(Bytes bytes, int qm, std::span<nr::Point> grid);

}  // namespace ranpool::compression
