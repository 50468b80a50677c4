#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "rig/sizing/trial.h"

namespace ranpool::rig::sizing {

/// The user's own figures. None has a default, and money is in any one currency.
struct Prices {
  struct Machine {
    std::optional<double> watts = {};
    std::optional<double> price = {};
  };

  Machine server = {};
  Machine box = {};
  /// What one box has, and the carriers that it takes. A site gets as many as it needs. With neither, it gets
  /// one, of just the cores that it needs.
  std::optional<int> box_cores = {};
  std::optional<int> box_carriers = {};
  std::optional<double> kwh = {};
  std::optional<double> gbps_year = {};  ///< of the shared link
  double years = 5;
};

/// Adds the `comparison` of the pool with boxes, and what that assumed. `boxes` is from `size_boxes`.
void add_comparison(nlohmann::ordered_json& summary, const protocol::Settings& settings, const Size& size,
                    const std::vector<int>& boxes, const Prices& prices);

}  // namespace ranpool::rig::sizing
