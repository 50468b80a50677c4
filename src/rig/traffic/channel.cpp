#include "rig/traffic/channel.h"

#include <boost/math/special_functions/erf.hpp>
#include <boost/random/normal_distribution.hpp>
#include <numbers>
#include <utility>

#include "protocol/block_check.h"

namespace ranpool::rig {
namespace {
constexpr std::uint64_t kChannelLabel = 0x736E72;
constexpr double kVariationDb = 1;
}  // namespace

Channel::Channel(const Scenario& scenario, int site)
    : seed_(mix(scenario.seed, kChannelLabel)),
      low_db_(scenario.traffic.snr_low_db),
      high_db_(scenario.traffic.snr_high_db),
      target_bler_(scenario.traffic.target_bler),
      target_sigmas_(std::numbers::sqrt2 * boost::math::erfc_inv(2 * target_bler_)),
      link_(scenario.settings.phy, scenario.propagation) {
  for (const Event& event : scenario.events) {
    if (event.action == Event::Action::kFade && std::ranges::binary_search(event.sites, site)) {
      fades_.push_back({event.start, event.end, event.db});
    }
  }
}

double Channel::mean_snr_db(UserId user) const {
  return low_db_ + (high_db_ - low_db_) * Random(mix(seed_, user)).uniform();
}

double Channel::snr_db(double mean_db, UserId user, Slot slot) const {
  Random random(mix(mix(seed_, user), slot));
  double snr = boost::random::normal_distribution<double>(mean_db, kVariationDb)(random);
  for (const Fade& fade : fades_) {
    if (fade.start <= slot_start(slot) && slot_start(slot) < fade.end) snr -= fade.db;
  }
  return snr;
}

int Channel::choose_mcs(double mean_db, int prbs, Random& random) const {
  const auto errors = [&](int mcs) { return link_.block_error_rate(mcs, prbs, mean_db, kVariationDb); };
  // MCS n needs about n dB, so the search starts within a step or two of its end.
  int low = std::clamp(static_cast<int>(mean_db - link_.usual_loss_db() - target_sigmas_ * kVariationDb), 0,
                       phy::kMaxMcs - 1);
  double below = errors(low);
  double above = errors(low + 1);
  while (below > target_bler_) {
    if (low == 0) return 0;
    above = std::exchange(below, errors(--low));
  }
  while (above <= target_bler_) {
    if (++low == phy::kMaxMcs) return low;
    below = std::exchange(above, errors(low + 1));
  }
  return low + (random.uniform() * (above - below) < target_bler_ - below ? 1 : 0);
}

double Channel::snr_needed_db(int mcs, int prbs) const {
  return link_.snr_needed_db(mcs, prbs, target_bler_, kVariationDb);
}

int widened(int prbs, int mcs) {
  while (phy::shape(prbs, mcs).bytes <= protocol::kBlockCheckBytes) ++prbs;
  return prbs;
}

}  // namespace ranpool::rig
