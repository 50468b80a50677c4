#include "ru/signal/radios.h"

#include <deque>
#include <vector>

#include "compression/modulation.h"
#include "nr/modulation/constellation.h"
#include "phy/placement.h"
#include "phy/uplink_compression.h"
#include "ru/signal/ofdm.h"

namespace ranpool::ru {
namespace {

void compress(std::span<const nr::Iq> samples, const UplinkSection& section) {
  phy::compress_uplink(section.pusch, samples, section.width, section.samples);
}

class SubcarrierRadio final : public Radio {
 public:
  explicit SubcarrierRadio(std::unique_ptr<SubcarrierFrontEnd> front_end)
      : front_end_(std::move(front_end)) {}

  void receive(std::span<const UplinkSection> sections) override {
    for (const UplinkSection& section : sections) {
      compress(front_end_->receive(section.pusch), section);
    }
  }

  bool foresees() const override { return front_end_->foresees(); }

  void transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) override {
    front_end_->transmit(carrier, slot, sections);
  }

 private:
  std::unique_ptr<SubcarrierFrontEnd> front_end_;
};

class WaveformRadio final : public Radio {
 public:
  WaveformRadio(const phy::Config& config, int prbs, std::unique_ptr<WaveformFrontEnd> front_end)
      : front_end_(std::move(front_end)),
        samples_(config.antennas * nr::grid_elements(prbs) + nr::kPadding),
        points_(nr::grid_elements(prbs)) {
    for (int antenna = 0; antenna < config.antennas; ++antenna) ofdm_.emplace_back(prbs);
    waveform_.resize(config.antennas * ofdm_[0].slot_samples());
  }

  void receive(std::span<const UplinkSection> sections) override {
    if (sections.empty()) return;
    front_end_->receive(sections, waveform_);
    const std::size_t length = ofdm_[0].slot_samples();
    for (std::size_t antenna = 0; antenna < ofdm_.size(); ++antenna)
      ofdm_[antenna].demodulate(std::span(waveform_).subspan(antenna * length, length));
    for (const UplinkSection& section : sections) {
      const std::size_t count = nr::grid_elements(section.pusch.pdu.rb_size);
      for (std::size_t antenna = 0; antenna < ofdm_.size(); ++antenna)
        ofdm_[antenna].read_samples(section.pusch.pdu.rb_start,
                                    std::span(samples_).subspan(antenna * count, count));
      compress(std::span(samples_).first(ofdm_.size() * count), section);
    }
  }

  void transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) override {
    Ofdm& ofdm = ofdm_[0];
    const auto waveform = std::span(waveform_).first(ofdm.slot_samples());
    ofdm.clear_grid();
    for (const DownlinkSection& section : sections) {
      const auto points = std::span(points_).first(nr::grid_elements(section.prbs));
      compression::expand_modulation(section.symbols, section.qm, points);
      nr::points_to_values(points, section.qm, ofdm.grid(section.first_prb), ofdm.stride());
    }
    ofdm.modulate(waveform);
    front_end_->transmit(carrier, slot, sections, waveform);
  }

 private:
  std::unique_ptr<WaveformFrontEnd> front_end_;
  /// One for each antenna. The first also transmits.
  std::deque<Ofdm> ofdm_;
  std::vector<nr::Complex> waveform_;
  std::vector<nr::Iq> samples_;
  std::vector<nr::Point> points_;
};

}  // namespace

std::unique_ptr<Radio> make_subcarrier_radio(const phy::Config& config,
                                             std::unique_ptr<SubcarrierFrontEnd> front_end) {
  phy::prepare_uplink_compression(config);
  return std::make_unique<SubcarrierRadio>(std::move(front_end));
}

std::unique_ptr<Radio> make_waveform_radio(const phy::Config& config, int prbs,
                                           std::unique_ptr<WaveformFrontEnd> front_end) {
  phy::prepare_uplink_compression(config);
  return std::make_unique<WaveformRadio>(config, prbs, std::move(front_end));
}

}  // namespace ranpool::ru
