#pragma once

#include "server/admission/host_port.h"
#include "server/admission/work.h"

namespace ranpool::server {

/// One shard's part in letting the sites send a slot's samples as fast as the link and the ports allow.
///
/// It goes by the slot's own plans, which the dealers add up. The sites whose plans are in that sum use their
/// own shares of the link and no more, and all others keep their window. So a lost message only slows a site.
class Hastener {
 public:
  Hastener(const protocol::Settings& settings, HostBooks& books) : settings_(settings), books_(books) {}

  void on_plan(Slot slot, std::int64_t asked, std::int64_t share) {
    if (!books_.windows.stands_out(slot)) return;
    books_.haste[slot].asked.add(slot, asked);
    books_.haste[slot].share.add(slot, share);
  }

  /// For the host's report. A link that has shown a queue may be slower than anybody knows.
  protocol::SlotDemand demand(Slot slot, const HostPort& port, bool doubts_link) {
    HastePage& page = books_.haste[slot];
    const std::int64_t share = page.share.get(slot);
    const std::int64_t asked = page.asked.get(slot);
    page.reported.set(slot, asked);
    return {on_wire(asked), on_wire(share),
            on_wire(doubts_link ? kNever : port.time_for(slot, asked / settings_.uplink_copies))};
  }
  void on_deal(Slot slot, const protocol::SlotDemand& pool) {
    // The link may have slowed since it was last full. Samples that all fit its queue then arrive no later
    // for their haste.
    if (pool.asked == 0 || pool.share == 0 || pool.asked > settings_.switch_buffer_bytes) return;
    const Nanos on_link = kSlotTime * pool.asked / pool.share;
    const Nanos length = std::max<Nanos>({on_link + on_link / kSpare, pool.port_time, 1});
    if (length < books_.samples(slot).length) books_.haste[slot].length.set(slot, length);
  }

  /// As protocol::Haste::time, or 0 if the sites are to keep their window.
  Nanos length(Slot slot) const {
    const HastePage& page = books_.haste[slot];
    return page.asked.get(slot) == page.reported.get(slot) ? page.length.get(slot) : 0;
  }

 private:
  /// One part in so many is left for plans, marks and the sites' differing fibres.
  static constexpr int kSpare = 4;

  const protocol::Settings& settings_;
  HostBooks& books_;
};

}  // namespace ranpool::server
