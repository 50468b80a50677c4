#pragma once

#include <array>

#include "phy/link_curve.h"
#include "phy/phy.h"
#include "rig/air/propagation.h"

namespace ranpool::rig {

/// How often first transmissions fail on one kind of channel with one kind of receiver. Its SNRs are one
/// antenna's, of all layers together and in the mean over fades. It adds measured losses to phy::waterfall,
/// which is for a still channel and one antenna.
class LinkModel {
 public:
  struct Receiver {
    int antennas;
    int layers;

    bool operator==(const Receiver&) const = default;
  };
  struct Channel {
    Propagation::Model model;
    int subcarrier_spacing;

    bool operator==(const Channel&) const = default;
  };
  /// What is sent. Three layers are taken for four.
  struct Sender {
    int layers;
    int subcarrier_spacing;
  };
  /// link_losses.inc has a row for each of these receivers, for each of these channels, for each of these
  /// MCSs. A row has a Loss for each of these PRB counts.
  static constexpr std::array<Receiver, 6> kReceivers = {{{1, 1}, {2, 1}, {4, 1}, {2, 2}, {4, 2}, {4, 4}}};
  static constexpr std::array<Channel, 5> kChannels = {{{Propagation::Model::kFlat, 1},
                                                        {Propagation::Model::kTdlA30, 1},
                                                        {Propagation::Model::kTdlB100, 1},
                                                        {Propagation::Model::kTdlC300, 1},
                                                        {Propagation::Model::kTdlC300, 0}}};
  static constexpr std::array<int, 10> kMcss = {0, 4, 5, 10, 11, 15, 19, 20, 24, 27};
  static constexpr std::array<int, 5> kPrbs = {1, 4, 16, 64, 273};
  /// The shift of the waterfall's middle, and the standard deviation that fades add to it.
  struct Loss {
    float shift_db;
    float sigma_db;
  };
  using Row = std::array<Loss, kPrbs.size()>;
  /// layer_losses.inc has one for each receiver: the decibels that equalising at the radio adds, by channel.
  using LayerRow = std::array<float, kChannels.size()>;

  LinkModel(const phy::Config& config, const Propagation& propagation, Sender sender = {1, 1});
  /// For transmissions with the antennas, layers and spacing of this one.
  static LinkModel of(const phy::Pusch& pusch, const Propagation& propagation);

  /// As phy::block_error_rate.
  double block_error_rate(int mcs, int prbs, double snr_db, double variation_db) const;
  double block_error_rate(const phy::Pusch& pusch, double snr_db, double variation_db) const;
  /// Its inverse. Where Doppler keeps errors above `error_rate` at any SNR, one beyond which little is
  /// gained.
  double snr_needed_db(int mcs, int prbs, double error_rate, double variation_db) const;
  /// What the losses are added to: phy::waterfall for a block as long as all layers together.
  phy::Waterfall still(int mcs, int prbs) const;
  /// About what the channel and the antennas cost a middling block.
  double usual_loss_db() const { return usual_loss_db_; }

  /// For decoders that pass or fail by phy::waterfall: draws this attempt's fade, and gives the SNR that does
  /// as well there.
  double equivalent_snr_db(std::uint64_t seed, const phy::Pusch& pusch, double snr_db) const;

 private:
  Loss loss(int mcs, int prbs) const;
  /// With the slot's variation in it.
  phy::Waterfall curve(phy::Waterfall still, int mcs, int prbs, double variation_db) const;
  double error_rate(phy::Waterfall fall, double snr_db) const;
  double with_doppler_db(double snr_db) const;

  Sender sender_;
  /// Null for a still channel and one antenna.
  const Row* rows_ = nullptr;
  /// Fades go by hertz, so a block at 15 kHz counts half its PRBs in rows for 30 kHz.
  bool halves_prbs_ = false;
  bool fades_ = false;
  float layers_loss_db_ = 0;
  /// What the receiver cannot follow through the slot, as a share of the signal's power.
  double doppler_noise_ = 0;
  /// A user keeps its fade for this long.
  Slot coherent_slots_ = 1;
  double usual_loss_db_ = 0;
};

}  // namespace ranpool::rig
