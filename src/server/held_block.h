#pragma once

#include "protocol/block_table.h"

namespace ranpool::server {

/// A decoded block that stays in memory until the upper layers confirm it.
struct HeldBlock : protocol::BlockEntry {
  enum class Copy : std::uint8_t { kWanted, kSent, kPaired };

  Buffer bytes;
  protocol::AttemptId attempt;  ///< its latest
  bool at_mark = false;

  protocol::ListHook copy_hook;
  Copy copy = Copy::kWanted;
  NodeId partner;
  std::uint32_t partner_epoch = 0;  ///< kPaired holds only while this is the partner's epoch
  Nanos copy_due = 0;
  bool ack_on_receipt = false;  ///< the site may not hear the partner

  protocol::ListHook release_hook;
  Nanos release_due = 0;
};

}  // namespace ranpool::server
