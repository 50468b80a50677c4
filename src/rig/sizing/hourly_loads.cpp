#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>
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

/// A site or a cell as a row gives it, in any letter case. Either part may be empty.
struct Label {
  Label() = default;
  Label(std::string_view its_name, std::string_view its_id)
      : name(text::caseless(text::one_line(its_name))), id(text::caseless(text::one_line(its_id))) {}

  bool empty() const { return name.empty() && id.empty(); }
  bool operator==(const Label&) const = default;

  std::string name;
  std::string id;
};

/// The sheet's sites, or the cells of one.
class Roll {
 public:
  explicit Roll(const auto& members) {
    for (const auto& member : members) {
      const Label& label = labels_.emplace_back(member.name, member.id);
      const int index = static_cast<int>(labels_.size()) - 1;
      if (!label.id.empty()) ids_.emplace(label.id, index);
      names_[label.name].push_back(index);
      if (const std::string mark = namesake_mark(label); label.name.ends_with(mark))
        names_[label.name.substr(0, label.name.size() - mark.size())].push_back(index);
    }
  }

  bool has_ids() const { return !ids_.empty(); }

  /// Those that agree with all that the row and the sheet both say.
  std::vector<int> find(const Label& row) const {
    if (row.id.empty()) return called(row.name);
    if (ids_.empty()) {
      if (row.name.empty()) return called(row.id);
      const std::string marked = row.name + namesake_mark(row);
      return called(names_.contains(marked) ? marked : row.name);
    }
    const auto found = ids_.find(row.id);
    if (found == ids_.end()) return {};
    const bool has_no_name = row.name.empty() || labels_[found->second].name == row.id;
    if (has_no_name || std::ranges::count(called(row.name), found->second) > 0) return {found->second};
    return {};
  }

 private:
  /// What the sheet adds to a name that several bear.
  static std::string namesake_mark(const Label& label) { return " (" + label.id + ")"; }

  std::vector<int> called(const std::string& name) const {
    const auto found = names_.find(name);
    return found == names_.end() ? std::vector<int>() : found->second;
  }

  std::vector<Label> labels_;
  std::map<std::string, int> ids_;
  std::map<std::string, std::vector<int>> names_;
};

class HourlyCsv {
 public:
  HourlyCsv(const Scenario& scenario, const std::string& bytes, const std::string& name)
      : scenario_(scenario),
        name_(name),
        in_(text::decoded(bytes, name)),
        csv_(in_, name),
        sites_(scenario.inventory.sites) {
    for (const Inventory::Site& site : scenario.inventory.sites) cells_.emplace_back(site.carriers);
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
    if (const std::string fault = headings_.unit_fault(); !fault.empty()) csv_.fail(fault);
  }

  HourlyLoads read() {
    HourlyLoads loads{std::vector<std::optional<Hours>>(scenario_.settings.carriers()), ""};
    Hours unread;
    unread.fill({kUnread, kUnread});
    const auto has_values = [this] { return config::hour_of_day(field(Column::kBusyHour)).has_value(); };
    for (bool is_first = true; csv_.next_row(has_values); is_first = false) {
      if (is_first && !has_values() && headings_.take_units(csv_)) continue;
      const std::optional<int> hour = config::hour_of_day(field(Column::kBusyHour));
      if (!hour) fail(Column::kBusyHour, config::kNotAnHour);
      const std::array row = {utilisation(Column::kUplink), utilisation(Column::kDownlink)};
      take_site(*hour);
      refuse_unread_cell();
      refuse_merged_cell();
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
    config::note_left_out(loads.reading, "comments", csv_.comments());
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
      for (const Inventory::Carrier& carrier : scenario_.inventory.sites[site_].carriers) {
        if (value.empty() || value != text::caseless(carrier.name)) continue;
        csv_.fail(
            fmt::format("{} under {} is the name of a cell: head that column `cell`, or delete it if each "
                        "row is for a whole site",
                        text::quote(carrier.name), text::quote(heading)));
      }
    }
  }

  /// A merged name is saved only in its first row, and nothing tells the next one from a whole site's.
  void refuse_merged_cell() {
    if (const Label cell = cell_label(); !cell.empty()) {
      cell_above_ = cell;
      return;
    }
    // No merged name runs through a site that lacks that cell. It may through one that has no other.
    if (cell_above_.empty() || cells_[site_].find(cell_above_).empty()) {
      cell_above_ = {};
      return;
    }
    if (carriers().size() == 1) return;
    csv_.fail(
        "the row has no cell and is right below a cell, so it may be that cell's or the whole site's: name "
        "each row's cell, or put all rows that are for whole sites at the top of the table");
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

  Label site_label() const {
    if (headings_.names_sites_by_id()) return {"", field(Column::kSite)};
    return {field(Column::kSite), field(Column::kSiteId)};
  }
  Label cell_label() const { return {field(Column::kCell), field(Column::kCellId)}; }

  int only_one(const Roll& roll, const Label& label, Column name, Column id, std::string_view if_none) const {
    const auto& of_sheet = scenario_.inventory.reading.headings;
    if (label.name.empty() && !roll.has_ids() && !of_sheet[name].empty() && !of_sheet[id].empty()) {
      csv_.fail(fmt::format(
          "the row has only a {}, and a saved scenario keeps none: name the sheet itself in `cells`",
          name_of(id)));
    }
    const std::vector<int> found = roll.find(label);
    if (found.size() == 1) return found.front();
    const bool has_both = !label.name.empty() && !label.id.empty();
    fail(field(name).empty() ? id : name,
         fmt::format("{}{}", has_both ? fmt::format("with {} {}, ", name_of(id), text::quote(field(id))) : "",
                     found.empty()
                         ? std::string(if_none)
                         : fmt::format("and the scenario's sheet has several of that name: give its {}",
                                       name_of(id))));
  }

  /// A spreadsheet leaves a merged cell empty in all but its first row. An hour's total has no site either.
  void take_site(int hour) {
    const Label site = site_label();
    const Label cell = cell_label();
    if (!site.empty()) {
      repeats_sites_ |= site == last_site_;
      site_ =
          only_one(sites_, site, Column::kSite, Column::kSiteId, "which the scenario's sheet does not have");
    } else if (site_ < 0 || repeats_sites_ || cell.empty() != last_cell_.empty() ||
               (cell == last_cell_ && hour == last_hour_)) {
      csv_.fail(
          "the row has no site, and does not look like more of the one above: name each row's site and cell, "
          "or delete this one if it is a total");
    }
    last_site_ = site;
    last_cell_ = cell;
    last_hour_ = hour;
  }

  /// The row's cell, or without one all of its site's.
  std::vector<CarrierId> carriers() const {
    const CarrierId first = site_ * scenario_.settings.carriers_per_site;
    if (const Label cell = cell_label(); !cell.empty()) {
      return {
          static_cast<CarrierId>(first + only_one(cells_[site_], cell, Column::kCell, Column::kCellId,
                                                  "which that site does not have in the scenario's sheet"))};
    }
    std::vector<CarrierId> ids(scenario_.inventory.sites[site_].carriers.size());
    std::iota(ids.begin(), ids.end(), first);
    return ids;
  }

  const Scenario& scenario_;
  std::string name_;
  std::istringstream in_;
  config::Csv csv_;
  config::Headings headings_;
  std::map<std::size_t, std::string> unread_;  ///< headings, by their place
  Roll sites_;
  std::vector<Roll> cells_;  ///< by site
  int site_ = -1;            ///< of the row
  Label last_site_;
  Label last_cell_;
  Label cell_above_;  ///< whose merged name may reach this row
  int last_hour_ = 0;
  bool repeats_sites_ = false;  ///< so the file has no merged cells
};

}  // namespace

HourlyLoads read_hourly_loads(const Scenario& scenario, const std::string& bytes, const std::string& name) {
  if (scenario.inventory.sites.empty() || scenario.traffic.trace_rows)
    throw InputError("--hours needs a scenario with a sheet in `cells`, and with no trace");
  return HourlyCsv(scenario, bytes, name).read();
}

}  // namespace ranpool::rig::sizing
