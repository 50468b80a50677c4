#pragma once

#include "config/deployment.h"
#include "config/forms.h"
#include "phy/carried.h"

namespace ranpool::config {

/// The table of the keys that a deployment and a scenario share: calls `key(name, field, form)` for each. It
/// serves reading, overrides, writing and suggestions, so a new key is one line here and one in
/// docs/scenarios.md. `D` is Deployment, const or not.
template <typename D, typename Key>
void pool_keys(D& s, const Key& key) {
  using namespace form;
  auto& pool = s.settings;
  key("duration_s", s.duration, Or<Number>{"forever", {0.0005, kLongestSeconds, kSeconds}, kNever});
  key("sites", pool.sites, Whole{1, protocol::Settings::kMaxSites});
  key("carriers_per_site", pool.carriers_per_site, Whole{1, protocol::Settings::kMaxCarriersPerSite});
  key("cells", s.inventory, Cells{});
  for (const ColumnFacts& column : kColumns) key(heading_key(column), s.inventory, CellsGuide{});
  key("cells_ignore", s.inventory, CellsGuide{});
  key("carrier.prbs", pool.prbs, Whole{4, phy::kMaxPrbs});
  key("carrier.users", pool.users_per_carrier, Whole{1, 4096});
  key("carrier.antennas", pool.phy.antennas, OneOf{1, 2, 4});
  key("carrier.scs_khz", pool.scs_khz, OneOf{15, 30});
  key("carrier.ul_layers", pool.ul_layers, OneOf{1, 2, 4});
  key("carrier.dl_layers", pool.dl_layers, Whole{1, 4});
  key("carrier.block_check", pool.block_check, Choice{"pool", "crc"});
  key("carrier.tdd", pool.tdd_pattern, Or<TddPattern>{"none", {}});
  key("radio.combining", pool.phy.combine_at_radio, Choice{"pool", "radio"});
  key("radio.hands_over", pool.by_symbol, Choice{"slots", "symbols"});
  key("radio.kept_mb", pool.kept_bytes, Number{1, 4096, 1024 * 1024});
  key("harq.deadline_us", pool.deadline, Number{1, 20'000, kMicros});
  key("harq.plan_lead_slots", pool.plan_lead_slots, Whole{0, 16});
  key("harq.soft_state_ms", pool.soft_state_lasts, Number{10, 1000, 1000 * kMicros});
  key("downlink.lead_slots", pool.downlink_lead_slots, Whole{1, 16});
  key("downlink.advance_us", pool.downlink_advance, Number{50, 4000, kMicros});
  key("pool.servers", pool.servers, Whole{1, protocol::Settings::kMaxServers});
  key("pool.cores_per_server", pool.cores_per_server, Whole{1, 512});
  key("pool.shards", s.shards, Or<Whole>{"auto", {1, protocol::Settings::kMaxShards}});
  key("pool.domains", pool.domains, Or<Whole>{"hosts", {2, 2000}});
  key("pool.uppers", pool.uppers, Or<Whole>{"auto", {1, protocol::Settings::kMaxUppers}});
  key("pool.dus", pool.dus, Flag{});
  key("pool.shared_storage", pool.shared_storage, Flag{});
  key("pool.policy", pool.policy, Choice{"pooled", "dedicated", "fifo"});
  key("pool.port_gbps", pool.port_gbps, kGbps);
  key("pool.silence_us", pool.silence, Number{10, 1'000'000, kMicros});
  key("pool.held_mb", pool.held_bytes, Number{0.01, 16'384, 1024 * 1024});
  key("pool.sharing", pool.share_between_servers, Flag{});
  key("pool.soft_state", pool.soft_state, Choice{"samples", "none"});
  key("pool.ack_after", pool.ack_after, Choice{"memory", "disk"});
  key("spool.mb", pool.spool.bytes, Or<Number>{"off", {0.25, 65'536, 1024 * 1024}});
  key("spool.after_ms", pool.spool.after, Number{0, 1000, 1000 * kMicros});
  key("spool.bound_ms", pool.spool.bound, Number{1, 60'000, 1000 * kMicros});
  key("history.mb", s.history_bytes, Or<Or<Number>>{"auto", {"off", {0.1, 1e7, 1024 * 1024}}, -1});
  key("decoder.kind", pool.phy.kind, Choice{"ldpc", "tunable"});
  key("decoder.max_iterations", pool.phy.max_iterations, Whole{1, phy::kMaxIterations});
  key("decoder.us_per_block", pool.phy.us_per_block, Number{0, 100'000});
  key("decoder.spread", pool.phy.spread, Number{0, 3});
  key("fronthaul.gbps", pool.link_gbps, kGbps);
  key("fronthaul.site_gbps", pool.site_gbps, kGbps);
  key("fronthaul.buffer_kb", pool.switch_buffer_bytes, Number{1, 1024 * 1024, 1024});
  key("fronthaul.distance_km", pool.fibre_delay, Number{0, 2000, kKilometres});
  key("fronthaul.mtu", pool.mtu, Whole{protocol::Settings::kLeastMtu, 65'000});
  key("fronthaul.transport", s.transport, Choice{"udp", "dpdk"});
  key("fronthaul.vlan", s.vlan, Or<Whole>{"none", {0, 4094}});
  key("fronthaul.priority", s.priority, Whole{0, 63});
  key("fronthaul.pacing", pool.pacing, Flag{});
  key("fronthaul.compression", pool.fixed_width, Or<Whole>{"adaptive", {phy::kMinCarryingWidth, 16}});
}

/// With the one that a scenario works out from its traffic.
template <typename D, typename Key>
void deployment_keys(D& s, const Key& key) {
  pool_keys(s, key);
  key("pool.site_weights", s.settings.site_weights, form::Weights{});
}

}  // namespace ranpool::config
