#pragma once

#include <array>
#include <deque>
#include <numeric>
#include <utility>
#include <vector>

#include "base/slot_ring.h"
#include "protocol/sample_windows.h"
#include "protocol/timing.h"
#include "server/admission/slot_counter.h"

/// All that a host's shards share of admission. It is only counters: each shard decides for its own sites,
/// and learns for itself from the same sums.
namespace ranpool::server {

/// The work that some cores have been promised, in the cost tables' nanoseconds.
struct CoreBooks {
  struct alignas(64) Page {
    SlotCounter uplink;
    SlotCounter packets;   ///< the part of it that is
    SlotCounter longest;   ///< what repeating its slowest block would take of all the cores
    SlotCounter takeover;  ///< the largest `domains`
    SlotCounter offered;   ///< to standbys, of conforming work
    SlotCounter downlink;
    SlotCounter conforming_downlink;  ///< asked for
    SlotCounter excess_downlink;      ///< the same
  };
  /// What each of a pair would have to take from the other.
  struct Pair {
    SlotCounter theirs;
    SlotCounter ours;
    SlotCounter domains;  ///< for a failure domain's first server: `theirs` of all that would die with it
  };

  CoreBooks(Slot slots, int servers) : pages(slots), first_in_domain(servers) {
    for (int server = 0; server < servers; ++server) partners.emplace_back(slots);
    std::iota(first_in_domain.begin(), first_in_domain.end(), 0);
  }
  CoreBooks(Slot slots, const protocol::Settings& settings) : CoreBooks(slots, settings.servers) {
    for (int& first : first_in_domain) {
      const NodeId server = NodeId::server(std::exchange(first, 0));
      while (settings.apart(NodeId::server(first), server)) ++first;
    }
  }

  SlotRing<Page> pages;
  std::deque<SlotRing<Pair>> partners;         ///< by server
  std::vector<int> first_in_domain;            ///< the same
  alignas(64) std::atomic<Nanos> backlog = 0;  ///< what slots that are over have really left undone
};

/// One slot of one direction of the link, in bytes.
struct alignas(64) LinkPage {
  SlotCounter plans;  ///< how many have come
  SlotCounter brought;
  SlotCounter left;
  /// What waits for the dealer, and whether it has answered.
  SlotCounter overdue;
  SlotCounter conforming;
  SlotCounter excess;
  SlotCounter dealt;
};

/// What decides how far the samples' windows are stretched.
struct alignas(64) WindowPage {
  SlotCounter stretch;    ///< one more than the slot's, once its first plan has come
  SlotCounter wanted;     ///< link bytes, but for those that the cores refused
  SlotCounter pressure;   ///< as in LinkNews
  SlotCounter site_time;  ///< the longest that a site's own link would take
};

/// One slot of the host's port, in bytes.
struct alignas(64) PortPage {
  SlotCounter own;
  SlotCounter partners;
  SlotCounter downlink;
  SlotCounter handed_in;  ///< by the upper layers, during the slot
};

/// What the link was seen to do in one slot.
struct alignas(64) PathPage {
  SlotCounter promptness;  ///< SlotCounter::kMost, less the quickest round trip to a site
  SlotCounter arrived;     ///< bytes that crossed to this host
  SlotCounter delivered;   ///< the same to the whole pool, a slot earlier
  SlotCounter refusals;    ///< 1 if this host refused anything for want of link
};

struct HostBooks {
  /// Core c runs only the jobs of lane `c % lane_count`.
  HostBooks(const protocol::Settings& settings, int lane_count)
      : slots(protocol::Timing(settings).open_slots),
        link{SlotRing<LinkPage>(slots), SlotRing<LinkPage>(slots)},
        port(slots),
        path(slots),
        window(slots),
        windows(settings) {
    for (int lane = 0; lane < lane_count; ++lane) lanes.emplace_back(slots, settings);
  }

  /// When the sites send a slot's samples. That of a slot without a plan yet may still change.
  protocol::SampleWindow samples(Slot slot) const {
    const std::int64_t fixed = window[slot].stretch.get(slot);
    return windows.at(slot, fixed > 0 ? static_cast<protocol::Stretch>(fixed - 1)
                                      : stretch.load(std::memory_order_relaxed));
  }

  Slot slots;
  std::deque<CoreBooks> lanes;
  std::array<SlotRing<LinkPage>, 2> link;  ///< by direction
  SlotRing<PortPage> port;
  SlotRing<PathPage> path;
  SlotRing<WindowPage> window;
  protocol::SampleWindows windows;
  alignas(64) std::atomic<protocol::Stretch> stretch =
      protocol::kUnknownStretch;  ///< as the dealer last said

  /// Of all jobs so far: what they took, and what the table says of them.
  alignas(64) std::atomic<Nanos> spent = 0;
  std::atomic<Nanos> by_table = 0;
  /// What the shards' poll loops now take of each slot beyond what is booked.
  std::atomic<Nanos> unbooked = 0;
  /// All of the time that heartbeats have taken so far.
  alignas(64) std::atomic<Nanos> heartbeats = 0;
};

/// One shard's part of a sum that is kept for the host.
class Addend {
 public:
  explicit Addend(std::atomic<Nanos>& sum) : sum_(&sum) {}
  void set(Nanos part) {
    if (const Nanos more = part - std::exchange(part_, part); more != 0)
      sum_->fetch_add(more, std::memory_order_relaxed);
  }

 private:
  std::atomic<Nanos>* sum_;
  Nanos part_ = 0;
};

}  // namespace ranpool::server
