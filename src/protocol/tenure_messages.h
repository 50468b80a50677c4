#pragma once

#include "base/random.h"
#include "node/turns.h"
#include "protocol/messages.h"

/// The messages by which sites move between upper nodes that share their application's storage. Other upper
/// nodes send none of them.
namespace ranpool::protocol {

/// Upper node: it has the site since that term. It repeats this to all servers, and begins each datagram for
/// the site's run with it.
///
/// Server, to an upper node that speaks for a site out of turn: this is the tenure that it follows.
struct Tenure {
  static constexpr std::uint8_t kType = 170;
  std::uint16_t site = 0;
  std::uint16_t upper = 0;
  node::Term term = 0;
  Slot first_slot = 0;  ///< of its downlink. The slots before are its predecessor's
  constexpr auto fields() { return std::tie(site, upper, term, first_slot); }

  /// Two have one term only if the map's store has gone back. The one that a peer hears first then stands.
  bool excludes(const Tenure& other) const {
    return term > other.term || (term == other.term && upper != other.upper);
  }
};

/// One boot of an upper node may read a site's ledger many times, and knows nothing of the earlier ones. So
/// wherever a message for or about the ledger names the upper node's boot, this stands for it.
inline Boot reader_of(Boot boot, node::Term term) { return term == 0 ? boot : boot_from(mix(boot, term)); }

/// Upper node, to each server's first shard, which answers with a Present. It also sends one to a site that
/// it would take without most servers, which answers in kind if its upper node is silent.
struct Pulse {
  static constexpr std::uint8_t kType = 171;
  static constexpr Nanos kPeriod = millis(2);
  std::uint16_t servers = 0;  ///< in service, that answer it. 0 until it has read the map's store
  constexpr auto fields() { return std::tie(servers); }
};

/// Server: a bit for each upper node that has been fit within kLately. A fit one hears more than half as many
/// servers as any other, so that servers which are down count against nobody.
struct Present {
  static constexpr std::uint8_t kType = 172;
  static constexpr Nanos kLately = 3 * Pulse::kPeriod;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(length); }
};

}  // namespace ranpool::protocol
