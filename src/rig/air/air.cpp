#include "rig/air/air.h"

#include <cmath>

#include "history/digest.h"
#include "phy/carried.h"

namespace ranpool::rig {
namespace {

void report_aired(Devices& devices, CarrierId carrier, Slot slot,
                  std::span<const ru::DownlinkSection> sections) {
  std::uint64_t digest = 0;
  for (const ru::DownlinkSection& section : sections) {
    digest = history::add_to_slot_digest(digest, section.first_prb, section.prbs, section.symbols);
  }
  devices.on_aired(carrier, slot, digest);
}

class CarryingRadio final : public ru::Radio {
 public:
  explicit CarryingRadio(Devices& devices) : devices_(devices) {}

  void receive(std::span<const ru::UplinkSection> sections) override {
    for (const ru::UplinkSection& section : sections) {
      const Transmission sent = devices_.transmission(section.allocation);
      phy::write_carried(section.allocation, sent.block, sent.snr_db, section.samples);
    }
  }

  void transmit(CarrierId carrier, Slot slot, std::span<const ru::DownlinkSection> sections) override {
    report_aired(devices_, carrier, slot, sections);
  }

 private:
  Devices& devices_;
};

}  // namespace

std::unique_ptr<ru::Radio> make_radio(const AirConfig& /*config*/, Devices& devices) {
  return std::make_unique<CarryingRadio>(devices);
}

}  // namespace ranpool::rig
