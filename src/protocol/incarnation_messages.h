#pragma once

#include "node/turns.h"
#include "protocol/messages.h"

/// The messages by which nodes agree on each other's present starts. Each is alone in its datagram.
namespace ranpool::protocol {

/// To a node whose start, `boot`, the sender does not take for the present one.
struct Superseded {
  static constexpr std::uint8_t kType = 140;
  Boot boot = 0;
  Life latest_life = 0;  ///< of the start that it follows instead
  Boot latest_boot = 0;
  std::uint32_t round = 0;  ///< for an Alive to echo
  /// Each of the node's retired folders in turn, or 0. One whose address has gone cannot reach the store.
  node::FolderId retired = 0;
  constexpr auto fields() { return std::tie(boot, latest_life, latest_boot, round, retired); }
};

/// The answer to a site's Superseded: this start is running now, and has the address.
struct Alive {
  static constexpr std::uint8_t kType = 135;
  Boot asker = 0;
  std::uint32_t round = 0;
  constexpr auto fields() { return std::tie(asker, round); }
};

}  // namespace ranpool::protocol
