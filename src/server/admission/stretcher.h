#pragma once

#include "server/admission/host_port.h"

namespace ranpool::server {

/// One shard's part in choosing how far the pool stretches the samples' windows: as far as the link, any port
/// or any site's own link has lately needed. The choice goes round with each slot's deal, and holds for the
/// slots whose plans come after it.
class Stretcher {
 public:
  Stretcher(const protocol::Settings& settings, HostBooks& books) : settings_(settings), books_(books) {}

  void on_plan(Slot slot) { books_.window[slot].stretch.try_add(slot, stretch() + 1, 0, 0); }
  void on_asked_by_a_site(Slot slot, double bytes) {
    books_.window[slot].site_time.raise(slot, static_cast<Nanos>(8 * bytes / settings_.site_gbps));
  }
  void on_answers(Slot slot, std::span<const Request> answers) {
    std::int64_t wanted = 0;
    std::int64_t pressure = 0;
    for (const Request& one : answers) {
      const bool is_refused = one.answer == Request::Answer::kRefused;
      const bool by_cores = is_refused && one.cause == Cause::kCores;
      if (!by_cores) wanted += one.bytes;
      if (is_refused) pressure += by_cores ? -one.bytes : one.bytes;
    }
    books_.window[slot].wanted.add(slot, wanted);
    books_.window[slot].pressure.add(slot, pressure);
  }
  void on_offer_failed(const Request& request) {
    const Slot slot = request.place.slot;
    books_.window[slot].wanted.add(slot, -request.bytes);
    books_.window[slot].pressure.add(slot, -request.bytes);
  }

  /// What the windows now take of the time for decoding.
  Nanos delay() const { return books_.windows.delay(stretch()); }
  /// Once a slot, with the most of the usual time for decoding that any result took. No sum of work shows a
  /// slow host's widest block, or a site that sends late.
  void tick(double latest_result) {
    if (latest_result < kCloseCall || delay() == 0) return;
    const int unused = stretch() == protocol::kUnknownStretch ? 0 : protocol::kFullStretch - stretch();
    const int barred = std::min<int>(unused + kBarred, protocol::kFullStretch);
    if (barred > books_.barred) books_.barred = static_cast<protocol::Stretch>(barred);
  }

  /// These two are about the slot before the deal's, which has been answered.
  protocol::LinkNews news_of(Slot slot, double link_bytes_per_slot, const HostPort& port) {
    if (slot % kSlotsToRegain == 0 && books_.barred > 0) --books_.barred;
    const WindowPage& page = books_.window[slot];
    const std::int64_t wanted = page.wanted.get(slot);
    const Nanos at_host =
        std::max(page.site_time.get(slot), port.time_for(slot, wanted / settings_.uplink_copies));
    return {.link_time = on_wire(std::llround(static_cast<double>(wanted) * kSlotTime / link_bytes_per_slot)),
            .pressure = signed_on_wire(page.pressure.get(slot)),
            .stretch = stretch(),
            .needed = with_headroom(slot, at_host),
            .barred = books_.barred};
  }
  /// A longer window leaves the cores less time, so it moves towards whichever refuses less.
  void on_news(Slot slot, const protocol::LinkNews& news) {
    const bool is_first = news.stretch == protocol::kUnknownStretch;
    if (is_first && news.link_time == 0 && news.pressure == 0) return;
    const int needed = std::max(news.needed, with_headroom(slot, news.link_time));
    const int most = is_first || news.pressure > 0 ? protocol::kFullStretch : news.stretch + kRise;
    const int next = news.pressure < 0 ? news.stretch - kFall : std::clamp(needed, news.stretch - 1, most);
    const int allowed = std::min(next, protocol::kFullStretch - news.barred);
    books_.stretch = static_cast<protocol::Stretch>(std::max<int>(allowed, protocol::kNoStretch));
  }

 private:
  /// The most that the stretch gains in a slot with no refusal, and what it loses if the cores are short.
  static constexpr int kRise = 24;
  static constexpr int kFall = 48;
  /// A result this late bars so much of the stretch, of which one step comes back in so many slots.
  static constexpr double kCloseCall = 0.85;
  static constexpr int kBarred = 32;
  static constexpr Slot kSlotsToRegain = 4;

  /// The next slot may have half as much again.
  protocol::Stretch with_headroom(Slot slot, Nanos time) const {
    return books_.windows.stretch_for(slot, time + time / 2);
  }
  protocol::Stretch stretch() const { return books_.stretch.load(std::memory_order_relaxed); }

  const protocol::Settings& settings_;
  HostBooks& books_;
};

}  // namespace ranpool::server
