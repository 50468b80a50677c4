#pragma once

#include "protocol/settings.h"

namespace ranpool::protocol {

inline phy::UplinkCarrier uplink_carrier(const Settings& settings, CarrierId id) {
  const Carrier carrier = settings.carrier(id);
  return {id, carrier.numerology(), carrier.antennas, settings.streams_of(id)};
}

}  // namespace ranpool::protocol
