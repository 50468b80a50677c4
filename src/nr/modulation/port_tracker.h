#pragma once

#include <span>

#include "nr/modulation/robust_tracker.h"

namespace ranpool::nr {

/// Follows the channels of any DM-RS ports, with one estimate for each two that share a CDM group and a cover
/// in time. An instance is one thread's scratch memory, and only the constructor allocates.
class PortTracker {
 public:
  /// Of one layer, summed over antennas and subcarriers.
  struct Sums {
    static constexpr int kLag = 4;
    /// Where the noise is 1.
    float energy = 0;
    /// Of the channel with itself kLag subcarriers lower.
    Complex correlation;

    void add(const Sums& other) { *this = {energy + other.energy, correlation + other.correlation}; }
    /// As Track::ramp.
    float ramp() const { return std::arg(correlation) * 2 / kLag; }
  };

  /// For up to so many layers.
  explicit PortTracker(int layers);

  /// `ports` are all that send on the PDU's PRBs, and the layers are those in rising order. `reader` and
  /// `tracker` are for two layers, unless there is only one.
  void follow(const PuschPdu& pdu, PortMask ports, const PuschSamples& samples, PilotReader& reader,
              RobustTracker& tracker);
  /// What suits this layer best, as Track::correction.
  const BySymbol<Complex>& correction(int layer) const { return parts_[layers_[layer].part].correction; }
  /// Writes one track of all layers, which drifts, and adds to each one's `sums`. `out.planes` and
  /// `out.paths` are given. Its `correction` is the first of `corrections`, and each layer's channel is for
  /// its own.
  void gather(std::span<const BySymbol<Complex>> corrections, Track& out, std::span<Sums> sums);

 private:
  struct Layer {
    int part;
    int path;
  };

  void gather_noise(Track& out) const;

  AlignedVector<float> planes_;
  boost::container::static_vector<Track, kDmrsPorts / 2> parts_;
  /// For each part, as PilotPattern::shift.
  std::array<int, kDmrsPorts / 2> shifts_{};
  boost::container::static_vector<Layer, kDmrsPorts> layers_;
  PilotPattern::Clock clock_{};
  /// The first and the last with pilots.
  std::array<int, 2> ends_{};
};

}  // namespace ranpool::nr
