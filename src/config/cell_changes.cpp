#include "config/cell_changes.h"

#include <fmt/core.h>

#include "config/text.h"

namespace ranpool::config {

std::vector<CellChange> cell_changes(const Shape& last, const Shape& next) {
  std::vector<CellChange> changes;
  for (std::size_t site = 0; site < last.sites.size(); ++site) {
    const std::vector<Shape::Cell>& cells = last.sites[site].cells;
    for (std::size_t number = 0; number < next.sites[site].cells.size(); ++number) {
      const auto add = [&](const Shape::Cell& cell, int from, int to) {
        // A cell that stays may have a name in one sheet, and none in another.
        const std::string key =
            (from > 0 && to > 0) || cell.name.empty() ? std::to_string(number) : text::lower(cell.name);
        const auto digest = [&](int prbs) { return text::digest(fmt::format("{} {} {}", site, key, prbs)); };
        changes.push_back({fmt::format("Carrier {} of site-{}: from {} to {} PRBs{}", number, site, from, to,
                                       cell.name.empty() ? "" : ", for cell " + text::quote(cell.name)),
                           digest(from), digest(to)});
      };
      const Shape::Cell before = number < cells.size() ? cells[number] : Shape::Cell{};
      const Shape::Cell& after = next.sites[site].cells[number];
      if (before.cell_id == after.cell_id) {
        if (before.prbs != after.prbs) add(after, before.prbs, after.prbs);
        continue;
      }
      if (before.prbs > 0 && after.prbs > 0 && !are_other_names(before.name, after.name) &&
          !are_other_names(last.sites[site].name, next.sites[site].name)) {
        add(after, before.prbs, after.prbs);
        changes.back().words += ", of another kind";
        continue;
      }
      if (before.prbs > 0) add(before, before.prbs, 0);
      if (after.prbs > 0) add(after, 0, after.prbs);
    }
  }
  return changes;
}

}  // namespace ranpool::config
