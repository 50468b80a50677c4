#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "protocol/settings.h"

/// An uplink block ends in a 64-bit check over its user, its sequence number and its payload. A CRC alone
/// passes an all-zero block, another user's block, and one wrong block in 65,000.
///
/// Under BlockCheck::kPool the device writes it, within the transport block. Under kCrc the server that
/// decodes a transport block appends it. Whatever holds, copies or delivers a block need not know which.
namespace ranpool::protocol {

inline constexpr std::size_t kBlockCheckBytes = 8;

/// The length of a transport block as the pool holds it.
constexpr std::size_t checked_bytes(BlockCheck kind, std::size_t transport_block_bytes) {
  return transport_block_bytes + (kind == BlockCheck::kCrc ? kBlockCheckBytes : 0);
}

inline BlockCheck block_check_of(const Settings& settings, UserId user) {
  return settings.carrier(settings.carrier_of(user)).block_check;
}

/// Whether a pass needs the LDPC parity checks too. Several code blocks have two CRCs, 48 bits in all, and
/// each would add its own chance of failing a good block (journal/standard-blocks.md).
constexpr bool needs_parity(BlockCheck kind, int code_blocks) {
  return kind == BlockCheck::kCrc && code_blocks == 1;
}

/// Overwrites the block's last kBlockCheckBytes. The block is longer than that.
void write_block_check(UserId user, Seq seq, MutableBytes block);
bool block_check_passes(UserId user, Seq seq, Bytes block);
/// For a block whose CRCs have passed, `checked_bytes` long: verifies the device's check, or appends one.
bool accept_decoded(BlockCheck kind, UserId user, Seq seq, MutableBytes block);

}  // namespace ranpool::protocol
