#pragma once

#include "protocol/settings.h"

namespace ranpool::protocol {

/// What a full uplink slot of one carrier costs its site, on one core, in the hardest channel. The figures
/// are from journal/equalised-layers.md.
struct SiteTime {
  SiteTime(const Carrier& carrier, bool equalises);

  Nanos ffts = 0;   ///< which either split needs
  Nanos added = 0;  ///< to equalise the layers, or else to compress every antenna
};

/// How much of the deadline the sites have to equalise in. Zero if they send every antenna.
Nanos time_to_equalise(const Settings& settings);

}  // namespace ranpool::protocol
