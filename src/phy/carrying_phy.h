#pragma once

#include <memory>

#include "phy/phy.h"

namespace ranpool::phy {

/// The tunable decoder, and the simulator's model of either decoder: the kinds whose samples carry the
/// payload.
std::unique_ptr<Phy> make_carrying_phy(const Config& config);

/// What it needs of Decoding::scratch.
inline constexpr std::size_t kCarryingScratchBytes = 128;

/// Whether the tables of outcomes and costs hold for this decoder.
constexpr bool is_as_measured(const Config& config) {
  return config.kind == Config::Kind::kTunable || config.max_iterations == Config{}.max_iterations;
}

}  // namespace ranpool::phy
