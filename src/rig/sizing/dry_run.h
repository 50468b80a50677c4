#pragma once

#include <map>
#include <string>

#include "protocol/messages.h"
#include "protocol/sample_windows.h"
#include "rig/sizing/load.h"

/// Puts a drawn load to the pool's own tests of admission, with no packets, no decoding and no clock.
namespace ranpool::rig::sizing {

/// What was turned away.
struct Shortfall {
  std::map<std::string, std::int64_t> prbs_for = {};  ///< of the uplink, by the report's causes
  std::int64_t blank = 0;                             ///< carriers' downlink slots
  std::map<int, std::int64_t> prbs_of_site = {};      ///< of both directions

  void add(int site, Direction direction, const Pdu& pdu, const char* cause);
  Shortfall& operator+=(const Shortfall& other);
};

/// Each site's servers once those that the scenario kills for good are gone.
std::vector<protocol::Pair> pairs_after_the_loss(const Scenario& scenario);

struct OnLinks {
  Shortfall shortfall;
  protocol::Stretch stretch = protocol::kNoStretch;  ///< the mean
};

/// The shared link and the sites' own.
OnLinks try_links(const protocol::Settings& settings, std::span<const protocol::Pair> pairs,
                  const Load& load);

/// What servers really spend, with a `simulation.slowdown` of 1.
struct Spending {
  double jobs = 1;      ///< over what is booked
  double packets = 1;   ///< over `on_packets`
  double per_site = 0;  ///< the cores that go on all else: plans, verdicts, heartbeats and polling
};

/// The time that both servers spend on a PDU's bytes.
Nanos on_packets(const Scenario& scenario, Direction direction, const Pdu& pdu);

/// The servers' cores, shards and ports, and the upper nodes' bound on what they hand in.
Shortfall try_servers(const Scenario& scenario, std::span<const protocol::Pair> pairs, const Load& load,
                      const Spending& spending, protocol::Stretch stretch);

}  // namespace ranpool::rig::sizing
