#pragma once

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "base/random.h"
#include "protocol/block_limit.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// Bounds a site's plans by its last grants. Refused blocks are planned again at once, so without a bound an
/// overloaded server would spend its slot on refusing, and never recover.
///
/// A plan may have a quarter more entries than were granted, and some headroom. The headroom shrinks whenever
/// the site is turned away, and comes back slowly.
class PlanLimit {
 public:
  explicit PlanLimit(const protocol::Settings& settings)
      : most_headroom_(std::max(kFlood * settings.servers / settings.sites, kLeastBurst)),
        short_plan_(std::min({kFlood * settings.servers / settings.sites, kLeastBurst, link_room(settings)})),
        headroom_(most_headroom_) {
    chosen_.reserve(protocol::Settings::kMaxBlocksPerPlan);
  }

  /// How a plan fared. A grant that came too late to use counts as turning its block away; silence does not.
  void on_answer(std::size_t granted, std::size_t turned_away) {
    // An odd refusal in a long plan is no overload.
    if (turned_away > granted / 8) {
      headroom_ = std::clamp<std::size_t>(headroom_ - (headroom_ + 7) / 8, 1, kLeastBurst);
      granted_ = std::max(granted, granted_ / 2);
    } else {
      headroom_ = std::min(headroom_ + 1 + headroom_ / 8, most_headroom_);
      granted_ = std::max(granted, granted_ - granted_ / 8);
    }
  }

  /// How the samples of a slot's `sent` blocks fared. Every block has a part in every datagram, so a burst
  /// that overflows a queue loses them all, and would again each time that they are sent together.
  void on_samples(std::size_t sent, bool answered) {
    slots_lost_ = answered ? 0 : slots_lost_ + 1;
    if (answered) most_ = std::min<std::size_t>(most_ + 1 + most_ / 8, protocol::Settings::kMaxBlocksPerPlan);
    if (slots_lost_ > kSlotsOfACrash) most_ = std::clamp<std::size_t>(sent / 2, 1, most_);
  }

  /// The indices of the blocks to ask for, in order: the ones that have waited longest.
  std::span<const std::uint16_t> choose(Slot slot, std::span<const PlannedBlock> blocks) {
    const std::size_t limit = std::min(granted_ + granted_ / 4 + headroom_, most_);
    chosen_.resize(blocks.size());
    std::iota(chosen_.begin(), chosen_.end(), 0);
    if (chosen_.size() <= std::max(limit, std::min(short_plan_, most_))) return chosen_;
    const auto claim = [&](std::uint16_t index) { return std::pair(blocks[index].waited, mix(slot, index)); };
    std::ranges::nth_element(chosen_, chosen_.begin() + static_cast<std::ptrdiff_t>(limit), std::greater{},
                             claim);
    chosen_.resize(limit);
    std::ranges::sort(chosen_);
    return chosen_;
  }

 private:
  /// The entries that a server can refuse in a slot without making anything late. Its sites share them.
  static constexpr int kFlood = 400;
  static constexpr int kLeastBurst = 16;
  /// Samples that were granted before a pair died are lost for this long, and that is no congestion.
  static constexpr int kSlotsOfACrash = 8;

  /// The entries that take a quarter of what a site's share of the link leaves. Plans that booked all of it
  /// would never be granted, and so never get shorter.
  static int link_room(const protocol::Settings& settings) {
    const double share = settings.link_gbps / 8 * kSlotTime / settings.sites / settings.uplink_copies;
    const double entries = (share - protocol::kUplinkBytesPerSite) / 4 / protocol::kMessageBytesPerBlock;
    return static_cast<int>(std::clamp<double>(entries, 0, kLeastBurst));
  }

  std::size_t most_headroom_;
  std::size_t short_plan_;  ///< which is no flood. Cut, its few wide blocks would keep the small ones out
  std::size_t headroom_;
  std::size_t granted_ = 0;  ///< the most lately
  std::size_t most_ = protocol::Settings::kMaxBlocksPerPlan;
  int slots_lost_ = 0;  ///< in a row
  std::vector<std::uint16_t> chosen_;
};

}  // namespace ranpool::ru
