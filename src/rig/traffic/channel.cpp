#include "rig/traffic/channel.h"

#include <boost/random/normal_distribution.hpp>

#include "base/random.h"

namespace ranpool::rig {
namespace {
constexpr std::uint64_t kChannelLabel = 0x736E72;
}  // namespace

Channel::Channel(const Scenario& scenario, int site)
    : seed_(mix(scenario.seed, kChannelLabel)),
      low_db_(scenario.traffic.snr_low_db),
      high_db_(scenario.traffic.snr_high_db) {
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

}  // namespace ranpool::rig
