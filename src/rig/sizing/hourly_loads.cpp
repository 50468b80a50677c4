#include <fmt/format.h>

#include <cmath>
#include <map>
#include <sstream>

#include "base/error.h"
#include "config/caseless.h"
#include "config/headings.h"
#include "config/text.h"
#include "rig/sizing/day.h"

namespace ranpool::rig::sizing {
namespace {

namespace text = config::text;
using config::Column;

constexpr double kUnread = -1;

class HourlyCsv {
 public:
  HourlyCsv(const Scenario& scenario, const std::string& bytes, const std::string& name)
      : scenario_(scenario), name_(name), in_(text::as_utf8(bytes)), csv_(in_, name) {
    for (const Inventory::Site& site : scenario.inventory.sites)
      sites_.try_emplace(text::caseless(site.name), &site - scenario.inventory.sites.data());
    const auto lacks = [&](const config::Csv::Fields& fields) {
      headings_ = config::Headings(fields, guide_for(fields));
      note_unread(fields);
      config::Csv::Fields missing;
      for (const Column column : kNeeded) {
        if (!headings_.has(column)) missing.push_back(name_of(column));
      }
      return missing;
    };
    csv_.find_header(lacks, "the columns site, hour, ul_prb_util and dl_prb_util", kNeeded.size());
  }

  HourlyLoads read() {
    HourlyLoads loads{std::vector<std::optional<Hours>>(scenario_.settings.carriers()), ""};
    Hours unread;
    unread.fill({kUnread, kUnread});
    while (csv_.next_row()) {
      const std::optional<int> hour = config::hour_of_day(field(Column::kBusyHour));
      if (!hour) fail(Column::kBusyHour, config::kNotAnHour);
      const std::array row = {utilisation(Column::kUplink), utilisation(Column::kDownlink)};
      refuse_unread_cell();
      for (const CarrierId id : carriers()) {
        std::optional<Hours>& hours = loads.carriers[id];
        if (!hours) hours = unread;
        std::array<double, 2>& known = hours->at(*hour);
        known = {std::max(known[0], row[0]), std::max(known[1], row[1])};
      }
    }
    int count = 0;
    for (CarrierId id = 0; id < loads.carriers.size(); ++id) {
      const std::optional<Hours>& hours = loads.carriers[id];
      if (!hours) continue;
      ++count;
      if (const auto* gap = std::ranges::find(*hours, unread[0]); gap != hours->end()) {
        throw InputError(fmt::format(
            "{}: cell {} of {} has no row for hour {}", name_, text::quote(scenario_.cell_name(id)),
            text::quote(scenario_.site_name(scenario_.settings.site_of_carrier(id))), gap - hours->begin()));
      }
    }
    if (count == 0) csv_.fail("there are no rows under the header");
    loads.reading = fmt::format("{} carriers have their hours from {}, where each hour's highest row counts.",
                                count, text::as_utf8(name_));
    for (const auto& [place, heading] : unread_) {
      if (!heading.empty()) loads.reading += fmt::format(" Its column {} is left out.", text::quote(heading));
    }
    return loads;
  }

 private:
  static constexpr std::array kNeeded = {Column::kSite, Column::kBusyHour, Column::kUplink,
                                         Column::kDownlink};

  static constexpr std::array kAsInTheSheet = {Column::kSite,   Column::kSiteId, Column::kCell,
                                               Column::kCellId, Column::kUplink, Column::kDownlink};

  /// One tool exports both files, so a heading means here what it means in the sheet.
  config::SheetGuide guide_for(const config::Csv::Fields& fields) const {
    config::SheetGuide guide;
    guide.headings[Column::kBusyHour] = "hour";
    for (const Column column : kAsInTheSheet) {
      const std::string& heading = scenario_.inventory.reading.headings[column];
      if (std::ranges::count(fields, config::folded(heading), config::folded) > 0)
        guide.headings[column] = heading;
    }
    return guide;
  }

  void note_unread(const config::Csv::Fields& fields) {
    unread_.clear();
    for (std::size_t place = 0; place < fields.size(); ++place)
      unread_[place] = text::one_line(fields[place]);
    unread_.erase(headings_.place(Column::kBusyHour));
    for (const Column column : kAsInTheSheet) unread_.erase(headings_.place(column));
  }

  /// Or one cell's row would count for its whole site.
  void refuse_unread_cell() const {
    if (headings_.has(Column::kCell) || headings_.has(Column::kCellId)) return;
    for (const auto& [place, heading] : unread_) {
      const std::string value = text::caseless(text::one_line(csv_.field(place)));
      for (const Inventory::Carrier& carrier : scenario_.inventory.sites[site()].carriers) {
        if (value.empty() || value != text::caseless(carrier.name)) continue;
        csv_.fail(
            fmt::format("{} under {} is the name of a cell: head that column `cell`, or delete it if each "
                        "row is for a whole site",
                        text::quote(carrier.name), text::quote(heading)));
      }
    }
  }

  static std::string_view name_of(Column column) {
    return column == Column::kBusyHour ? "hour" : facts_of(column).name;
  }
  std::string_view field(Column column) const { return csv_.field(headings_.place(column)); }
  [[noreturn]] void fail(Column column, std::string_view cause) const {
    csv_.fail(fmt::format("{} is {}, {}", name_of(column), text::quote(field(column)), cause));
  }

  double utilisation(Column column) const {
    std::string digits = text::one_line(field(column));
    const double per_unit = std::erase(digits, '%') > 0 ? 100 : headings_.per_unit(column);
    std::ranges::replace(digits, ',', '.');
    const double share = text::number(text::trimmed(digits)).value_or(-1) / per_unit;
    if (share < 0 || share > 1) fail(column, config::kNotAShare);
    return share;
  }

  /// What the sheet may call the row's site or cell, in the order to try: it tells namesakes apart by their
  /// ids.
  std::array<std::string, 2> names(Column name, Column id) const {
    const auto word = [&](Column column) { return text::caseless(text::one_line(field(column))); };
    return {fmt::format("{} ({})", word(name), word(id)), word(name)};
  }

  int site() const {
    for (const std::string& name : names(Column::kSite, Column::kSiteId)) {
      if (const auto found = sites_.find(name); found != sites_.end()) return found->second;
    }
    fail(Column::kSite, "which the scenario's sheet does not have");
  }

  /// The row's cell, or without one all of its site's.
  std::vector<CarrierId> carriers() const {
    const int its_site = site();
    const Column column = field(Column::kCell).empty() ? Column::kCellId : Column::kCell;
    for (const std::string& cell : names(column, Column::kCellId)) {
      std::vector<CarrierId> ids;
      CarrierId id = its_site * scenario_.settings.carriers_per_site;
      for (const Inventory::Carrier& carrier : scenario_.inventory.sites[its_site].carriers) {
        if (cell.empty() || cell == text::caseless(carrier.name)) ids.push_back(id);
        ++id;
      }
      if (!ids.empty()) return ids;
    }
    fail(column, "which that site does not have in the scenario's sheet");
  }

  const Scenario& scenario_;
  std::string name_;
  std::istringstream in_;
  config::Csv csv_;
  config::Headings headings_;
  std::map<std::size_t, std::string> unread_;  ///< headings, by their place
  std::map<std::string, int> sites_;
};

}  // namespace

HourlyLoads read_hourly_loads(const Scenario& scenario, const std::string& bytes, const std::string& name) {
  if (scenario.inventory.sites.empty() || scenario.traffic.trace_rows)
    throw InputError("--hours needs a scenario with a sheet in `cells`, and with no trace");
  return HourlyCsv(scenario, bytes, name).read();
}

}  // namespace ranpool::rig::sizing
