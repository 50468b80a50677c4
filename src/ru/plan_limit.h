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
/// the site is turned away, and comes back slowly. Entries beyond that are cut. The credit also bounds the
/// load, which is only advice: the servers refuse what does not fit.
class PlanLimit {
 public:
  /// Some of a plan's blocks.
  struct Tally {
    std::size_t blocks = 0;
    int antenna_prbs = 0;

    void add(const PlannedBlock& block) { *this = {blocks + 1, antenna_prbs + block.antenna_prbs()}; }
  };

  PlanLimit(const protocol::Settings& settings, int site)
      : most_headroom_(std::max(kFlood * settings.servers / settings.sites, least_burst(settings))),
        short_plan_(std::min({kFlood * settings.servers / settings.sites, kLeastBurst, link_room(settings)})),
        headroom_(most_headroom_) {
    set_carriers(settings, site);
    prbs_ = all_prbs_;
    chosen_.reserve(protocol::Settings::kMaxBlocksPerPlan);
  }

  void set_carriers(const protocol::Settings& settings, int site) {
    all_prbs_ = 0;
    for (int index = 0; index < settings.carriers_per_site; ++index) {
      const protocol::Carrier& carrier = settings.carrier(site, index);
      const int weight = credit_per_prb(carrier.antennas, carrier.ul_layers, settings.phy.form());
      all_prbs_ += carrier.prbs * weight;
      least_prbs_ = std::max(least_prbs_, kLeastPrbs * weight);
    }
  }

  /// How a plan fared. A grant that came too late to use counts as turning its block away; silence does not.
  void on_answer(Tally granted, Tally turned_away) {
    const bool is_back = plans_after_silence_ > 0 && turned_away.blocks == 0 && granted.blocks > 0;
    plans_after_silence_ = std::max(plans_after_silence_ - 1, 0);
    // An odd refusal in a long plan is no overload.
    if (turned_away.blocks > granted.blocks / 8) {
      headroom_ = std::clamp<std::size_t>(headroom_ - (headroom_ + 7) / 8, 1, kLeastBurst);
      granted_ = std::max(granted.blocks, granted_ / 2);
    } else {
      headroom_ = std::min(headroom_ + 1 + headroom_ / (is_back ? 2 : 8), most_headroom_);
      granted_ = std::max(granted.blocks, granted_ - granted_ / 8);
    }
    // A burst that is refused once or twice leaves the credit above what the site usually sends. A few wide
    // blocks do not lower it, since they would take all that was left and hold back the many small ones.
    const bool is_overloaded =
        turned_away.antenna_prbs > granted.antenna_prbs / 8 && turned_away.blocks > granted.blocks / 4;
    prbs_ += is_overloaded ? (granted.antenna_prbs + least_prbs_ - prbs_) / 4
                           : prbs_ / (is_back ? 1 : 4) + least_prbs_;
    prbs_ = std::min(prbs_, all_prbs_);
    if (plans_after_silence_ > 0 && granted.blocks == 0 && turned_away.blocks > 0) {
      headroom_ = (headroom_ + 1) / 2;
      prbs_ = std::min(prbs_, (prbs_ + least_prbs_) / 2);
    }
    refused_ += turned_away.blocks > 0 ? turned_away.antenna_prbs : -(refused_ + 7) / 8;
  }

  /// A plan had no answer in time. A stall or a dip of the link begins and ends at once, unlike an overload.
  /// So for a while the credit halves with each plan that gets nothing, and doubles with each that gets all.
  void on_silence() { plans_after_silence_ = kPlansOfAnOutage; }

  /// A MAC fills its credit, so a site that is granted nothing must not have a whole short plan.
  fapi::Credit credit() const {
    const std::size_t blocks = std::max(limit(), std::min({short_plan_, most_, 2 * limit() - 1}));
    // In a pool of many sites, even the whole headroom is less than a burst.
    const bool has_headroom = headroom_ >= std::min<std::size_t>(kLeastBurst, most_headroom_);
    return {static_cast<int>(blocks), prbs_, prbs_ < all_prbs_ || !has_headroom};
  }

  /// What waits behind the plan that was last chosen, as in the PlanHeader.
  std::uint16_t waiting(std::span<const PlannedBlock> blocks, std::optional<std::int64_t> buffer_status) {
    Tally planned;
    Tally chosen;
    for (const PlannedBlock& block : blocks) planned.add(block);
    for (const std::uint16_t index : chosen_) chosen.add(blocks[index]);
    refused_ = std::min(refused_ + planned.antenna_prbs - chosen.antenna_prbs, kMostSlotsWaiting * all_prbs_);
    const std::int64_t waiting = std::max<std::int64_t>(buffer_status.value_or(refused_), 0);
    return static_cast<std::uint16_t>(
        std::min<std::int64_t>(waiting / std::max(chosen.antenna_prbs, 1), UINT16_MAX));
  }

  /// How the samples of a slot's `sent` blocks fared. Every block has a part in every datagram, so a burst
  /// that overflows a queue loses them all, and would again each time that they are sent together.
  void on_samples(std::size_t sent, bool answered) {
    slots_lost_ = answered ? 0 : slots_lost_ + 1;
    if (answered) most_ = std::min<std::size_t>(most_ + 1 + most_ / 8, protocol::Settings::kMaxBlocksPerPlan);
    if (slots_lost_ > kSlotsOfACrash) most_ = std::clamp<std::size_t>(sent / 2, 1, most_);
  }

  /// The indices of the blocks to ask for, in order: the ones that have waited longest. The upper node takes
  /// `intake` at most.
  std::span<const std::uint16_t> choose(Slot slot, std::span<const PlannedBlock> blocks,
                                        std::size_t intake = SIZE_MAX) {
    // Nobody answers an empty plan, so an idle site would keep a short credit for ever.
    empty_plans_ = blocks.empty() ? std::min(empty_plans_ + 1, kIdleSlots) : 0;
    if (empty_plans_ == kIdleSlots && credit().is_short) on_answer({}, {});
    const std::size_t limit =
        std::min(blocks.size() <= std::min(short_plan_, most_) ? blocks.size() : this->limit(), intake);
    chosen_.resize(blocks.size());
    std::iota(chosen_.begin(), chosen_.end(), 0);
    if (chosen_.size() <= limit) return chosen_;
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
  static constexpr int kPlansOfAnOutage = 24;

  /// The credit always has room for this many more than were granted.
  static constexpr int kLeastPrbs = 32;
  static constexpr int kMostSlotsWaiting = 100;
  /// More than a TDD pattern has between its uplink slots.
  static constexpr int kIdleSlots = 80;

  std::size_t limit() const { return std::min(granted_ + granted_ / 4 + headroom_, most_); }

  /// All sites may burst at once, and two servers read each entry. So the shards bound it.
  static int least_burst(const protocol::Settings& settings) {
    return std::clamp(kFlood / 2 * settings.servers * settings.shards / settings.sites, 1, kLeastBurst);
  }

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
  // In the credit's unit.
  int all_prbs_ = 0;
  int least_prbs_ = 0;
  int prbs_ = 0;
  int refused_ = 0;      ///< lately
  int slots_lost_ = 0;   ///< in a row
  int empty_plans_ = 0;  ///< the same
  int plans_after_silence_ = 0;
  std::vector<std::uint16_t> chosen_;
};

}  // namespace ranpool::ru
