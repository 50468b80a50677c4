#include "configuration.h"

#include <ranpool/api/du.h>

namespace ranpool::connector {
namespace {

/// OCUDU would otherwise start, and drop each slot's request that has such a PDU.
std::string lacking_for(const ocudu::du_high_unit_base_cell_config& cell) {
  if (static_cast<int>(cell.nof_antennas_dl) > du::kMaxPorts)
    return text(cell.nof_antennas_dl, " downlink ports: set nof_antennas_dl to ", du::kMaxPorts, " or fewer");
  if (cell.pdsch_cfg.interleaving_bundle_size != ocudu::vrb_to_prb::mapping_type::non_interleaved)
    return "interleaved PDSCHs: set pdsch.interleaving_bundle_size to 0";
  if (cell.prach_cfg.two_step) return "two-step random access: leave out prach.two_step";
  if (cell.ntn_cfg && cell.ntn_cfg->serving)
    return "a satellite's delay, which is longer than the pool's leads";
  if (cell.csi_cfg.csi_rs_enabled && cell.csi_cfg.report_type == ocudu::csi_report_type::aperiodic &&
      cell.nof_antennas_dl > 1)
    return "CSI part 2 on its PUSCHs: set csi.report_type to periodic";
  return {};
}

void describe(const ocudu::tdd_ul_dl_config_common& tdd, GnbCell& cell) {
  for (unsigned slot = 0; slot < ocudu::nof_slots_per_tdd_period(tdd); ++slot) {
    const int down = ocudu::get_active_tdd_dl_symbols(tdd, slot, ocudu::cyclic_prefix::NORMAL).length();
    const int up = ocudu::get_active_tdd_ul_symbols(tdd, slot, ocudu::cyclic_prefix::NORMAL).length();
    cell.tdd_pattern += down == du::kSymbolsPerSlot ? 'D' : up == du::kSymbolsPerSlot ? 'U' : 'S';
    if (cell.tdd_pattern.back() != 'S') continue;
    cell.special_dl_symbols = std::max(cell.special_dl_symbols, down);
    cell.special_ul_symbols = std::max(cell.special_ul_symbols, up);
  }
}

}  // namespace

GnbCell describe(const ocudu::du_high_unit_base_cell_config& given,
                 const ocudu::odu::du_cell_config& derived) {
  const auto& carrier = derived.ran.ul_cfg_common.freq_info_ul.scs_carrier_list.front();
  GnbCell cell;
  cell.prbs = carrier.carrier_bandwidth;
  cell.scs_khz = ocudu::scs_to_khz(carrier.scs);
  cell.antennas = given.nof_antennas_ul;
  cell.ul_layers = derived.ran.init_bwp.pusch.max_nof_layers;
  cell.dl_layers = std::min(given.nof_antennas_dl, given.pdsch_cfg.max_rank.value_or(du::kMaxLayers));
  if (derived.ran.tdd_cfg) describe(*derived.ran.tdd_cfg, cell);
  cell.lacking = lacking_for(given);
  return cell;
}

}  // namespace ranpool::connector
