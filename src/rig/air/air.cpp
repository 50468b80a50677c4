#include "rig/air/air.h"

#include <vector>

#include "compression/modulation.h"
#include "history/digest.h"
#include "nr/modulation/constellation.h"
#include "phy/carried.h"
#include "phy/link_curve.h"
#include "rig/air/uplink.h"
#include "ru/signal/ofdm.h"
#include "ru/signal/radios.h"

namespace ranpool::rig {
namespace {

using DownlinkSections = std::span<const ru::DownlinkSection>;

/// `heard` gives a section's symbols as they were on the air.
template <class Heard>
std::uint64_t slot_digest(DownlinkSections sections, Heard heard) {
  std::uint64_t digest = 0;
  for (const ru::DownlinkSection& section : sections) {
    digest = history::add_to_slot_digest(digest, section.first_prb, section.prbs, heard(section));
  }
  return digest;
}

Bytes as_sent(const ru::DownlinkSection& section) {
  return section.symbols.first(phy::downlink_bytes(section.prbs, section.qm));
}

class CarryingRadio final : public ru::Radio {
 public:
  CarryingRadio(phy::Config::Kind kind, Devices& devices) : kind_(kind), devices_(devices) {}

  void receive(std::span<const ru::UplinkSection> sections) override {
    for (const ru::UplinkSection& section : sections) {
      Transmission sent = devices_.transmission(section.allocation);
      if (kind_ == phy::Config::Kind::kLdpc) {
        sent.snr_db = phy::snr_at_adaptive_width(section.allocation.mcs, section.width, sent.snr_db);
      }
      phy::write_carried(section.allocation, sent.block, sent.snr_db, section.samples);
    }
  }

  void transmit(CarrierId carrier, Slot slot, DownlinkSections sections) override {
    devices_.on_aired(carrier, slot, slot_digest(sections, as_sent));
  }

 private:
  phy::Config::Kind kind_;
  Devices& devices_;
};

class SubcarrierAir final : public ru::SubcarrierFrontEnd {
 public:
  SubcarrierAir(std::uint64_t seed, Devices& devices) : seed_(seed), devices_(devices) {}

  std::span<const nr::Iq> receive(const phy::Allocation& allocation) override {
    return Uplink::of_this_thread().arrive(seed_, allocation, devices_.transmission(allocation));
  }

  void transmit(CarrierId carrier, Slot slot, DownlinkSections sections) override {
    devices_.on_aired(carrier, slot, slot_digest(sections, as_sent));
  }

 private:
  std::uint64_t seed_;
  Devices& devices_;
};

/// All users share one waveform and so one noise floor, and each one's gain follows from its SNR.
class WaveformAir final : public ru::WaveformFrontEnd {
 public:
  WaveformAir(const AirConfig& config, Devices& devices)
      : seed_(config.seed),
        devices_(devices),
        ofdm_(config.prbs),
        points_(nr::grid_elements(config.prbs) + nr::kPadding),
        symbols_(phy::downlink_bytes(config.prbs, 8)) {}

  void receive(std::span<const ru::UplinkSection> sections, std::span<nr::Complex> waveform) override {
    Uplink& uplink = Uplink::of_this_thread();
    ofdm_.clear_grid();
    for (const ru::UplinkSection& section : sections) {
      const phy::Allocation& allocation = section.allocation;
      ofdm_.write_samples(
          allocation.first_prb,
          uplink.arrive_clean(seed_, allocation, devices_.transmission(allocation), kNoiseFloor));
    }
    ofdm_.modulate(waveform);
    const auto noise =
        uplink.noise({kNoiseFloor, noise_seed(seed_, sections[0].allocation)}, waveform.size());
    for (std::size_t at = 0; at < waveform.size(); ++at)
      waveform[at] += nr::Complex(noise[at].i, noise[at].q);
  }

  void transmit(CarrierId carrier, Slot slot, DownlinkSections sections,
                std::span<const nr::Complex> waveform) override {
    ofdm_.demodulate(waveform);
    const auto heard = [this](const ru::DownlinkSection& section) {
      const auto points = std::span(points_).first(nr::grid_elements(section.prbs));
      const auto symbols = std::span(symbols_).first(phy::downlink_bytes(section.prbs, section.qm));
      nr::values_to_points(ofdm_.grid(section.first_prb), ofdm_.stride(), section.qm, points);
      compression::compress_modulation(points, section.qm, symbols);
      return symbols;
    };
    devices_.on_aired(carrier, slot, slot_digest(sections, heard));
  }

 private:
  static constexpr float kNoiseFloor = 48;

  std::uint64_t seed_;
  Devices& devices_;
  ru::Ofdm ofdm_;
  std::vector<nr::Point> points_;
  std::vector<std::uint8_t> symbols_;
};

}  // namespace

std::unique_ptr<ru::Radio> make_radio(const AirConfig& config, Devices& devices) {
  if (config.phy.samples_carry_payload()) return std::make_unique<CarryingRadio>(config.phy.kind, devices);
  Uplink::of_this_thread();  // allocates now, and not on the slot path
  if (config.time_samples) {
    return ru::make_waveform_radio(config.prbs, std::make_unique<WaveformAir>(config, devices));
  }
  return ru::make_subcarrier_radio(std::make_unique<SubcarrierAir>(config.seed, devices));
}

}  // namespace ranpool::rig
