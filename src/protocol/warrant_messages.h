#pragma once

#include "node/known_map.h"
#include "protocol/messages.h"

/// The messages that keep ACKs from a site whose ledger no longer answers for it, as one that was removed or
/// replaced. The rules of messages.h hold for them too.
namespace ranpool::protocol {

/// The ledger gives a site a higher number with each Recorded, which the site keeps through its crashes. It
/// withdraws that number by going on to the next, an odd one. A server lets no ACK rest on it for a site
/// whose number is below the highest that it knows.
///
/// Site, after a PlanHeader: its own, if that is not 0 or it is leaving. Server, in answer to a Permit: the
/// highest that it knows.
struct Warrant {
  static constexpr std::uint8_t kType = 145;
  using Number = std::uint32_t;
  /// A server's *lease*: it serves a site for only this long after it has last had a Renewal, or read the
  /// store. So a withdrawal takes hold even beyond a cut, and sooner than a doubt pages.
  static constexpr Nanos kLease = millis(900);
  static constexpr Number kNone = 1;
  static constexpr bool is_held(Number number) { return number % 2 == 0; }
  std::uint16_t site = 0;
  Number number = 0;
  node::MapVersion map = 0;  ///< the sender's, unless that is a server
  constexpr auto fields() { return std::tie(site, number, map); }
};

/// Upper node: the ledger's warrant. The ledger no longer takes any other start of the server for a witness,
/// so this one may serve the site.
struct Permit {
  static constexpr std::uint8_t kType = 161;
  std::uint16_t site = 0;
  Warrant::Number number = 0;
  node::MapVersion map = 0;
  std::uint32_t boot = 0;  ///< as `boot_tag`
  constexpr auto fields() { return std::tie(site, number, map, boot); }
};

/// Upper node: it serves the site, and either hears most servers or has read in the store that no other has
/// it. Nothing else that an upper node says renews a lease.
struct Renewal {
  static constexpr std::uint8_t kType = 162;
  static constexpr Nanos kPeriod = millis(100);
  /// How old that knowledge may be.
  static constexpr Nanos kOldest = millis(400);
  std::uint16_t site = 0;
  constexpr auto fields() { return std::tie(site); }
};

/// Server, in place of a Receipt: it holds the block, but an ACK needs at least this warrant.
struct GuardedReceipt {
  static constexpr std::uint8_t kType = 146;
  CopyId block;
  Warrant::Number least = 0;
  constexpr auto fields() { return std::tie(block, least); }
};

/// Upper node, to a run whose warrant it has withdrawn.
struct Withdrawn {
  static constexpr std::uint8_t kType = 147;
  enum class Cause : std::uint8_t {
    kStale,     ///< its next run will get a new one
    kRemoved,   ///< not before it is added again, so it is to hand over first
    kRetired,   ///< another folder has its place
    kAdopted,   ///< its users are from before an `adopt`, so it is to hand over and ask for new ones
    kReplaced,  ///< it is retired, and the ledger takes only its strays
  };
  Cause cause = Cause::kStale;
  constexpr auto fields() { return std::tie(cause); }
};

}  // namespace ranpool::protocol
