#pragma once

#include "base/bytes.h"

namespace ranpool::history {

/// The digest of an uplink block's bytes, its check included.
std::uint64_t digest(Bytes block);

/// Adds one block to the digest of a downlink slot. Start from 0 and go in PRB order. `symbols` is what
/// Phy::encode wrote.
std::uint64_t add_to_slot_digest(std::uint64_t so_far, int first_prb, int prbs, Bytes symbols);
std::uint64_t add_to_slot_digest(std::uint64_t so_far, int first_prb, int prbs, std::uint64_t symbols_digest);

/// Fresh bytes that a seed stands for, so that the history need not store payloads.
void fill_payload(std::uint64_t seed, MutableBytes out);

}  // namespace ranpool::history
