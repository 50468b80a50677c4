#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// A setting that only the real receiver can follow.
struct ModelLimit {
  std::string_view key;
  std::string setting;  ///< in words
  std::string cause;
};

/// The first that is beyond the tables by which the modelled PHY and the tunable decoder pass or fail a
/// block.
std::optional<ModelLimit> beyond_the_model(const Scenario& scenario);

}  // namespace ranpool::rig
