#include "config/sheet.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/text.h"

namespace ranpool::config {

std::string read_as(const std::string& heading, std::string_view name) {
  return heading == name ? heading : fmt::format("{} as {}", text::quote(heading), name);
}

std::vector<Column> SheetReading::from_scenario() const {
  using enum Column;
  std::vector<Column> missing;
  if (headings[kBandwidth].empty() && headings[kPrbs].empty()) missing.push_back(kPrbs);
  for (const Column column : {kAntennas, kFibre, kUplink, kDownlink, kSpacing, kDuplex, kUplinkLayers,
                              kDownlinkLayers, kBlockCheck}) {
    if (headings[column].empty()) missing.push_back(column);
  }
  return missing;
}

std::string SheetReading::text() const {
  std::vector<std::string> read;
  for (const auto& [column, name, key] : kColumns) {
    const std::string& heading = headings[column];
    if (heading.empty()) continue;
    read.push_back(read_as(heading, name));
  }
  std::vector<std::string_view> missing;
  for (const Column column : from_scenario()) missing.push_back(facts_of(column).name);
  std::vector<std::string> quoted;
  std::ranges::transform(ignored, std::back_inserter(quoted), text::quote);

  std::string all = fmt::format("Read: {}.", fmt::join(read, ", "));
  if (!missing.empty()) all += fmt::format(" From the scenario: {}.", fmt::join(missing, ", "));
  if (!quoted.empty()) all += fmt::format(" Ignored: {}.", fmt::join(quoted, ", "));
  return left_out.empty() ? all : all + " " + left_out;
}

}  // namespace ranpool::config
