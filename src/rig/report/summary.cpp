#include <fmt/format.h>

#include <algorithm>

#include "rig/report/figures.h"

namespace ranpool::rig {
namespace {

using Json = Report::Json;

/// Of each promise's violations, report.json has more.
constexpr std::size_t kViolationsShown = 2;
constexpr std::size_t kEventsShown = 8;

std::string count(const Json& number) {
  return fmt::format("{}", fmt::group_digits(number.get<std::uint64_t>()));
}
double real(const Json& number) { return number.get<double>(); }
std::string text(const Json& value) { return value.get<std::string>(); }

/// Under TDD, a mean over all slots is far below what a direction's own slots have.
std::string in_own_slots(double mean, std::string_view unit, const Json& direction) {
  const double share = real(direction["slot_share"]);
  return share == 1 || share == 0 ? "" : fmt::format(" ({:.2f}{} in its own slots)", mean / share, unit);
}

/// A rig that falls behind skips slots, which lightens the pool's load. That must show.
std::string offered(const Json& direction) {
  const double load = 100 * real(direction["offered_load"]);
  const std::string measured = fmt::format("{:.2f}%{}", load, in_own_slots(load, "%", direction));
  const double played = real(direction["played_share"]);
  return played >= kLeastLoadPlayed
             ? measured
             : fmt::format("{} (ONLY {:.0f}% of the scenario's)", measured, 100 * played);
}

class Page {
 public:
  template <typename... Values>
  void row(std::string_view label, fmt::format_string<Values...> format, Values&&... values) {
    text_ += fmt::format("{:<14}{}\n", label, fmt::format(format, std::forward<Values>(values)...));
  }
  void line(const std::string& line = "") { text_ += line + "\n"; }
  std::string take() { return std::move(text_); }

 private:
  std::string text_;
};

void add_loss(Page& page, const Json& loss) {
  if (loss["blocks"] > 0 && loss["blocks"] == loss["awaiting_upper"]) {
    page.line(fmt::format(
        "NOT DELIVERED: {} acknowledged blocks wait for an upper node that was stopped before its sites.",
        count(loss["blocks"])));
    page.line("Start the pool again, with its state and spools, and then stop the sites first.");
  } else if (loss["blocks"] > 0 && loss["blocks"] == loss.value("awaiting_earlier_block", std::uint64_t{0})) {
    page.line(fmt::format(
        "NOT DELIVERED: {} acknowledged blocks wait behind earlier ones that were never acknowledged.",
        count(loss["blocks"])));
    page.line(
        "Their users are stuck. If such a block cannot be decoded, harq.max_transmissions lets the rig give "
        "it up.");
  } else if (loss["blocks"] > 0) {
    page.line(fmt::format("DATA LOST: {} acknowledged blocks, of {} users at {} sites, were not delivered.",
                          count(loss["blocks"]), count(loss["users"]), loss["sites"].size()));
    page.line(fmt::format("The application was told of {}. The other {} were lost in silence, or are stuck.",
                          count(loss["named"]), count(loss["unnamed"])));
  }
  if (loss["users_cut_short"] > 0) {
    page.line(
        fmt::format("A LOSS CANNOT BE RULED OUT: the application was told of gaps in {} users' last blocks. "
                    "The record of "
                    "which were acknowledged went with their sites' hosts.",
                    count(loss["users_cut_short"])));
  }
  if (loss["blocks"] > 0 || loss["users_cut_short"] > 0) page.line();
}

void add_shortfall(Page& page, const Json& not_carried) {
  if (not_carried.empty()) return;
  page.line(fmt::format("NOT CARRIED: {}.", fmt::join(not_carried.get<std::vector<std::string>>(), "; ")));
  page.line("The promises below speak only of the rest.");
  page.line();
}

void add_heading(Page& page, const Json& json) {
  std::string mode = json["mode"] == "live" ? "Live" : "Simulated";
  if (json["time_scale"] != 1)
    mode += fmt::format(", with time stretched {:.3g} times", real(json["time_scale"]));
  page.line(fmt::format("{}: {} carriers on {} pool cores ({:.3g} a core), {} decoder{}, {:g} s of air time",
                        mode, count(json["carriers"]), count(json["pool_cores"]),
                        real(json["carriers_per_core"]), text(json["decoder"]),
                        json["phy_modelled"] ? " (modelled)" : "", real(json["duration_s"])));
  if (const Json& cells = json["cells"]; !cells.is_null())
    page.line(fmt::format("Cells: {}", text(cells["reading"])));
  if (!json["trace"].is_null()) page.line(fmt::format("Trace: {}", text(json["trace"])));
  page.line();
}

void add_promises(Page& page, const Json& json) {
  const Json& uplink = json["uplink"];
  const Json& downlink = json["downlink"];
  int number = 0;
  const auto promise = [&](const std::string& name, const std::string& evidence) {
    const bool kept = json["promises"][name];
    const bool excused = name == "on_time" && json["lateness_excused"];
    const char* verdict = kept ? "kept" : excused ? "excused" : "BROKEN";
    const bool violated = json["violations"].contains(name) && json["violations"][name]["count"] > 0;
    page.line(fmt::format("{} {:<12}{:<9}{}", ++number, name, verdict,
                          violated ? count(json["violations"][name]["count"]) + " violations" : evidence));
  };
  promise("one_outcome", count(uplink["attempts"]) + " attempts");
  promise("two_copies", count(uplink["acked"]) + " blocks acknowledged");
  promise(
      "in_order",
      count(uplink["delivered"]) + " blocks delivered" +
          (uplink.value("recovered", 0) > 0 ? "; " + count(uplink["recovered"]) + " recovered late" : "") +
          (uplink["in_doubt"] > 0 ? "; " + count(uplink["in_doubt"]) + " handed over in doubt" : ""));
  promise("downlink", fmt::format("{} slots with data, {} blank ({})", count(downlink["slots_with_data"]),
                                  count(downlink["blank"]), percent(real(downlink["blank_share"]))));
  std::string on_time = fmt::format("{} of {} admitted slots", percent(real(uplink["on_time_share"])),
                                    count(uplink["slots_admitted"]));
  if (uplink["slots_rig_late"] > 0) {
    on_time += fmt::format("; {} without the {} in which the rig ran late",
                           percent(real(uplink["on_time_share_pool"])), count(uplink["slots_rig_late"]));
  }
  double worst_surge = 1;
  for (const Json& surge : json["surges"])
    worst_surge = std::min(worst_surge,
                           real(surge[json["promises"]["on_time"] ? "on_time_share_pool" : "on_time_share"]));
  if (worst_surge < kOnTimeShare) on_time += fmt::format("; only {} within a surge", percent(worst_surge));
  promise("on_time", on_time);
  page.line();
}

void add_causes(Page& page, std::string_view label, const Json& counts) {
  std::vector<std::string> causes;
  for (const auto& cause : counts.items()) {
    if (cause.value() > 0) causes.push_back(cause.key() + " " + count(cause.value()));
  }
  if (!causes.empty()) page.row(label, "{}", fmt::join(causes, ", "));
}

void add_figures(Page& page, const Json& json) {
  const Json& uplink = json["uplink"];
  page.row("Attempts", "{} acked, {} failed, {} refused, {} missed", count(uplink["acked"]),
           count(uplink["failed"]), count(uplink["refused"]), count(uplink["missed"]));
  page.row("Load", "{} of PRBs up, {} down", offered(uplink), offered(json["downlink"]));
  page.row("Retries", "{} of planned PRBs refused; {:.1f}% of first tries failed",
           percent(real(uplink["refused_prb_share"])), 100 * real(uplink["first_try_bler"]));
  add_causes(page, "Refused for", uplink["refused_for"]);
  page.row("Payload", "{:.1f} Mbit/s up, {:.1f} down, {:.1f} a core", real(uplink["delivered_mbps"]),
           real(json["downlink"]["aired_mbps"]), real(json["payload_mbps_per_core"]));
  for (const auto& [label, field] :
       {std::pair{"Verdict", "latency_us"}, std::pair{"Release", "release_us"}}) {
    const Json& times = uplink[field];
    page.row(label, "p50 {} us, p99 {}, p99.9 {}, max {}", count(times["p50"]), count(times["p99"]),
             count(times["p999"]), count(times["max"]));
  }
  add_causes(page, "Missed slots", uplink["missed_slots_by_cause"]);
  add_causes(page, "Blank for", json["downlink"]["blank_for"]);
  const Json& link = json["fronthaul"];
  page.row("Fronthaul", "{:.2f} Gbit/s up{}, queue up to {:.0f} kB, {} packets dropped, {} late",
           real(link["uplink_gbps"]), in_own_slots(real(link["uplink_gbps"]), "", uplink),
           real(link["peak_queue_kb"]), count(link["dropped"]), count(link["late"]));
  page.row("CPU", "pool {:.2f} s, of which {:.2f} busy; rig {:.2f} s", real(json["pool_cpu_s"]),
           real(json["pool_busy_s"]), real(json["rig_cpu_s"]));
  if (json["rig_limited"]) {
    // A run may end before any thread's load has been sampled.
    const std::string thread = text(json["rig_busiest"]["thread"]);
    const std::string busy = thread.empty() ? ""
                                            : fmt::format("the thread of {} was {:.0f}% busy, and ", thread,
                                                          100 * real(json["rig_busiest"]["busy_share"]));
    page.row("Rig limited", "{}the rig left {} slots blank, so this run may understate the pool", busy,
             count(json["downlink"]["blank_for"]["rig"]));
  }
}

/// All of a short list. Of a long one, the worst by `field`, after a row that says so.
std::vector<Json> worst(Page& page, std::string_view label, const Json& list, const char* field,
                        auto is_worse) {
  std::vector<Json> shown(list.begin(), list.end());
  if (shown.size() <= kEventsShown) return shown;
  page.row(label, "{} in all; the worst {} by {} follow", shown.size(), kEventsShown, field);
  std::ranges::stable_sort(shown, is_worse, [&](const Json& entry) { return real(entry[field]); });
  shown.resize(kEventsShown);
  return shown;
}

void add_events(Page& page, const Json& json) {
  for (const Json& kill : worst(page, "Failover", json["failovers"], "reassign_us", std::greater{})) {
    page.row(
        "Failover",
        "{} at {:.3f} s: {} of {} code blocks on time, reassigned in {:.0f} us{}, {} of {} soft buffers kept",
        text(kill["node"]), real(kill["at_s"]), count(kill["on_time_blocks"]),
        count(kill["in_flight_blocks"]), real(kill["reassign_us"]),
        kill["never_queued_blocks"] > 0 ? " (" + count(kill["never_queued_blocks"]) + " NEVER)" : "",
        count(kill["soft_buffers_kept"]), count(kill["soft_buffers"]));
  }
  for (const Json& outage :
       worst(page, "Outage", json["outages"], "bystander_refused_share", std::greater{})) {
    page.row("Outage", "{} at {:.3f} s for {:.3f} s: bystanders {} refused", text(outage["node"]),
             real(outage["at_s"]), real(outage["for_s"]), percent(real(outage["bystander_refused_share"])));
  }
  for (const Json& surge : worst(page, "Surge", json["surges"], "on_time_share", std::less{})) {
    page.row("Surge",
             "{:.1f} times at {:g} s: {} on time, {:.2f} Gbit/s admitted, link {:.0f}% full, bystanders {} "
             "refused",
             real(surge["demand_ratio"]), real(surge["at_s"]), percent(real(surge["on_time_share"])),
             real(surge["admitted_gbps"]), 100 * real(surge["link_fill"]),
             percent(real(surge["bystander_refused_share"])));
  }
}

void add_violations(Page& page, const std::string& name, const Json& violations) {
  const Json& first = violations["first"];
  for (std::size_t i = 0; i < std::min(first.size(), kViolationsShown); ++i) {
    page.line();
    page.line(fmt::format("{}, {} of {}: {}: {}", name, i + 1, count(violations["count"]),
                          text(first[i]["subject"]), text(first[i]["what"])));
    for (const Json& event : first[i]["events"]) page.line("  " + event.dump());
  }
}

}  // namespace

std::string Report::summary() const {
  Page page;
  if (!complete) {
    add_heading(page, json);
    page.line(fmt::format("NO VERDICT: {}.", held_figures()));
    page.line("No promise is known to be kept or broken. Run it again, on a host and disk with less to do.");
    return page.take();
  }
  add_loss(page, json["loss"]);
  add_shortfall(page, json["not_carried"]);
  add_heading(page, json);
  add_promises(page, json);
  add_figures(page, json);
  add_events(page, json);
  for (const auto& rule : json["violations"].items()) add_violations(page, rule.key(), rule.value());
  add_violations(page, "stuck user", json["stuck_users"]);
  page.line();
  if (const Json& unverified = json["history"]["slots_unverified"];
      json["history"]["gaps"] == 0 && unverified > 0)
    page.line(fmt::format("The bits of {} downlink slots were not recorded, and are not verified.",
                          count(unverified)));
  if (json["history"]["gaps"] > 0) {
    page.line(fmt::format(
        "The last moments of {} lives went unrecorded, so the second copies of {} acknowledged "
        "blocks, {} deliveries and {} downlink slots could not be verified.",
        count(json["history"]["gaps"]), count(json["history"]["copies_unverified"]),
        count(json["history"]["deliveries_unverified"]), count(json["history"]["slots_unverified"])));
  }
  if (const Json& users = json["users"]; users["ended"] > 0) {
    page.line(fmt::format("{} users ended, in {} places.", count(users["ended"]), count(users["places"])));
  }
  if (!json["drained"])
    page.line("The pool was not seen to drain, so work may have been cut off at the end.");
  const auto reasons = json["not_held_because"].get<std::vector<std::string>>();
  page.line(held ? "Held: the pool carried this load."
                 : fmt::format("Not held: {}.", fmt::join(reasons, "; ")));
  return page.take();
}

}  // namespace ranpool::rig
