#include "protocol/fingerprint.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <set>

#include "base/random.h"

namespace ranpool::protocol {
namespace {

// Short enough that a difference in it can be told from one in another term.
constexpr std::int64_t kMostDigest = (1 << 16) - 1;

struct Term {
  std::string_view name;
  std::int64_t value;
  std::int64_t most;  ///< a greater value is taken for chance, when explaining
  double per_unit = 1;
  std::array<std::string_view, 3> words = {};
  /// What releases without this term had. That adds nothing, so that such a node differs only in its version.
  std::int64_t earlier = 0;

  std::string text(std::int64_t other) const {
    if (!words[0].empty() && other <= most) return std::string(words.at(other));
    return fmt::format("{:g}", static_cast<double>(other) / per_unit);
  }
  std::string difference(std::uint32_t theirs) const {
    if (most == kMostDigest) return fmt::format("its {} differs from ours", name);
    return fmt::format("its {} is {}, and ours is {}", name, text(theirs), text(value));
  }
};

template <typename Values>
Term digest_term(std::string_view name, const Values& values) {
  // Rounded, since libraries differ in a power's last bit.
  constexpr double kPrecision = 1e6;
  std::uint64_t digest = 0;
  for (const auto value : values) digest = mix(digest + 1, std::llround(value * kPrecision));
  return {name, static_cast<std::int64_t>(digest & kMostDigest), kMostDigest};
}

Term word_term(std::string_view name, std::uint64_t word) {
  return {name, static_cast<std::int64_t>(mix(0, word) & kMostDigest), kMostDigest};
}

int antennas_sent(const Settings& s, int antennas) { return s.phy.combine_at_radio ? 0 : antennas; }

std::uint64_t carriers_digest(const Settings& s) {
  std::uint64_t digest = 0;
  for (CarrierId id = 0; id < s.each_carrier.size(); ++id) {
    const Carrier& its = s.each_carrier[id];
    for (const int value :
         {its.prbs, its.scs_khz, static_cast<int>(its.duplex), antennas_sent(s, its.antennas), its.ul_layers,
          its.dl_layers, static_cast<int>(its.block_check)})
      digest = mix(digest + 1, value);
  }
  return digest;
}

constexpr std::string_view kHosts = "dealing of servers to hosts";
constexpr std::string_view kPlacement = "placement of sites (from seed, traffic and pool.placement)";
constexpr std::string_view kCarriers = "list of carriers (from cells)";
constexpr std::string_view kFibres = "list of the sites' fibre lengths";

/// A term, and one that is worked out from it unless it is given.
constexpr auto kConsequences =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"sites", "pool.uppers"},
                                                                  {"sites", "pool.shards"},
                                                                  {"sites", kPlacement},
                                                                  {"sites", kCarriers},
                                                                  {"sites", kFibres},
                                                                  {"carriers_per_site", kCarriers},
                                                                  {"pool.servers", "pool.shards"},
                                                                  {"pool.servers", kHosts},
                                                                  {"carrier.tdd", kPlacement},
                                                                  {"carrier.tdd", kCarriers},
                                                                  {kCarriers, "carrier.prbs"},
                                                                  {kCarriers, "carrier.scs_khz"},
                                                                  {kCarriers, "carrier.ul_layers"},
                                                                  {kCarriers, "carrier.dl_layers"},
                                                                  {kCarriers, "carrier.block_check"},
                                                                  {kCarriers, kPlacement},
                                                                  {kFibres, "fronthaul.distance_km"}});

// Add new terms at the end: a term's place gives its weight.
auto terms_of(const Settings& s, std::uint32_t version) {
  // The store's versions agree on the rest of these.
  const Settings& first = s.as_founded();
  const auto hosts =
      std::span(s.server_hosts).first(std::min<std::size_t>(s.server_hosts.size(), first.servers));
  return std::array{
      Term{"protocol version", version, 1000},
      Term{"sites", first.sites, 10'000},
      Term{"carriers_per_site", s.carriers_per_site, Settings::kMaxCarriersPerSite},
      Term{"carrier.prbs", first.prbs, phy::kMaxPrbs},
      Term{"carrier.users", s.users_per_carrier, 4096},
      Term{"harq.deadline_us", s.deadline / micros(1), 20'000},
      Term{"harq.plan_lead_slots", s.plan_lead_slots, 16},
      Term{"downlink.lead_slots", s.downlink_lead_slots, 16},
      Term{"pool.servers", first.servers, 2000},
      Term{"pool.uppers", first.uppers, 1000},
      Term{"pool.silence_us", s.silence / micros(1), 100'000},
      Term{"fronthaul.gbps", std::llround(s.link_gbps * 1000), 1'000'000, 1000},
      Term{"fronthaul.distance_km", s.fibre_delay / micros(1), 10'000, 5},
      Term{"fronthaul.mtu", s.mtu, 65'000},
      Term{"decoder.kind", static_cast<int>(s.phy.kind), 1, 1, {"ldpc", "tunable"}},
      Term{"pool.soft_state", static_cast<int>(s.soft_state), 1, 1, {"samples", "none"}},
      Term{"pool.domains", s.domains, 2000},
      Term{"pool.shards", s.shards, 255},
      digest_term(kHosts, hosts),
      Term{"fronthaul.site_gbps", std::llround(s.site_gbps * 1000), 100'000, 1000},
      digest_term("carrier.tdd", s.tdd_pattern),
      digest_term(kPlacement, first.site_weights),
      Term{"count of uplink streams (from carrier.antennas and radio.combining)",
           antennas_sent(s, s.phy.antennas), nr::kMaxAntennas},
      Term{"pool.port_gbps", std::llround(s.port_gbps * 1000), 1'000'000, 1000},
      Term{kCarriers, static_cast<std::int64_t>(carriers_digest(first) & kMostDigest), kMostDigest},
      digest_term(kFibres, first.site_fibre),
      word_term("epoch_ns", s.epoch),
      digest_term("time_scale", std::array{s.time_scale}),
      word_term("multicast or switch in network.yaml", mix(s.multicast, s.uplink_copies)),
      Term{"pool.policy", static_cast<int>(s.policy), 2, 1, {"pooled", "dedicated", "fifo"}},
      Term{"pool.sharing", s.share_between_servers ? 1 : 0, 1, 1, {"false", "true"}},
      Term{"fronthaul.pacing", s.pacing ? 1 : 0, 1, 1, {"false", "true"}},
      Term{"fronthaul.compression", s.fixed_width, 16},
      Term{"carrier.scs_khz", s.scs_khz, 30, 1, {}, 30},
      Term{"carrier.ul_layers", s.ul_layers, 4, 1, {}, 1},
      Term{"carrier.dl_layers", s.dl_layers, 4, 1, {}, 1},
      Term{"carrier.block_check", static_cast<int>(s.block_check), 1, 1, {"pool", "crc"}},
      Term{"radio.hands_over", s.by_symbol ? 1 : 0, 1, 1, {"slots", "symbols"}},
      Term{"downlink.advance_us", s.downlink_advance / micros(1), 4000, 1, {}, 50},
      Term{"count of changes by `pool apply --stopped`", s.stops, 1000},
      Term{"pool.dus", s.dus ? 1 : 0, 1, 1, {"false", "true"}},
      Term{"pool.ack_after", static_cast<int>(s.ack_after), 1, 1, {"memory", "disk"}},
      Term{"pool.shared_storage", s.shared_storage ? 1 : 0, 1, 1, {"false", "true"}}};
}

// Odd, so that it has an inverse: a change of one term always shows, and can be read back.
std::uint32_t weight(std::size_t term) { return static_cast<std::uint32_t>(mix(0, term)) | 1; }

// Modulo 2^32, by Newton's method: each step doubles the bits that are right, from three.
std::uint32_t inverse(std::uint32_t odd) {
  std::uint32_t result = odd;
  for (int step = 0; step < 4; ++step) result *= 2 - odd * result;
  return result;
}

}  // namespace

std::uint32_t fingerprint_of(const Settings& settings, std::uint32_t version) {
  const auto terms = terms_of(settings, version);
  std::uint32_t sum = 0;
  for (std::size_t i = 0; i < terms.size(); ++i)
    sum += weight(i) * static_cast<std::uint32_t>(terms[i].value - terms[i].earlier);
  return sum;
}

std::string explain_fingerprint(const Settings& ours, std::uint32_t theirs) {
  const std::uint32_t difference = theirs - fingerprint_of(ours);
  if (difference == 0) return "its settings agree, but its name or its time is impossible in this pool";
  const auto terms = terms_of(ours, kVersion);
  for (std::size_t i = 0; i < terms.size(); ++i) {
    const Term& term = terms[i];
    const std::uint32_t value = static_cast<std::uint32_t>(term.value) + difference * inverse(weight(i));
    if (value <= term.most) return term.difference(value);
  }
  return "a line of its own names the setting once that node's probe has come. If none does, compare the "
         "release, epoch_ns and the keys";
}

std::vector<std::uint32_t> values_to_compare(const Settings& settings) {
  std::vector<std::uint32_t> values;
  for (const Term& term : terms_of(settings, kVersion))
    values.push_back(static_cast<std::uint32_t>(term.value));
  return values;
}

std::string explain_values(const Settings& ours, std::span<const std::uint32_t> theirs) {
  const auto terms = terms_of(ours, kVersion);
  if (theirs.size() != terms.size()) return "it is of another release";
  const auto differs = [&](std::size_t i) { return theirs[i] != static_cast<std::uint32_t>(terms[i].value); };
  std::set<std::string_view> consequences;
  for (std::size_t i = 0; i < terms.size(); ++i) {
    for (const auto& [cause, consequence] : kConsequences) {
      if (differs(i) && terms[i].name == cause) consequences.insert(consequence);
    }
  }
  std::vector<std::string> named;
  for (std::size_t i = 0; i < terms.size(); ++i) {
    if (differs(i) && !consequences.contains(terms[i].name)) named.push_back(terms[i].difference(theirs[i]));
  }
  return fmt::to_string(fmt::join(named, "; "));
}

}  // namespace ranpool::protocol
