#pragma once

#include "api/du.h"
#include "protocol/settings.h"

namespace ranpool::du {

/// The DU's part of the pool.
struct Layout {
  /// After the pool's deadline, for the bytes of a block that has just passed: a site reports once a tick.
  static constexpr Nanos kDelivery = kSlotTime + kSlotTime / 2;

  /// Throws InputError if the pool cannot serve a DU there.
  Layout(protocol::Settings of_pool, int its_site);

  bool has_cell(int cell) const { return cell >= 0 && cell < std::ssize(cells) && cells[cell].prbs > 0; }
  CarrierId carrier_of(int cell) const { return site * settings.carriers_per_site + cell; }
  int cell_of(CarrierId carrier) const { return static_cast<int>(carrier % cells.size()); }
  /// The pool's name for the PDU's slot.
  Slot tick_of(Direction direction, const Pdu& pdu) const {
    return settings.carrier(site, pdu.cell).tick_of(direction, pdu.slot);
  }

  protocol::Settings settings;
  int site;
  std::vector<Cell> cells;
};

}  // namespace ranpool::du
