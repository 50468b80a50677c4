#pragma once

#include <array>

#include "cores/books.h"
#include "protocol/sample_windows.h"
#include "protocol/timing.h"
#include "server/admission/round_trips.h"

/// All that a host's shards share of admission. It is only counters: each shard decides for its own sites,
/// and learns for itself from the same sums.
namespace ranpool::server {

/// One slot of one direction of the link, in bytes.
struct alignas(64) LinkPage {
  SlotCounter plans;  ///< how many have come
  SlotCounter brought;
  SlotCounter left;
  /// What waits for the dealer, and whether it has answered.
  SlotCounter overdue;
  SlotCounter conforming;
  SlotCounter excess;
  SlotCounter dealt;     ///< one more than the load that it gave, in nanoseconds of the link
  SlotCounter reported;  ///< how many plans had come by the report
};

/// What decides how far the samples' windows are stretched.
struct alignas(64) WindowPage {
  SlotCounter stretch;    ///< one more than the slot's, once its first plan has come
  SlotCounter wanted;     ///< link bytes, but for those that the cores refused
  SlotCounter pressure;   ///< as in LinkNews
  SlotCounter site_time;  ///< the longest that a site's own link would take
};

/// What decides how soon the sites may send one slot's samples.
struct alignas(64) HastePage {
  SlotCounter asked;  ///< these two as in protocol::SlotDemand
  SlotCounter share;
  SlotCounter reported;  ///< how much of `asked` the dealer knows of
  SlotCounter length;    ///< as in protocol::Haste, from the dealer's answer
};

/// One slot of the host's port, in bytes.
struct alignas(64) PortPage {
  SlotCounter own;
  SlotCounter partners;
  SlotCounter claim;  ///< the highest of their sites'
  SlotCounter downlink;
  SlotCounter handed_in;  ///< by the upper layers, during the slot
};

/// What the link was seen to do in one slot.
struct alignas(64) PathPage {
  SlotCounter arrived;    ///< bytes that crossed to this host
  SlotCounter delivered;  ///< the same to the whole pool, a slot earlier
  SlotCounter refusals;   ///< 1 if this host refused anything for want of link
};

struct HostBooks {
  /// Core c runs only the jobs of lane `c % lane_count`.
  HostBooks(const protocol::Settings& settings, int lane_count)
      : slots(protocol::Timing(settings).open_slots),
        cores(slots, settings.most_servers(), lane_count),
        link{SlotRing<LinkPage>(slots), SlotRing<LinkPage>(slots)},
        port(slots),
        path(slots),
        trips(slots),
        window(slots),
        haste(slots),
        windows(settings) {}

  /// When the sites send a slot's samples. That of a slot without a plan yet may still change.
  protocol::SampleWindow samples(Slot slot) const {
    const std::int64_t fixed = window[slot].stretch.get(slot);
    return windows.at(slot, fixed > 0 ? static_cast<protocol::Stretch>(fixed - 1)
                                      : stretch.load(std::memory_order_relaxed));
  }

  Slot slots;
  cores::Books cores;
  std::array<SlotRing<LinkPage>, 2> link;  ///< by direction
  SlotRing<PortPage> port;
  SlotRing<PathPage> path;
  RoundTrips trips;
  SlotRing<WindowPage> window;
  SlotRing<HastePage> haste;
  protocol::SampleWindows windows;
  alignas(64) std::atomic<protocol::Stretch> stretch =
      protocol::kUnknownStretch;              ///< as the dealer last said
  std::atomic<protocol::Stretch> barred = 0;  ///< as in LinkNews
};

}  // namespace ranpool::server
