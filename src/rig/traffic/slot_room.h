#pragma once

#include <array>
#include <bit>

#include "rig/scenario/sharing.h"
#include "rig/scenario/slot_shape.h"

namespace ranpool::rig {

/// What a scheduler has left of one carrier's slot. Each DM-RS port fills from the lowest PRB up, and a block
/// takes the emptiest ports, so that users lie on the same PRBs even while the carrier is far from full.
class SlotRoom {
 public:
  struct Place {
    int first_prb = 0;
    int first_layer = 0;
  };

  SlotRoom() = default;
  SlotRoom(int prbs, const Sharing& sharing, const SlotShape& shape = {})
      : prbs_(prbs), ports_(sharing.ports), least_ports_(sharing.least_ports), shape_(shape) {}
  SlotRoom(const protocol::Settings& settings, CarrierId carrier, Direction direction, Slot slot,
           const Sharing& sharing)
      : SlotRoom(settings.prbs_of(carrier), sharing,
                 {settings, carrier, direction, slot, sharing.double_symbol()}) {}

  const SlotShape& shape() const { return shape_; }
  /// The widest block of so many layers that still fits.
  int free_prbs(int layers = 1) const { return shape_.as_whole(prbs_ - lowest(layers).first_prb); }
  /// The block fits.
  Place take(int prbs, int layers) {
    const Place place = lowest(layers);
    std::fill_n(&next_prb_.at(place.first_layer), width_of(layers), place.first_prb + shape_.spread(prbs));
    return place;
  }

 private:
  int width_of(int layers) const {
    return std::min(std::max(static_cast<int>(std::bit_ceil<unsigned>(layers)), least_ports_), ports_);
  }
  Place lowest(int layers) const {
    const int width = width_of(layers);
    Place best{prbs_, 0};
    for (int port = 0; port + width <= ports_; port += width) {
      const int first_prb = std::ranges::max(std::span(next_prb_).subspan(port, width));
      if (first_prb < best.first_prb) best = {first_prb, port};
    }
    return best;
  }

  int prbs_ = 0;
  int ports_ = 1;
  int least_ports_ = 1;
  SlotShape shape_;
  std::array<int, protocol::Carrier::kMaxDownlinkLayers> next_prb_{};
};

}  // namespace ranpool::rig
