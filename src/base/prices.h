#pragma once

#include "base/time.h"

namespace ranpool {

/// What each kind of work costs this build, as a share of what it cost release 0.7.1 on the same host.
///
/// The tables of admission, the simulator and `ranpool size` hold that release's nanoseconds on the reference
/// server, and are multiplied by these. So that server stays the same machine, wherever the prices are
/// fitted. See journal/prices.md.
struct Prices {
  // Jobs.
  double narrow_block;  ///< decoding a block of a few PRBs. The next four are for wide ones
  double flat;          ///< one antenna on a flat channel
  double tracked;       ///< one layer with any other channel estimate
  double layers;        ///< several layers from their antennas
  double equalised;     ///< layers that the radio unit has equalised
  double encoding;

  // All else.
  double round;            ///< a round and its messages, whatever the load
  double block;            ///< an uplink block's plan, job, copy, ACK and relay
  double simulated_block;  ///< the same in the simulator, which also sees how many datagrams they take
  double samples;          ///< receiving them
  double downlink;         ///< receiving and sending it
};

/// In prices.cpp, which bench/prices/fit.py writes.
extern const Prices kPrices;

constexpr Nanos at_price(double price, Nanos by_table) {
  return static_cast<Nanos>(price * static_cast<double>(by_table));
}

}  // namespace ranpool
