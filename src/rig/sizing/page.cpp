#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>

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
<title>ranpool size</title><style>{style} th, td {{ text-align: left; }}</style></head><body>
<h1>{heading}</h1>
<p class="verdict">{nearest}For {carriers} carriers, with {survives} lost and a margin of {margin:g}%. Each site's own link is {site_gbps:g} Gbit/s, and each server's port {port_gbps:g}.</p>
{unicast}<p class="note">{mode}. Play sized.yaml live on your own servers before you buy.</p>
<h2>Confidence</h2><div class="card">{confidence}</div>
<h2>What limits each figure</h2><div class="card">{binds}<table>
<tr><th>figure</th><th>answer</th><th>least, without margin</th><th>limited by</th><th>evidence</th></tr>{limits}</table></div>
<h2>What it assumed</h2><div class="card"><table>{assumed}</table></div>
<h2>Against a box at each site</h2><div class="card">{saving}</div>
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
      "<p>The pool has <b>{} {} cores</b> than boxes that are each sized for their own site. The largest has "
      "{}. "
      "The boxes have no margin and no spare, and need no fronthaul.</p>"
      "<table><tr><th></th><th>cores</th><th>gain</th></tr>{}{}{}</table>",
      std::abs(saved), saved >= 0 ? "fewer" : "more", boxes["largest_box"].dump(),
      row({"A box at each site", boxes["cores"].dump(), ""}),
      row({"The pool", summary["pool_cores"].dump(), gain("gain")}),
      row({"The pool without its spare", boxes["pool_cores_without_spare"].dump(),
           gain("gain_without_spare")}));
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
      arg("nearest", held ? "" : "The last that was tried, and failed, is " + size + ". "),
      arg("unicast", unicast_of(summary["without_multicast"])), arg("assumed", assumed),
      arg("port_gbps", summary["port_gbps"].get<double>()), arg("carriers", summary["carriers"].dump()),
      arg("survives", summary["survives"].get<std::string>()),
      arg("margin", 100 * summary["margin"].get<double>()),
      arg("site_gbps", summary["site_gbps"].get<double>()), arg("confidence", confidence_of(summary)),
      arg("binds", binds_of(summary)),
      arg("mode", summary["mode"] == "estimated" ? "Estimated" : "Simulated"),
      arg("limits", limits_of(summary)), arg("saving", saving_of(summary)), arg("steps", tried));
}

}  // namespace ranpool::rig::sizing
