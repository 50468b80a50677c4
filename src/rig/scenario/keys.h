#pragma once

#include "phy/carried.h"
#include "rig/scenario/forms.h"

namespace ranpool::rig {

/// The table of a scenario's keys, all but `events`: calls `key(name, field, form)` for each. It serves
/// reading, overrides, writing and suggestions, so a new key is one line here and one in docs/scenarios.md.
/// A section's keys stay together. `S` is Scenario, const or not.
template <typename S, typename Key>
void scenario_keys(S& s, const Key& key) {
  using namespace form;
  auto& pool = s.settings;
  key("seed", s.seed, Seed{});
  key("duration_s", s.duration, Or<Number>{"forever", {0.0005, kLongestSeconds, kSeconds}, kNever});
  key("time_scale", s.time_scale, Or<Number>{"auto", {0.1, 10'000}});
  key("sites", pool.sites, Whole{1, 10'000});
  key("carriers_per_site", pool.carriers_per_site, Whole{1, protocol::Settings::kMaxCarriersPerSite});
  key("cells", s.inventory, Cells{});
  key("carrier.prbs", pool.prbs, Whole{4, phy::kMaxPrbs});
  key("carrier.users", pool.users_per_carrier, Whole{1, 4096});
  key("carrier.antennas", pool.phy.antennas, Antennas{});
  key("carrier.tdd", s.tdd, Or<TddPattern>{"none", {}});
  key("channel.model", s.propagation.model, Choice{"flat", "tdla30", "tdlb100", "tdlc300"});
  key("channel.doppler_hz", s.propagation.doppler_hz, Number{0, 600});
  key("channel.offset_hz", s.propagation.offset_hz, Number{-800, 800});
  key("channel.delay_ns", s.propagation.delay_ns, Number{-2000, 2000});
  key("radio.combining", pool.phy.combine_at_radio, Choice{"pool", "radio"});
  key("radio.samples", s.time_samples, Choice{"frequency", "time"});
  key("radio.kept_mb", pool.kept_bytes, Number{1, 4096, 1024 * 1024});
  key("harq.deadline_us", pool.deadline, Number{1, 20'000, kMicros});
  key("harq.processes", s.harq_processes, Whole{1, 32});
  key("harq.plan_lead_slots", pool.plan_lead_slots, Whole{0, 16});
  key("downlink.lead_slots", pool.downlink_lead_slots, Whole{1, 16});
  key("pool.servers", pool.servers, Whole{1, 2000});
  key("pool.cores_per_server", pool.cores_per_server, Whole{1, 512});
  key("pool.shards", s.shards, Or<Whole>{"auto", {1, protocol::Settings::kMaxShards}});
  key("pool.domains", pool.domains, Or<Whole>{"hosts", {2, 2000}});
  key("pool.uppers", pool.uppers, Or<Whole>{"auto", {1, 1000}});
  key("pool.policy", pool.policy, Choice{"pooled", "dedicated", "fifo"});
  key("pool.placement", s.placement, Choice{"load", "even"});
  key("pool.port_gbps", pool.port_gbps, kGbps);
  key("pool.silence_us", pool.silence, Number{10, 1'000'000, kMicros});
  key("pool.held_mb", pool.held_bytes, Number{0.01, 16'384, 1024 * 1024});
  key("pool.sharing", pool.share_between_servers, Flag{});
  key("pool.soft_state", pool.soft_state, Choice{"samples", "none"});
  key("spool.mb", pool.spool.bytes, Or<Number>{"off", {0.25, 65'536, 1024 * 1024}});
  key("spool.after_ms", pool.spool.after, Number{0, 1000, 1000 * kMicros});
  key("spool.bound_ms", pool.spool.bound, Number{1, 60'000, 1000 * kMicros});
  key("history.mb", s.history_bytes, Or<Or<Number>>{"auto", {"off", {0.1, 1e7, 1024 * 1024}}, -1});
  key("disk.delay_ms", s.disk.delay, Number{0, 10'000, 1000 * kMicros});
  key("disk.errors", s.disk.errors, kShare);
  key("decoder.kind", pool.phy.kind, Choice{"ldpc", "tunable"});
  key("decoder.max_iterations", pool.phy.max_iterations, Whole{1, 100});
  key("decoder.us_per_block", pool.phy.us_per_block, Number{0, 100'000});
  key("decoder.spread", pool.phy.spread, Number{0, 3});
  key("fronthaul.gbps", pool.link_gbps, kGbps);
  key("fronthaul.site_gbps", pool.site_gbps, kGbps);
  key("fronthaul.distance_km", pool.fibre_delay, Number{0, 2000, kKilometres});
  key("fronthaul.buffer_kb", s.switch_buffer_bytes, Number{1, 1024 * 1024, 1024});
  key("fronthaul.mtu", pool.mtu, Whole{1280, 65'000});
  key("fronthaul.transport", s.transport, Choice{"udp", "dpdk"});
  key("fronthaul.vlan", s.vlan, Or<Whole>{"none", {0, 4094}});
  key("fronthaul.priority", s.priority, Whole{0, 63});
  key("fronthaul.pacing", pool.pacing, Flag{});
  key("fronthaul.compression", pool.fixed_width, Or<Whole>{"adaptive", {phy::kMinCarryingWidth, 16}});
  key("traffic.uplink_load", s.traffic.uplink_load, kShare);
  key("traffic.downlink_load", s.traffic.downlink_load, kShare);
  key("traffic.site_skew", s.traffic.site_skew, Number{0, 10});
  key("traffic.user_skew", s.traffic.user_skew, Number{0, 10});
  key("traffic.small_share", s.traffic.small_share, kShare);
  key("traffic.burst_slots", s.traffic.burst_slots, Number{1, 10'000});
  key("traffic.snr_db", s.traffic, SnrRange{});
  key("traffic.target_bler", s.traffic.target_bler, Number{1e-6, 0.99});
  key("traffic.user_stay_s", s.traffic.user_stay, Or<Number>{"forever", {0.001, kLongestSeconds, kSeconds}});
  key("traffic.trace", s.traffic.trace, Path{});
  key("traffic.file", s.traffic.file, Path{});
  key("traffic.file_user", s.traffic.file_user, Whole{0, 4'000'000});
  key("traffic.file_prbs", s.traffic.file_prbs, Whole{4, phy::kMaxPrbs});
  key("simulation.phy", s.simulation.phy, Choice{"auto", "real", "modelled"});
  key("simulation.bundles", s.simulation.bundles, Flag{});
  key("simulation.core_stalls", s.simulation.core_stalls, Flag{});
  key("planted_bug", pool.planted_bug,
      Choice{"none", "ack_before_copy", "trust_dead_life", "no_repair", "deliver_past_mark",
             "skip_block_check", "skip_gaps", "marks_once", "wrapped_slot", "admit_everything",
             "no_room_at_the_mark", "leave_at_once", "end_at_once", "trust_old_leave", "no_third_copy",
             "confirm_unsynced", "reuse_numbers"});
}

}  // namespace ranpool::rig
