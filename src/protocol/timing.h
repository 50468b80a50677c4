#pragma once

#include "protocol/settings.h"

namespace ranpool::protocol {

/// Every timing window, derived from the settings. Each time is an offset from the start of its slot.
struct Timing {
  explicit Timing(const Settings& settings);

  /// One direction's admission, on the server's clock.
  struct Round {
    Nanos opens;    ///< plans or submissions are due
    Nanos reports;  ///< stop waiting for the rest of them
    Nanos dealt;    ///< stop waiting for the dealing tree
  };

  // Uplink.
  Nanos plan_sent;
  Round uplink;
  Nanos grants;           ///< the owner's wait no longer for a downlink datagram to ride with
  Nanos cover_admission;  ///< the standby admits if the owner has not
  Nanos samples_ready;    ///< the slot's end, and the time that a site has to equalise if it does
  Nanos samples_window;   ///< over which a site paces them: a slot, unless the deadline is short
  Nanos samples_due;      ///< the last of them reaches the servers, unless their window is stretched
  Nanos longest_window;   ///< from `samples_ready`, no SampleWindow ends later
  Nanos verdicts;         ///< ACKs wait no longer for the rest of their site's
  Nanos finish_target;    ///< admission means the work to be done by now
  Nanos hedge;            ///< the partner decodes whatever has no result
  Nanos last_result;      ///< a later result could not be copied and reach the site
  Nanos deadline;
  Nanos longest_sync;  ///< a length: what a disk may usually take for a write, if ACKs wait for it

  // Downlink.
  Nanos submitted;
  Round downlink;
  Nanos downlink_paced;   ///< start of the window in which the owner sends
  Nanos downlink_window;  ///< its length: a slot, unless the lead is short
  Nanos cover_downlink;   ///< the standby encodes if the owner has not sent
  Nanos last_downlink;    ///< a later datagram would miss the gate
  Nanos gate;

  /// Enough slots to cover any slot's whole life, with room for clocks that differ.
  Slot open_slots;

  Nanos heartbeat;  ///< between servers that share a site
  Nanos beacon;     ///< between servers that might
  Nanos down;       ///< a server this silent no longer counts as a holder
};

/// The tree of servers that deals out the link has this many to a dealer, and so this many tiers.
inline constexpr int kDealingFanOut = 8;
constexpr int dealing_tiers(int servers) {
  int tiers = 1;
  for (int span = kDealingFanOut; span < servers; span *= kDealingFanOut) ++tiers;
  return tiers;
}

/// Where in the slot a site's paced sending starts, in [0, 1). Any run of sites is spread evenly.
double phase_of(int site);

}  // namespace ranpool::protocol
