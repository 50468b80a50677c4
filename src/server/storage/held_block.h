#pragma once

#include "spool/entry.h"

namespace ranpool::server {

/// A decoded block that stays in memory until the upper layers confirm it.
struct HeldBlock : spool::Entry {
  enum class Copy : std::uint8_t { kWanted, kSent, kPaired };
  /// Who answers the site. This server does on the receipt if the site may not hear the partner.
  enum class Ack : std::uint8_t { kByPartner, kOnReceipt, kSent };

  protocol::ListHook user_hook;

  protocol::ListHook copy_hook;
  Copy copy = Copy::kWanted;
  NodeId partner;
  std::uint32_t partner_epoch = 0;  ///< kPaired holds only while this is the partner's epoch
  Nanos copy_time = 0;              ///< when it was last sent, or paired
  Ack ack = Ack::kByPartner;

  protocol::ListHook release_hook;
  Nanos release_due = 0;
};

}  // namespace ranpool::server
