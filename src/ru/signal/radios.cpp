#include "ru/signal/radios.h"

#include <vector>

#include "compression/bfp.h"
#include "compression/modulation.h"
#include "nr/modulation/constellation.h"
#include "ru/signal/ofdm.h"

namespace ranpool::ru {
namespace {

class SubcarrierRadio final : public Radio {
 public:
  explicit SubcarrierRadio(std::unique_ptr<SubcarrierFrontEnd> front_end)
      : front_end_(std::move(front_end)) {}

  void receive(std::span<const UplinkSection> sections) override {
    for (const UplinkSection& section : sections) {
      compression::compress_bfp(front_end_->receive(section.allocation), section.width, section.samples);
    }
  }

  void transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) override {
    front_end_->transmit(carrier, slot, sections);
  }

 private:
  std::unique_ptr<SubcarrierFrontEnd> front_end_;
};

class WaveformRadio final : public Radio {
 public:
  WaveformRadio(int prbs, std::unique_ptr<WaveformFrontEnd> front_end)
      : front_end_(std::move(front_end)),
        ofdm_(prbs),
        waveform_(ofdm_.slot_samples()),
        samples_(nr::grid_elements(prbs)),
        points_(nr::grid_elements(prbs)) {}

  void receive(std::span<const UplinkSection> sections) override {
    if (sections.empty()) return;
    front_end_->receive(sections, waveform_);
    ofdm_.demodulate(waveform_);
    for (const UplinkSection& section : sections) {
      const auto samples = std::span(samples_).first(nr::grid_elements(section.allocation.prbs));
      ofdm_.read_samples(section.allocation.first_prb, samples);
      compression::compress_bfp(samples, section.width, section.samples);
    }
  }

  void transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) override {
    ofdm_.clear_grid();
    for (const DownlinkSection& section : sections) {
      const auto points = std::span(points_).first(nr::grid_elements(section.prbs));
      compression::expand_modulation(section.symbols, section.qm, points);
      nr::points_to_values(points, section.qm, ofdm_.grid(section.first_prb), ofdm_.stride());
    }
    ofdm_.modulate(waveform_);
    front_end_->transmit(carrier, slot, sections, waveform_);
  }

 private:
  std::unique_ptr<WaveformFrontEnd> front_end_;
  Ofdm ofdm_;
  std::vector<nr::Complex> waveform_;
  std::vector<nr::Iq> samples_;
  std::vector<nr::Point> points_;
};

}  // namespace

std::unique_ptr<Radio> make_subcarrier_radio(std::unique_ptr<SubcarrierFrontEnd> front_end) {
  return std::make_unique<SubcarrierRadio>(std::move(front_end));
}

std::unique_ptr<Radio> make_waveform_radio(int prbs, std::unique_ptr<WaveformFrontEnd> front_end) {
  return std::make_unique<WaveformRadio>(prbs, std::move(front_end));
}

}  // namespace ranpool::ru
