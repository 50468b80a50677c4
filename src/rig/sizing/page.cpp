#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "rig/sizing/summary.h"

namespace ranpool::rig::sizing {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kStyle =
#include "page_css.inc"
    ;

constexpr const char* kPage = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>ranpool size</title><style>{style} th, td {{ text-align: left; }} .card {{ overflow-x: auto; }} svg {{ width: 100%; font-size: 12px; fill: var(--faint); }}</style></head><body>
<h1>{heading}</h1>
<p class="verdict">{nearest}For {carriers} carriers, with {survives} lost and a margin of {margin:g}%. Each site's own link is {site_gbps:g} Gbit/s, and each server's port {port_gbps:g}. It has {uppers}.</p>
{unicast}<p class="note">{mode}. Play sized.yaml live on your own servers before you buy.</p>
{day}{against_boxes}
<h2>Confidence</h2><div class="card">{confidence}</div>
<h2>What limits each figure</h2><div class="card">{binds}<table>
<tr><th>figure</th><th>answer</th><th>least, without margin</th><th>limited by</th><th>evidence</th></tr>{limits}</table></div>
<h2>What it assumed</h2><div class="card"><table>{assumed}</table></div>
<details><summary>Every size that was tried</summary><div class="card"><table>
<tr><th>step</th><th>size</th><th>held</th><th>runs that held by themselves</th><th>why not</th></tr>{steps}</table></div></details>
</body></html>
)";

std::string escaped(std::string text) {
  boost::replace_all(text, "&", "&amp;");
  boost::replace_all(text, "<", "&lt;");
  return text;
}

std::string row(std::initializer_list<std::string> cells) {
  std::string html = "<tr>";
  for (const std::string& cell : cells) html += "<td>" + escaped(cell) + "</td>";
  return html + "</tr>\n";
}

std::string binds_of(const Json& summary) {
  if (!summary.contains("binds")) return "";
  return fmt::format("<p>What binds first: <b>{}</b>. {}</p>", escaped(summary["binds"]["what"]),
                     escaped(summary["binds"]["because"]));
}

std::string confidence_of(const Json& summary) {
  const Json& confidence = summary["confidence"];
  if (summary["mode"] == "estimated") {
    return fmt::format(
        "<p>This is an estimate from {} draws of the load, of {:g} s each. No run has confirmed it. "
        "<code>ranpool size</code> does that without <code>--quick</code>.</p>",
        confidence["runs"].get<int>(), confidence["run_s"].get<double>());
  }
  std::string html = fmt::format(
      "<p>It held in <b>{} of {}</b> runs of {:g} s that had no part in choosing it, each with its own seed "
      "and loss. "
      "So with 95% confidence it holds in at least {:.1f}% of such runs.</p>",
      confidence["held"].get<int>(), confidence["runs"].get<int>(), confidence["run_s"].get<double>(),
      100 * confidence["assured_share"].get<double>());
  if (const Json& least = confidence["assured_share_in_every_hour"]; least < confidence["assured_share"]) {
    html +=
        fmt::format("<p>In the day's least sure hour, that share is {:.1f}%.</p>", 100 * least.get<double>());
  }
  html += fmt::format(
      "<p>Over all of them, {:.2g}% of PRBs were refused and {:.2g}% of downlink slots were blank. The "
      "limits are {:g}% and {:g}%.</p>",
      100 * confidence["refused_prb_share"].get<double>(),
      100 * confidence["downlink_blank_share"].get<double>(), 100 * kMostRefused, 100 * kMostBlank);
  if (confidence.contains("failure"))
    html += "<p class=\"bad\">No larger size mended this: " + escaped(confidence["failure"]) + ".</p>";
  return html;
}

std::string unicast_of(const Json& size) {
  if (size.is_null()) return "";
  return fmt::format(
      "<p>That needs multicast. Without it each site sends its samples twice: {} servers of {} cores with "
      "<b>{:g} Gbit/s</b> of fronthaul, {:g} a site and {:g} a port. That {}.</p>\n",
      size["servers"].dump(), size["cores_per_server"].dump(), size["fronthaul_gbps"].get<double>(),
      size["site_gbps"].get<double>(), size["port_gbps"].get<double>(), escaped(size["verdict"]));
}

std::string limits_of(const Json& summary) {
  const auto line = [&](const char* name, const char* key, const char* unit) {
    const Json& limit = summary["limits"][key];
    const std::string least =
        limit.contains("least") ? fmt::format("{:g}{}", limit["least"].get<double>(), unit) : "";
    return row({name, fmt::format("{:g}", summary[key].get<double>()), least, limit["by"], limit["because"]});
  };
  return line("Pool cores", "pool_cores", " after the loss") +
         line("Shared link, Gbit/s", "fronthaul_gbps", "") +
         line("Each site's link, Gbit/s", "site_gbps", "") +
         line("Each server's port, Gbit/s", "port_gbps", "");
}

std::string saving_of(const Json& summary) {
  const Json& boxes = summary["box_at_each_site"];
  if (boxes.is_null()) return "<p>No box could carry one of the sites by itself.</p>";
  const int saved = boxes["cores_saved"];
  const auto gain = [&](const char* key) { return fmt::format("{:.2f}", boxes[key].get<double>()); };
  return fmt::format(
      "<p>With its sites' and upper nodes' hosts, the pool has <b>{} {} cores</b> than boxes that are each "
      "sized for their own site. The largest decodes and encodes on {}. "
      "The boxes have no margin and no spare, and need no fronthaul.</p>"
      "<table><tr><th></th><th>cores</th><th>gain</th></tr>{}{}{}</table>",
      std::abs(saved), saved >= 0 ? "fewer" : "more", boxes["largest_box"].dump(),
      row({"A box at each site", boxes["cores"].dump(), ""}),
      row({"The pool", boxes["pool_cores_in_all"].dump(), gain("gain")}),
      row({"The pool without its spare", boxes["pool_cores_without_spare"].dump(),
           gain("gain_without_spare")}));
}

/// A bar for each hour, on a scale up to `top`.
std::string bars(const Json& day, const std::function<double(const Json&)>& value_of, double top,
                 std::string_view unit) {
  constexpr int kLeft = 44;
  constexpr int kStep = 22;
  constexpr int kBase = 190;
  constexpr int kHeight = 180;
  std::string svg = R"(<svg viewBox="0 0 580 212" role="img" aria-label="A bar for each hour of the day">)";
  for (int line = 0; line <= 4; ++line) {
    svg += fmt::format(
        R"~(<path d="M{0} {1}h{2}" stroke="var(--rule)"/><text x="{0}" y="{1}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)~",
        kLeft, kBase - line * kHeight / 4, kHours * kStep, top * line / 4);
  }
  for (int hour = 0; hour < kHours; ++hour) {
    const double value = value_of(day["hours"][hour]);
    const double height = kHeight * value / top;
    const int x = kLeft + hour * kStep;
    svg += fmt::format(
        R"(<rect x="{}" y="{:.1f}" width="{}" height="{:.1f}" fill="{}"><title>{:02}:00: {:.3g}{}</title></rect>)",
        x + 2, kBase - height, kStep - 4, height, day["worst_hour"] == hour ? "#1f5fa8" : "#a9c3e0", hour,
        value, unit);
    if (hour % 3 == 0)
      svg += fmt::format(R"(<text x="{}" y="{}" text-anchor="middle">{:02}:00</text>)", x + kStep / 2,
                         kBase + 17, hour);
  }
  return svg + "</svg>";
}

std::string day_in_charts(const Json& summary) {
  const Json day = summary.value("day", Json());
  if (day.is_null()) return "";
  const auto work = [](const Json& hour) { return 100 * hour["work"].get<double>(); };
  const auto link = [](const Json& hour) {
    return std::max(hour["uplink_gbps"].get<double>(), hour["downlink_gbps"].get<double>());
  };
  double most = 0.01;
  for (const Json& hour : day["hours"]) most = std::max(most, link(hour));
  const double unit = 4 * std::pow(10, std::floor(std::log10(most / 4)));
  return fmt::format(
      R"(<h2>The day</h2><div class="grid"><div class="card"><h3>Work, in percent of all sites' own peaks together</h3>)"
      R"(<p class="note">The pool is sized for {:02}:00, which has {:.0f}%.</p>{}</div>)"
      R"(<div class="card"><h3>Shared link, in Gbit/s</h3><p class="note">The mean of its fuller direction. Bursts )"
      R"(and the TDD pattern come on top.</p>{}</div></div>)",
      day["worst_hour"].get<int>(), work(day["hours"][day["worst_hour"].get<int>()]),
      bars(day, work, 100, "%"), bars(day, link, std::ceil(most / unit) * unit, " Gbit/s"));
}

/// A whole number, with its thousands apart.
std::string grouped(const Json& number) {
  if (number.is_null()) return "not known";
  std::string digits = fmt::format("{:.0f}", number.get<double>());
  for (auto at = std::ssize(digits) - 3; at > 0; at -= 3) digits.insert(at, ",");
  return digits;
}

std::string comparison_of(const Json& summary) {
  if (!summary.contains("comparison")) return "";
  const Json& comparison = summary["comparison"];
  std::string html = "<table><tr><th></th><th>the pool</th><th>boxes</th></tr>";
  const auto line = [&](const std::string& name, const char* key) {
    const Json boxes = comparison["boxes"].is_null() ? Json() : comparison["boxes"][key];
    if (!comparison["pool"][key].is_null() || !boxes.is_null())
      html += row({name, grouped(comparison["pool"][key]), grouped(boxes)});
  };
  line("Machines", "machines");
  for (const auto& [name, key] : {std::pair{"of which servers", "servers"},
                                  {"sites' hosts", "site_hosts"},
                                  {"upper nodes' hosts", "upper_hosts"}})
    html += row({name, grouped(comparison["pool"][key]), ""});
  line("Cores", "cores");
  line("Watts", "watts");
  line("Purchase", "purchase");
  line("Energy, a year", "energy_a_year");
  line("Shared link, a year", "fronthaul_a_year");
  line(fmt::format("Cost over {:g} years", comparison["years"].get<double>()), "total");
  html += "</table>";
  if (comparison["pool"]["total"].is_null())
    html +=
        R"(<p class="note">For watts and cost, give your own figures: see <code>ranpool size --help</code>.</p>)";
  return html;
}

std::string against_boxes(const Json& summary) {
  if (summary["held"] == false) return "";
  return fmt::format(
      R"(<h2>Against a box at each site</h2><div class="grid"><div class="card"><h3>With your box and your prices</h3>{}</div>)"
      R"(<div class="card"><h3>With boxes of just the cores that each site needs</h3>{}</div></div>)",
      comparison_of(summary), saving_of(summary));
}

}  // namespace

std::string page(const Json& summary, const std::vector<Step>& steps) {
  std::string tried;
  for (const auto& [name, verdict] : steps) {
    tried += row({name, describe(verdict.size), verdict.held ? "yes" : "no",
                  fmt::format("{} of {}", verdict.runs - verdict.failures, verdict.runs),
                  verdict.held ? "" : verdict.note});
  }
  std::string assumed;
  for (const auto& [subject, text] : summary["assumed"].items()) assumed += row({subject, text});
  const std::string size =
      fmt::format("{} servers of {} cores, and {:g} Gbit/s of fronthaul", summary["servers"].dump(),
                  summary["cores_per_server"].dump(), summary["fronthaul_gbps"].get<double>());
  const bool held = summary["held"];
  using fmt::arg;
  return fmt::format(
      fmt::runtime(kPage), arg("style", kStyle), arg("heading", held ? size : "No size held"),
      arg("nearest", held ? ""
                          : fmt::format("The last that was tried is {}. It failed: {}. So it has no price. ",
                                        size, escaped(summary["confidence"]["failure"]))),
      arg("uppers",
          fmt::format("{} upper node{}", summary["uppers"].dump(), summary["uppers"] == 1 ? "" : "s")),
      arg("unicast", unicast_of(summary["without_multicast"])), arg("assumed", assumed),
      arg("port_gbps", summary["port_gbps"].get<double>()), arg("carriers", summary["carriers"].dump()),
      arg("survives", summary["survives"].get<std::string>()),
      arg("margin", 100 * summary["margin"].get<double>()),
      arg("site_gbps", summary["site_gbps"].get<double>()), arg("confidence", confidence_of(summary)),
      arg("binds", binds_of(summary)),
      arg("mode", summary["mode"] == "estimated" ? "Estimated" : "Simulated"),
      arg("limits", limits_of(summary)), arg("steps", tried), arg("day", day_in_charts(summary)),
      arg("against_boxes", against_boxes(summary)));
}

}  // namespace ranpool::rig::sizing
