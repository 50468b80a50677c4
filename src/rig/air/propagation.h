#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ranpool::rig {

/// What happens to every user's uplink on its way to each antenna: the scenario's `channel`.
struct Propagation {
  /// One line of sight, or a tapped delay line of TS 38.104 annex G.2.1 with uncorrelated antennas.
  enum class Model : std::uint8_t { kFlat, kTdlA30, kTdlB100, kTdlC300 };

  static constexpr std::array<std::string_view, 4> kModelNames = {"flat", "tdla30", "tdlb100", "tdlc300"};

  Model model = Model::kFlat;
  /// The greatest Doppler shift. At 0, taps hold still for a slot and are drawn afresh for the next, since a
  /// user would otherwise stay in its fade for ever.
  double doppler_hz = 0;
  double offset_hz = 0;
  double delay_ns = 0;

  bool operator==(const Propagation&) const = default;
  /// The same gain on every element.
  bool is_still() const { return *this == Propagation{}; }
};

}  // namespace ranpool::rig
