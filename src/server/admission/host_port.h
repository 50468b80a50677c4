#pragma once

#include "protocol/port_shares.h"
#include "server/admission/books.h"
#include "server/admission/request.h"

namespace ranpool::server {

/// A host's port, as one shard sees it.
class HostPort {
 public:
  HostPort(const protocol::Settings& settings, HostBooks& books)
      : shares_(settings), books_(books), pages_(books.port) {}

  void on_handed_in(Slot slot, std::int64_t bytes) { pages_[slot].handed_in.add(slot, bytes); }
  std::int64_t handed_in(Slot slot) const { return pages_[slot].handed_in.get(slot); }
  /// Once a slot. The upper layers hand in more for the sites that a crash brings. What one slot leaves, the
  /// next may use.
  void tick(Slot now) {
    const std::int64_t over = (handed_in(now - 1) + handed_in(now - 2)) / 2 - shares_.submissions;
    share_ = shares_.uplink - std::clamp<std::int64_t>(over, 0, shares_.uplink * 3 / 4);
  }

  /// The uplink slot that `fits` and `has_queue` are about.
  void look_at(Slot slot) {
    const double rate = static_cast<double>(share_ + shares_.spare) / kSlotTime;
    const auto start_of = [&](Slot one) { return slot_start(one) + books_.samples(one).start; };
    Nanos busy_until = kLongAgo;
    for (Slot earlier = slot - pages_.size() / 2; earlier < slot; ++earlier) {
      if (const auto bytes = static_cast<double>(own(earlier) + partners(earlier)); bytes > 0)
        busy_until = std::max(busy_until, start_of(earlier)) + static_cast<Nanos>(bytes / rate);
    }
    queue_ = static_cast<std::int64_t>(rate *
                                       static_cast<double>(std::max<Nanos>(busy_until - start_of(slot), 0)));
    room_ = static_cast<std::int64_t>(static_cast<double>(share_) * books_.samples(slot).slots());
  }
  /// The window in which a slot's samples would fit, if the host's own were this many bytes.
  Nanos time_for(Slot slot, std::int64_t bytes) const {
    return (bytes + partners(slot)) * kSlotTime / share_;
  }
  bool has_queue() const { return queue_ > 0; }
  /// A pair's servers get the same samples, so the host's own sites have half of the port whatever its
  /// partners ask. A slot's first block may be larger, and later slots wait until it has drained.
  bool fits(const Request& request) const {
    const Slot slot = request.place.slot;
    const std::int64_t ahead = queue_ + own(slot);
    // Their plans may not all be here yet.
    const std::int64_t theirs = std::min(std::max(partners(slot), partners(slot - 1)), room_ / 2);
    return (ahead == 0 && request.largest == 0) || ahead + theirs + request.work.bytes <= room_;
  }
  /// Each owner books only its own port, so several can overfill one standby's. They may have its spare part
  /// too. With no queue it bears the first or only site's `bytes` whatever their size, as their owner does.
  bool is_overfull(Slot slot, std::int64_t bytes, bool is_first) {
    look_at(slot);
    return (queue_ > 0 || (!is_first && partners(slot) > bytes)) &&
           queue_ + own(slot) + partners(slot) > room_ + room_ / 4;
  }
  void take(const Request& request) {
    pages_[request.place.slot].own.add(request.place.slot, request.work.bytes);
  }
  /// What partners are expected to have granted has changed by this much.
  void expect(Slot slot, std::int64_t more) { pages_[slot].partners.add(slot, more); }
  std::int64_t own(Slot slot) const { return pages_[slot].own.get(slot); }

  bool try_downlink(const Request& request) {
    const Slot slot = request.place.slot;
    return pages_[slot].downlink.try_add(slot, request.bytes, 0, shares_.downlink - request.bytes);
  }

 private:
  std::int64_t partners(Slot slot) const { return pages_[slot].partners.get(slot); }

  protocol::PortShares shares_;
  const HostBooks& books_;
  SlotRing<PortPage>& pages_;
  std::int64_t share_ = shares_.uplink;  ///< of a slot, for the uplink
  std::int64_t queue_ = 0;  ///< the bytes that earlier slots leave ahead of the one that is looked at
  std::int64_t room_ = 0;   ///< in its window
};

}  // namespace ranpool::server
