#pragma once

#include <array>

#include "base/random.h"
#include "protocol/settings.h"

/// A carrier's number outlasts its cell, and the two ends of a site read a change at different times. So
/// each says which cell it means. Servers need not know, since a number keeps its kind while they run.
namespace ranpool::protocol {

/// Upper node, after an AskAired: the cells that its application takes the site to have. It is left out
/// while they are the pool's first.
struct Cells {
  static constexpr std::uint8_t kType = 202;
  std::array<CellId, Settings::kMaxCarriersPerSite> ids = {};

  static Cells of(const Settings& settings, int site) {
    Cells cells;
    for (int eaxc = 0; eaxc < settings.carriers_per_site; ++eaxc)
      cells.ids.at(eaxc) = settings.carrier(site, eaxc).cell_id;
    return cells;
  }
  constexpr auto fields() { return std::tie(ids); }
  bool operator==(const Cells&) const = default;
};

/// What a downlink slot names as its `run`: one cell in one run of its site. Servers only pass it on.
constexpr RunId run_in_cell(RunId run, CellId cell) { return cell == 0 ? run : mix(run, cell); }

}  // namespace ranpool::protocol
