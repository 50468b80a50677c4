#include "site/signal/radios.h"

#include <deque>
#include <vector>

#include "phy/pdsch_mapper.h"
#include "phy/uplink_compression.h"
#include "site/signal/ofdm.h"

namespace ranpool::site {
namespace {

/// Takes one call's sections in turn, so that phones on the same PRBs are separated once.
class Compressor {
 public:
  /// It calls `samples()` if it needs them.
  void compress(const UplinkSection& section, auto samples) {
    const nr::PuschPdu& pdu = section.pusch.pdu;
    if (section.to_symbol - section.from_symbol < kSymbolsPerSlot)
      return phy::compress_allocated(pdu, samples(), section.width, section.samples, section.from_symbol,
                                     section.to_symbol);
    if (section.sharing.empty() || section.sharing.data() != sharing_.planned.data() ||
        pdu.symbols() != symbols_)
      sharing_ = {section.sharing};
    symbols_ = pdu.symbols();
    const int end = pdu.rb_start + pdu.rb_size;
    phy::compress_uplink(section.pusch, end > sharing_.separated ? samples() : std::span<const nr::Iq>(),
                         section.width, section.samples, sharing_);
    sharing_.separated = std::max(sharing_.separated, end);
  }

 private:
  phy::Sharing sharing_;
  nr::SymbolMask symbols_ = 0;
};

class SubcarrierRadio final : public Radio {
 public:
  explicit SubcarrierRadio(std::unique_ptr<SubcarrierFrontEnd> front_end)
      : front_end_(std::move(front_end)) {}

  void receive(std::span<const UplinkSection> sections) override {
    Compressor compressor;
    for (const UplinkSection& section : sections) {
      if (const auto own =
              section.pusch.is_equalised() ? front_end_->equalised(section.pusch) : std::nullopt) {
        phy::write_own_layers(section.pusch.pdu, *own, section.width, section.samples);
        continue;
      }
      const bool is_whole = section.to_symbol - section.from_symbol == kSymbolsPerSlot;
      if (const Bytes done = is_whole && section.sharing.empty()
                                 ? front_end_->compressed(section.pusch, section.width)
                                 : Bytes();
          done.size() == section.samples.size()) {
        std::ranges::copy(done, section.samples.begin());
      } else if (const nr::PuschSamples* samples =
                     is_whole && section.sharing.empty() && section.pusch.antennas <= nr::kMaxAntennas
                         ? front_end_->receive_as_read(section.pusch)
                         : nullptr) {
        phy::compress_uplink(section.pusch, *samples, section.width, section.samples);
      } else {
        compressor.compress(section, [&] {
          return section.sharing.empty() ? front_end_->receive(section.pusch)
                                         : front_end_->receive_shared(section, sections);
        });
      }
    }
  }

  bool has_samples(const phy::Pusch& pusch, int symbols) override {
    return front_end_->has_samples(pusch, symbols);
  }
  bool foresees() const override { return front_end_->foresees(); }

  bool prepare(std::span<const DownlinkSection> sections) override { return front_end_->prepare(sections); }

  bool transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) override {
    return front_end_->transmit(carrier, slot, sections);
  }

 private:
  std::unique_ptr<SubcarrierFrontEnd> front_end_;
};

class WaveformRadio final : public Radio {
 public:
  WaveformRadio(const phy::Config& config, int prbs, std::unique_ptr<WaveformFrontEnd> front_end)
      : front_end_(std::move(front_end)), samples_(config.antennas * nr::grid_elements(prbs) + nr::kPadding) {
    for (int antenna = 0; antenna < config.antennas; ++antenna) ofdm_.emplace_back(prbs);
    waveform_.resize(std::max(config.antennas, nr::kMaxDownlinkLayers) * ofdm_[0].slot_samples());
  }

  void receive(std::span<const UplinkSection> sections) override {
    if (sections.empty()) return;
    const std::size_t length = ofdm_[0].slot_samples();
    const phy::Pusch& any = sections.front().pusch;
    front_end_->receive(sections, std::span(waveform_).first(any.antennas * length));
    for (std::size_t antenna = 0; antenna < any.antennas; ++antenna)
      ofdm_[antenna].demodulate(std::span(waveform_).subspan(antenna * length, length),
                                any.pdu.subcarrier_spacing);
    Compressor compressor;
    for (const UplinkSection& section : sections) {
      const std::size_t count = nr::grid_elements(section.pusch.pdu.rb_size);
      for (std::size_t antenna = 0; antenna < section.pusch.antennas; ++antenna)
        ofdm_[antenna].read_samples(section.pusch.pdu.rb_start,
                                    std::span(samples_).subspan(antenna * count, count));
      compressor.compress(
          section, [&] { return std::span<const nr::Iq>(samples_).first(section.pusch.antennas * count); });
    }
  }

  bool prepare(std::span<const DownlinkSection> sections) override {
    Ofdm& ofdm = ofdm_[0];
    int ports = 0;
    for (const DownlinkSection& section : sections)
      ports = std::max(ports, section.pdsch.precoding.first_port + section.pdsch.precoding.ports);
    for (int port = 0; port < ports; ++port) {
      ofdm.clear_grid();
      for (const auto& [pdsch, bits] : sections)
        mapper_.add_to_grid(pdsch, bits, port, ofdm.grid(0), ofdm.stride());
      prepared_ = std::span(waveform_).first((port + 1) * ofdm.slot_samples());
      ofdm.modulate(prepared_.last(ofdm.slot_samples()), sections.front().pdsch.pdu.subcarrier_spacing);
    }
    return true;
  }

  bool transmit(CarrierId carrier, Slot slot, std::span<const DownlinkSection> sections) override {
    return front_end_->transmit(carrier, slot, sections, prepared_);
  }

 private:
  std::unique_ptr<WaveformFrontEnd> front_end_;
  /// One for each antenna. The first also transmits.
  std::deque<Ofdm> ofdm_;
  std::vector<nr::Complex> waveform_;
  std::vector<nr::Iq> samples_;
  phy::PdschMapper mapper_;
  std::span<nr::Complex> prepared_;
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

}  // namespace ranpool::site
