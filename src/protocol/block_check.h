#pragma once

#include "base/bytes.h"
#include "base/ids.h"

/// An uplink block ends in a 64-bit check over its user, its sequence number and its payload. A CRC alone
/// passes an all-zero block, another user's block, and one wrong block in 65,000.
namespace ranpool::protocol {

inline constexpr std::size_t kBlockCheckBytes = 8;

/// Overwrites the block's last kBlockCheckBytes. The block is longer than that.
void write_block_check(UserId user, Seq seq, MutableBytes block);
bool block_check_passes(UserId user, Seq seq, Bytes block);

}  // namespace ranpool::protocol
