#pragma once

#include "phy/sharing.h"
#include "support/phy_link.h"

namespace ranpool {

/// Several phones in one slot of one carrier, their site and a server's physical layer.
class SharedLink final : public rig::Devices {
 public:
  struct Phone {
    phy::ShortPusch form;
    double snr_db = 0;
    /// It sends, but its section is not asked for.
    bool is_refused = false;
    bool is_silent = false;
    /// If there is one, it changes the short form's PDU.
    std::function<void(nr::PuschPdu&)> reshape = {};
  };
  struct Result {
    bool is_delivered = false;
    phy::Decoding measured;
  };

  explicit SharedLink(const rig::AirConfig& config)
      : config_(config.phy),
        random_(config.seed),
        radio_(rig::make_radio(config, *this)),
        phy_(phy::make_phy(config.phy)) {}

  /// Plans a slot of new users with fresh blocks. They come by first PRB.
  std::span<const phy::Pusch> plan(std::span<const Phone> phones) {
    phones_.assign(phones.begin(), phones.end());
    planned_.clear();
    sections_.clear();
    blocks_.resize(phones.size());
    samples_.resize(phones.size());
    first_user_ = static_cast<UserId>(random_() % 60000);
    ++slot_;
    for (const Phone& phone : phones) {
      const auto user = static_cast<UserId>(first_user_ + planned_.size());
      phy::Pusch& pusch = planned_.emplace_back(phy::make_pusch(config_.carrier(), slot_, user, phone.form));
      if (phone.reshape) phone.reshape(pusch.pdu);
    }
    for (std::size_t at = 0; at < phones.size(); ++at) {
      const phy::Pusch& pusch = planned_[at];
      blocks_[at].resize(phones[at].is_silent ? 0 : pusch.bytes());
      history::fill_payload(random_(), blocks_[at]);
      const int width = phy::adaptive_width(pusch);
      const std::size_t bytes = phy::sample_bytes(pusch, width);
      samples_[at].assign(bytes + phy::kReadPadding, 0);
      if (phones[at].is_refused) continue;
      sections_.push_back({pusch, width, std::span(samples_[at]).first(bytes)});
      if (phones.size() > 1) sections_.back().sharing = planned_;
    }
    return planned_;
  }

  void receive() { radio_->receive(sections_); }

  Result decode(std::size_t phone) {
    const phy::Pusch& pusch = planned_[phone];
    nr::AlignedVector<std::uint8_t> progress(phy::progress_bytes(pusch));
    nr::AlignedVector<std::uint8_t> scratch(phy::scratch_bytes(config_, pusch));
    phy::Decoding decoding{.reception_count = 1, .progress = progress.data(), .scratch = scratch.data()};
    decoding.receptions[0] = {pusch, static_cast<std::uint8_t>(phy::adaptive_width(pusch)),
                              samples_[phone].data()};
    phy_->prepare(decoding);
    for (int code_block = 0; code_block < pusch.code_blocks(); ++code_block)
      phy_->decode(decoding, code_block);
    return {phy_->finish(decoding) &&
                std::ranges::equal(blocks_[phone], std::span(progress).first(pusch.bytes())),
            decoding};
  }

  /// Whether a whole slot's blocks arrive, but for those of phones that are refused or silent.
  bool delivers(std::span<const Phone> phones) {
    plan(phones);
    receive();
    bool all = true;
    for (std::size_t at = 0; at < phones.size(); ++at)
      all &= phones[at].is_refused || phones[at].is_silent || decode(at).is_delivered;
    return all;
  }

  /// So many phones on the same PRBs.
  static std::vector<Phone> alike(int phones, int layers, int prbs, int mcs, double snr_db) {
    std::vector<Phone> all;
    all.reserve(phones);
    for (int at = 0; at < phones; ++at)
      all.push_back({{0, prbs, mcs, 0, layers, at * layers, phones * layers > 4}, snr_db});
    return all;
  }

  std::span<const site::UplinkSection> sections() const { return sections_; }

  rig::Transmission transmission(const phy::Pusch& pusch) override {
    return {blocks_[pusch.user - first_user_], phones_[pusch.user - first_user_].snr_db};
  }
  void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t /*digest*/) override {}

 private:
  phy::Config config_;
  Random random_;
  std::unique_ptr<site::Radio> radio_;
  std::unique_ptr<phy::Phy> phy_;
  Slot slot_ = 0;
  UserId first_user_ = 0;
  std::vector<Phone> phones_;
  std::vector<phy::Pusch> planned_;
  std::vector<site::UplinkSection> sections_;
  std::vector<std::vector<std::uint8_t>> blocks_;
  std::vector<std::vector<std::uint8_t>> samples_;
};

}  // namespace ranpool
