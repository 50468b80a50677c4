#include "rig/report/compare.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/error.h"
#include "rig/report/figures.h"

namespace ranpool::rig {
namespace {

using Json = Report::Json;

struct Figure {
  std::string_view label;
  const char* pointer;
  bool is_share = false;
};

constexpr auto kFigures = std::to_array<Figure>({
    {"Acknowledged blocks not delivered", "/loss/blocks"},
    {"Mode", "/mode"},
    {"Time scale", "/time_scale"},
    {"Decoder", "/decoder"},
    {"Carriers", "/carriers"},
    {"Pool cores", "/pool_cores"},
    {"Carriers per core", "/carriers_per_core"},
    {"Held", "/held"},
    {"1 One outcome", "/promises/one_outcome"},
    {"2 Two copies", "/promises/two_copies"},
    {"3 In order", "/promises/in_order"},
    {"4 Downlink", "/promises/downlink"},
    {"5 On time", "/promises/on_time"},
    {"Slots on time", "/uplink/on_time_share", true},
    {"Slots on time, rig-late left out", "/uplink/on_time_share_pool", true},
    {"Uplink load offered", "/uplink/offered_load", true},
    {"Downlink load offered", "/downlink/offered_load", true},
    {"PRBs refused", "/uplink/refused_prb_share", true},
    {"First tries that failed", "/uplink/first_try_bler", true},
    {"Second tries that passed", "/uplink/second_try_success", true},
    {"Stuck users", "/stuck_users/count"},
    {"Uplink payload, Mbit/s", "/uplink/delivered_mbps"},
    {"Downlink payload, Mbit/s", "/downlink/aired_mbps"},
    {"Payload per core, Mbit/s", "/payload_mbps_per_core"},
    {"Verdict p50, us", "/uplink/latency_us/p50"},
    {"Verdict p99, us", "/uplink/latency_us/p99"},
    {"Verdict p99.9, us", "/uplink/latency_us/p999"},
    {"ACK to delivery p99, us", "/uplink/release_us/p99"},
    {"Device to delivery p99, us", "/uplink/delivery_us/p99"},
    {"Downlink slots blank", "/downlink/blank_share", true},
    {"Fronthaul up, Gbit/s", "/fronthaul/uplink_gbps"},
    {"Switch queue peak, kB", "/fronthaul/peak_queue_kb"},
    {"Packets dropped", "/fronthaul/dropped"},
    {"Pool busy, CPU s", "/pool_busy_s"},
    {"First surge: slots on time", "/surges/0/on_time_share", true},
    {"First surge: admitted, Gbit/s", "/surges/0/admitted_gbps"},
    {"First surge: bystanders refused", "/surges/0/bystander_refused_share", true},
    {"First failover: blocks in flight", "/failovers/0/in_flight_blocks"},
    {"First failover: blocks on time", "/failovers/0/on_time_blocks"},
    {"First failover: reassigned in, us", "/failovers/0/reassign_us"},
    {"First failover: soft buffers", "/failovers/0/soft_buffers"},
    {"First failover: soft buffers kept", "/failovers/0/soft_buffers_kept"},
});

constexpr std::string_view kAbsent = "-";
constexpr std::string_view kUnknown = "unknown";

std::string cell(const Json& report, const Figure& figure) {
  const Json::json_pointer pointer(figure.pointer);
  const bool is_complete = report.value("/history/lost_events"_json_pointer, std::uint64_t{0}) == 0;
  if (!report.contains(pointer)) return std::string(is_complete ? kAbsent : kUnknown);
  const Json& value = report[pointer];
  if (!is_complete && value.is_null()) return std::string(kUnknown);
  if (value.is_boolean()) return value ? "yes" : "NO";
  if (!value.is_number()) return value.is_string() ? value.get<std::string>() : value.dump();
  const double number = value;
  if (figure.is_share) return percent(number);
  if (std::abs(number) < 100) return fmt::format("{:.3g}", number);
  return fmt::format("{}", fmt::group_digits(std::llround(number)));
}

}  // namespace

ReportedRun read_reported_run(const std::filesystem::path& run_dir) {
  const auto read = [&](const char* name, const char* key) {
    if (!std::filesystem::is_regular_file(run_dir / name)) {
      throw InputError(
          fmt::format("{}: no {} there; give the --out folder of a run", run_dir.string(), name));
    }
    Json json = Json::parse(std::ifstream(run_dir / name), nullptr, false);
    if (!json.contains(key)) {
      throw InputError(
          fmt::format("{}: damaged; `ranpool check` writes it again", (run_dir / name).string()));
    }
    return json;
  };
  return {run_dir.string(), read("report.json", "promises"), read("charts.json", "timeline")};
}

std::vector<std::vector<std::string>> figure_rows(std::span<const ReportedRun> runs) {
  std::vector<std::vector<std::string>> rows;
  for (const Figure& figure : kFigures) {
    std::vector<std::string> row = {std::string(figure.label)};
    for (const ReportedRun& run : runs) row.push_back(cell(run.report, figure));
    if (std::ranges::count(row, kAbsent) < std::ssize(runs)) rows.push_back(std::move(row));
  }
  return rows;
}

std::string comparison(std::span<const ReportedRun> runs) {
  std::vector<std::vector<std::string>> rows = figure_rows(runs);
  std::vector<std::string>& heading = *rows.insert(rows.begin(), {""});
  for (const ReportedRun& run : runs) heading.push_back(run.name);
  std::vector<std::size_t> widths(heading.size());
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string table;
  for (const auto& row : rows) {
    table += fmt::format("{:<{}}", row[0], widths[0]);
    for (std::size_t i = 1; i < row.size(); ++i) table += fmt::format("   {:>{}}", row[i], widths[i]);
    table += &row != &heading && row[1] != row.back() ? "  *\n" : "\n";
  }
  return table + "\n* differs\n";
}

}  // namespace ranpool::rig
