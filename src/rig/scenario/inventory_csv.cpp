#include <fmt/format.h>

#include <map>
#include <sstream>

#include "rig/scenario/csv.h"
#include "rig/scenario/feasible.h"
#include "rig/scenario/forms.h"

namespace ranpool::rig {
namespace {

enum Column : std::uint8_t {
  kSite,
  kBandwidth,
  kPrbs,
  kAntennas,
  kFibre,
  kUplink,
  kDownlink,
  kSpacing,
  kColumns
};

/// As `plain` makes them. A column may go without its unit.
constexpr std::array<std::array<std::string_view, 3>, kColumns> kNames = {{
    {"site", "site_name", "site_id"},
    {"bandwidth_mhz", "bandwidth"},
    {"prbs"},
    {"antennas"},
    {"fibre_km", "fiber_km"},
    {"ul_prb_util"},
    {"dl_prb_util"},
    {"scs_khz", "scs", "subcarrier_spacing_khz"},
}};

constexpr int kMostSites = 10'000;
constexpr int kFewestPrbs = 4;

/// MHz and PRBs at 30 kHz: TS 38.104 table 5.3.2-1.
constexpr std::array<std::pair<int, int>, 15> kBandwidths = {{{5, 11},
                                                              {10, 24},
                                                              {15, 38},
                                                              {20, 51},
                                                              {25, 65},
                                                              {30, 78},
                                                              {35, 92},
                                                              {40, 106},
                                                              {45, 119},
                                                              {50, 133},
                                                              {60, 162},
                                                              {70, 189},
                                                              {80, 217},
                                                              {90, 245},
                                                              {100, 273}}};

/// `UL PRB util (%)` becomes `ul_prb_util`.
std::string plain(std::string_view heading) {
  std::string name;
  for (const char c : text::lower(heading)) {
    if (std::isalnum(static_cast<unsigned char>(c)) != 0) {
      name += c;
    } else if (!name.empty() && name.back() != '_') {
      name += '_';
    }
  }
  if (name.ends_with('_')) name.pop_back();
  return name;
}

class InventoryCsv {
 public:
  InventoryCsv(const std::string& bytes, const std::string& name, const Scenario& scenario)
      : scenario_(scenario), in_(text::as_utf8(bytes)), csv_(in_, name) {
    csv_.find_header(
        [this](const Csv::Fields& fields) { return place_columns(fields); },
        "the column site, and any of bandwidth_mhz, prbs, antennas, fibre_km, ul_prb_util, dl_prb_util", 2);
  }

  Inventory read() {
    while (csv_.next_row()) add_row();
    if (inventory_.sites.empty()) csv_.fail("there are no rows under the header");
    for (Inventory::Site& site : inventory_.sites) {
      if (site.fibre_delay < 0) site.fibre_delay = scenario_.settings.fibre_delay;
    }
    return std::move(inventory_);
  }

 private:
  Csv::Fields place_columns(const Csv::Fields& fields) {
    Csv::Fields lacking;
    places_.fill(std::string_view::npos);
    // Backwards, so that the documented name wins.
    for (std::size_t alias = kNames[0].size(); alias-- > 0;) {
      for (int column = 0; column < kColumns; ++column) {
        const std::string_view name = kNames[column][alias];
        const auto matches = [&](std::string_view field) { return !name.empty() && plain(field) == name; };
        const auto found = std::ranges::find_if(fields, matches);
        if (found == fields.end()) continue;
        if (std::ranges::count_if(fields, matches) > 1) lacking.push_back(name);
        places_[column] = found - fields.begin();
        in_percent_[column] = found->find('%') != std::string_view::npos;
      }
    }
    if (places_[kSite] == std::string_view::npos) lacking.push_back(kNames[kSite][0]);
    // Or a title such as "Site list" would pass for a header.
    if (fields.size() > 1 &&
        std::count(places_.begin() + 1, places_.end(), std::string_view::npos) == kColumns - 1)
      lacking.emplace_back("the other columns");
    return lacking;
  }

  std::string_view field(Column column) const { return csv_.field(places_[column]); }
  [[noreturn]] void fail(Column column, std::string_view cause) const {
    csv_.fail(fmt::format("{} is {}, {}", kNames[column][0], text::quote(field(column)), cause));
  }

  /// Nothing for an empty cell. `unit` may follow the number.
  std::optional<double> number(Column column, std::string_view unit = "") const {
    std::string digits = text::lower(field(column));
    if (digits.empty()) return std::nullopt;
    if (digits.ends_with(unit)) digits.resize(digits.size() - unit.size());
    std::ranges::replace(digits, ',', '.');
    const std::optional<double> value = text::number(text::trimmed(digits));
    if (!value || *value < 0) fail(column, "which is not a number of zero or more");
    return value;
  }

  int prbs() const {
    if (number(kSpacing, "khz").value_or(30) != 30)
      fail(kSpacing, "but the pool serves only 30 kHz carriers");
    const std::optional<double> stated = number(kPrbs);
    if (stated && (*stated < kFewestPrbs || *stated > phy::kMaxPrbs || *stated != std::floor(*stated)))
      fail(kPrbs, fmt::format("but a carrier has a whole number from {} to {}", kFewestPrbs, phy::kMaxPrbs));
    const std::optional<double> mhz = number(kBandwidth, "mhz");
    if (!mhz) return static_cast<int>(stated.value_or(scenario_.settings.prbs));
    const auto* known = std::ranges::find(kBandwidths, *mhz, &std::pair<int, int>::first);
    if (known == kBandwidths.end())
      fail(kBandwidth, "but a 30 kHz carrier has 5 to 50 MHz in steps of 5, or up to 100 in steps of 10");
    if (stated > known->second) {
      fail(kPrbs, fmt::format("but {} MHz has {} at 30 kHz, and the pool serves no 15 kHz carrier", *mhz,
                              known->second));
    }
    return static_cast<int>(stated.value_or(known->second));
  }

  int antennas() const {
    const double count = number(kAntennas).value_or(scenario_.settings.phy.antennas);
    if (count != 1 && count != 2 && count != 4)
      fail(kAntennas,
           "but 1, 2 or 4 receive streams can cross the fronthaul: give the streams, not the elements");
    return static_cast<int>(count);
  }

  double utilisation(Column column, Direction direction, double scenario_load) const {
    const double slots = scenario_.tdd.share(direction);
    const std::optional<double> value = number(column, "%");
    if (!value) return slots > 0 ? std::min(scenario_load / slots, 1.0) : 0;
    const bool percent = in_percent_[column] || field(column).ends_with('%');
    if (*value > (percent ? 100 : 1))
      fail(column, "but it is a share up to 1, or a percentage with its sign up to 100%");
    return percent ? *value / 100 : *value;
  }

  Inventory::Site& site() {
    std::string name = text::one_line(field(kSite));
    // A spreadsheet leaves a merged cell empty in all but its first row.
    if (name.empty() && inventory_.sites.empty()) csv_.fail("the row has no site");
    if (name.empty()) return inventory_.sites[last_];
    const auto [entry, is_new] = numbers_.try_emplace(name, inventory_.sites.size());
    if (is_new && numbers_.size() > kMostSites) csv_.fail(fmt::format("there are over {} sites", kMostSites));
    if (is_new) inventory_.sites.push_back({std::move(name), -1, {}});
    return inventory_.sites[last_ = entry->second];
  }

  void add_row() {
    if (csv_.is_only(places_[kSite]))
      fail(kSite, "and the row has nothing else: if it is a note, start it with '# '");
    Inventory::Site& of = site();
    if (of.carriers.size() == protocol::Settings::kMaxCarriersPerSite) {
      csv_.fail(fmt::format("a radio unit has at most {} carriers: give the rest of {} another name",
                            of.carriers.size(), text::quote(of.name)));
    }
    const Traffic& traffic = scenario_.traffic;
    of.carriers.push_back({prbs(),
                           antennas(),
                           {utilisation(kUplink, Direction::kUplink, traffic.uplink_load),
                            utilisation(kDownlink, Direction::kDownlink, traffic.downlink_load)}});
    const std::optional<double> km = number(kFibre, "km");
    if (!km) return;
    const Nanos delay = std::llround(std::min(*km, 1e6) * form::kKilometres);
    if (const std::string cause = why_too_far(scenario_.settings, delay); !cause.empty())
      fail(kFibre, "and " + cause);
    of.fibre_delay = std::max(of.fibre_delay, delay);
  }

  const Scenario& scenario_;
  std::istringstream in_;
  Csv csv_;
  std::array<std::size_t, kColumns> places_{};
  std::array<bool, kColumns> in_percent_{};
  Inventory inventory_;
  std::map<std::string, std::size_t> numbers_;
  std::size_t last_ = 0;
};

}  // namespace

Inventory read_inventory(const std::string& bytes, const std::string& name, const Scenario& scenario) {
  return InventoryCsv(bytes, name, scenario).read();
}

}  // namespace ranpool::rig
