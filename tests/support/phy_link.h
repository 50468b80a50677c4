#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "base/random.h"
#include "history/digest.h"
#include "phy/tables.h"
#include "phy/uplink_compression.h"
#include "rig/air/uplink.h"

namespace ranpool {

/// One device, its radio unit and a server's physical layer, with one block at a time between them.
class PhyLink final : public rig::Devices {
 public:
  explicit PhyLink(const rig::AirConfig& config = {})
      : air_(config),
        config_(config.phy),
        random_(config.seed),
        radio_(rig::make_radio(config, *this)),
        phy_(phy::make_phy(config.phy)) {}

  /// Starts a fresh block, from a new user at a new place.
  void start(int prbs, int mcs) {
    const auto carrier = static_cast<CarrierId>(random_() % 960);
    const auto user = static_cast<UserId>(random_() % 61440);
    form_ = {static_cast<int>(random_() % (phy::kMaxPrbs + 1 - prbs)), prbs, mcs, 0, layers};
    start(phy::make_pusch(carrier_of(carrier), pusch_.slot, user, form_));
  }
  /// The same for a block of any shape, which takes the `send` that has a PDU.
  void start(const nr::PuschPdu& pdu) {
    start(phy::make_pusch(carrier_of(0), pusch_.slot, static_cast<UserId>(random_() % 61440), pdu, 0));
  }

  /// Adds the next transmission to the decoding, and returns its samples. Width 0 is adaptive.
  MutableBytes send(double snr_db, int width = 0, int slots_later = 1) {
    form_.transmission = decoding_.reception_count;
    pusch_ = phy::make_pusch(carrier_of(pusch_.carrier), pusch_.slot + slots_later, pusch_.user, form_);
    return hear(snr_db, width);
  }
  MutableBytes send(const nr::PuschPdu& pdu, double snr_db, int width = 0) {
    subcarrier_spacing = pdu.subcarrier_spacing;
    pusch_ = phy::make_pusch(carrier_of(0), pusch_.slot + 2, pusch_.user, pdu, decoding_.reception_count);
    return hear(snr_db, width);
  }

  /// Whether the CRCs passed. `cost()` is then what the calls charged.
  bool decode() {
    cost_ = phy_->prepare(decoding_);
    for (int left = pusch_.code_blocks(); left > 0; --left) {
      cost_ += phy_->decode(decoding_, left - 1);
    }
    return phy_->finish(decoding_);
  }
  bool intact() const { return std::equal(block_.begin(), block_.end(), decoding_.progress); }
  bool delivers() { return decode() && intact(); }

  bool first_try_delivers(int prbs, int mcs, double snr_db, int width = 0) {
    start(prbs, mcs);
    send(snr_db, width);
    return delivers();
  }

  const phy::Config& config() const { return config_; }
  Nanos cost() const { return cost_; }
  const phy::Pusch& pusch() const { return pusch_; }
  std::vector<std::uint8_t>& block() { return block_; }
  phy::Decoding& decoding() { return decoding_; }
  phy::Phy& phy() { return *phy_; }
  ru::Radio& radio() { return *radio_; }
  Random& random() { return random_; }
  std::uint64_t aired() const { return aired_; }

  rig::Transmission transmission(const phy::Pusch& /*pusch*/) override { return {block_, snr_db_}; }
  void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t digest) override { aired_ = digest; }

  /// Of the blocks that are named by their PRBs and MCS.
  int layers = 1;
  int subcarrier_spacing = 1;
  /// If there is one, it changes each transmission's samples at the antennas.
  std::function<void(const phy::Pusch&, std::span<nr::Iq>)> disturb;

 private:
  struct alignas(64) Line {
    std::array<std::uint8_t, 64> bytes;
  };

  phy::UplinkCarrier carrier_of(CarrierId id) const {
    return {id, subcarrier_spacing, config_.antennas, config_.form()};
  }

  void start(const phy::Pusch& pusch) {
    pusch_ = pusch;
    block_.resize(pusch_.bytes());
    history::fill_payload(random_(), block_);
    decoding_ = {.progress = garbage(progress_, phy::progress_bytes(pusch_))};
    scratch_bytes_ = 0;
  }

  MutableBytes hear(double snr_db, int width) {
    if (width == 0) width = phy::adaptive_width(pusch_);
    snr_db_ = snr_db;
    scratch_bytes_ += phy::scratch_bytes(config_, pusch_);
    decoding_.scratch = garbage(scratch_, scratch_bytes_);
    const MutableBytes samples = hold(phy::sample_bytes(pusch_, width));
    if (disturb) {
      const auto clean = rig::Uplink::of_this_thread().arrive(air_, pusch_, {block_, snr_db});
      std::vector<nr::Iq> heard(clean.size() + nr::kPadding);
      std::ranges::copy(clean, heard.begin());
      disturb(pusch_, std::span(heard).first(clean.size()));
      phy::compress_uplink(pusch_, std::span(heard).first(clean.size()), width, samples);
    } else {
      const ru::UplinkSection section{pusch_, width, samples};
      radio_->receive({&section, 1});
    }
    decoding_.receptions[decoding_.reception_count++] = {pusch_, static_cast<std::uint8_t>(width),
                                                         samples.data()};
    return samples;
  }

  // Buffers are allocated afresh at their exact size, so that a sanitizer sees any overrun.
  static std::uint8_t* garbage(std::vector<Line>& lines, std::size_t bytes) {
    lines = std::vector<Line>((bytes + 63) / 64);
    for (Line& line : lines) line.bytes.fill(0xA5);
    return reinterpret_cast<std::uint8_t*>(lines.data());
  }
  MutableBytes hold(std::size_t bytes) {
    held_[decoding_.reception_count] = std::vector<std::uint8_t>(bytes + phy::kReadPadding);
    return std::span(held_[decoding_.reception_count]).first(bytes);
  }

  rig::AirConfig air_;
  phy::Config config_;
  Random random_;
  std::unique_ptr<ru::Radio> radio_;
  std::unique_ptr<phy::Phy> phy_;
  phy::ShortPusch form_;
  phy::Pusch pusch_;
  std::vector<std::uint8_t> block_;
  double snr_db_ = 0;
  std::array<std::vector<std::uint8_t>, phy::kMaxTransmissions> held_;
  std::vector<Line> progress_;
  std::vector<Line> scratch_;
  std::size_t scratch_bytes_ = 0;
  phy::Decoding decoding_;
  Nanos cost_ = 0;
  std::uint64_t aired_ = 0;
};

}  // namespace ranpool
