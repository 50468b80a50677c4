#include "rig/air/air.h"

#include <deque>
#include <vector>

#include "compression/modulation.h"
#include "history/digest.h"
#include "nr/modulation/constellation.h"
#include "phy/carried.h"
#include "phy/link_curve.h"
#include "rig/air/delay_lines.h"
#include "rig/air/link_model.h"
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
  CarryingRadio(const AirConfig& config, Devices& devices)
      : config_(config), link_(config.phy, config.propagation), devices_(devices) {}

  void receive(std::span<const ru::UplinkSection> sections) override {
    for (const ru::UplinkSection& section : sections) {
      Transmission sent = devices_.transmission(section.pusch);
      if (config_.phy.kind == phy::Config::Kind::kLdpc) {
        sent.snr_db =
            phy::snr_at_adaptive_width(phy::adaptive_width(section.pusch), section.width, sent.snr_db);
      }
      phy::write_carried(section.pusch, sent.block,
                         link_.equivalent_snr_db(config_.seed, section.pusch, sent.snr_db),
                         config_.propagation.is_still(), section.samples);
    }
  }

  void transmit(CarrierId carrier, Slot slot, DownlinkSections sections) override {
    devices_.on_aired(carrier, slot, slot_digest(sections, as_sent));
  }

 private:
  AirConfig config_;
  LinkModel link_;
  Devices& devices_;
};

class SubcarrierAir final : public ru::SubcarrierFrontEnd {
 public:
  SubcarrierAir(const AirConfig& config, Devices& devices) : config_(config), devices_(devices) {}

  std::span<const nr::Iq> receive(const phy::Pusch& pusch) override {
    return Uplink::of_this_thread().arrive(config_, pusch, devices_.transmission(pusch));
  }
  bool foresees() const override { return true; }

  void transmit(CarrierId carrier, Slot slot, DownlinkSections sections) override {
    devices_.on_aired(carrier, slot, slot_digest(sections, as_sent));
  }

 private:
  AirConfig config_;
  Devices& devices_;
};

/// All users share one waveform and so one noise floor, and each one's gain follows from its SNR.
class WaveformAir final : public ru::WaveformFrontEnd {
 public:
  WaveformAir(const AirConfig& config, Devices& devices)
      : config_(config),
        devices_(devices),
        points_(nr::grid_elements(config.prbs) + nr::kPadding),
        symbols_(phy::downlink_bytes(config.prbs, 8)) {
    for (int antenna = 0; antenna < config.phy.antennas; ++antenna) ofdm_.emplace_back(config.prbs);
  }

  void receive(std::span<const ru::UplinkSection> sections, std::span<nr::Complex> waveform) override {
    Uplink& uplink = Uplink::of_this_thread();
    for (ru::Ofdm& ofdm : ofdm_) ofdm.clear_grid();
    for (const ru::UplinkSection& section : sections) {
      const phy::Pusch& pusch = section.pusch;
      const auto samples = uplink.arrive_clean(config_, pusch, devices_.transmission(pusch), kNoiseFloor);
      const std::size_t count = nr::grid_elements(pusch.pdu.rb_size);
      for (std::size_t antenna = 0; antenna < ofdm_.size(); ++antenna)
        ofdm_[antenna].write_samples(pusch.pdu.rb_start, samples.subspan(antenna * count, count));
    }
    const std::size_t length = ofdm_[0].slot_samples();
    for (std::size_t antenna = 0; antenna < ofdm_.size(); ++antenna)
      ofdm_[antenna].modulate(waveform.subspan(antenna * length, length));
    const auto noise =
        uplink.noise({kNoiseFloor, noise_seed(config_.seed, sections[0].pusch)}, waveform.size());
    for (std::size_t at = 0; at < waveform.size(); ++at)
      waveform[at] += nr::Complex(noise[at].i, noise[at].q);
  }

  void transmit(CarrierId carrier, Slot slot, DownlinkSections sections,
                std::span<const nr::Complex> waveform) override {
    ofdm_[0].demodulate(waveform);
    const auto heard = [this](const ru::DownlinkSection& section) {
      const auto points = std::span(points_).first(nr::grid_elements(section.prbs));
      const auto symbols = std::span(symbols_).first(phy::downlink_bytes(section.prbs, section.qm));
      nr::values_to_points(ofdm_[0].grid(section.first_prb), ofdm_[0].stride(), section.qm, points);
      compression::compress_modulation(points, section.qm, symbols);
      return symbols;
    };
    devices_.on_aired(carrier, slot, slot_digest(sections, heard));
  }

 private:
  static constexpr float kNoiseFloor = 48;

  AirConfig config_;
  Devices& devices_;
  /// One for each antenna. The first also listens to the downlink.
  std::deque<ru::Ofdm> ofdm_;
  std::vector<nr::Point> points_;
  std::vector<std::uint8_t> symbols_;
};

}  // namespace

std::unique_ptr<ru::Radio> make_radio(const AirConfig& config, Devices& devices) {
  if (config.phy.samples_carry_payload()) return std::make_unique<CarryingRadio>(config, devices);
  // These allocate now, and not on the slot path.
  Uplink::of_this_thread();
  delay_line(config.propagation.model);
  if (config.time_samples) {
    return ru::make_waveform_radio(config.phy, config.prbs, std::make_unique<WaveformAir>(config, devices));
  }
  return ru::make_subcarrier_radio(config.phy, std::make_unique<SubcarrierAir>(config, devices));
}

}  // namespace ranpool::rig
