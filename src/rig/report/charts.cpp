#include <algorithm>
#include <cmath>

#include "rig/report/figures.h"

namespace ranpool::rig {
namespace {

using Json = Report::Json;

constexpr int kLatencyPoints = 200;
constexpr int kMostMarksOfAKind = 25;

/// Keeps the page small: no chart shows more.
double rounded(double value) { return std::round(value * 1e5) / 1e5; }

std::uint64_t peak_over(const std::vector<std::uint64_t>& by_interval, Nanos from, Nanos to) {
  std::uint64_t peak = 0;
  for (Nanos i = from / FronthaulFacts::kInterval;
       i * FronthaulFacts::kInterval < to && i < std::ssize(by_interval); ++i) {
    peak = std::max(peak, by_interval[i]);
  }
  return peak;
}

Json timeline(const RunContext& run, const Findings& findings) {
  const FronthaulFacts& link = run.facts.fronthaul;
  Json series;
  for (std::size_t bin = 0; bin + 1 < findings.timeline.size(); ++bin) {
    const Sums& sums = findings.timeline[bin];
    const Nanos from = static_cast<Nanos>(bin) * run.bin_width;
    const Nanos to = std::min(from + run.bin_width, run.scenario.duration);
    const auto add = [&](const char* name, double value) { series[name].push_back(rounded(value)); };
    const auto add_load = [&](const char* name, std::uint64_t prbs) {
      add(name, load(run.settings, prbs, to - from));
    };
    add("t_s", seconds(from));
    add_load("planned", sums[Sums::kPrbs]);
    add_load("admitted", sums[Sums::kPrbs] - sums[Sums::kRefusedPrbs] - sums[Sums::kUnansweredPrbs]);
    add_load("unanswered", sums[Sums::kUnansweredPrbs]);
    add_load("refused", sums[Sums::kRefusedPrbs]);
    add("rig_late_slots", sums[Sums::kSlotsRigLate]);
    add("missed_slots", sums[Sums::kSlotsAdmitted] - sums[Sums::kSlotsOnTime] - sums[Sums::kSlotsRigLate]);
    add("blank_slots", sums[Sums::kDownlinkBlank]);
    add("acked_gbps", gbps(sums[Sums::kAckedBytes], to - from));
    add("aired_gbps", gbps(sums[Sums::kDownlinkBytes], to - from));
    add("useful", core_share(run, sums[Sums::kUsefulNanos], to - from));
    if (!run.facts.pool_busy_ns_by_interval.empty()) {
      add("busy", core_share(run, sum_over(run.facts.pool_busy_ns_by_interval, from, to), to - from));
    }
    if (link.uplink_bytes_by_interval.empty()) continue;
    add("uplink_gbps", gbps(sum_over(link.uplink_bytes_by_interval, from, to), to - from));
    add("queue_kb", peak_over(link.peak_queue_bytes_by_interval, from, to) / 1024.0);
  }
  return series;
}

/// Events of one kind that start close together are one mark, or a surge for each site would cover the chart.
Json marks(const RunContext& run) {
  std::vector<Fault> all = run.facts.faults;
  for (const Event& event : run.scenario.events) {
    using enum Event::Action;
    const bool is_fault = stops(event.action) || event.action == kClock || event.action == kDrain;
    if (!is_fault) all.push_back({event.action, NodeId{}, 0, event.start, event.end});
  }
  std::ranges::stable_sort(all, {}, [](const Fault& one) { return std::pair(one.action, one.start); });
  Json merged = Json::array();
  for (auto first = all.begin(); first != all.end();) {
    const auto last = std::find_if(first, all.end(), [&](const Fault& one) {
      return one.action != first->action ||
             one.start - first->start > run.scenario.duration / kMostMarksOfAKind;
    });
    const Nanos end = std::ranges::max_element(first, last, {}, &Fault::end)->end;
    std::string label(action_name(first->action));
    if (last - first > 1) {
      label += " ×" + std::to_string(last - first);
    } else if (first->node) {
      label += " " + first->node.name();
    }
    merged.push_back({{"label", label},
                      {"from_s", seconds(first->start)},
                      {"to_s", seconds(std::min(end, run.scenario.duration))}});
    first = last;
  }
  return merged;
}

/// The share of admitted attempts that had no verdict yet, by time since the end of the slot.
Json latency_tail(const RunContext& run, const Findings& findings) {
  std::uint64_t missed = 0;
  for (const Sums& sums : findings.timeline) missed += sums[Sums::kMissed];
  Json points = Json::array();
  for (int point = 0; point <= kLatencyPoints; ++point) {
    const std::int64_t us = run.settings.deadline * point / kLatencyPoints / micros(1);
    points.push_back(
        {us, ratio(findings.latency.count_above_us(us) + missed, findings.latency.count() + missed)});
  }
  return points;
}

}  // namespace

Json chart_data(const RunContext& run, const Findings& findings) {
  Json servers = Json::array();
  for (const double busy_s : run.facts.server_busy_s) {
    servers.push_back(
        rounded(core_share(run, busy_s * millis(1000), run.scenario.duration) * run.settings.servers));
  }
  Json failovers = Json::array();
  for (const FailoverFindings& kill : findings.failovers) {
    failovers.push_back({{"queued", kill.queued_by_step}, {"verdicts", kill.verdicts_by_step}});
  }
  return {{"step_s", seconds(run.bin_width)},
          {"timeline", timeline(run, findings)},
          {"marks", marks(run)},
          {"latency_tail", latency_tail(run, findings)},
          {"server_busy", servers},
          {"link_gbps", uplink_capacity_gbps(run.scenario)},
          {"buffer_kb", run.scenario.settings.switch_buffer_bytes / 1024.0},
          {"failover_step_us", FailoverFindings::kStep / micros(1)},
          {"failovers", failovers}};
}

}  // namespace ranpool::rig
