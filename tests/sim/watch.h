#pragma once

#include <string>
#include <vector>

#include "protocol/ledger_messages.h"
#include "protocol/outbox.h"
#include "rig/sim/simulator.h"

/// For tests that look inside simulated datagrams and histories.
namespace ranpool::rig::sim {

/// One busy site. Its owner is server-0 and its standby server-1.
inline Scenario one_site(const std::string& events, const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
sites: 1
duration_s: 0.06
carriers_per_site: 2
carrier: {prbs: 51, users: 8}
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.3}
simulation: {phy: modelled}
events: [)" + events + "]",
                        overrides);
}

inline constexpr NodeId kSite = NodeId::site(0);
inline constexpr NodeId kOwner = NodeId::server(0);
inline constexpr NodeId kStandby = NodeId::server(1);

inline bool carries(const Packet& packet, std::uint8_t wanted) {
  return !fronthaul::for_each_message(packet.messages,
                                      [&](std::uint8_t type, Bytes) { return type != wanted; });
}

template <typename Entry>
std::vector<Entry> entries(const Packet& packet) {
  std::vector<Entry> found;
  fronthaul::for_each_message(packet.messages, [&](std::uint8_t type, Bytes payload) {
    return type != Entry::kType || protocol::for_each_entry<Entry>(payload, [&](const Entry& entry, auto...) {
             found.push_back(entry);
             return true;
           });
  });
  return found;
}

/// After the run has finished.
template <typename Event>
std::vector<Event> recorded(const Simulator& simulator) {
  std::vector<Event> found;
  for (const history::Stream& stream : simulator.streams()) {
    stream.for_each([&](const auto& event, Bytes /*record*/) {
      if constexpr (std::is_base_of_v<Event, std::decay_t<decltype(event)>>) found.push_back(event);
    });
  }
  return found;
}

/// Attempts that ended so, in the slots of this time. One that no server answered counts as missed.
inline int count_ends(const Simulator& simulator, history::End end, Nanos from, Nanos to) {
  int count = 0;
  for (const auto& attempt : recorded<history::Attempt>(simulator))
    count += (attempt.is_unanswered ? history::End::kMissed : attempt.end) == end &&
                     slot_start(attempt.slot) >= from && slot_start(attempt.slot) < to
                 ? 1
                 : 0;
  return count;
}

}  // namespace ranpool::rig::sim
