#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "rig/sizing/trial.h"

namespace ranpool::rig::sizing {

/// The user's own figures. Money is in any one currency.
struct Prices {
  struct Machine {
    std::optional<double> watts = {};
    std::optional<double> price = {};
  };

  Machine server = {};
  Machine box = {};
  /// The pool's other hosts. What is not given is taken from a box for a site's, and from a server for an
  /// upper node's.
  Machine site = {};
  Machine upper = {};
  /// What one box has, and the carriers that it takes. A site gets as many as it needs. With neither, it gets
  /// one, of just the cores that it needs.
  std::optional<int> box_cores = {};
  std::optional<int> box_carriers = {};
  std::optional<double> kwh = {};
  std::optional<double> gbps_year = {};  ///< of the shared link
  double years = 5;
};

/// What a pool needs beside its servers. Each site and each upper node keeps one core busy.
struct OtherHosts {
  explicit OtherHosts(const protocol::Settings& settings)
      : sites(settings.sites),
        uppers(settings.dus ? 0 : settings.uppers),
        cores(settings.sites + settings.uppers) {}

  int sites;
  int uppers;  ///< a DU's upper node runs on its site's host
  int cores;
};

/// The cores that a box needs beside those from `size_boxes`, for the work of the site and its upper node.
inline constexpr int kOtherCoresOfABox = 1;

/// Adds the `comparison` of the pool with boxes, and what that assumed. It is null unless the summary's size
/// held. `boxes` is from `size_boxes`.
void add_comparison(nlohmann::ordered_json& summary, const protocol::Settings& settings, const Size& size,
                    const std::vector<int>& boxes, const Prices& prices);

}  // namespace ranpool::rig::sizing
