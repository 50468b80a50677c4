#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/sheet.h"
#include "config/tdd.h"

namespace ranpool::config {

struct Deployment;

/// By Direction: a share of all PRBs, whichever slots the direction has.
using Loads = std::array<double, 2>;

/// A real network's sites and carriers, from the key `cells`. Empty where all sites are alike.
struct Inventory {
  /// Of `csv()`.
  static constexpr std::string_view kSavedHeader = "site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util\n";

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
  SheetReading reading;

  /// Over all PRBs of that direction.
  double utilisation(Direction direction) const;
  /// With every value spelt out, so that it reads back the same under any scenario.
  std::string csv() const;
};

/// `bytes` are a CSV file's, called `name`. What it leaves out is the deployment's, or in `loads`. Throws
/// InputError.
Inventory read_inventory(const std::string& bytes, const std::string& name, const Deployment& deployment,
                         Loads loads, const SheetGuide& guide = {});

/// Sets the sizes that follow from the deployment's inventory. Every site gets numbers for as many
/// carriers as the largest has, and those that it lacks have no PRBs.
void size_by_inventory(Deployment& deployment);

}  // namespace ranpool::config
