#include "rig/report/figures.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "rig/check/user_number.h"
#include "rig/report/verdicts.h"

namespace ranpool::rig {
namespace {

using Json = Report::Json;

int pool_cores(const protocol::Settings& settings) { return settings.servers * settings.cores_per_server; }

double played_share(const Findings& findings, Direction direction) {
  const PlayedLoad& load = findings.load[static_cast<std::size_t>(direction)];
  return load.played >= load.wanted ? 1 : ratio(load.played, load.wanted);
}

Json loss_figures(const LossFindings& loss) {
  return {{"blocks", loss.blocks()},
          {"named", loss.named},
          {"named_with_every_copy_gone", loss.with_every_copy},
          {"unnamed", loss.unnamed},
          {"awaiting_upper", loss.awaiting_upper},
          {"awaiting_earlier_block", loss.awaiting_earlier_block},
          {"users", loss.users},
          {"users_cut_short", loss.users_cut_short},
          {"sites", loss.sites}};
}

Json outage_figures(const Fault& outage, const Sums& bystanders) {
  return {{"node", outage.node.name()},
          {"at_s", seconds(outage.start)},
          {"for_s", seconds(outage.end - outage.start)},
          {"bystander_refused_share", ratio(bystanders[Sums::kRefused], bystanders.attempts())}};
}

Json quantiles(const Histogram& times) {
  return {{"p50", times.quantile_us(0.5)},
          {"p99", times.quantile_us(0.99)},
          {"p999", times.quantile_us(0.999)},
          {"max", times.max_us()}};
}

/// By the sites' own counts, which folders of earlier versions lack, and which a reboot can take.
Json refusal_figures(const RunFacts& facts, const Sums& all) {
  constexpr std::string_view kPrefix = "refused_for_";
  Json causes = {{"kept_memory", facts.counter(node::Counter::refused_kept)}};
  for (const auto& [name, count] : facts.counters) {
    if (name.starts_with(kPrefix)) causes[name.substr(kPrefix.size())] = count;
  }
  // Those count as missed.
  causes.erase("no_answer");
  auto unknown = static_cast<std::int64_t>(all[Sums::kRefused]);
  for (const Json& count : causes) unknown -= count.get<std::int64_t>();
  causes["unknown"] = std::max<std::int64_t>(unknown, 0);
  return causes;
}

/// Refusals are counted but not recorded by slot. They are taken from the slots that nothing else explains,
/// and then from the causes that are the least sure.
Json blank_figures(const RunFacts& facts, const Findings& findings) {
  auto counts = findings.blank_slots;
  const auto shed = static_cast<std::uint64_t>(facts.counter(node::Counter::downlink_shed) +
                                               facts.counter(node::Counter::downlink_rejected));
  std::uint64_t refused = 0;
  for (std::size_t i = counts.size(); i-- > 0;) {
    const std::uint64_t taken = std::min(counts[i], shed - refused);
    counts[i] -= taken;
    refused += taken;
  }
  Json causes = {{"refused", refused}};
  for (std::size_t i = 0; i < counts.size(); ++i) causes[kBlankCauseNames[i]] = counts[i];
  return causes;
}

Json uplink_figures(const RunContext& run, const Findings& findings, const Sums& all, const Sums& in_time) {
  Json causes;
  for (std::size_t i = 0; i < kCauseNames.size(); ++i) causes[kCauseNames[i]] = findings.missed_slots[i];
  Json stages;
  for (std::size_t i = 0; i < kStageNames.size(); ++i) {
    stages[kStageNames[i]] = quantiles(findings.stages[i]);
    stages[kStageNames[i]]["mean"] = findings.stages[i].mean_us();
  }
  return {
      {"slots_admitted", all[Sums::kSlotsAdmitted]},
      {"slots_on_time", all[Sums::kSlotsOnTime]},
      {"on_time_share", on_time_share(all, 0)},
      {"slots_rig_late", all[Sums::kSlotsRigLate]},
      {"on_time_share_pool", on_time_share(all, all[Sums::kSlotsRigLate])},
      {"missed_slots_by_cause", causes},
      {"attempts", all.attempts()},
      {"acked", all[Sums::kAcked]},
      {"failed", all[Sums::kFailed]},
      {"refused", all[Sums::kRefused]},
      {"refused_for", refusal_figures(run.facts, all)},
      {"missed", all[Sums::kMissed]},
      {"code_blocks", all[Sums::kCodeBlocks]},
      {"delivered", findings.blocks_delivered},
      {"recovered", findings.blocks_recovered},
      {"lost", findings.loss.named},
      {"in_doubt", findings.in_doubt},
      {"played_share", played_share(findings, Direction::kUplink)},
      {"offered_load", load(run.settings, in_time[Sums::kFirstOfferPrbs], run.scenario.duration)},
      {"scenario_load", run.scenario.traffic.trace.empty() ? Json(run.scenario.traffic.uplink_load) : Json()},
      {"slot_share", slot_share(run.settings, Direction::kUplink)},
      {"refused_prb_share", share(in_time, Sums::kRefusedPrbs, Sums::kPrbs)},
      {"first_try_bler", share(in_time, Sums::kFirstTryFailures, Sums::kFirstTries)},
      {"second_try_success", share(in_time, Sums::kSecondTrySuccesses, Sums::kSecondTries)},
      {"delivered_mbps", 1000 * gbps(findings.delivered_bytes, run.scenario.duration)},
      {"deadline_us", run.settings.deadline / micros(1)},
      {"latency_us", quantiles(findings.latency)},
      {"stages_us", stages},
      {"release_us", quantiles(findings.release)},
      {"delivery_us", quantiles(findings.delivery)}};
}

Json downlink_figures(const RunContext& run, const Findings& findings, const Sums& all, const Sums& in_time) {
  return {{"slots_with_data", all[Sums::kDownlinkSlots]},
          {"blank", all[Sums::kDownlinkBlank]},
          {"unsubmitted", findings.slots_unsubmitted},
          {"blank_for", blank_figures(run.facts, findings)},
          {"blank_share", share(in_time, Sums::kDownlinkBlank, Sums::kDownlinkSlots)},
          {"offered_load", load(run.settings, findings.submitted_prbs, run.scenario.duration)},
          {"scenario_load", run.scenario.traffic.downlink_load},
          {"slot_share", slot_share(run.settings, Direction::kDownlink)},
          {"played_share", played_share(findings, Direction::kDownlink)},
          {"aired_mbps", 1000 * gbps(in_time[Sums::kDownlinkBytes], run.scenario.duration)}};
}

Json fronthaul_figures(const RunContext& run) {
  const FronthaulFacts& link = run.facts.fronthaul;
  const Nanos duration = run.scenario.duration;
  const double uplink_bytes = link.uplink_bytes_by_interval.empty()
                                  ? link.uplink_bytes
                                  : sum_over(link.uplink_bytes_by_interval, 0, duration);
  return {{"uplink_gbps", gbps(uplink_bytes, duration)},
          {"downlink_gbps", gbps(link.downlink_bytes, duration)},
          {"peak_queue_kb", link.peak_queue_bytes / 1024.0},
          {"dropped", link.dropped},
          {"late", run.facts.counter(node::Counter::rx_late)}};
}

Json failover_figures(const Kill& kill, const FailoverFindings& found) {
  return {{"node", kill.node.name()},
          {"life", kill.life},
          {"at_s", seconds(kill.last_act)},
          {"in_flight_blocks", found.in_flight},
          {"on_time_blocks", found.on_time},
          {"queued_blocks", found.queued},
          {"never_queued_blocks", found.never_queued},
          {"reassign_us", ratio(found.reassign, micros(1))},
          {"soft_buffers", found.soft_buffers},
          {"soft_buffers_kept", found.soft_buffers_kept},
          {"soft_buffers_passed", found.soft_buffers_passed},
          {"affected_carriers", found.affected_carriers},
          {"blank_slots_per_carrier", ratio(found.blank_slots, found.affected_carriers)}};
}

Json site_figures(const RunContext& run, const Findings& findings) {
  const protocol::Settings& settings = run.settings;
  Json sites = Json::array();
  for (int site = 0; site < settings.sites; ++site) {
    const Sums& sums = findings.sites[site];
    int carriers = 0;
    double prbs = 0;
    double in_uplink_slots = 0;
    for (int index = 0; index < settings.carriers_per_site; ++index) {
      const protocol::Carrier carrier = settings.carrier(site, index);
      carriers += carrier.prbs > 0 ? 1 : 0;
      prbs += carrier.prbs_per_tick();
      in_uplink_slots += carrier.prbs_per_tick() * settings.slot_share(carrier, Direction::kUplink);
    }
    sites.push_back(
        {{"node", NodeId::site(site).name()},
         {"name", run.scenario.site_name(site)},
         {"carriers", carriers},
         {"offered_load", ratio(sums[Sums::kFirstOfferPrbs], prbs * ratio(run.scenario.duration, kSlotTime))},
         {"slot_share", ratio(in_uplink_slots, prbs)},
         {"attempts", sums.attempts()},
         {"acked_mbps", 1000 * gbps(sums[Sums::kAckedBytes], run.scenario.duration)},
         {"refused_prb_share", share(sums, Sums::kRefusedPrbs, Sums::kPrbs)},
         {"on_time_share", on_time_share(sums, 0)},
         {"downlink_blank_share", share(sums, Sums::kDownlinkBlank, Sums::kDownlinkSlots)}});
  }
  return sites;
}

Json surge_figures(const RunContext& run, const Findings& findings, std::size_t index) {
  const Event& surge = run.surges[index];
  const Sums& sums = findings.surges[index];
  const Sums& bystanders = findings.bystanders[index];
  const Nanos length = surge.end - surge.start;
  const WantedLoad wanted(run.scenario, Direction::kUplink);
  const double link_bytes = sum_over(run.facts.fronthaul.uplink_bytes_by_interval, surge.start, surge.end);
  const double busy = sum_over(run.facts.pool_busy_ns_by_interval, surge.start, surge.end);
  return {{"at_s", seconds(surge.start)},
          {"for_s", seconds(length)},
          {"demand_ratio", ratio(wanted.demand(surge.start, surge.end), wanted.usual_demand())},
          {"on_time_share", on_time_share(sums, 0)},
          {"on_time_share_pool", on_time_share(sums, sums[Sums::kSlotsRigLate])},
          {"admitted_gbps", gbps(sums[Sums::kAdmittedBytes], length)},
          {"acked_gbps", gbps(sums[Sums::kAckedBytes], length)},
          {"refused_prb_share", share(sums, Sums::kRefusedPrbs, Sums::kPrbs)},
          {"bystander_refused_share", ratio(bystanders[Sums::kRefused], bystanders.attempts())},
          {"downlink_blank_share", share(sums, Sums::kDownlinkBlank, Sums::kDownlinkSlots)},
          {"link_fill", ratio(gbps(link_bytes, length), uplink_capacity_gbps(run.scenario))},
          {"useful_core_share", core_share(run, sums[Sums::kUsefulNanos], length)},
          {"busy_core_share",
           run.facts.pool_busy_ns_by_interval.empty() ? Json() : Json(core_share(run, busy, length))}};
}

Json violation_figures(const RunContext& run, const Violations& violations) {
  Json first = Json::array();
  for (const Violation& violation : violations.first()) {
    Json events = Json::array();
    for (const std::string& line : violation.events) events.push_back(Json::parse(line));
    const std::optional<BlockId>& block = violation.block;
    const std::string subject =
        block ? fmt::format("user {} block {}", user_number(run.settings, block->user, block->seq),
                            count_of(block->seq))
              : fmt::format("carrier {} slot {}", violation.carrier, violation.slot);
    first.push_back({{"subject", subject}, {"what", violation.what}, {"events", events}});
  }
  return {{"count", violations.count()}, {"first", first}};
}

Json sheet_figures(const config::Inventory& inventory) {
  if (inventory.sites.empty()) return nullptr;
  const config::SheetReading& reading = inventory.reading;
  Json columns = Json::object();
  for (const auto& [column, name, key] : config::kColumns) {
    if (!reading.headings[column].empty()) columns[name] = reading.headings[column];
  }
  Json from_scenario = Json::array();
  for (const config::Column column : reading.from_scenario()) from_scenario.push_back(facts_of(column).name);
  return {{"file", reading.file},
          {"columns", columns},
          {"from_scenario", from_scenario},
          {"ignored", reading.ignored},
          {"reading", inventory.reading_text()}};
}

/// A lost record looks like a block that never came, so all that was worked out from the history goes.
void withdraw_findings(Json& json) {
  for (Json& promise : json["promises"]) promise = nullptr;
  for (const char* key : {"loss", "payload_mbps_per_core", "rig_limited", "held", "not_carried",
                          "lateness_excused", "uplink", "downlink", "failovers", "surges", "outages", "sites",
                          "by_carrier", "users", "power_cuts", "violations", "stuck_users"})
    json.at(key) = nullptr;
  for (const char* key : {"copies_unverified", "deliveries_unverified", "slots_unverified"})
    json["history"].at(key) = nullptr;
}

}  // namespace

std::string percent(double share) { return fmt::format("{:.6g}%", std::floor(1e6 * share) / 1e4); }

double load(const protocol::Settings& settings, std::uint64_t prbs, Nanos time) {
  return ratio(prbs, ratio(time, kSlotTime) * settings.all_prbs());
}

double sum_over(const std::vector<std::uint64_t>& by_interval, Nanos from, Nanos to) {
  constexpr Nanos kWidth = FronthaulFacts::kInterval;
  double sum = 0;
  for (Nanos i = std::max<Nanos>(from, 0) / kWidth; i * kWidth < to && i < std::ssize(by_interval); ++i) {
    sum += by_interval[i] * ratio(std::min(to, (i + 1) * kWidth) - std::max(from, i * kWidth), kWidth);
  }
  return sum;
}

double core_share(const RunContext& run, double wall_nanos, Nanos period) {
  return ratio(wall_nanos, run.facts.time_scale * period * pool_cores(run.settings));
}

Report judge(const RunContext& run, const Findings& findings) {
  Sums in_time;
  for (std::size_t bin = 0; bin + 1 < findings.timeline.size(); ++bin) in_time.merge(findings.timeline[bin]);
  Sums all = in_time;
  all.merge(findings.timeline.back());

  Report report;
  report.complete = run.history.lost_events() == 0;
  report.stuck_users = report.complete ? findings.of(Rule::kProgress).count() : 0;
  report.lost_blocks = report.complete ? findings.loss.blocks() : 0;
  report.safe = report.complete;
  Json promises;
  Json violations;
  for (const Rule rule : {Rule::kOneOutcome, Rule::kTwoCopies, Rule::kInOrder, Rule::kDownlink}) {
    const std::string_view name = kRuleNames[static_cast<std::size_t>(rule)];
    promises[name] = report.complete && findings.of(rule).count() == 0;
    violations[name] = violation_figures(run, findings.of(rule));
    report.safe = report.safe && promises[name];
  }
  report.on_time = report.complete && is_on_time_but_for_the_rig(findings, all);
  promises["on_time"] = report.on_time;
  const bool excused = report.complete && !report.on_time && is_on_time_but_for_excuses(run, findings, all);
  const bool kept = report.safe && report.stuck_users == 0 && (report.on_time || excused);
  report.exit_status = !report.complete ? 3 : kept ? 0 : 1;

  const Json uplink = uplink_figures(run, findings, all, in_time);
  const Json downlink = downlink_figures(run, findings, all, in_time);
  const std::vector<std::string> reasons = why_not_held(run, report, uplink, downlink);
  report.held = reasons.empty();

  Json failovers = Json::array();
  for (std::size_t i = 0; i < run.kills.size(); ++i) {
    failovers.push_back(failover_figures(run.kills[i], findings.failovers[i]));
  }
  Json surges = Json::array();
  for (std::size_t i = 0; i < run.surges.size(); ++i) surges.push_back(surge_figures(run, findings, i));
  Json outages = Json::array();
  for (std::size_t i = 0; i < run.outages.size(); ++i)
    outages.push_back(outage_figures(run.outages[i], findings.outage_bystanders[i]));
  Json stuck = violation_figures(run, findings.of(Rule::kProgress));
  stuck["acked_blocks_waiting"] = findings.blocks_behind_a_gap;

  const RunFacts& facts = run.facts;
  const int cores = pool_cores(run.settings);
  const double payload_mbps = uplink["delivered_mbps"].get<double>() + downlink["aired_mbps"].get<double>();
  report.json = {
      {"loss", loss_figures(findings.loss)},
      {"mode", facts.live ? "live" : "simulated"},
      {"time_scale", facts.time_scale},
      {"decoder", run.phy.kind == phy::Config::Kind::kLdpc ? "ldpc" : "tunable"},
      {"phy_modelled", facts.phy_modelled},
      {"seed", run.scenario.seed},
      {"duration_s", seconds(run.scenario.duration)},
      {"carriers", run.settings.real_carriers()},
      {"cells", sheet_figures(run.scenario.inventory)},
      {"trace", run.scenario.traffic.trace_rows ? Json(trace_reading(run.scenario)) : Json()},
      {"pool_cores", cores},
      {"carriers_per_core", ratio(run.settings.real_carriers(), cores)},
      {"payload_mbps_per_core", ratio(payload_mbps, cores)},
      {"pool_cpu_s", facts.pool_cpu_s},
      {"pool_busy_s", std::accumulate(facts.server_busy_s.begin(), facts.server_busy_s.end(), 0.0)},
      {"rig_cpu_s", facts.rig_cpu_s},
      {"rig_limited", is_rig_limited(facts, downlink)},
      {"rig_busiest", {{"thread", facts.busiest_rig_thread}, {"busy_share", facts.busiest_rig_share}}},
      {"held", report.held},
      {"not_held_because", reasons},
      {"not_carried", not_carried(uplink, downlink)},
      {"promises", promises},
      {"lateness_excused", excused},
      {"uplink", uplink},
      {"downlink", downlink},
      {"fronthaul", fronthaul_figures(run)},
      {"failovers", failovers},
      {"surges", surges},
      {"outages", outages},
      {"sites", site_figures(run, findings)},
      {"by_carrier", carrier_figures(run, findings)},
      {"users",
       {{"places", run.settings.users()},
        {"ended", findings.users_ended},
        {"unsettled", findings.users_unsettled},
        {"given_up", findings.users_given_up},
        {"delivered_in_doubt", findings.delivered_without_ack},
        {"dropped_with_orphans", findings.loss.of_orphans}}},
      {"power_cuts", {{"count", run.power_cuts}, {"blocks_lost", findings.loss.before_a_power_cut}}},
      {"violations", violations},
      {"stuck_users", stuck},
      {"drained", facts.drained},
      {"history",
       {{"events", run.history.events()},
        {"lost_events", run.history.lost_events()},
        {"gaps", facts.history_gaps.size()},
        {"copies_unverified", findings.copies_unverified},
        {"deliveries_unverified", findings.deliveries_unverified},
        {"slots_unverified", findings.slots_unverified}}},
      {"counters", facts.counters}};
  if (!report.complete) withdraw_findings(report.json);
  return report;
}

}  // namespace ranpool::rig
