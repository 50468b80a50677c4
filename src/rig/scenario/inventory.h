#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/time.h"
#include "rig/scenario/tdd.h"

namespace ranpool::rig {

struct Scenario;

/// A real network's sites and carriers, from the key `cells`. Empty where all sites are alike.
struct Inventory {
  struct Carrier {
    int prbs = 0;
    int antennas = 1;
    std::array<double, 2> utilisation{};  ///< by Direction: the share of that direction's PRBs
  };
  struct Site {
    std::string name;
    Nanos fibre_delay = 0;
    std::vector<Carrier> carriers;
  };

  std::vector<Site> sites;  ///< in the order of their first rows
  std::string reading;      ///< how the file was understood: its columns, and the rows that were left out

  /// With every value spelt out, so that it reads back the same under any scenario.
  std::string csv() const;
};

/// `bytes` are a CSV file's, called `name`. What it leaves out is the scenario's. Throws InputError.
Inventory read_inventory(const std::string& bytes, const std::string& name, const Scenario& scenario);

/// Sets the sizes and loads that follow from the scenario's inventory. Every site gets numbers for as many
/// carriers as the largest has, and those that it lacks have no PRBs.
void apply_inventory(Scenario& scenario);

}  // namespace ranpool::rig
