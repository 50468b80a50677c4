#include "protocol/site_time.h"

#include <algorithm>

#include "phy/phy.h"

namespace ranpool::protocol {
namespace {

// For an antenna of the widest carrier.
constexpr Nanos kFfts = 87'500;
constexpr Nanos kToCompress = 9'500;

Nanos to_equalise(int antennas, int layers) { return micros(35) * antennas * layers; }

}  // namespace

SiteTime::SiteTime(const Carrier& carrier, bool equalises)
    : ffts(kFfts * carrier.antennas * carrier.prbs / phy::kMaxPrbs),
      added((equalises ? to_equalise(carrier.antennas, carrier.ul_layers) : kToCompress * carrier.antennas) *
            carrier.prbs / phy::kMaxPrbs) {}

// What one core needs for a full carrier of four antennas. More antennas need more cores for their FFTs too.
// Past four layers the site must add cores instead of time, or the pool would have none left to decode.
Nanos time_to_equalise(const Settings& settings) {
  constexpr Nanos kForEachLayer = micros(150);
  return settings.phy.combine_at_radio ? kForEachLayer * std::min(settings.ul_layers, 4) : 0;
}

}  // namespace ranpool::protocol
