#pragma once

#include "base/bytes.h"

namespace ranpool::history {

/// The digest of an uplink block's bytes, its check included.
std::uint64_t digest(Bytes block);

/// Adds one block, by its `phy::digest`, to the digest of a downlink slot. Start from 0.
std::uint64_t add_to_slot_digest(std::uint64_t so_far, int first_prb, int prbs, std::uint64_t block_digest);

/// Fresh bytes that a seed stands for, so that the history need not store payloads.
void fill_payload(std::uint64_t seed, MutableBytes out);

}  // namespace ranpool::history
