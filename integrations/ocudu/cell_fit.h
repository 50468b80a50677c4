#pragma once

#include <numeric>
#include <string>

namespace ranpool::connector {

/// What a cell's scheduler may ask of the pool.
struct CellNeeds {
  int dl_ports = 1;
  int ul_layers = 1;
  int dl_layers = 1;
  std::string tdd_pattern;  ///< D, S or U for each slot. Empty under FDD
  bool interleaves = false;
  bool repeats_puschs = false;
  bool has_two_step_access = false;
  bool is_satellite = false;
};

/// Why the cell cannot be served on `carrier`, which is a `du::Cell`. Empty if it can.
template <typename Cell>
std::string misfit(const CellNeeds& cell, const Cell& carrier) {
  constexpr int kMostPorts = 4;
  const std::string unserved = ", which the pool does not serve";
  if (cell.dl_ports > kMostPorts) return "has more than four transmit ports (nof_antennas_dl)" + unserved;
  if (cell.interleaves) return "has interleaved PDSCHs (pdsch.interleaving_bundle_size)" + unserved;
  if (cell.repeats_puschs) return "has PUSCH repetition (pusch.max_nof_rep)" + unserved;
  if (cell.has_two_step_access) return "has two-step random access" + unserved;
  if (cell.is_satellite) return "is a satellite cell" + unserved;

  const auto too_many = [](int layers, const std::string& key, int most, const std::string& channel) {
    return "may use " + std::to_string(layers) + " layers, but pool.yaml has " + key + ": " +
           std::to_string(most) + ". Raise that, or lower " + channel + ".max_rank";
  };
  if (cell.ul_layers > carrier.ul_layers)
    return too_many(cell.ul_layers, "ul_layers", carrier.ul_layers, "pusch");
  if (cell.dl_layers > carrier.dl_layers)
    return too_many(cell.dl_layers, "dl_layers", carrier.dl_layers, "pdsch");

  // An FDD carrier takes both directions in every slot, and only a U slot of a TDD carrier differs in either.
  const std::string& own = cell.tdd_pattern;
  const std::string& pools = carrier.tdd_pattern;
  bool fits = pools.empty() || !own.empty();
  for (std::size_t slot = 0; slot < std::lcm(own.size(), pools.size()); ++slot)
    fits &= (own[slot % own.size()] == 'U') == (pools[slot % pools.size()] == 'U');
  if (fits) return "";
  return (own.empty() ? "is FDD" : "has the TDD pattern " + own) + ", but pool.yaml gives it " + pools;
}

}  // namespace ranpool::connector
