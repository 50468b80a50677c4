#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/sheet.h"
#include "protocol/carrier.h"

namespace ranpool::config {

struct Deployment;

/// By Direction: a share of all PRBs, whichever slots the direction has.
using Loads = std::array<double, 2>;

/// A real network's sites and carriers, from the key `cells`. Empty where all sites are alike.
struct Inventory {
  /// Of `csv()`, which adds `busy_hour` and `cell` if the sheet has those.
  static constexpr std::string_view kSavedHeader =
      "site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check";

  struct Carrier : protocol::Carrier {
    std::array<double, 2> utilisation{};  ///< by Direction: the share of that direction's PRBs
    std::optional<int> busy_hour = {};    ///< of the day, in which it has that utilisation
    std::string name = {};                ///< unique in its site; empty if the sheet names no cells
    std::string id = {};                  ///< its `cell_id`, which `csv()` leaves out
  };
  struct Site {
    std::string name;
    Nanos fibre_delay = 0;
    std::vector<Carrier> carriers;
    std::string id = {};  ///< its `site_id`, which `csv()` leaves out
  };

  std::vector<Site> sites;  ///< in the order of their first rows
  SheetReading reading;

  /// How many different busy hours its carriers have.
  int busy_hours() const;
  /// How the sheet was read and is played, in words.
  std::string reading_text() const;
  /// With every value spelt out, so that it reads back the same under any scenario.
  std::string csv() const;
};

/// A spreadsheet writes an hour as 21, as 21:00, or as 21:00:00.
std::optional<int> hour_of_day(std::string_view text);
inline constexpr std::string_view kNotAnHour = "but it is a whole hour from 0 to 23, as 21 or 21:00";
inline constexpr std::string_view kNotAShare =
    "but it is a share up to 1, or a percentage with its sign up to 100%";

/// `bytes` are a CSV file's, called `name`. What it leaves out is the deployment's, or in `loads`. Throws
/// InputError.
Inventory read_inventory(const std::string& bytes, const std::string& name, const Deployment& deployment,
                         Loads loads, const SheetGuide& guide = {});

/// Whether `table` is as 0.6.0 and earlier saved it. They played every carrier with the most antennas.
bool is_saved_with_one_antenna_count(std::string_view table);

/// Sets the sizes that follow from the deployment's inventory. Every site gets numbers for as many
/// carriers as the largest has, and those that it lacks have no PRBs.
void size_by_inventory(Deployment& deployment);

}  // namespace ranpool::config
