#pragma once

#include <array>

#include "nr/coding/format.h"
#include "phy/link_curve.h"
#include "phy/phy.h"

/// What is known in advance about each PRB count and MCS.
namespace ranpool::phy {

/// The real physical layer on one whole block. Times are CPU nanoseconds.
struct Measurement {
  Waterfall waterfall;
  float demodulate = 0;  ///< one reception of a flat channel, from compressed samples to soft bits
  float pass = 0;        ///< decoding, if every code block passes
  float fail = 0;        ///< decoding, if every code block fails
  float combined = 0;    ///< decoding a failed attempt together with its retransmission
  float encode = 0;
};

/// measured.inc has a row for each of these, for each MCS in turn.
inline constexpr std::array<int, 9> kMeasuredPrbs = {1, 2, 3, 4, 16, 32, 64, 128, 273};

const nr::TransportFormat& format(int prbs, int mcs);

/// Interpolated between the measured PRB counts.
const Measurement& measurement(int prbs, int mcs);

}  // namespace ranpool::phy
