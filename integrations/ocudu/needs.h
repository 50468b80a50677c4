#pragma once

#include <algorithm>
#include <chrono>
#include <numeric>
#include <sstream>
#include <string>
#include <vector>

/// What a gNB needs of its pool. It has no header of OCUDU's, so that ranpool's own tests can reach it.
namespace ranpool::connector {

using std::chrono::microseconds;

struct GnbCell {
  int prbs = 0;
  int scs_khz = 30;
  int antennas = 1;  ///< that receive
  int ul_layers = 1;
  int dl_layers = 1;
  /// D for a slot with only downlink symbols, U for one with only uplink ones, or S. Empty under FDD.
  std::string tdd_pattern = {};
  /// The most that any S slot has.
  int special_dl_symbols = 0;
  int special_ul_symbols = 0;
  /// A setting that the connector cannot serve, and what to do about it.
  std::string lacking = {};
};

struct Gnb {
  std::vector<GnbCell> cells;  ///< OCUDU gives them all one spacing
  int max_proc_delay = 0;      ///< the MAC starts on a slot so many before it begins
  bool is_held = false;        ///< its radio has no clock, and waits for the pool
  bool encodes_here = false;

  microseconds slot_time() const { return microseconds(15'000 / cells.front().scs_khz); }
  microseconds notice() const { return max_proc_delay * slot_time(); }
  /// OCUDU takes a slot's uplink processor back when it starts on the same slot of the next frame.
  microseconds longest_answer() const { return microseconds(10'000) - notice() - slot_time(); }
  /// The gNB has a slot to map or encode a PDSCH, and the radio wants its grid a slot early. One with a clock
  /// finds what is overdue only as a slot begins.
  microseconds least_advance() const { return slot_time() * (is_held ? 18 : 23) / 10; }
};

/// How many slots ahead a gNB gives up waiting for a PDSCH's bits, and encodes it. It leaves them most of a
/// slot to come from the site's thread. An O-RAN radio's grid is due over 1 ms ahead, so it needs the most.
inline int slots_to_encode_here(std::chrono::nanoseconds slot, std::chrono::nanoseconds advance) {
  return std::clamp<int>((advance - slot * 4 / 5) / slot, 2, std::max<int>(microseconds(1500) / slot, 2));
}

/// The times of pool.yaml that suit a gNB. Leads count the pool's ticks.
struct Leads {
  static constexpr microseconds kTick{500};
  /// Beyond the deadline, for a block's bytes to reach the DU.
  static constexpr microseconds kDelivery{1000};

  explicit Leads(const Gnb& gnb) {
    const microseconds slot = gnb.slot_time();
    deadline = std::min(gnb.longest_answer() - kDelivery - slot, microseconds(5000));
    const microseconds for_mac = std::max(slot, gnb.notice() / 5 / kTick * kTick);
    plan_lead_slots = std::clamp<int>((gnb.notice() - for_mac) / kTick - 1, 1, 5);
    advance = slot * (gnb.is_held ? 19 : 24) / 10;
    // The pool needs over a tick.
    lead_slots = std::clamp<int>((gnb.notice() - for_mac) / kTick, advance / kTick + 2, 16);
    // Of a long lead, the site and the gNB get more too.
    advance = std::max(advance, lead_slots * kTick * 11 / 2000 * 100);
  }

  /// Whether the MAC has time for a slot before the pool wants it.
  bool are_met_by(const Gnb& gnb) const {
    return gnb.max_proc_delay >= 2 && (gnb.encodes_here || lead_slots * kTick < gnb.notice());
  }
  bool leave_time_to_decode() const { return deadline >= microseconds(1500); }

  microseconds deadline;
  int plan_lead_slots;
  microseconds advance;
  int lead_slots;
};

template <typename... Parts>
std::string text(const Parts&... parts) {
  std::ostringstream all;
  (all << ... << parts);
  return all.str();
}

/// Why no pool can serve the gNB. Empty if one can.
inline std::string fault_of(const Gnb& gnb) {
  for (std::size_t index = 0; index < gnb.cells.size(); ++index) {
    const GnbCell& cell = gnb.cells[index];
    if (!cell.lacking.empty()) return text("cell ", index, " has ", cell.lacking);
    if (cell.scs_khz > 30)
      return text("cell ", index, " has ", cell.scs_khz, " kHz: set common_scs to 15 or 30");
  }
  std::vector<int> fitting;
  Gnb other = gnb;
  for (other.max_proc_delay = 1; Leads(other).leave_time_to_decode(); ++other.max_proc_delay) {
    if (Leads(other).are_met_by(other)) fitting.push_back(other.max_proc_delay);
  }
  if (gnb.max_proc_delay >= fitting.front() && gnb.max_proc_delay <= fitting.back()) return {};
  return text("expert_phy.max_proc_delay is ", gnb.max_proc_delay, ", which leaves the pool no time to ",
              gnb.max_proc_delay < fitting.front() ? "prepare a slot" : "decode one", ": make it from ",
              fitting.front(), " to ", fitting.back());
}

/// Whether a carrier with the second pattern has room for all that is sent under the first.
inline bool is_within(const std::string& gnb, const std::string& pool) {
  if (gnb.empty() || pool.empty()) return pool.empty();
  for (std::size_t slot = 0; slot < std::lcm(gnb.size(), pool.size()); ++slot) {
    if (gnb[slot % gnb.size()] != pool[slot % pool.size()]) return false;
  }
  return true;
}

/// Why one of `du::Client::cells` cannot serve one of the gNB's. Empty if it can.
template <typename Carrier>
std::string fault_of(const Gnb& gnb, const GnbCell& cell, const Carrier& carrier) {
  const auto us = [](auto time) { return std::chrono::duration_cast<microseconds>(time).count(); };
  const auto shape = [](const auto& one) {
    return text(one.prbs, " PRBs at ", one.scs_khz, " kHz and ", one.antennas, " receive antennas");
  };
  const auto duplex = [](const std::string& pattern) { return pattern.empty() ? "FDD" : pattern; };
  if (shape(cell) != shape(carrier))
    return text("has ", shape(cell), ", but the pool gives it ", shape(carrier));
  if (!is_within(cell.tdd_pattern, carrier.tdd_pattern))
    return text("has ", duplex(cell.tdd_pattern), ", but the pool gives it ", duplex(carrier.tdd_pattern));
  if (carrier.offset_to_carrier != 0) return "starts at point A, so offset_to_carrier must be 0";
  if (cell.special_dl_symbols > carrier.special_dl_symbols ||
      cell.special_ul_symbols > carrier.special_ul_symbols) {
    return text("has up to ", cell.special_dl_symbols, " downlink and ", cell.special_ul_symbols,
                " uplink symbols in an S slot, which is more than special_slot has");
  }
  if (cell.ul_layers > carrier.ul_layers)
    return text("may grant ", cell.ul_layers, " layers by pusch.max_rank, but ul_layers is ",
                carrier.ul_layers);
  if (carrier.pusch_lead >= gnb.notice())
    return text("makes its grants under ", us(gnb.notice()),
                " us ahead, so harq.plan_lead_slots is too long");
  if (carrier.answer_within >= gnb.longest_answer())
    return text("waits under ", us(gnb.longest_answer()), " us for a PUSCH, so harq.deadline_us is too long");
  if (gnb.encodes_here) return {};
  if (cell.dl_layers > carrier.dl_layers)
    return text("may send ", cell.dl_layers, " layers by pdsch.max_rank, but dl_layers is ",
                carrier.dl_layers);
  if (carrier.pdsch_lead >= gnb.notice())
    return text("has its PDSCHs under ", us(gnb.notice()), " us ahead, so downlink.lead_slots is too long");
  if (carrier.pdsch_advance < gnb.least_advance())
    return text("needs a PDSCH's bits ", us(gnb.least_advance()),
                " us ahead, so downlink.advance_us is too short");
  return {};
}

/// A pool.yaml for the gNB alone, and a sheet if its cells differ.
struct PoolFiles {
  explicit PoolFiles(const Gnb& gnb) {
    const GnbCell& first = gnb.cells.front();
    int antenna_prbs = 0;
    bool are_alike = true;
    bool has_spare_antennas = false;
    for (const GnbCell& cell : gnb.cells) {
      antenna_prbs += cell.prbs * std::max(cell.antennas, cell.dl_layers);
      are_alike &= row(cell) == row(first);
      has_spare_antennas |= cell.antennas > 4 || cell.antennas >= 4 * cell.ul_layers;
    }
    if (are_alike) {
      pool = text("sites: 1\ncarriers_per_site: ", gnb.cells.size(), "\ncarrier: {prbs: ", first.prbs,
                  ", scs_khz: ", first.scs_khz, ", antennas: ", first.antennas,
                  ", ul_layers: ", ul_layers(first), ", dl_layers: ", first.dl_layers, ", ");
      if (!first.tdd_pattern.empty())
        pool += text("tdd: ", first.tdd_pattern, ", special_slot: '", special_slot(first), "', ");
    } else {
      pool = "cells: cells.csv\ncarrier: {";
      sheet = "site,prbs,scs_khz,antennas,ul_layers,dl_layers,duplex,tdd_pattern,special_slot\n";
      for (const GnbCell& cell : gnb.cells) sheet += row(cell);
    }
    const Leads leads(gnb);
    // The cores, the link and the split are as for the three full cells of journal/gnb-at-true-time.md.
    pool +=
        text("block_check: crc, users: 128}\npool: {servers: 3, cores_per_server: ", 1 + antenna_prbs / 1000,
             ", uppers: 1, largest_group: auto}\nharq: {deadline_us: ", leads.deadline.count(),
             ", plan_lead_slots: ", leads.plan_lead_slots, "}\ndownlink: {lead_slots: ", leads.lead_slots,
             ", advance_us: ", leads.advance.count(), "}\n");
    if (antenna_prbs > 1000) pool += "fronthaul: {site_gbps: 100, pacing: false}\n";
    if (has_spare_antennas) pool += "radio: {combining: radio, kept_mb: 64}\n";
  }

  std::string pool;
  std::string sheet;

 private:
  static int ul_layers(const GnbCell& cell) {
    int layers = 1;
    while (layers < cell.ul_layers) layers *= 2;
    return layers;
  }
  static std::string special_slot(const GnbCell& cell) {
    const int guard = 14 - cell.special_dl_symbols - cell.special_ul_symbols;
    return guard < 0 || guard == 14 ? "none"
                                    : text(cell.special_dl_symbols, ':', guard, ':', cell.special_ul_symbols);
  }
  static std::string row(const GnbCell& cell) {
    return text(
        "gnb,", cell.prbs, ',', cell.scs_khz, ',', cell.antennas, ',', ul_layers(cell), ',', cell.dl_layers,
        cell.tdd_pattern.empty() ? ",FDD,," : text(",TDD,", cell.tdd_pattern, ',', special_slot(cell)), '\n');
  }
};

}  // namespace ranpool::connector
