#pragma once

namespace ranpool::nr {

/// What the receiver that has the antennas' samples can say of a transmission before it is decoded.
struct Hearing {
  /// Of a layer behind the equaliser, or 0 if the samples show none.
  float sinr = 0;
  float delay_ns = 0;
  /// Its pilots stand out from the noise.
  bool is_heard = false;
  /// There was only noise, as if no device had sent.
  bool is_silent = false;
};

}  // namespace ranpool::nr
