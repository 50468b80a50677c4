#include <fmt/core.h>

#include "rig/report/compare.h"

namespace ranpool::rig {
namespace {

// CMakeLists.txt makes these from page/ and from the installed Chart.js.
constexpr const char* kPage =
#include "page_html.inc"
    ;
constexpr const char* kStyle =
#include "page_css.inc"
    ;
constexpr const char* kChartLibrary =
#include "chart_min_js.inc"
    ;
constexpr const char* kCharts =
#include "charts_js.inc"
    ;
constexpr const char* kScript =
#include "page_js.inc"
    ;

/// JSON in which no text can end the element that holds it.
std::string script_safe(const Report::Json& json) {
  std::string safe;
  for (const char c : json.dump(-1, ' ', false, Report::Json::error_handler_t::replace)) {
    safe += c == '<' ? std::string_view("\\u003c") : std::string_view(&c, 1);
  }
  return safe;
}

}  // namespace

std::string html_page(std::span<const ReportedRun> runs) {
  Report::Json data = {{"figures", figure_rows(runs)}};
  for (const ReportedRun& run : runs) {
    data["runs"].push_back({{"name", run.name}, {"report", run.report}, {"charts", run.charts}});
  }
  return fmt::format(fmt::runtime(kPage), fmt::arg("style", kStyle), fmt::arg("data", script_safe(data)),
                     fmt::arg("library", kChartLibrary), fmt::arg("charts", kCharts),
                     fmt::arg("script", kScript));
}

}  // namespace ranpool::rig
