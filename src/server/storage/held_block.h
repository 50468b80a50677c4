#pragma once

#include <boost/intrusive/set.hpp>

#include "spool/entry.h"

namespace ranpool::server {

/// A decoded block that stays in memory until the upper layers confirm it.
struct HeldBlock : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>,
                                                   boost::intrusive::optimize_size<true>>,
                   spool::Entry {
  enum class Copy : std::uint8_t { kWanted, kSent, kPaired };
  /// Who answers the site. This server does on the receipt if the site may not hear the partner.
  enum class Ack : std::uint8_t { kByPartner, kOnReceipt, kSent };

  // Beside the spool's, so that a neighbour in any list is written in one cache line.
  protocol::ListHook copy_hook;
  protocol::ListHook relay_hook;

  Copy copy = Copy::kWanted;
  Ack ack = Ack::kByPartner;
  NodeId partner;
  std::uint32_t partner_epoch = 0;  ///< kPaired holds only while this is the partner's epoch
  Nanos copy_time = 0;              ///< when it was last sent, or paired
  NodeId heard_from;                ///< only for the history, which must not take the pairing's word

  std::uint16_t repeats = 0;
  std::uint16_t parts_sent = 0;  ///< of the repeat that is under way
  std::uint16_t log_offset = 0;  ///< of its BlockLog::Record, in which its bytes follow it
  Nanos relay_due = 0;
};

/// About what a held block takes of memory.
constexpr std::size_t footprint(std::size_t block_bytes) { return block_bytes + sizeof(HeldBlock) + 128; }

}  // namespace ranpool::server
