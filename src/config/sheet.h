#pragma once

#include <array>
#include <string>
#include <vector>

/// What passes between a scenario and its sheet of cells, apart from the rows.
namespace ranpool::config {

enum class Column : std::uint8_t {
  kSite,
  kSiteId,
  kCell,
  kCellId,
  kBandwidth,
  kPrbs,
  kAntennas,
  kFibre,
  kUplink,
  kDownlink,
  kSpacing,
  kDuplex,
  kUplinkLayers,
  kDownlinkLayers,
  kBlockCheck,
  kBusyHour
};

struct ColumnFacts {
  Column column;
  std::string_view name;
  std::string_view key;  ///< the scenario's, whose value stands in; empty if none can
};

inline constexpr std::array<ColumnFacts, 16> kColumns = {{
    {Column::kSite, "site", ""},
    {Column::kSiteId, "site_id", ""},
    {Column::kCell, "cell", ""},
    {Column::kCellId, "cell_id", ""},
    {Column::kBandwidth, "bandwidth_mhz", "carrier.prbs"},
    {Column::kPrbs, "prbs", "carrier.prbs"},
    {Column::kAntennas, "antennas", "carrier.antennas"},
    {Column::kFibre, "fibre_km", "fronthaul.distance_km"},
    {Column::kUplink, "ul_prb_util", "traffic.uplink_load"},
    {Column::kDownlink, "dl_prb_util", "traffic.downlink_load"},
    {Column::kSpacing, "scs_khz", "carrier.scs_khz"},
    {Column::kDuplex, "duplex", ""},
    {Column::kUplinkLayers, "ul_layers", "carrier.ul_layers"},
    {Column::kDownlinkLayers, "dl_layers", "carrier.dl_layers"},
    {Column::kBlockCheck, "block_check", "carrier.block_check"},
    {Column::kBusyHour, "busy_hour", ""},
}};

/// The values of a column that has one of two words, in the order of its enum.
using TwoWords = std::array<std::string_view, 2>;
inline constexpr TwoWords kDuplexWords = {"FDD", "TDD"};
inline constexpr TwoWords kBlockCheckWords = {"pool", "crc"};

inline const ColumnFacts& facts_of(Column column) { return kColumns.at(static_cast<std::size_t>(column)); }

/// The scenario's key that names the column's heading.
inline std::string heading_key(const ColumnFacts& facts) {
  return "cells_columns." + std::string(facts.name);
}

template <typename T>
struct ByColumn {
  T& operator[](Column column) { return values.at(static_cast<std::size_t>(column)); }
  const T& operator[](Column column) const { return values.at(static_cast<std::size_t>(column)); }

  std::array<T, kColumns.size()> values{};
};

/// What the scenario says about its sheet.
struct SheetGuide {
  ByColumn<std::string> headings;    ///< `cells_columns`; empty where it names none
  std::vector<std::string> ignored;  ///< `cells_ignore`
  ByColumn<bool> stated;             ///< it gives the column's key itself, and not by default
};

/// For a list of what was read: the column's name, after its heading if that differs.
std::string read_as(const std::string& heading, std::string_view name);

/// How a sheet was read. It is saved beside the rows, so that a run's report can tell.
struct SheetReading {
  std::string file;                ///< empty for a table inside the scenario
  ByColumn<std::string> headings;  ///< empty for a column that the sheet lacks
  std::vector<std::string> ignored;
  std::string left_out;  ///< rows of units, totals and comments, in words

  /// The columns whose values are all the scenario's.
  std::vector<Column> from_scenario() const;
  std::string text() const;
};

}  // namespace ranpool::config
